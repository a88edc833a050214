package guard

import (
	"math/bits"
	"time"

	"atoll/internal/storage/disk"
)

// A power cut loses the log, and a sync for each increment would cost too much. So increments are sorted into a few groups by
// their digests, and a synced file says how many of each group may be unanswered. That seldom changes. After a power cut,
// each increment is doubted so many times among the first of new connections, since any in its group may be the one.

const (
	peaksName  = "unanswered-most"
	groupBits  = 6
	manyGroups = 8
	peakSpan   = 10 * time.Minute // a peak is forgotten after one or two of these
	largestBit = 24
)

type counts [1 << groupBits]int

// peaks are under the lock of their Resends.
type peaks struct {
	owed, most counts // now, and in this span
	saved      counts
	changed    bool
	spanEnds   time.Duration
	doubted    counts
	refused    map[uint64]int // by digest, since then
	doubtUntil time.Duration  // 0 once that is over
}

func groupOf(digest uint64) uint64 { return digest >> (64 - groupBits) }

// encode rounds each count up to one less than a power of two.
func (c counts) encode() []byte {
	data := make([]byte, len(c))
	for i, n := range c {
		data[i] = byte(bits.Len(uint(n)))
	}
	return data
}

func roundUp(n int) int { return 1<<bits.Len(uint(n)) - 1 }

func readPeaks(folder disk.FS) (c counts) {
	if data := readFile(folder, peaksName); len(data) == len(c) {
		for i, length := range data {
			c[i] = 1<<min(length, largestBit) - 1
		}
	}
	return c
}

// count takes in a change to what a trail owes.
func (p *peaks) count(t *Trail) {
	owed := t.digests[max(0, len(t.digests)-t.owed()):]
	from := t.started - int64(len(owed))
	// As a rule, some of the oldest have been answered and some new ones have come.
	gone := min(int(from-t.countedFrom), len(t.counted))
	if gone < 0 || len(t.counted)-gone > len(owed) {
		gone = len(t.counted)
	}
	for _, digest := range t.counted[:gone] {
		p.owed[groupOf(digest)]--
	}
	for _, digest := range owed[len(t.counted)-gone:] {
		g := groupOf(digest)
		p.owed[g]++
		if p.most[g] = max(p.most[g], p.owed[g]); p.owed[g] > p.saved[g] {
			p.raise(g, roundUp(p.owed[g]))
		}
	}
	t.counted, t.countedFrom = owed, from
}

// raise takes a new peak. Where increments spread over many groups, a stall would soon bring each to that peak, at a sync apiece.
func (p *peaks) raise(group uint64, peak int) {
	p.saved[group], p.changed = peak, true
	near := 0
	for _, saved := range p.saved {
		if saved > peak/4 {
			near++
		}
	}
	for g := 0; near >= manyGroups && g < len(p.saved); g++ {
		p.saved[g] = max(p.saved[g], peak)
	}
}

// age reports whether the file must change.
func (p *peaks) age(now time.Duration) bool {
	if now >= p.doubtUntil {
		p.doubtUntil, p.refused = 0, nil
	}
	if now < p.spanEnds {
		return false
	}
	for g := range p.saved {
		if lower := roundUp(p.most[g]); p.spanEnds != 0 && lower < p.saved[g] {
			p.saved[g], p.changed = lower, true
		}
	}
	p.most, p.spanEnds = p.owed, now+peakSpan
	return p.changed
}

// doubt follows a power cut.
func (p *peaks) doubt(until time.Duration) {
	p.doubted, p.doubtUntil, p.refused = p.saved, until, map[uint64]int{}
}

// doubtsBlindly reports whether an increment may be one that a power cut left unanswered, and takes it for that.
func (r *Resends) doubtsBlindly(digest uint64) bool {
	if !r.alert.Load() {
		return false
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	p := &r.peaks
	if p.doubtUntil == 0 || p.refused[digest] >= p.doubted[groupOf(digest)] {
		return false
	}
	p.refused[digest]++
	return true
}
