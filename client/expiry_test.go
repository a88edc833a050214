package client_test

import (
	"errors"
	"testing"
	"time"

	"atoll/client"
	"atoll/test/drill/meshtest"
)

func TestValuesExpire(t *testing.T) {
	onEachRole(t, func(t *testing.T, c *client.Client, p string) {
		ctx := t.Context()
		expiresIn := func(want time.Duration) client.Entry {
			t.Helper()
			e, err := c.Inspect(ctx, p+"a")
			if err != nil || e.ExpiresAt.IsZero() != (want == 0) || want != 0 && (time.Until(e.ExpiresAt)-want).Abs() > time.Minute {
				t.Fatalf("got %+v, %v; want a deadline in %v", e, err, want)
			}
			return e
		}
		failsWith(t, client.ErrRejected, c.SetFor(ctx, p+"a", "1", 0))
		is(t, false)(c.Expire(ctx, p+"a", time.Hour))
		is(t, true)(c.SetIfAbsentFor(ctx, p+"a", "1", time.Hour))
		is(t, false)(c.SetIfAbsentFor(ctx, p+"a", "2", time.Second))
		is[int64](t, 3)(c.Add(ctx, p+"a", 2))
		seen := expiresIn(time.Hour)
		is(t, true)(c.Persist(ctx, p+"a"))
		is(t, false)(c.SetIfVersionFor(ctx, p+"a", seen.Version, "4", 2*time.Hour))
		is(t, true)(c.SetIfVersionFor(ctx, p+"a", expiresIn(0).Version, "4", 2*time.Hour))
		expiresIn(2 * time.Hour)

		for event, err := range c.Watch(ctx, p) {
			must(t, err)
			if event.Kind == client.Synced {
				must(t, c.SetFor(ctx, p+"a", "5", 50*time.Millisecond))
			} else if event.Kind == client.Deleted {
				break
			}
		}
		meshtest.Await(t, "the key to go", func() bool { return errors.Is(errOf(c.Get(ctx, p+"a")), client.ErrNotFound) })
	})
}
