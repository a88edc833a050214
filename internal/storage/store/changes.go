package store

import (
	"hash/maphash"
	"sync/atomic"

	"atoll/internal/data/frontier"
	"atoll/internal/data/glob"
	"atoll/internal/data/record"
)

const (
	// logEntries is 17 s of 30,000 writes a second, or a large merge, in 3 MiB.
	logEntries = 1 << 19
	// logMarks is how many marks, which come each second, a log outlives its last reader.
	logMarks = 20
	// someWrites is in the log, in place of an event, for writes that it cannot list one by one.
	someWrites = record.Events
	// lostWrites is for writes that have lost a merge, and so changed no value.
	lostWrites = someWrites + 1
	// skimRows is how many rows one page of a search may pass over.
	skimRows = 128 << 10
)

// A Position is a place in one store's changes. The zero Position is now.
//
// To a reader whose position is another store's, or too old, the store gives each
// key whose state is not within the query's Since, and then the changes from when
// that search began. So a reader may miss a key's earlier changes, but never its last.
// Wherever it may have missed one, Log changes.
type Position struct {
	Log  uint64 // names the log, but for its gapBit
	Next uint64 // the number of the next change in it
	Rows int    // that the search has yet to look at
}

// gapBit flips in a reader's position at each page that may leave out one of its changes.
const gapBit = 1

// SameLog reports whether p and q are places in one log.
func (p Position) SameLog(q Position) bool { return p.Log|gapBit == q.Log|gapBit }

// Nowhere is a position that no store has.
var Nowhere = Position{Log: 1}

// A changeLog notes which rows get a new state, while anyone reads it.
type changeLog struct {
	id     uint64 // 0 while there is none
	ring   []change
	stemAt func(row int) byte
	first  uint64 // the rows of earlier changes may have been freed
	next   atomic.Uint64
	readTo atomic.Uint64 // no reader has been further
	unread atomic.Int32  // marks since the last read

	importing  bool // so a state stands for any number of writes
	rowChanged bool // by the last join
	rowGained  bool // a cell, in that change; see noteLateRow
	missing    atomic.Pointer[frontier.Frontier]
}

// A change is a row, as a cell has it, and then its event and its key's stem.
// Each node that has watchers reads every change, and the stem lets it pass over most without a look at their rows.
type change [rowBytes + 2]byte

// Missing names the records that later ones may overtake. It must come before those are applied.
func (s *Store) Missing(records frontier.Frontier) {
	if l := &s.states.log; len(records) == 0 {
		l.missing.Store(nil)
	} else {
		l.missing.Store(new(records))
	}
}

// overtakes reports whether a key passes over missing records. They may have written it, and no parcel will say so.
func (l *changeLog) overtakes(before, after record.State) bool {
	missing := l.missing.Load()
	return missing != nil && !before.Past().Covers(after.Past().Intersect(*missing))
}

func (l *changeLog) note(row int, before, after record.State) {
	switch {
	case !after.Written():
		if _, existed := before.Value(nil); existed { // the marker has come and gone elsewhere
			l.add(row, someWrites)
		}
	case after.SameVersion(before):
		if isChore := (before.HasHead() || before.Forked()) && !after.HasNewCell(before); !isChore || l.importing || l.overtakes(before, after) {
			l.add(row, lostWrites)
		}
	case l.importing, l.overtakes(before, after):
		l.add(row, someWrites)
	default:
		if by, ok := after.EmptiedBy(); ok {
			l.add(row, by)
		}
		if l.add(row, after.Event()); after.SetTimed() {
			l.add(row, record.WasTimed)
		}
	}
}

// noteLate is for a state that changes nothing. A later write may have overtaken it, as when the feed changes its path.
func (l *changeLog) noteLate(row int, held, late record.State) {
	if l.ring != nil && !held.SameVersion(late) {
		l.add(row, someWrites)
	}
}

// noteLateRow follows the join of a row. If its head has come first, as in a merge, nothing else will tell of that change:
// neither the log, nor a search of the keys that have changed since a mark.
func (s *Store) noteLateRow(m *members, key []byte, state record.State) {
	l, changed := &s.states.log, s.states.log.rowChanged && s.states.log.rowGained
	l.rowChanged = false
	logs := l.ring != nil && m.lateChange <= l.readTo.Load()
	if !changed || !logs && m.lateBefore > s.marks.now || m.head.Lacks(state) {
		return
	}
	t, owner, _ := record.SplitRowKey(key)
	if slot, _ := s.states.find(s.states.hash(owner), owner); slot != nil && m.head.Shown(t, state).Written() {
		head := s.states.cell(*slot).row()
		if s.states.rows.at(head).changed, m.lateBefore = s.marks.now, s.marks.now+1; logs {
			l.add(head, someWrites)
			m.lateChange = l.next.Load()
		}
	}
}

func (l *changeLog) add(row int, event record.Event) {
	l.ring[l.next.Load()%logEntries] = change{byte(row), byte(row >> 8), byte(row >> 16), byte(row >> 24), byte(event), l.stemAt(row)}
	l.next.Add(1)
}

func (l *changeLog) closeIfUnread() {
	if l.ring != nil && l.unread.Add(1) > logMarks {
		l.id, l.ring = 0, nil
	}
}

// ChangeCount moves whenever a Changes query may have something new to give.
func (s *Store) ChangeCount() uint64 { return s.states.log.next.Load() }

// openLog returns with the log open and a read lock held.
func (s *Store) openLog() (unlock func()) {
	l := &s.states.log
	for {
		l.unread.Store(0)
		stripe := s.mu.read()
		if l.ring != nil {
			return stripe.RUnlock
		}
		stripe.RUnlock()
		ring := make([]change, logEntries)
		s.mu.lock()
		if l.ring == nil {
			l.id, l.ring, l.stemAt = maphash.Comparable(s.states.seed, s.marks.now)&^gapBit|2, ring, s.states.stemAt
		}
		s.mu.unlock()
	}
}

// prefetchChanges lets the waits for the rows of a few changes overlap, and gives the number of the change after those.
func (t *states) prefetchChanges(from, end uint64, stems *stemFilter, match *glob.Set) uint64 {
	rows := make([]uint32, 0, groupSize)
	for end = min(end, from+groupSize); from < end; from++ {
		change := &t.log.ring[from%logEntries]
		if row := cell(change[:]).row(); !stems.excludes(change[rowBytes+1], &t.stems, match) && !t.unused.has(row) {
			rows = append(rows, uint32(row))
		}
	}
	t.prefetchRows(rows)
	return end
}

func (s *Store) listChanges(p *pager) {
	defer s.openLog()()
	t, at := &s.states, p.At
	end, afterGap := t.log.next.Load(), t.log.id|^at.Log&gapBit
	t.log.readTo.Store(end)
	switch {
	case at == Position{}:
		at = Position{Log: t.log.id, Next: end}
	case at.Log&^gapBit != t.log.id || at.Next > end || at.Rows > t.rows.len || at.Rows == 0 && (end-at.Next > logEntries || at.Next < t.log.first):
		p.noteGone()
		at = Position{Log: afterGap, Next: end, Rows: t.rows.len}
	case at.Rows > 0:
		p.noteGone()
		p.unseen = s.marks.firstUnseen(p.Since)
		for stop := max(0, at.Rows-skimRows); at.Rows > stop && !p.full(); {
			if at.Rows--; p.mayBeNews(at.Rows) {
				p.offer(at.Rows)
			}
		}
	default:
		var stems stemFilter
		p.Since = nil
		for fetchedTo := at.Next; at.Next < end && !p.full(); at.Next++ {
			change := &t.log.ring[at.Next%logEntries]
			if stems.excludes(change[rowBytes+1], &t.stems, &p.Match) {
				p.work++
				continue
			} else if at.Next >= fetchedTo {
				fetchedTo = t.prefetchChanges(at.Next, end, &stems, &p.Match)
			}
			switch e, event := p.offer(cell(change[:]).row()), record.Event(change[rowBytes]); {
			case e == nil:
			case event == lostWrites:
				p.page.Entries, at.Log = p.page.Entries[:len(p.page.Entries)-1], afterGap
			case event == someWrites: // the entry keeps the event of its present state
				at.Log = afterGap
			default:
				e.Event = event
			}
		}
	}
	p.page.At, p.page.More, p.page.Count = at, at.Rows > 0 || at.Next < end, int(end-at.Next)
}
