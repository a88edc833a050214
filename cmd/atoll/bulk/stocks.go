package bulk

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strconv"

	"atoll/client"
	"atoll/cmd/atoll/bulk/backup"
)

const fillStock = "ATOLL.FILLSTOCK"

// addStocks replaces nothing, whatever the policy: an old total would bring back units that have been taken since.
func addStocks(ctx context.Context, c *client.Client, batch []backup.Record) (Loaded, error) {
	commands := make([][]any, len(batch))
	for i, r := range batch {
		left := totalOf(r) // after a reclaim a share can be below zero, and the others then pay for it
		commands[i] = []any{fillStock, r.Key}
		for _, site := range slices.Sorted(maps.Keys(r.Shares)) {
			units := max(min(r.Shares[site], left), 0)
			commands[i], left = append(commands[i], site, units), left-units
		}
	}
	added, unsure, err := sumOf(ctx, c, commands, 1)
	return Loaded{Counts: Counts{Keys: added}, Kept: int64(len(batch)) - added, Unsure: unsure, done: len(batch)}, err
}

// withOtherValues gives those of some records whose keys do not read as they say, or may not be read.
func withOtherValues(ctx context.Context, c *client.Client, records []backup.Record) (others []backup.Record, err error) {
	var questions [][]any
	for _, r := range records {
		questions = append(questions, []any{"GET", r.Key})
	}
	for i, reply := range c.DoMany(ctx, questions...) {
		if reply.Err != nil && !errors.Is(reply.Err, client.ErrRejected) && !errors.Is(reply.Err, client.ErrWrongType) {
			return nil, reply.Err
		} else if reply.Value != records[i].Value || !records[i].ExpiresAt.IsZero() {
			others = append(others, records[i])
		}
	}
	return others, nil
}

const isStock = "it is a stock here, which only ATOLL.PUT and ATOLL.TAKE can change"

// checkStocks names the stocks that an import's values have met, unless those are their totals, as in an export.
func (s *Spool) checkStocks(ctx context.Context, c *client.Client, stocks []backup.Record) (unequal int64, err error) {
	others, err := withOtherValues(ctx, c, stocks)
	for _, r := range others {
		s.skip(r.Key, isStock)
	}
	return int64(len(others)), err
}

// noteOtherTotals names a backup's stocks that a restore has left with other totals, since no conflict keeps those.
func (s *Spool) noteOtherTotals(ctx context.Context, c *client.Client, stocks []backup.Record) error {
	stocks = slices.Clone(stocks)
	for i, r := range stocks {
		stocks[i].Value = strconv.FormatInt(max(totalOf(r), 0), 10)
	}
	others, err := withOtherValues(ctx, c, stocks)
	for _, r := range others {
		s.tell(new(int64), "left %.200q as it is, since a stock replaces nothing; the backup has %s units", r.Key, r.Value)
	}
	return err
}

func totalOf(stock backup.Record) (total int64) {
	for _, units := range stock.Shares {
		total += units
	}
	return total
}
