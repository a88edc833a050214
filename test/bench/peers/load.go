package main

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// The fill sends rounds of this many keys, which is the most in one etcd transaction.
	fillRound   = 128
	fillClients = 16
)

// A client is one connection. Each call sends a command for every key at once,
// then waits for all the answers and checks them.
type client interface {
	write(keys []uint32) error // returns once they are synced on two nodes
	read(keys []uint32) error
	fill(keys []uint32) error // write, in the system's fastest way
	close()
}

type dialer func() (client, error)

// together runs n clients, and stops them all at the first error.
func together(ctx context.Context, dial dialer, n int, work func(ctx context.Context, i int, c client) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	var running sync.WaitGroup
	for i := range n {
		running.Go(func() {
			c, err := dial()
			if err == nil {
				defer c.close()
				err = work(ctx, i, c)
			}
			if err != nil {
				cancel(err)
			}
		})
	}
	running.Wait()
	return context.Cause(ctx)
}

func fill(ctx context.Context, dial dialer, k *keys) error {
	var taken atomic.Int64
	return together(ctx, dial, fillClients, func(ctx context.Context, _ int, c client) (err error) {
		for err == nil && ctx.Err() == nil {
			var round []uint32
			end := int(taken.Add(fillRound))
			for key := end - fillRound; key < min(end, k.count); key++ {
				round = append(round, uint32(key))
			}
			if len(round) == 0 {
				break
			}
			err = c.fill(round)
		}
		return err
	})
}

// A load is clients that each send a round as soon as their last is answered.
type load struct {
	clients, depth int
	send           func(client, []uint32) error
}

// A summary makes a figure from the waits for rounds of depth commands.
type summary func(waits []time.Duration, depth int, length time.Duration) float64

func perSecond(waits []time.Duration, depth int, length time.Duration) float64 {
	return float64(len(waits)*depth) / length.Seconds()
}

func medianMicros(waits []time.Duration, _ int, _ time.Duration) float64 {
	slices.Sort(waits)
	return float64(waits[len(waits)/2].Microseconds())
}

// best runs the load in each way, and sums up the one that got the most done.
func (l load) best(ctx context.Context, ways []dialer, o *options, k *keys, sum summary) (float64, error) {
	var most []time.Duration
	for _, dial := range ways {
		waits, err := l.run(ctx, dial, o, k)
		if err != nil {
			return 0, err
		}
		if len(waits) > len(most) {
			most = waits
		}
	}
	if len(most) == 0 {
		return 0, fmt.Errorf("no answer came within %v", o.length)
	}
	return sum(most, l.depth, o.length), nil
}

// run returns the wait for each round that ended in the counted time.
func (l load) run(ctx context.Context, dial dialer, o *options, k *keys) ([]time.Duration, error) {
	waits := make([][]time.Duration, l.clients)
	start := time.Now()
	err := together(ctx, dial, l.clients, func(ctx context.Context, i int, c client) error {
		var mine []time.Duration
		round, draw := make([]uint32, l.depth), k.stream(i, l.clients)
		for sent := time.Since(start); ctx.Err() == nil; {
			draw(round)
			if err := l.send(c, round); err != nil {
				return err
			}
			now := time.Since(start)
			if now >= o.warmUp+o.length {
				break
			} else if now >= o.warmUp {
				mine = append(mine, now-sent)
			}
			sent = now
		}
		waits[i] = mine
		return nil
	})
	return slices.Concat(waits...), err
}

func sleep(ctx context.Context, d time.Duration) error {
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-time.After(d):
		return nil
	}
}
