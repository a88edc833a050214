package order

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"atoll/internal/data/record"
	"atoll/internal/data/session"
	"atoll/internal/data/wire"
	"atoll/internal/storage/store"
)

const testLife = 2400

func turnAt(id uint64, at int64) session.Turn {
	turn := session.Turn{Session: id, At: at, Life: testLife}
	turn.Ceiling = at + turn.Span()
	return turn
}

func setIn(turn session.Turn, key, value string) record.Op {
	return record.Op{Key: []byte(key), Value: []byte(value), Turn: turn}
}

// runsAt orders and applies one request, and reports whether it was in turn.
func (s *sequencer) runsAt(t *testing.T, now int64, ops ...record.Op) bool {
	t.Helper()
	u, err := readBundle(wire.NewReader(encodeBundle(s.taken[1]+1, ops)))
	if err != nil {
		t.Fatal(err)
	}
	s.begin(now)
	s.orderNext(&u)
	b, _ := s.finish()
	s.store.Apply(b)
	s.Applied(b)
	return slices.Collect(b.Answers)[0].Results[0].Status != record.OutOfTurn
}

func TestWhichWritesAreOutOfTurn(t *testing.T) {
	const t0 = 1_000_000
	lifted := func(turn session.Turn, floor int64) session.Turn {
		turn.Raise(floor)
		return turn
	}
	used := func(turn session.Turn, at int64) session.Turn {
		turn.Since = at
		return turn
	}
	since := func(turn session.Turn, at int64) session.Turn {
		turn.Joined, turn.Since = at, at
		return turn
	}
	shared := func(turn session.Turn) session.Turn {
		turn.Shared = true
		return turn
	}
	long := turnAt(1, t0)
	long.Life, long.Ceiling = 60_000, t0+45_000
	for name, c := range map[string]struct {
		saved, late session.Turn // the first runs at t0+100
		now         int64
		newHost     bool
		want        bool
	}{
		"another session's earlier write":          {turnAt(2, t0+90), turnAt(1, t0), t0 + 200, false, true},
		"a plain connection's":                     {turnAt(0, t0+90), turnAt(0, t0), t0 + 200, true, true},
		"the session's earlier write":              {turnAt(1, t0+90), turnAt(1, t0), t0 + 200, false, false},
		"the same, at a new host":                  {turnAt(1, t0+90), turnAt(1, t0), t0 + 200, true, false},
		"the same, when the host has moved on":     {turnAt(1, t0+90), long, t0 + 20_000, false, false},
		"one held up on a connection it left":      {since(turnAt(1, t0+90), t0+80), since(turnAt(1, t0+60_000), t0), t0 + 60_001, false, false},
		"the same, after one with a ceiling":       {used(since(turnAt(1, t0+90), t0+80), 0), since(turnAt(1, t0+1000), t0), t0 + 1001, false, false},
		"one of two apps with one token":           {since(turnAt(1, t0+90), t0+80), shared(since(turnAt(1, t0+50), t0)), t0 + 200, false, true},
		"one from a connection that it still uses": {used(since(turnAt(1, t0+90), t0+20), t0+80), used(since(turnAt(1, t0+150), t0), t0+50), t0 + 200, false, true},
		"the next on the same connection":          {since(turnAt(1, t0+90), t0), since(turnAt(1, t0+150), t0), t0 + 200, false, true},
		"one of the same millisecond":              {turnAt(1, t0), turnAt(1, t0), t0 + 200, false, true},
		"one whose time is over":                   {turnAt(2, t0), turnAt(0, t0), t0 + testLife + 1, false, false},
		"one from a clock far ahead":               {turnAt(2, t0), turnAt(0, t0+100_000), t0 + 200, false, false},
		"one under a floor":                        {lifted(turnAt(0, t0+90), turnAt(0, t0).Next(nil)), turnAt(0, t0), t0 + 200, true, false},
		"a new one after a floor":                  {lifted(turnAt(0, t0+90), turnAt(0, t0).Next(nil)), turnAt(1, t0+200), t0 + 200, true, true},
		"a new one after another clock's":          {lifted(turnAt(0, t0+90), t0+30_000), turnAt(1, t0+200), t0 + 200, true, true},
	} {
		t.Run(name, func(t *testing.T) {
			s := newTestSequencer(1, store.New())
			if !s.runsAt(t, t0+100, setIn(c.saved, "k", "saved")) {
				t.Fatal("the first write was refused")
			}
			if c.newHost {
				s = newTestSequencer(2, s.store)
			}
			ran := s.runsAt(t, c.now, setIn(c.late, "other", "late"), setIn(session.Turn{}, "k", "late"))
			value, _ := s.store.Get(nil, []byte("k"))
			_, other := s.store.Get(nil, []byte("other"))
			if ran != c.want || (string(value) == "late") != c.want || other != c.want {
				t.Fatalf("it ran: %v; k is %q, and the other key exists: %v", ran, value, other)
			}
		})
	}
}

func TestANewHostRemembersAnInheritedWriteThatItHasReplaced(t *testing.T) {
	s := newTestSequencer(1, store.New())
	s.runsAt(t, 10_100, setIn(turnAt(1, 10_100), "k", "second"))
	s = newTestSequencer(2, s.store)
	s.runsAt(t, 10_200, setIn(turnAt(0, 10_200), "k", "another app's"))
	if s.runsAt(t, 10_300, setIn(turnAt(1, 10_000), "k", "first")) {
		t.Fatal("the earlier write ran")
	}
}

// A floor from an island whose clock is ahead must decide the merge.
func TestAFloorOutranksAnotherIslandsClock(t *testing.T) {
	for _, lead := range []time.Duration{10 * time.Second, 5 * time.Minute, 30 * 24 * time.Hour} {
		ahead, behind := newTestSequencer(2, store.New()), newTestSequencer(1, store.New())
		first, second := turnAt(0, 10_000+lead.Milliseconds()), turnAt(0, 10_000)
		second.RaiseKey([]byte("k"), first.Next([]byte("k")))
		if !behind.runsAt(t, 10_000, setIn(second, "k", "second")) || !ahead.runsAt(t, first.Until(), setIn(first, "k", "first")) {
			t.Fatal("a write was refused")
		}
		if value, _ := record.Join(ahead.store.State([]byte("k")), behind.store.State([]byte("k"))).Value(nil); string(value) != "second" {
			t.Fatalf("with a clock %v ahead, the merge gives %q", lead, value)
		}
	}
}

func TestASessionWritesOnWhenTheClockIsSetBack(t *testing.T) {
	s := newTestSequencer(1, store.New())
	s.runsAt(t, 9_000_000, setIn(turnAt(1, 9_000_000), "inherited", "old"))
	s = newTestSequencer(2, s.store)
	s.runsAt(t, 9_000_100, setIn(turnAt(1, 9_000_100), "own", "old"))
	for _, key := range []string{"inherited", "own"} {
		if !s.runsAt(t, 10_000, setIn(turnAt(1, 10_000), key, "new")) {
			t.Errorf("the write to %s was refused", key)
		}
	}
}

// joinedAt is the turn of a connection that has been silent since it took its token.
func joinedAt(id uint64, joined, at int64) session.Turn {
	turn := turnAt(id, at)
	turn.Joined, turn.Since = joined, joined
	return turn
}

func TestAHostThatCannotRememberAMoveGoesByTheKey(t *testing.T) {
	const t0 = 1_000_000
	for name, forget := range map[string]func(*sequencer) (*sequencer, int64){
		"a new host": func(s *sequencer) (*sequencer, int64) {
			s = newTestSequencer(2, s.store)
			s.turns.open(t0 + 200)
			return s, t0 + 9000
		},
		"after minutes": func(s *sequencer) (*sequencer, int64) {
			s.runsAt(t, t0+movesKept+200, setIn(session.Turn{}, "other", ""))
			return s, t0 + 3*movesKept
		},
		"after many keys": func(s *sequencer) (*sequencer, int64) {
			for key := 0; key < 3*maxMoves; key++ {
				s.turns.moves.age(t0 + 300)
				s.turns.moves.note(new(joinedAt(9, t0, t0+300)), strconv.AppendInt(nil, int64(key), 10), record.Set)
			}
			return s, t0 + 9000
		},
	} {
		s := newTestSequencer(1, store.New())
		run := func(node record.Writer, turn session.Turn, key string) bool {
			s.begin(turn.At)
			s.answer([]step{{op: setIn(turn, key, ""), writer: node}}, 1, 1)
			b, _ := s.finish()
			s.store.Apply(b)
			s.Applied(b)
			return !s.turns.late
		}
		run(2, joinedAt(1, t0+90, t0+100), "own")
		run(2, joinedAt(2, t0+90, t0+100), "another app's")
		var now int64
		s, now = forget(s)
		if run(1, joinedAt(1, t0, now), "own") {
			t.Errorf("%s: the delayed write ran", name)
		}
		if !run(1, joinedAt(1, t0, now), "another app's") || !run(1, joinedAt(1, now, now+1), "own") {
			t.Errorf("%s: a harmless write, or the retry, was refused", name)
		}
	}
}

func TestAnIncrementUnderAnIDCanBeOutOfTurn(t *testing.T) {
	s := newTestSequencer(1, store.New())
	s.Roll = wholeMesh{}
	s.runsAt(t, 10_100, setIn(turnAt(1, 10_100), "k", "5"))
	late := record.Once(nil, []byte("id"), []record.Op{{Kind: record.Incr, Key: []byte("k"), Delta: 1}})
	late[0].Turn = turnAt(1, 10_000)
	ran := s.runsAt(t, 10_200, late...)
	if value, _ := s.store.Get(nil, []byte("k")); ran || string(value) != "5" {
		t.Fatalf("it ran: %v, and k is %s", ran, value)
	}
}
