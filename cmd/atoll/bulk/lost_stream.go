package bulk

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"

	"atoll/client"
	"atoll/cmd/atoll/bulk/backup"
	"atoll/internal/api/sheet"
	"atoll/internal/data/record"
)

// ErrNoLostStream says that none of a key's conflicts is part of a stream.
var ErrNoLostStream = errors.New("the key's history has no stream")

// RestoreStream brings a stream back from its key's history, as from a backup. A value of another type becomes a conflict,
// and a newer stream keeps what it has. The conflicts go only at the end, so a second call finishes an interrupted one.
func RestoreStream(ctx context.Context, c *client.Client, key string) error {
	stream := record.TypeStream.String()
	rows, err := c.Conflicts(ctx, key)
	if rows = slices.DeleteFunc(rows, func(row client.Conflict) bool { return row.Type != stream }); len(rows) == 0 {
		return cmp.Or(err, ErrNoLostStream)
	}
	slices.SortFunc(rows, func(a, b client.Conflict) int {
		return cmp.Or(strings.Compare(a.Member, b.Member), strings.Compare(b.Version, a.Version))
	})
	spool, err := newSpool(func(add func(backup.Record) error) (err error) {
		for i := 0; i < len(rows) && err == nil; i++ {
			if row := rows[i]; row.Exists && (i == 0 || row.Member != rows[i-1].Member) {
				err = add(backup.Record{Key: key, Member: sheet.Member{Type: stream, Name: row.Member}, Value: row.Value})
			}
		}
		return err
	})
	if err != nil {
		return err
	}
	defer spool.Close()
	options := LoadOptions{Existing: Archive, Progress: func(int) {}}
	switch present, err := c.Inspect(ctx, key); {
	case err != nil:
		return err
	case record.IsStock(present.Version):
		return errors.New("the key is now a stock, which nothing can replace")
	case present.Type == stream:
		options.Existing = Keep
	}
	_, err = spool.Load(ctx, c, options)
	for ; len(rows) > 0 && err == nil; rows = rows[min(len(rows), batchRecords):] {
		var commands [][]any
		for _, row := range rows[:min(len(rows), batchRecords)] {
			commands = append(commands, []any{"ATOLL.DISMISS", key, row.Version})
		}
		_, _, err = sumOf(ctx, c, commands, 1)
	}
	return err
}
