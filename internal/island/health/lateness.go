package health

import (
	"time"

	"atoll/internal/data/wire"
)

// A part is something that a node can be late with.
type part int

const (
	loop part = iota // the time between two of its passes
	disk             // the time for which a write stands still
	feed             // the age of its copy
	parts
)

// lateness is the worst recent figure of each part.
type lateness [parts]time.Duration

func (l lateness) append(b []byte) []byte {
	for _, d := range l {
		b = wire.AppendUint(b, uint64(d.Milliseconds()))
	}
	return b
}

func readLateness(r *wire.Reader) (l lateness) {
	for p := range l {
		l[p] = time.Duration(uint32(r.Uint())) * time.Millisecond
	}
	return l
}

// A gauge remembers the worst figures for between one and two times stuckAfter.
type gauge struct {
	newer, older lateness
	turnedAt     time.Duration
	lastingGap   time.Duration // of the loop, in each of the last two whole spans
}

func (g *gauge) note(now time.Duration, p part, d time.Duration) {
	if now-g.turnedAt >= stuckAfter {
		g.lastingGap = min(g.newer[loop], g.older[loop])
		g.newer, g.older, g.turnedAt = lateness{}, g.newer, now
	}
	g.newer[p] = max(g.newer[p], d)
}

func (g *gauge) worst() (l lateness) {
	for p := range l {
		l[p] = max(g.newer[p], g.older[p])
	}
	return l
}
