package meter

import (
	"context"
	"math"
	"sync"
	"time"

	"atoll/internal/data/status"
)

const (
	sampleEvery = 2 * time.Second
	keptSamples = 300
	recentSpan  = 5 // samples
)

// A History keeps ten minutes of a Meter's rates and waits, so that an operator
// who opens the dashboard after an event still sees it.
type History struct {
	meter *Meter

	mu       sync.Mutex // guards the fields below
	readings []reading  // the last recentSpan and one
	samples  []status.Traffic
}

type reading struct {
	at     time.Time
	counts [Kinds]Counts
}

// NewHistory starts at now, with no samples.
func NewHistory(m *Meter, now time.Time) *History {
	h := &History{meter: m}
	h.readings = []reading{h.read(now)}
	return h
}

// Run takes samples until ctx ends.
func (h *History) Run(ctx context.Context) {
	for ticks := time.Tick(sampleEvery); ; {
		select {
		case <-ticks:
			h.sample(time.Now())
		case <-ctx.Done():
			return
		}
	}
}

func (h *History) read(now time.Time) reading {
	return reading{now, [Kinds]Counts{h.meter.Counts(Read), h.meter.Counts(Write)}}
}

func (h *History) sample(now time.Time) {
	h.mu.Lock()
	defer h.mu.Unlock()
	r := h.read(now)
	h.samples = append(h.samples[max(0, len(h.samples)+1-keptSamples):], r.since(h.readings[len(h.readings)-1]))
	h.readings = append(h.readings[max(0, len(h.readings)-recentSpan):], r)
}

// Samples lists the spans so far, oldest first.
func (h *History) Samples() []status.Traffic {
	h.mu.Lock()
	defer h.mu.Unlock()
	return append([]status.Traffic{}, h.samples...)
}

// Recent covers the last ten seconds or so, up to now.
func (h *History) Recent(now time.Time) status.Traffic {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.read(now).since(h.readings[0])
}

// MeanWait is that of the commands of one kind in the last few seconds, or 0.
func (h *History) MeanWait(kind Kind) time.Duration {
	h.mu.Lock()
	defer h.mu.Unlock()
	old, c := h.readings[max(0, len(h.readings)-2)].counts[kind], h.meter.Counts(kind)
	var total uint64
	for outcome, n := range c.Outcomes {
		total += n - old.Outcomes[outcome]
	}
	return time.Duration((c.Waited - old.Waited) / float64(max(total, 1)) * float64(time.Second))
}

func (r reading) since(old reading) status.Traffic {
	seconds := max(r.at.Sub(old.at), time.Millisecond).Seconds()
	return status.Traffic{Time: r.at.UTC().Truncate(time.Millisecond),
		Reads: rates(old.counts[Read], r.counts[Read], seconds), Writes: rates(old.counts[Write], r.counts[Write], seconds)}
}

func rates(old, c Counts, seconds float64) status.Rates {
	var total uint64
	for i := range c.Buckets {
		c.Buckets[i] -= old.Buckets[i]
		total += c.Buckets[i]
	}
	if total == 0 {
		return status.Rates{}
	}
	failed := c.Outcomes[Refused] + c.Outcomes[Uncertain] - old.Outcomes[Refused] - old.Outcomes[Uncertain]
	return status.Rates{PerS: round(float64(total) / seconds), FailedPerS: round(float64(failed) / seconds),
		WaitP50MS: new(c.waitAt(0.5 * float64(total))), WaitP99MS: new(c.waitAt(0.99 * float64(total)))}
}

// waitAt estimates, in milliseconds, the wait of the command of that rank, as if each bucket's were spread evenly.
func (c Counts) waitAt(rank float64) float64 {
	var low float64
	for i, bound := range Bounds {
		n, high := float64(c.Buckets[i]), bound.Seconds()*1000
		if rank <= n {
			return round(low + (high-low)*rank/n)
		}
		rank, low = rank-n, high
	}
	return low
}

func round(x float64) float64 { return math.Round(x*100) / 100 }
