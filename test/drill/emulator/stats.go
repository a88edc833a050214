package emulator

import (
	"time"

	"atoll/test/drill/netmodel"
	"github.com/HdrHistogram/hdrhistogram-go"
)

// Stats describes the traffic since the start or the last ResetStats.
type Stats struct {
	Links     []Usage // in the scenario's order
	LANs      []Usage // per site
	Delivered uint64  // packets
	Dropped   Drops
	Late      Lateness
}

// Usage is the traffic on a link or a LAN, headers included.
type Usage struct {
	Name string
	netmodel.Usage
}

// Drops counts packets by why they were not delivered.
type Drops struct {
	Lost    uint64 // the medium's random loss
	Queue   uint64 // a queue held 100 ms already
	TooBig  uint64 // over the MTU
	NoPath  uint64 // a split, a link that is down, an old address or another site's network
	Overrun uint64 // not part of the scenario: the emulator could not keep up
}

// Lateness is how long after their due time packets were delivered.
type Lateness struct {
	P50, P99, P999, Max time.Duration
}

const mostLateness = time.Minute

func newHistogram() *hdrhistogram.Histogram {
	return hdrhistogram.New(1, mostLateness.Microseconds(), 2)
}

// Stats describes the traffic so far.
func (e *Emulator) Stats() Stats {
	overflow := e.socketDrops()
	var stats Stats
	var counts [netmodel.Fates]uint64
	late := newHistogram()

	e.mu.Lock()
	for i, link := range e.scenario.Links {
		stats.Links = append(stats.Links, Usage{link.Name, e.network.LinkUsage(i)})
	}
	for i, site := range e.scenario.Sites {
		stats.LANs = append(stats.LANs, Usage{site.Name, e.network.LANUsage(i)})
	}
	for _, w := range e.workers {
		late.Merge(w.lateness)
		for f, count := range w.counts {
			counts[f] += count
		}
	}
	counts[netmodel.Overrun] += overflow - min(overflow, e.overflow)
	e.mu.Unlock()

	stats.Delivered = counts[netmodel.Passed]
	stats.Dropped = Drops{
		Lost: counts[netmodel.Lost], Queue: counts[netmodel.QueueFull], TooBig: counts[netmodel.TooBig], NoPath: counts[netmodel.NoPath], Overrun: counts[netmodel.Overrun],
	}
	at := func(percentile float64) time.Duration {
		return time.Duration(late.ValueAtPercentile(percentile)) * time.Microsecond
	}
	stats.Late = Lateness{P50: at(50), P99: at(99), P999: at(99.9), Max: at(100)}
	return stats
}

// TakeLinkPeaks gives each link's Mbit/s in its busiest second since the last call.
func (e *Emulator) TakeLinkPeaks() []float64 {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.network.TakeLinkPeaks()
}

// ResetStats forgets the traffic so far.
func (e *Emulator) ResetStats() {
	overflow := e.socketDrops()
	e.mu.Lock()
	defer e.mu.Unlock()
	e.overflow = overflow
	for _, w := range e.workers {
		w.counts = [netmodel.Fates]uint64{}
		w.lateness.Reset()
	}
	e.network.ResetUsage()
}

func (e *Emulator) socketDrops() (sum uint64) {
	e.mu.RLock()
	defer e.mu.RUnlock()
	for _, s := range e.sockets {
		sum += s.drops()
	}
	return sum
}
