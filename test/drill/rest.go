package drill

import (
	"context"
	"sync"
	"time"

	"atoll/test/drill/load"
)

// rests notes since when each keeper has held what it holds. Nodes must agree within
// 30 s of the last write, which may come long before the scenario's end.
type rests struct {
	byNode []rest
	cancel context.CancelFunc // nil unless it is looking
	done   sync.WaitGroup
}

type rest struct {
	fingerprint string
	since       time.Duration
}

// followRate gives the generator a rate, and looks at the keepers for as long as that has no writes.
func (d *drill) followRate(ctx context.Context, generator *load.Generator, rate load.Rate) {
	generator.SetRate(rate)
	r := &d.rests
	if rate.Writes > 0 {
		r.stop()
	}
	if rate.Writes > 0 || r.cancel != nil {
		return
	}
	ctx, r.cancel = context.WithCancel(ctx)
	r.byNode = make([]rest, len(d.nodes))
	r.done.Go(func() {
		polls := newPoller(ctx, d.nodes)
		defer polls.stop()
		for load.Sleep(ctx, statusInterval) {
			standings, _ := polls.poll(statusInterval)
			for node, s := range standings {
				if s.fingerprint != "" && s.fingerprint != r.byNode[node].fingerprint {
					r.byNode[node] = rest{s.fingerprint, d.now()}
				}
			}
		}
	})
}

func (r *rests) stop() {
	if r.cancel != nil {
		r.cancel()
		r.done.Wait()
		r.cancel = nil
	}
}

// since returns from when a node has held what it held at a time. A cache takes
// that from the last of its host's keepers. Call stop first.
func (r *rests) since(node int, standings []standing, at time.Duration) time.Duration {
	since, found := time.Duration(0), false
	for keeper, rest := range r.byNode {
		s := standings[keeper]
		if keeper != node && (!standings[node].isCache() || s.Host != standings[node].Host) || s.isCache() {
			continue
		}
		if s.fingerprint == "" || s.fingerprint != rest.fingerprint {
			return at
		}
		since, found = max(since, rest.since), true
	}
	if !found {
		return at
	}
	return min(since, at)
}
