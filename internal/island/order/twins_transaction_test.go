package order

import (
	"fmt"
	"slices"
	"testing"

	"atoll/internal/data/record"
)

func addOp(key string, delta int64) record.Op {
	return record.Op{Kind: record.Incr, Key: []byte(key), Delta: delta}
}

func TestATransactionOrFloatThatRanInThreeIslandsCountsOnce(t *testing.T) {
	unmet := record.Op{Kind: record.Require, Key: []byte("none"), Cond: record.IfPresent, Delta: 2}
	for name, c := range map[string]struct {
		ops  []record.Op
		want string
	}{
		"a transfer":         {[]record.Op{addOp("a", -5), addOp("b", 5)}, "-5 5"},
		"a float":            {[]record.Op{editOp(record.AddFloat, "a", "-1.25")}, "-1.25 "},
		"a whole float":      {[]record.Op{editOp(record.AddFloat, "a", "2")}, "2 "},
		"one key twice":      {[]record.Op{addOp("a", 1), set("b", "x"), editOp(record.AddFloat, "a", "0.5")}, "1.5 x"},
		"a set in between":   {[]record.Op{addOp("a", 1), set("a", "10"), addOp("a", 2), addOp("b", 3)}, "12 3"},
		"a write after it":   {[]record.Op{addOp("a", 1), set("b", "x")}, "1 x"},
		"some that are idle": {[]record.Op{addOp("a", 1), unmet, addOp("a", 7), set("b", "x"), addOp("b", 1)}, "1 x"},
	} {
		islands := []island{newIsland(t, 1), newIsland(t, 2), newIsland(t, 3)}
		for _, in := range islands {
			in.do(once("id", record.Group(slices.Clone(c.ops))...)...)
		}
		for _, pair := range [][2]int{{1, 2}, {0, 2}, {0, 1}} { // two hosts correct by themselves
			islands[pair[0]].learnFrom(islands[pair[1]])
			islands[pair[0]].uncount()
		}
		a, _ := islands[0].store.Get(nil, []byte("a"))
		b, _ := islands[0].store.Get(nil, []byte("b"))
		if got := fmt.Sprintf("%s %s", a, b); got != c.want {
			t.Errorf("%s: got %q, want %q", name, got, c.want)
		}
	}
}

func TestEachLargeTransactionIsTakenBackInOneRequest(t *testing.T) {
	const keys = 700
	in, other := newIsland(t, 1), newIsland(t, 2)
	for _, id := range []string{"x", "y", "z"} {
		var ops []record.Op
		for i := range keys {
			ops = append(ops, addOp(fmt.Sprint(id, i), 1))
		}
		in.do(once(id, record.Group(ops)...)...)
		other.do(once(id, ops...)...)
	}
	in.learnFrom(other)
	var ops []record.Op
	for pass, round := in.store.BeginRecount(), 0; round < 3; round++ {
		if ops, _ = pass.Next(nil); len(ops) != keys || !ops[0].Several {
			t.Fatalf("request %d has %d ops, or they are not one write", round, len(ops))
		}
		in.do(ops...)
	}
	if ops, _ = in.store.BeginRecount().Next(nil); len(ops) > 0 {
		t.Errorf("%d keys are left", len(ops))
	}
}
