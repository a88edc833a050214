// Package bulk moves many keys between files and a running mesh, as an ordinary
// client. A file is checked whole, into a spool, before any of it is written.
package bulk

import (
	"context"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"atoll/cmd/atoll/bulk/backup"
)

// Counts take a collection for one key.
type Counts struct{ Keys, Conflicts int64 }

func (c *Counts) add(r backup.Record, met collections) {
	if r.Conflict != nil {
		c.Conflicts++
	} else if met.note(r) {
		c.Keys++
	}
}

// collections has the hashes of the keys whose members have been met. A sheet may have those in any order.
type collections map[uint64]bool

// note takes in a record, and reports false if it is a further member of a collection.
func (met collections) note(r backup.Record) bool {
	if r.Member.Type == "" {
		return true
	}
	before := len(met)
	met[xxh3.HashString(r.Key)] = true
	return len(met) > before
}

// inFlight is how many batches are under way at once.
const inFlight = 8

// inOrder runs work on each batch that produce submits, several at a time, and
// gives the results to consume in the order of the batches.
func inOrder[B, R any](ctx context.Context, atOnce int, produce func(ctx context.Context, submit func(B) error) error,
	work func(context.Context, B) (R, error), consume func(R) error) error {
	group, ctx := errgroup.WithContext(ctx)
	results := make(chan chan R, atOnce-1)
	group.Go(func() error {
		defer close(results)
		return produce(ctx, func(batch B) error {
			result := make(chan R, 1)
			select {
			case results <- result:
			case <-ctx.Done():
				return ctx.Err()
			}
			group.Go(func() error {
				r, err := work(ctx, batch)
				if err == nil {
					result <- r
				}
				return err
			})
			return nil
		})
	})
	group.Go(func() error {
		for result := range results {
			select {
			case r := <-result:
				if err := consume(r); err != nil {
					return err
				}
			case <-ctx.Done():
				return ctx.Err()
			}
		}
		return nil
	})
	return group.Wait()
}
