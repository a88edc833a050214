package drill

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"atoll/test/drill/load"
	"atoll/test/drill/report"

	"golang.org/x/sync/errgroup"
)

// preloadTimeout is generous: every key must cross the scenario's thinnest link.
const preloadTimeout = 15 * time.Minute

// preloadLocal is preload, but gives up if a node exits.
func (d *drill) preloadLocal(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer every(time.Second, func() {
		if len(d.mesh.Crashed()) > 0 {
			cancel()
		}
	})()
	return d.preload(ctx)
}

// preload writes every key through the host, and returns once every node holds
// them all and follows the rightful host.
func (d *drill) preload(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, preloadTimeout)
	defer cancel()
	all := d.allNodes()
	if err := d.awaitSettled(ctx); err != nil {
		return err
	}
	keepers := keepersOf(all, d.standings(ctx, all))
	began := time.Now()
	var saved atomic.Int64
	d.say("Loading %s keys into %d keepers", report.Count(int64(d.keys.Len())), len(keepers))
	defer every(3*time.Second, func() { d.say("  %s keys saved", report.Count(saved.Load())) })()

	// The host is never more than two rounds ahead of the slowest keeper. One that
	// fell out of the feed would be sent the same keys again, as a parcel.
	var token string
	for from, round := 0, d.preloadRound(); from < d.keys.Len(); from += round {
		var spread errgroup.Group
		if last := token; last != "" {
			spread.Go(func() error { return d.awaitToken(ctx, keepers, last) })
		}
		var err error
		if token, err = load.Preload(ctx, d.nodes[d.sc.Founder()], d.keys, from, min(from+round, d.keys.Len()), &saved); err != nil {
			return err
		}
		if err := spread.Wait(); err != nil {
			return err
		}
	}
	if err := d.awaitToken(ctx, all, token); err != nil {
		return err
	}
	if err := d.awaitSettled(ctx); err != nil {
		return err
	}
	d.say("Every node serves the keys, after %.1f s", time.Since(began).Seconds())
	return nil
}

// preloadRound is about as many keys as the thinnest link carries in half a second.
func (d *drill) preloadRound() int {
	const bitsPerKey, least, most = 8 * 100, 2048, 1 << 18
	keys := float64(most)
	for _, link := range d.sc.Links {
		if link.Up {
			keys = min(keys, link.Mbit*1e6/2/bitsPerKey)
		}
	}
	return max(int(keys), least)
}

func (d *drill) awaitToken(ctx context.Context, nodes []int, token string) error {
	return d.each(ctx, nodes, len(nodes), func(_ int, c *load.Client) error { return c.Await(token) })
}

// awaitSettled waits until all nodes follow the top-ranked one and have their
// lasting roles, so that no change left over from the start is charged to the drill.
func (d *drill) awaitSettled(ctx context.Context) error {
	host := d.nodes[d.sc.Founder()].ID
	ctx, cancel := context.WithTimeout(ctx, 3*time.Minute)
	defer cancel()
	return d.each(ctx, d.allNodes(), len(d.nodes), func(node int, c *load.Client) error {
		for {
			status, err := c.Status()
			settled, _ := c.Info("atoll_settled")
			if status.Host == host && status.Members == len(d.nodes) && settled == "1" {
				return nil
			}
			if errors.Is(err, load.ErrPassword) {
				return err
			}
			if !load.Sleep(ctx, 100*time.Millisecond) {
				return errors.Join(err, fmt.Errorf("%s has host %q, %d members and atoll_settled %q; want %s, %d and 1",
					d.nodes[node].ID, status.Host, status.Members, settled, host, len(d.nodes)))
			}
		}
	})
}
