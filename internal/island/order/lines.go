package order

import (
	"cmp"
	"math"
	"slices"
	"time"

	"atoll/internal/data/collection"
	"atoll/internal/data/record"
)

// Clients whose pops block stand in a line for each key. A pop runs only when its client asks again, so one that has gone takes nothing.
// The lines decide only whose turn it is, and are in no log. A new host has them again after each client's next try.

const (
	// Once a later client has come for an item, those ahead may go first for firstPick, and have theirs kept until the line has stood still for turnKept.
	firstPick, turnKept = 100 * time.Millisecond, time.Second
	maxLineBytes        = 16 << 20
	bytesInLine         = 128 // beside the key
)

type lines struct {
	byKey map[lineKey]*line
	byID  map[uint64]*inLine
	bytes int
	last  int64 // the latest place

	unserved bool // the last pop that took its turn goes on waiting
}

type lineKey struct {
	kind record.Type
	key  string
}

type inLine struct {
	id, call       uint64
	since          int64
	count          int64 // of the members that it takes at once
	keys           []lineKey
	until, triedAt time.Duration
}

type line struct {
	places  []linePlace
	movedAt time.Duration // when its first client was last served
}

// A linePlace is a client in one of its lines.
type linePlace struct {
	*inLine
	passedAt time.Duration // when a later client first came for a member of this key that was there for this one, or 0
}

func (l *line) find(w *inLine) (at int, has bool) {
	return slices.BinarySearchFunc(l.places, w, func(p linePlace, w *inLine) int { return p.compare(w) })
}

func (a *inLine) compare(b *inLine) int {
	return cmp.Or(cmp.Compare(a.since, b.since), cmp.Compare(a.id, b.id))
}

// takeTurn cuts what a pop has found down to what is not kept for others. It gives the Number of its result:
// the members that are left for later clients, -1 if none are left at all, or else the place in which its client waits.
func (s *sequencer) takeTurn(q *collection.Query, w *collection.Waiter, found *collection.Found) int64 {
	l, key := &s.lines, lineKey{q.Type, string(q.Keys[0])}
	if found.Status == collection.WrongType && w.Again {
		*found = collection.Found{}
	}
	if found.Status != collection.OK {
		l.leaveCall(w)
		return 0
	}
	if w.Since == 0 { // by the mesh clock, so that places hold under the next host
		l.last = max(l.last+1, s.stamp<<12)
		w.Since = l.last
	}
	own, left := l.join(s.now, key, w, min(q.Limit, collection.MaxWork)), int64(0)
	if len(found.Members) > 0 {
		left = int64(s.draftOf(q.Keys[0], new(s.Latest(q.Keys[0]).Head())).Len())
	}
	spare := l.spare(s.now, key, own, left, w.Again)
	if w.Looks {
		spare = 0
	}
	found.Count = min(int64(len(found.Members)), spare)
	if found.Members, l.unserved = found.Members[:found.Count], found.Count == 0 && (w.Looks || !w.Last); found.Count == 0 {
		return own.since
	}
	for _, key := range own.keys {
		if line := l.byKey[key]; line.places[0].inLine == own {
			line.movedAt = s.now
		}
	}
	l.leave(w.ID)
	if left == found.Count {
		return -1
	}
	return spare - found.Count
}

// spare is how many of a key's members are not kept for those ahead of own.
// A newcomer may always have those, or workers with a backlog would keep each other in a queue.
func (l *lines) spare(now time.Duration, key lineKey, own *inLine, members int64, hasWaited bool) int64 {
	spare, mustWait, overdue := members, false, false
	var ended []linePlace
	line := l.byKey[key]
	ownAt, _ := line.find(own)
	for i := range ownAt {
		if w := &line.places[i]; spare <= 0 && w.passedAt == 0 {
			break
		} else if now >= w.until {
			ended = append(ended, *w)
		} else if spare <= 0 { // another command has taken what was there for it
			w.passedAt = 0
		} else {
			w.passedAt, spare = cmp.Or(w.passedAt, now), spare-w.count
			mustWait, overdue = mustWait || now < w.passedAt+firstPick, overdue || now >= max(w.passedAt, w.triedAt, line.movedAt)+turnKept
		}
	}
	if overdue { // its node may be gone with many clients. The others come back to their places with their next try
		ended, spare, mustWait = slices.Clone(line.places[:ownAt]), members, false
	}
	if spare <= 0 {
		line.places[ownAt].passedAt = 0
	}
	for _, w := range ended {
		l.leave(w.id)
	}
	if spare <= 0 || mustWait && hasWaited {
		return 0
	}
	return spare
}

func (l *lines) join(now time.Duration, key lineKey, w *collection.Waiter, count int64) *inLine {
	if l.byID == nil || l.bytes > maxLineBytes {
		l.byKey, l.byID, l.bytes = map[lineKey]*line{}, map[uint64]*inLine{}, 0
	}
	own := l.byID[w.ID]
	if own == nil || own.call != w.Call {
		l.leave(w.ID)
		own = &inLine{id: w.ID, call: w.Call, since: w.Since, count: count}
		l.byID[w.ID] = own
	}
	if own.until, own.triedAt = now+w.For, now; w.For == 0 {
		own.until = math.MaxInt64
	}
	if l.byKey[key] == nil {
		l.byKey[key] = new(line)
	}
	line := l.byKey[key]
	if at, has := line.find(own); !has {
		line.places, own.keys = slices.Insert(line.places, at, linePlace{inLine: own}), append(own.keys, key)
		l.bytes += bytesInLine + len(key.key)
	}
	return own
}

// leaveCall spares a later call of the same connection.
func (l *lines) leaveCall(w *collection.Waiter) {
	if own := l.byID[w.ID]; own != nil && own.call <= w.Call {
		l.leave(w.ID)
	}
}

func (l *lines) leave(id uint64) {
	w := l.byID[id]
	if w == nil {
		return
	}
	delete(l.byID, id)
	for _, key := range w.keys {
		line := l.byKey[key]
		at, _ := line.find(w)
		if line.places = slices.Delete(line.places, at, at+1); len(line.places) == 0 {
			delete(l.byKey, key)
		}
		l.bytes -= bytesInLine + len(key.key)
	}
}
