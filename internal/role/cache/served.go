package cache

import (
	"bytes"
	"time"

	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
	"atoll/internal/data/wire"
)

// served is the states that this node has shown lately, in two generations.
// Joining them with any keeper's answer keeps a key from going back. What it
// forgets moves under floor, which every later source must hold.
type served struct {
	limit      int // bytes in a generation
	young, old generation
	scratch    []byte
	oldSeen    frontier.Frontier // covers the old generation
	oldTime    int64             // the mesh time when it was closed

	under *record.Floor // of the answer that is being joined

	floor     frontier.Frontier
	floorTime int64
}

func (s *served) get(key []byte) (state record.State, at time.Duration, ok bool) {
	encoded, at := s.young.get(key)
	if encoded == nil {
		encoded, at = s.old.get(key)
	}
	if encoded != nil {
		state = record.ReadState(wire.NewReader(bytes.Clone(encoded)))
	}
	return state, at, encoded != nil
}

// join remembers state, which was fresh at a time, and returns it joined with what was shown before.
func (s *served) join(at time.Duration, key []byte, state record.State) record.State {
	if before, _, ok := s.get(key); ok {
		state = record.Join(state, s.under.Above(before, state))
	}
	s.scratch = state.Append(s.scratch[:0])
	s.young.put(key, s.scratch, at)
	return state
}

// outdoes reports whether join would give any of the keys another version than it has in states.
func (s *served) outdoes(keys [][]byte, states []record.State) bool {
	for i, key := range keys {
		before, _, _ := s.get(key)
		if before = s.under.Above(before, states[i]); !states[i].Covers(before) && !record.Join(states[i], before).SameVersion(states[i]) {
			return true
		}
	}
	return false
}

// age forgets the old generation once the young one is full. held is what the
// present source holds: the few states beyond it stay, or the floor would shut
// that source out. seen covers all that was shown so far.
func (s *served) age(held, seen frontier.Frontier, meshTime int64) {
	if s.young.bytes() < s.limit {
		return
	}
	old := s.old
	s.old, s.young = s.young, s.young.sibling(s.limit)
	forgotten := s.oldSeen
	if !held.Covers(s.oldSeen) {
		forgotten = held
		for key := range old.all() {
			state, at := old.get(key)
			if newer, _ := s.old.get(key); newer == nil && !record.ReadState(wire.NewReader(state)).Within(held) {
				s.young.put(key, state, at)
			}
		}
	}
	if s.young.bytes() > s.limit/2 { // too many to keep
		s.young, forgotten = generation{}, forgotten.Union(s.oldSeen)
	}
	s.raiseFloor(forgotten, s.oldTime)
	s.oldSeen, s.oldTime = seen, meshTime
}

func (s *served) raiseFloor(f frontier.Frontier, meshTime int64) {
	s.floor, s.floorTime = s.floor.Union(f), max(s.floorTime, meshTime)
}

// keys may list a key twice.
func (s *served) keys() (keys []string) {
	for _, g := range []*generation{&s.young, &s.old} {
		for key := range g.all() {
			keys = append(keys, string(key))
		}
	}
	return keys
}
