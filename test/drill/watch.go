package drill

import (
	"context"
	"strconv"
	"sync"
	"time"

	"atoll/test/drill/load"
	"atoll/test/drill/report"
)

const statusInterval = 250 * time.Millisecond

// watcher polls every node's status, and each host's count of reads.
type watcher struct {
	cancel  context.CancelFunc
	running sync.WaitGroup

	mu            sync.Mutex
	sightings     [][]report.Sighting
	hostReadsPeak int64
	onlyRoles     bool
}

func (d *drill) watch(ctx context.Context, generator *load.Generator, nodes []int) *watcher {
	ctx, cancel := context.WithCancel(ctx)
	w := &watcher{cancel: cancel, sightings: make([][]report.Sighting, len(d.nodes))}
	for _, index := range nodes {
		node := d.nodes[index]
		w.running.Go(func() {
			c := load.NewClient(ctx, node)
			defer c.Close()
			var reads readMeter
			spread := statusInterval * time.Duration(index) / time.Duration(len(d.nodes))
			for pause := spread; load.Sleep(ctx, pause); pause = statusInterval {
				asked := d.now()
				status, err := c.Status()
				if err != nil {
					if reads = (readMeter{}); ctx.Err() == nil {
						w.note(index, report.Sighting{At: d.now()}, 0)
					}
					continue
				}
				generator.SetRole(index, status.Role)
				w.note(index, report.Sighting{At: d.now(), Status: status, Until: asked}, reads.sample(c, status.Host == node.ID))
			}
		})
	}
	return w
}

func (w *watcher) note(node int, s report.Sighting, hostReads int64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.hostReadsPeak = max(w.hostReadsPeak, hostReads)
	s.Members = 0 // it changes often, and no figure uses it
	if w.onlyRoles {
		s.Status = load.Status{Role: s.Role, HasCopy: s.HasCopy, Detours: s.Detours}
	}
	if seen := w.sightings[node]; len(seen) == 0 || seen[len(seen)-1].Status != s.Status {
		w.sightings[node] = append(seen, s)
	} else {
		seen[len(seen)-1].Until = s.Until
	}
}

// status is the latest that a node gave.
func (w *watcher) status(node int) load.Status {
	w.mu.Lock()
	defer w.mu.Unlock()
	if seen := w.sightings[node]; len(seen) > 0 {
		return seen[len(seen)-1].Status
	}
	return load.Status{}
}

// hostReads is the most reads a second that a host has answered for other nodes so far.
func (w *watcher) hostReads() int64 {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.hostReadsPeak
}

// followOnlyRoles is for after the load: the checker must still know who keeps,
// but a change of host is no longer charged to the drill.
func (w *watcher) followOnlyRoles() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.onlyRoles = true
}

func (w *watcher) stop() [][]report.Sighting {
	w.cancel()
	w.running.Wait()
	return w.sightings
}

// readMeter turns one node's atoll_host_reads into a rate.
type readMeter struct {
	count   int64
	at      time.Time
	wasHost bool
}

// sample returns the reads a second since the last sample, about once a second.
// It samples other nodes too, so that a new host's first second has a start.
func (m *readMeter) sample(c *load.Client, isHost bool) (perSecond int64) {
	m.wasHost = m.wasHost || isHost
	if time.Since(m.at) < time.Second {
		return 0
	}
	text, err := c.Info("atoll_host_reads")
	count, _ := strconv.ParseInt(text, 10, 64) // 0 where the field is absent
	if err != nil {
		*m = readMeter{}
		return 0
	}
	if m.wasHost && !m.at.IsZero() {
		perSecond = int64(float64(count-m.count) / time.Since(m.at).Seconds())
	}
	*m = readMeter{count: count, at: time.Now(), wasHost: isHost}
	return perSecond
}
