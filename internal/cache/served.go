package cache

import (
	"maps"
	"slices"
	"time"

	"atoll/internal/frontier"
	"atoll/internal/record"
	"atoll/internal/wire"
)

// entryOverhead is roughly what a map entry costs beside its key and state.
const entryOverhead = 100

// served is the states that this node has shown lately, in two generations.
// Joining them with any keeper's answer keeps a key from going back. What it
// forgets moves under floor, which every later source must hold.
type served struct {
	limit      int // bytes in a generation
	young, old map[string]entry
	youngBytes int
	oldSeen    frontier.Frontier // covers the old generation
	oldTime    int64             // the mesh time when it was closed

	floor     frontier.Frontier
	floorTime int64
}

type entry struct {
	state []byte // encoded, which is small and holds on to no message
	at    time.Duration
}

func (s *served) get(key []byte) (state record.State, at time.Duration, ok bool) {
	e, ok := s.young[string(key)]
	if !ok {
		e, ok = s.old[string(key)]
	}
	if ok {
		state = record.ReadState(wire.NewReader(e.state))
	}
	return state, e.at, ok
}

// join remembers state, and returns it joined with what was shown before.
func (s *served) join(now time.Duration, key []byte, state record.State) record.State {
	if before, _, ok := s.get(key); ok {
		state = record.Join(state, before)
	}
	s.put(string(key), entry{state.Append(nil), now})
	return state
}

func (s *served) put(key string, e entry) {
	if s.young == nil {
		s.young = map[string]entry{}
	}
	if before, ok := s.young[key]; ok {
		s.youngBytes -= len(key) + len(before.state) + entryOverhead
	}
	s.young[key] = e
	s.youngBytes += len(key) + len(e.state) + entryOverhead
}

// age forgets the old generation once the young one is full. held is what the
// present source holds: the few states beyond it stay, or the floor would shut
// that source out. seen covers all that was shown so far.
func (s *served) age(held, seen frontier.Frontier, meshTime int64) {
	if s.youngBytes < s.limit {
		return
	}
	old := s.old
	s.old, s.young, s.youngBytes = s.young, nil, 0
	forgotten := s.oldSeen
	if !held.Covers(s.oldSeen) {
		forgotten = held
		for key, e := range old {
			if _, newer := s.old[key]; !newer && !record.ReadState(wire.NewReader(e.state)).Within(held) {
				s.put(key, e)
			}
		}
	}
	if s.youngBytes > s.limit/2 { // too many to keep
		s.young, s.youngBytes, forgotten = nil, 0, forgotten.Union(s.oldSeen)
	}
	s.raiseFloor(forgotten, s.oldTime)
	s.oldSeen, s.oldTime = seen, meshTime
}

func (s *served) raiseFloor(f frontier.Frontier, meshTime int64) {
	s.floor, s.floorTime = s.floor.Union(f), max(s.floorTime, meshTime)
}

// keys may list a key twice.
func (s *served) keys() []string {
	return slices.AppendSeq(slices.Collect(maps.Keys(s.young)), maps.Keys(s.old))
}
