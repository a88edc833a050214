package order

import (
	"fmt"
	"math"
	"testing"

	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
	"atoll/internal/data/refusal"
	"atoll/internal/data/wire"
	"atoll/internal/mesh/link"
	"atoll/test/testpace"
)

// cycle gives a collection a member and a deadline, and empties it, as a queue with a time to live does.
func (s *site) cycle(t *testing.T, kind record.Type, rounds int) {
	t.Helper()
	for range rounds {
		if s.onRow(kind, record.Set, "a"); s.veto != record.Applied {
			t.Fatalf("an add was refused, with a head of %d bytes", s.store.State(mergedKey).Size())
		}
		s.do(record.Op{Kind: record.Expire, Key: mergedKey, Timing: record.After, Delta: 1e9})
		s.onRow(kind, record.Del, "a")
	}
}

func TestABusyHeadStaysSmallWhileANodeIsAway(t *testing.T) {
	t.Parallel()
	for _, kind := range []record.Type{record.TypeHash, record.TypeSortedSet} {
		now := int64(1000)
		busy, away := newSite(1, &now), newSite(2, &now)
		busy.cycle(t, kind, 10)
		busy.onRow(kind, record.Set, "a")
		busy.do(record.Op{Kind: record.Expire, Key: mergedKey, Timing: record.After, Delta: 1e9})
		away.merge(busy)
		away.onRow(kind, record.Set, "b")
		absent := record.Absentee{Untold: busy.from(busy.next.Seq)}
		busy.do(record.Op{Kind: record.Expire, Key: mergedKey})
		busy.onRow(kind, record.Del, "a")
		for range 40 {
			called := busy.held // the key is written while the call goes round
			busy.cycle(t, kind, 50)
			busy.tidyAll(&record.Holders{Here: called, Away: []record.Absentee{absent}})
		}
		if size := busy.store.State(mergedKey).Size(); size > 3000 {
			t.Errorf("the head of a %v has %d bytes", kind, size)
		}
		busy.merge(away)
		if got, deadline := fmt.Sprint(contents(t, busy.store)), busy.store.State(mergedKey).Deadline(); got != "map[b:1]" || deadline != 0 {
			t.Errorf("a %v has %s until %d", kind, got, deadline)
		}
	}
}

func TestTheHeadsOfManyIslandsJoinAndTakeWrites(t *testing.T) {
	testpace.Long(t)
	t.Parallel()
	now := int64(1000)
	host := newSite(1, &now)
	for origin := frontier.Origin(2); host.store.State(mergedKey).Size() < record.MaxValueBytes*5/4; origin++ {
		other := newSite(origin, &now)
		other.cycle(t, record.TypeSortedSet, 200)
		host.merge(other)
	}
	for range 3 {
		host.cycle(t, record.TypeSortedSet, 1)
	}
	b := host.do(record.OpenOp(record.TypeSortedSet, mergedKey, 1), record.Op{Key: record.AppendRowKey(nil, record.TypeSortedSet, mergedKey, "b"), Value: []byte("1")})
	if _, err := record.ParseBatch(b.Data); err != nil || len(b.Data) < record.MaxValueBytes || fmt.Sprint(contents(t, host.store)) != "map[b:1]" {
		t.Errorf("a batch of %d bytes: %v; the key has %v", len(b.Data), err, contents(t, host.store))
	}
}

func TestAHostRefusesOnlyTheRequestThatNoNodeCouldRead(t *testing.T) {
	t.Parallel()
	s := newSite(1, new(int64(1000)))
	s.begin(1000)
	for seq, ops := range [][]record.Op{{set("before", "1")}, {set("with", "2"), set(string(make([]byte, 2*record.MaxKeyBytes)), "3")}, {set("after", "4")}} {
		var steps []step
		for _, op := range ops {
			steps = append(steps, step{op: op})
		}
		s.answer(steps, 1, uint64(seq))
	}
	made, _ := s.finish()
	b, err := record.ParseBatch(made.Data)
	if err != nil {
		t.Fatal(err)
	}
	s.store.Apply(b)
	for a := range b.Answers {
		if why := new(series).whyRefused(a.Results, 1); (why.Code == refusal.Unwritable) != (a.Seq == 1) {
			t.Errorf("request %d got %v", a.Seq, why)
		}
	}
	for key, want := range map[string]string{"before": "1", "with": "", "after": "4"} {
		if got, _ := s.store.Get(nil, []byte(key)); string(got) != want {
			t.Errorf("%s is %q", key, got)
		}
	}
}

func TestOneWriteShrinksAKeyThatAnyNumberOfIslandsHaveFilled(t *testing.T) {
	t.Parallel()
	const islands = MaxOldBytes/record.MaxValueBytes + 10
	for name, op := range map[string]record.Op{"SET": set("k", "new"), "DEL": {Kind: record.Del, Key: mergedKey}} {
		f := newOffice(t, 1)
		var states []record.Entry
		for i := range frontier.Origin(islands) {
			for e := range newIsland(t, 10+i).order(t, []record.Op{set("k", large)}).Entries {
				states = append(states, e)
			}
		}
		all := states[0]
		for _, e := range states[1:] {
			all.State = record.Join(all.State, e.State)
		}
		f.host.store.Join([]record.Entry{all})
		o := f.submit(f.requester, op)
		for turns, fed := 0, 0; turns < 200; turns++ {
			for f.turn(); fed < len(f.applied); fed++ { // or the standby's tail would fill
				f.tail.Add(f.now, f.applied[fed], true)
			}
		}
		if len(o.Results) != 1 {
			t.Fatalf("%s: after %d batches, %+v", name, len(f.applied), o)
		}
		for _, b := range f.applied {
			if len(b.Data) > link.LargeMessage {
				t.Errorf("%s: a batch of %d bytes", name, len(b.Data))
			}
		}
		if got, size := len(f.host.store.Inspect(mergedKey).Conflicts), f.host.store.State(mergedKey).Size(); got != islands-1 || size > record.MaxValueBytes {
			t.Errorf("%s: %d conflicts, and a state of %d bytes", name, got, size)
		}
	}
}

func TestAChoreOfAnySizeReachesItsHost(t *testing.T) {
	t.Parallel()
	var wide frontier.Frontier
	var lives []record.Dropped
	for origin := range frontier.Origin(10_000) {
		wide = append(wide, frontier.Range{Origin: math.MaxInt64/2 + origin, First: 1, Last: 2})
		lives = append(lives, record.Dropped{Birth: frontier.Dot{Origin: origin + 1, Seq: 1}, Notice: frontier.Dot{Origin: origin + 1, Seq: 2}})
	}
	for _, op := range []record.Op{record.PruneOp(wide), record.HeardOp(nil, wide), record.DropOp(mergedKey, lives)} {
		r := wire.NewReader(op.Append(nil))
		if record.ReadOp(r); len(op.Value) <= record.MaxValueBytes || r.Done() != nil {
			t.Errorf("an op of kind %d and %d bytes: %v", op.Kind, len(op.Value), r.Done())
		}
	}
}
