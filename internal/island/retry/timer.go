package retry

import (
	"cmp"
	"math"
	"time"

	"atoll/internal/data/session"
)

const (
	// After a stall of this length, the node takes as long to read what apps sent meanwhile.
	stall = 300 * time.Millisecond
	// The mesh clock is pulled back by a little all the time. A fall of more than this is a correction.
	clockWobble = 100 // milliseconds
)

// A timer gives requests their turns. A write that waited in a socket while the node
// stood still looks new, though its app may have given up and written again
// elsewhere. Or it may be that second write. No time is right for both, so just after a
// stall a session that can move is refused. A ceiling is no help,
// since the HTTP port agrees on one only when it reads the request.
type timer struct {
	ticked  time.Duration
	longest time.Duration // of the gaps in the last stall
	left    time.Duration // of running time, in which writes may be from it
	lastAt  int64
}

// tick comes with each step of the node and each request.
func (t *timer) tick(now time.Duration) {
	switch gap := now - t.ticked; {
	case t.ticked == 0:
	case gap > stall && (t.left <= 0 || gap > t.longest): // not for every gap, or a starved node would never take a write
		t.longest, t.left = gap, stall
	default:
		t.left -= min(gap, stall/4)
	}
	t.ticked = now
}

// mayBeStale reports whether a request that comes now must be refused.
func (t *timer) mayBeStale(turn session.Turn) bool { return t.left > 0 && turn.Session != 0 }

// give times a turn, and reports whether it is still open. life is its own, unless it has one.
func (t *timer) give(turn *session.Turn, life time.Duration, meshTime int64) bool {
	if meshTime < t.lastAt && t.lastAt-meshTime < clockWobble {
		meshTime = t.lastAt
	}
	given := *turn
	*turn = session.Turn{Session: given.Session, Author: given.Author, At: meshTime, Life: cmp.Or(given.Life, life.Milliseconds()),
		Joined: min(given.Joined, meshTime), Since: min(given.Since, meshTime), Shared: given.Shared}
	t.lastAt = meshTime
	turn.Ceiling = min(turn.At+turn.Span(), cmp.Or(given.Ceiling, math.MaxInt64))
	turn.RaiseTo(given)
	return meshTime <= turn.Ceiling
}
