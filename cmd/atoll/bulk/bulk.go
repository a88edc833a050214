// Package bulk moves many keys between files and a running mesh, as an ordinary
// client. A file is checked whole, into a spool, before any of it is written.
package bulk

import (
	"context"

	"golang.org/x/sync/errgroup"

	"atoll/cmd/atoll/bulk/backup"
)

// Counts are of records.
type Counts struct{ Keys, Conflicts int64 }

func (c *Counts) add(r backup.Record) {
	if r.Conflict != nil {
		c.Conflicts++
	} else {
		c.Keys++
	}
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
