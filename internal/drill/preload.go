package drill

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"atoll/internal/drill/load"
	"atoll/internal/drill/report"
)

// preloadTimeout is generous: every key must cross the scenario's thinnest link.
const preloadTimeout = 15 * time.Minute

// preload writes every key through the host, and returns once every node holds
// them all and follows the rightful host.
func (d *drill) preload(ctx context.Context) error {
	all := slices.Concat(members(d.mesh.Topology().Islands())...)
	ctx, cancel := context.WithTimeout(ctx, preloadTimeout)
	defer cancel()
	began := time.Now()
	var saved, holders atomic.Int64
	d.say("Loading %s keys", report.Count(int64(d.keys.Len())))
	defer every(3*time.Second, func() {
		d.say("  %s keys saved; %d of %d nodes hold them all", report.Count(saved.Load()), holders.Load(), len(d.nodes))
		if len(d.mesh.Crashed()) > 0 {
			cancel()
		}
	})()

	token, err := load.Preload(ctx, d.nodes[d.sc.Founder()], d.keys, &saved)
	if err != nil {
		return err
	}
	err = d.each(ctx, all, len(d.nodes), func(_ int, c *load.Client) error {
		defer holders.Add(1)
		return c.Await(token)
	})
	if err != nil {
		return err
	}
	if err := d.awaitHost(ctx, all); err != nil {
		return err
	}
	d.say("Every node holds the keys, after %.1f s", time.Since(began).Seconds())
	return nil
}

// awaitHost waits until all nodes follow the top-ranked one, so that no change
// left over from the start is charged to the drill.
func (d *drill) awaitHost(ctx context.Context, nodes []int) error {
	host := d.nodes[d.sc.Founder()].ID
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	return d.each(ctx, nodes, len(nodes), func(node int, c *load.Client) error {
		for {
			status, err := c.Status()
			if status.Host == host && status.Members == len(nodes) {
				return nil
			}
			if !load.Sleep(ctx, 100*time.Millisecond) {
				return errors.Join(err, fmt.Errorf("%s names host %q and %d members, not %s and %d",
					d.nodes[node].ID, status.Host, status.Members, host, len(nodes)))
			}
		}
	})
}
