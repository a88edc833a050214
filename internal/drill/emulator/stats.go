package emulator

import (
	"time"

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
	Name     string
	PeakMbit float64 // in the busiest second; for a link, of its busier direction
	Bytes    uint64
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
	var counts [fates]uint64
	late := newHistogram()

	e.mu.Lock()
	for i, link := range e.scenario.Links {
		ends := &e.network.links[i]
		stats.Links = append(stats.Links, usage(link.Name, ends[0].meter, ends[1].meter))
	}
	for i, site := range e.scenario.Sites {
		stats.LANs = append(stats.LANs, usage(site.Name, e.network.lans[i].meter))
	}
	for _, w := range e.workers {
		late.Merge(w.lateness)
		for f, count := range w.counts {
			counts[f] += count
		}
	}
	counts[overrun] += overflow - min(overflow, e.overflow)
	e.mu.Unlock()

	stats.Delivered = counts[passed]
	stats.Dropped = Drops{
		Lost: counts[lost], Queue: counts[queueFull], TooBig: counts[tooBig], NoPath: counts[noPath], Overrun: counts[overrun],
	}
	at := func(percentile float64) time.Duration {
		return time.Duration(late.ValueAtPercentile(percentile)) * time.Microsecond
	}
	stats.Late = Lateness{P50: at(50), P99: at(99), P999: at(99.9), Max: at(100)}
	return stats
}

func usage(name string, meters ...meter) Usage {
	u := Usage{Name: name}
	for _, m := range meters {
		u.PeakMbit = max(u.PeakMbit, float64(m.peak)*8/1e6)
		u.Bytes += m.total
	}
	return u
}

// ResetStats forgets the traffic so far.
func (e *Emulator) ResetStats() {
	overflow := e.socketDrops()
	e.mu.Lock()
	defer e.mu.Unlock()
	e.overflow = overflow
	for _, w := range e.workers {
		w.counts = [fates]uint64{}
		w.lateness.Reset()
	}
	for i := range e.network.lans {
		e.network.lans[i].meter = meter{}
	}
	for i := range e.network.links {
		e.network.links[i][0].meter, e.network.links[i][1].meter = meter{}, meter{}
	}
}

func (e *Emulator) socketDrops() (sum uint64) {
	e.mu.RLock()
	defer e.mu.RUnlock()
	for _, s := range e.sockets {
		sum += s.drops()
	}
	return sum
}
