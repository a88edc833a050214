package record

import (
	"cmp"
	"slices"

	"atoll/internal/data/frontier"
	"atoll/internal/data/wire"
)

// RunEnds tell the IDs of a key's earlier streams from those of another island, whose entries may be yet to come.
// See journal/bugs/reader-crossed-to-an-ended-stream.md. They are never changed in place.
type RunEnds struct {
	last      []RunEnd // the latest first
	settledAt int64    // no island has an ID up to this time that the head's writer had not heard of
}

// A RunEnd is the last ID of a run.
type RunEnd struct {
	Tag, Number uint64
	At          int64
}

// maxRunEnds bounds the cost of each later write while a node is away. The readers of older runs are told that their IDs say too little.
const maxRunEnds = 16

// Has reports whether an ID is of an earlier stream.
func (e RunEnds) Has(id RunEnd) bool {
	return id.At <= e.settledAt || slices.ContainsFunc(e.last, func(end RunEnd) bool { return end.Tag == id.Tag && id.Number <= end.Number })
}

// RunEnds is that of h.
func (h *Head) RunEnds() RunEnds { return h.runEnds }

// EndingRuns is h, for the removal or the end of a stream. settled reports whether its host has every island's writes up to a time.
func (h Head) EndingRuns(ends []RunEnd, settled func(int64) bool) *Head {
	more := RunEnds{last: ends}
	for _, end := range slices.Concat(ends, h.runEnds.last) {
		if end.At > more.settledAt && settled(end.At) {
			more.settledAt = end.At
		}
	}
	h.runEnds = h.runEnds.join(more)
	return &h
}

func (e RunEnds) join(other RunEnds) RunEnds {
	joined := RunEnds{settledAt: max(e.settledAt, other.settledAt)}
	latestFirst := func(a, b RunEnd) int {
		return cmp.Or(cmp.Compare(b.At, a.At), cmp.Compare(b.Number, a.Number), cmp.Compare(b.Tag, a.Tag))
	}
	for _, end := range sortedTogether(e.last, other.last, latestFirst) {
		if len(joined.last) < maxRunEnds && !joined.Has(end) {
			joined.last = append(joined.last, end)
		}
	}
	return joined
}

func (e RunEnds) isZero() bool { return len(e.last) == 0 && e.settledAt == 0 }

// append gives the times as distances from a stamp.
func (e RunEnds) append(b []byte, stamp int64) []byte {
	return wire.AppendList(wire.AppendInt(b, stamp-e.settledAt), e.last, func(end RunEnd, b []byte) []byte {
		return wire.AppendInt(wire.AppendUint(wire.AppendUint(b, end.Tag), end.Number), stamp-end.At)
	})
}

func readRunEnds(r *wire.Reader, stamp int64) (e RunEnds) {
	e.settledAt = stamp - r.Int()
	for n := r.Count(); n > 0 && r.Err() == nil; n-- { // wire.ReadList would move r to the heap
		e.last = append(e.last, RunEnd{r.Uint(), r.Uint(), stamp - r.Int()})
	}
	return e
}

// EndedApart reports whether a stream that ended since a time may still be on an island that has the one which shows.
// That is ruled out if the log that ended it has begun this one afterwards, or if its life has been dropped.
func (h *Head) EndedApart(since int64) bool {
	type end struct {
		by frontier.Dot
		at int64
	}
	var ends []end
	for i := range h.lives {
		if l := &h.lives[i]; l.kind == TypeStream && !l.runs() {
			ends = append(ends, end{l.notice, max(l.timer.deadline, l.wrote)})
		}
	}
	for i := range h.removals {
		if r := &h.removals[i]; r.kind == TypeStream {
			ends = append(ends, end{r.dot, r.by.stamp})
		}
	}
	var latest int64
	for _, e := range ends {
		latest = max(latest, e.at)
	}
	since = min(since, latest) // an ID can be ahead of the clock
	return slices.ContainsFunc(ends, func(e end) bool {
		isApart := func(birth rank) bool { return birth.dot.Origin != e.by.Origin || birth.dot.Seq < e.by.Seq }
		return e.at >= since && slices.ContainsFunc(h.lives, func(l headLife) bool { return l.shows && slices.ContainsFunc(l.births, isApart) })
	})
}
