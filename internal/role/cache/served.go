package cache

import (
	"time"

	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
)

// served is the states that this node has shown lately, in two generations.
// Joining them with any keeper's answer keeps a key from going back. What it
// forgets moves under floor, which every later source must hold.
type served struct {
	limit      int // bytes in a generation
	young, old generation
	maker      record.ReadingMaker
	coder      record.Coder      // for a state that is only looked at
	oldSeen    frontier.Frontier // covers the old generation
	oldTime    int64             // the mesh time when it was closed

	under *record.Floor // of the answer that is being joined

	floor     frontier.Frontier
	floorTime int64

	hasTraces          bool // or has had
	keyRoom, traceRoom []byte
}

func (s *served) find(key []byte) (encoded []byte, at time.Duration) {
	if encoded, at = s.young.get(key); encoded == nil {
		return s.old.get(key)
	}
	return encoded, at
}

func (s *served) get(key []byte) (state record.State, at time.Duration, ok bool) {
	encoded, at := s.find(key)
	if encoded != nil {
		state = record.Reading(encoded).State()
	}
	return state, at, encoded != nil
}

// join remembers state, which was fresh at a time, and returns it joined with what was shown before.
func (s *served) join(at time.Duration, key []byte, state record.State) (record.State, record.Reading) {
	if before, _, ok := s.get(key); ok {
		state = record.Join(state, s.under.Above(before, state))
	}
	reading := s.maker.Of(state)
	s.young.put(key, reading, at)
	return state, reading
}

// putAll remembers readings that cover all that was shown of their keys.
func (s *served) putAll(at time.Duration, keys [][]byte, rs readings) {
	for i, reading := range rs.all {
		s.young.add(keys[i], reading, at, s.limit)
	}
	s.indexIfDue()
}

func (s *served) indexIfDue() {
	if s.young.added >= s.limit/4 || s.young.bytes() >= s.limit {
		s.young.index()
	}
}

// outdoes reports whether join would give any of the keys another version than it has in rs.
func (s *served) outdoes(keys [][]byte, rs readings) bool {
	return rs.any(func(i int, given record.State) bool {
		before, _, _ := s.get(keys[i])
		before = s.under.Above(before, given)
		return !given.Covers(before) && !record.Join(given, before).SameVersion(given)
	})
}

// full leaves a little room, or the last entries would be indexed a few at a time.
func (s *served) full() bool { return s.young.bytes()-s.young.added >= s.limit*31/32 }

// age forgets the old generation. Call it once the young one is full. held is what the
// present source holds: the few states beyond it stay, or the floor would shut
// that source out. seen covers all that was shown so far. It reports whether they were few enough.
func (s *served) age(held, seen frontier.Frontier, meshTime int64) (kept bool) {
	s.young.index()
	old := s.old
	s.old, s.young = s.young, generation{}
	forgotten := s.oldSeen
	if held.Covers(s.oldSeen) {
		s.young = old.emptied(s.limit)
	} else {
		forgotten = held
		for key := range old.all() {
			state, at := old.get(key)
			if newer, _ := s.old.get(key); newer == nil && !within(key, state, held) {
				s.young.put(key, state, at)
			}
		}
	}
	if kept = s.young.bytes() <= s.limit/2; !kept {
		s.young, forgotten = generation{}, forgotten.Union(s.oldSeen)
	}
	s.raiseFloor(forgotten, s.oldTime)
	s.oldSeen, s.oldTime = seen, meshTime
	return kept
}

// within reports whether held has all that an entry stands for.
func within(key, entry []byte, held frontier.Frontier) bool {
	if isTrace(key) {
		return held.Covers(readTrace(entry).records)
	}
	return record.Reading(entry).State().Within(held)
}

func (s *served) raiseFloor(f frontier.Frontier, meshTime int64) {
	s.floor, s.floorTime = s.floor.Union(f), max(s.floorTime, meshTime)
}

// keys leaves out the traces, and may list a key twice.
func (s *served) keys() []string { return s.list(false) }

// perhapsBeyond is keys without most of those whose states held has. It reads the entries in turn, and looks nothing up.
func (s *served) perhapsBeyond(held frontier.Frontier) (keys []string) {
	for _, g := range []*generation{&s.young, &s.old} {
		for key, reading := range g.copies() {
			if !isTrace(key) && !s.within(reading, held) {
				keys = append(keys, string(key))
			}
		}
	}
	return keys
}

func (s *served) within(r record.Reading, held frontier.Frontier) bool {
	return r.Lend(&s.coder).Within(held)
}

// traced lists the keys that have a trace, likewise.
func (s *served) traced() []string { return s.list(true) }

func (s *served) list(traces bool) (keys []string) {
	for _, g := range []*generation{&s.young, &s.old} {
		for key := range g.all() {
			if traced, is := cutTrace(key); is == traces {
				keys = append(keys, string(traced))
			}
		}
	}
	return keys
}
