package load

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"atoll/test/drill/check"
	"atoll/test/drill/scenario"

	"golang.org/x/sync/errgroup"
)

const (
	preloadConnections = 8
	// preloadPatience is how long a node may go without saving any key of a batch.
	preloadPatience = time.Minute
)

// Preload writes the first values of a range of keys through one node, and
// returns a token that has seen them. It counts saved keys in done as it goes.
func Preload(ctx context.Context, node Node, keys *Keys, start, limit int, done *atomic.Int64) (token string, err error) {
	group, groupCtx := errgroup.WithContext(ctx)
	for first := range preloadConnections {
		group.Go(func() error {
			c := NewClient(groupCtx, node)
			defer c.Close()
			for from := start + first*batchKeys; from < limit; from += preloadConnections * batchKeys {
				if err := c.preload(keys, keyRange(nil, from, limit), done); err != nil {
					return err
				}
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return "", err
	}
	ctx, cancel := context.WithTimeout(ctx, preloadPatience)
	defer cancel()
	c := NewClient(ctx, node)
	defer c.Close()
	for {
		if token, err = c.Token(); err == nil || !Sleep(ctx, 50*time.Millisecond) {
			return token, err
		}
	}
}

// keyRange lists one batch of keys.
func keyRange(dst []uint32, from, limit int) []uint32 {
	for key := from; key < min(from+batchKeys, limit); key++ {
		dst = append(dst, uint32(key))
	}
	return dst
}

// preload saves one batch. NX makes it safe to repeat an uncertain write, and
// exposes a mesh that already holds the keys, which the checker could not judge.
func (c *Client) preload(keys *Keys, batch []uint32, done *atomic.Int64) error {
	progressed := time.Now()
	for repeat := false; ; repeat = true {
		for _, key := range batch {
			c.out = keys.appendCommand(c.out, 4, "SET", key)
			if keys.classOf(key).Op == scenario.OpIncr {
				c.out = appendNumber(c.out, int64(check.CounterStart(key)))
			} else {
				c.out = keys.appendValue(c.out, key, check.Preload)
			}
			c.out = appendArg(c.out, "NX")
		}
		var again []uint32
		var refusal error
		err := c.exchange(len(batch), func(i int, r reply) error {
			switch {
			case r.kind == kindStatus, r.kind == kindNil && repeat:
				done.Add(1)
			case r.kind == kindNil:
				return fmt.Errorf("key %s exists already; the load needs a mesh without its keys", keys.Name(batch[i]))
			case r.refused(), r.isError("UNCERTAIN"):
				if again = append(again, batch[i]); refusal == nil {
					refusal = replyError("SET", r)
				}
			default:
				return replyError("SET", r)
			}
			return nil
		})
		if err != nil || len(again) == 0 {
			return err
		}
		if len(again) < len(batch) {
			progressed = time.Now()
		}
		if time.Since(progressed) > preloadPatience || !Sleep(c.ctx, 20*time.Millisecond) {
			return fmt.Errorf("%s: %w", c.node.ID, refusal)
		}
		batch = again
	}
}
