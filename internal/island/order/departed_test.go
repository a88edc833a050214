package order

import (
	"testing"

	"atoll/internal/data/record"
	"atoll/internal/data/session"
	"atoll/internal/data/wire"
	"atoll/internal/storage/store"
)

// The node is 100 ms from its host. The write was sent at 1100 by the host's clock, and waited in the node for 400 ms.
func TestAWriteWhoseClientHasGoneGoesBeforeAnotherNodesLaterOverwrite(t *testing.T) {
	const own, other = 0, 1
	set, count := setIn(session.Turn{}, "k", "rival"), record.Op{Kind: record.Incr, Key: []byte("k"), Delta: 1}
	for name, c := range map[string]struct {
		rival     record.Op
		writer    record.Writer
		at, since int64
		want      string
	}{
		"a later SET":                 {set, other, 1150, 1000, "rival"},
		"a later DEL":                 {record.Op{Kind: record.Del, Key: []byte("k")}, other, 1150, 1000, ""},
		"an earlier SET":              {set, other, 1050, 1000, "late"},
		"a later increment":           {count, other, 1150, 1000, "late"},
		"its own pipeline's SET":      {set, own, 1150, 1000, "late"},
		"a later SET, if it is there": {set, other, 1150, 0, "late"},
	} {
		t.Run(name, func(t *testing.T) {
			s := newTestSequencer(1, store.New())
			s.runsAt(t, 500, setIn(session.Turn{}, "k", "0"))
			s.runFor(t, c.writer, c.at, c.rival)

			turn := turnAt(0, 1400)
			turn.Since = c.since
			s.runsAt(t, 1600, setIn(turn, "other", "late"), setIn(session.Turn{}, "k", "late"))
			value, _ := s.store.Get(nil, []byte("k"))
			if _, ran := s.store.Get(nil, []byte("other")); !ran || string(value) != c.want {
				t.Errorf("k is %q, and the other key exists: %v", value, ran)
			}
		})
	}
}

func TestAWriteWhoseClientHasGoneGivesWayToNoMereAddAndToNothingOfItsOwnNode(t *testing.T) {
	const own, other = 0, 1
	key := []byte("k")
	add := func(member string) []record.Op {
		return []record.Op{record.OpenOp(record.TypeSet, key, 1), {Key: record.AppendRowKey(nil, record.TypeSet, key, member)}}
	}
	del := []record.Op{{Kind: record.Del, Key: key}}
	for name, c := range map[string]struct {
		rival  []record.Op
		writer record.Writer
		runs   bool
	}{
		"another node's DEL":     {del, other, false},
		"another node's new set": {append(del[:1:1], add("g")...), other, false},
		"another node's add":     {add("g"), other, true},
		"its own node's DEL":     {del, own, true},
	} {
		s := newTestSequencer(1, store.New())
		s.runFor(t, 10+other, 500, add("f")...)
		s.runFor(t, 10+c.writer, 1150, c.rival...)
		turn := turnAt(0, 1400)
		turn.Since = 1000
		s.runFor(t, 10+own, 1600, setIn(turn, "k", "late"))
		if value, _ := s.store.Get(nil, key); string(value) == "late" != c.runs {
			t.Errorf("after %s, k is %q", name, value)
		}
	}
}

func TestADepartedClientsRenameRunsLastIfAnotherNodeHasSetItsSource(t *testing.T) {
	s := newTestSequencer(1, store.New())
	a, b := []byte("a"), []byte("b")
	s.runFor(t, 1, 1150, setIn(session.Turn{}, "a", "rival"))
	turn := turnAt(0, 1400)
	turn.Since = 1000
	s.runFor(t, 0, 1600, record.Group([]record.Op{{Kind: record.Require, Key: a, Cond: record.IfPresent, Turn: turn},
		{Kind: record.Copy, Key: b, Match: a}, {Kind: record.Del, Key: a}})...)
	moved, _ := s.store.Get(nil, b)
	if _, stays := s.store.Get(nil, a); stays || string(moved) != "rival" {
		t.Errorf("b is %q, and a exists: %v", moved, stays)
	}
}

// runFor runs one request of a node.
func (s *sequencer) runFor(t *testing.T, writer record.Writer, at int64, ops ...record.Op) {
	var steps []step
	for _, op := range ops {
		steps = append(steps, step{op: op, writer: writer})
	}
	seq := s.taken[1] + 1
	u, err := readBundle(wire.NewReader(wire.AppendList(bundle{ticket: 1, floor: seq, first: seq}.appendHeader(nil), steps, step.append)[1:]))
	if err != nil {
		t.Fatal(err)
	}
	s.begin(at)
	s.orderNext(&u)
	b, _ := s.finish()
	s.store.Apply(b)
	s.Applied(b)
}

func TestAWriteThatAProxyMayHaveHeldKeepsWhatItReplaces(t *testing.T) {
	const own, other = 0, 1
	k, field := []byte("k"), record.AppendRowKey(nil, record.TypeHash, []byte("k"), "f")
	set := func(value string) []record.Op { return []record.Op{{Key: k, Value: []byte(value)}} }
	hset := func(value string) []record.Op {
		return []record.Op{record.OpenOp(record.TypeHash, k, 1), {Key: field, Value: []byte(value)}}
	}
	all, others := record.Spared{Since: 1000, OwnNodes: true}, record.Spared{Since: 1000}
	for name, c := range map[string]struct {
		rival, late []record.Op
		writer      record.Writer
		spared      record.Spared
		want        string
	}{
		"a value":              {set("new"), set("old"), own, all, "new"},
		"another node's":       {set("new"), set("old"), other, others, "new"},
		"a field":              {hset("new"), hset("old"), own, all, "new"},
		"a whole hash":         {hset("new"), []record.Op{{Kind: record.Del, Key: k}}, own, all, "new"},
		"but not its own":      {set("new"), append(set("older"), set("old")...), own, all, "new"},
		"nor its pipeline's":   {set("new"), set("old"), own, others, ""},
		"nor an earlier value": {set("new"), set("old"), other, record.Spared{Since: 1200}, ""},
		"nor the same":         {set("new"), set("new"), own, all, ""},
		"nor what it adds to":  {set("1"), []record.Op{{Kind: record.Incr, Key: k, Delta: 1}}, own, all, ""},
	} {
		s := newTestSequencer(1, store.New())
		s.runFor(t, c.writer, 1100, c.rival...)
		c.late[0].Spared = c.spared
		s.runFor(t, own, 1300, c.late...)
		var listed string
		for _, conflict := range s.store.Inspect(k).Conflicts {
			listed += string(conflict.Value)
		}
		if listed != c.want {
			t.Errorf("%s: the history has %q, want %q", name, listed, c.want)
		}
	}
}

func TestADepartedClientsTransferIsNotCutInHalf(t *testing.T) {
	s := newTestSequencer(1, store.New())
	s.runFor(t, 1, 1150, record.Op{Key: []byte("tank"), Value: []byte("0"), WantOld: true})
	turn := turnAt(0, 1400)
	turn.Since = 1000
	s.runFor(t, 0, 1600, record.Group([]record.Op{{Kind: record.Incr, Key: []byte("depot"), Delta: -5, Turn: turn}, {Kind: record.Incr, Key: []byte("tank"), Delta: 5}})...)
	depot, _ := s.store.Get(nil, []byte("depot"))
	if tank, _ := s.store.Get(nil, []byte("tank")); (string(depot) == "-5") != (string(tank) == "5") {
		t.Errorf("the depot has %q, and the tank %q", depot, tank)
	}
}

func TestSparingChangesNothingElseOfADel(t *testing.T) {
	k, spared := []byte("k"), record.Spared{Since: 1, OwnNodes: true}
	north, south := NewSite(1, 1000, nil), NewSite(2, 1000, nil)
	for member, s := range map[string]Site{"north": north, "south": south} {
		s.Run(1000, 1, []record.Op{record.OpenOp(record.TypeSet, k, 1), {Key: record.AppendRowKey(nil, record.TypeSet, k, member)}})
	}
	del := []record.Op{{Kind: record.Del, Key: k, Spared: spared}}
	for i := range byte(50) {
		north.Run(1000, 1, []record.Op{{Key: []byte{i}, Value: make([]byte, 60_000)}})
		del = append(del, record.Op{Kind: record.Del, Key: []byte{i}})
	}
	if !north.Run(2000, 1, del) {
		t.Fatal("it was refused")
	}
	if merged := NewSite(3, 3000, nil, north, south).Store().Inspect(k); !merged.Exists || len(merged.Conflicts) != 1 {
		t.Errorf("the other island's add has survived: %v, with %d conflicts", merged.Exists, len(merged.Conflicts))
	}
}
