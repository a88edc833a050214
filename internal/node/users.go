package node

import (
	"context"
	"time"

	"atoll/internal/data/users"
)

// EditUsers implements server.Users.
func (b backend) EditUsers(ctx context.Context, edits []users.Edit) (int, error) {
	type outcome struct {
		changed int
		err     error
	}
	done := make(chan outcome, 1)
	b.loop.post(func(now time.Duration) {
		var o outcome
		o.changed, o.err = b.Node.EditUsers(now, edits, func(saved bool) {
			if saved {
				done <- o
			}
		})
		if o.err != nil {
			done <- o
		}
	})
	select {
	case o := <-done:
		return o.changed, o.err
	case <-ctx.Done():
		return 0, ctx.Err()
	}
}
