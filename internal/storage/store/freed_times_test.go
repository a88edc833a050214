package store

import (
	"fmt"
	"slices"
	"testing"

	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
)

// freeMany deletes and frees so many keys, from a time on.
func (n *twin) freeMany(keys int, now int64) {
	for i := range keys {
		key := fmt.Append(nil, "session:", i)
		n.write(record.Op{Key: key}, now)
		n.write(record.Op{Kind: record.Del, Key: key}, now+1)
	}
	var call rollCall
	for round := range int64(9) {
		call.ask(n, []*twin{n}, 0, now+2+round)
	}
	n.free()
}

func TestFewOfAForgottenNodesNewKeysAreTakenForFreedOnes(t *testing.T) {
	for _, c := range []struct{ listed, freed, most int }{{0, 1000, 2}, {0, 10_000, 80}, {100_000, 100_000, 0}, {20_000, 30_000, 80}} {
		host, forgotten := newTwin(1), newTwin(2)
		host.freeing.LimitFreedList(int64(c.listed) * listedBytes)
		for i := range 1000 {
			forgotten.write(record.Op{Key: fmt.Append(nil, "own:", i), Value: []byte("v")}, 1000)
		}
		host.freeMany(c.freed, 2000)
		host.fetch(t, forgotten)
		shown, losers := host.freeing.Stats().Keys, host.freeing.OrphanCount()
		if t.Logf("%d freed keys, %d of them listed, make losers of %d in 1000", c.freed, c.listed, losers); losers > c.most || shown+losers != 1000 {
			t.Errorf("%d keys have a value", shown)
		}
		forgotten.fetch(t, host)
		for i := range c.freed {
			if key := fmt.Append(nil, "session:", i); host.freeing.FreedAt(key) < 2001 || forgotten.freeing.FreedAt(key) < 2001 {
				t.Fatalf("the delete of %s is forgotten", key)
			}
		}
	}
}

// A new copy follows the feed, and so can get the floor's times and see keys freed before the old values come.
func TestACopyWithPartOfTheFloorTakesOldValues(t *testing.T) {
	n, key := newTwin(1), []byte("k")
	for slot := range freedSlots {
		n.freeing.history.floors.freed.raise(slot, 2000)
	}
	floor := &record.Floor{Records: frontier.Of(frontier.Range{Origin: 2, First: 1, Last: 1})}
	for round := range int64(9) {
		next := floor.Next(n.held, 3000+round)
		n.raise(next)
		floor = floor.Join(next)
	}
	old, _, _ := record.State{}.Apply(record.Op{Key: key, Value: []byte("v")}, record.Write{Dot: frontier.Dot{Origin: 2, Seq: 1}, Stamp: 1000})
	if n.freeing.Join([]record.Entry{{Key: key, State: old}}); !n.freeing.Inspect(key).Exists {
		t.Error("the value has gone to the history")
	}
}

// The first store to join such a write may be lost before any record has archived it.
func TestAWriteThatLostToAFreedDeleteIsPassedOn(t *testing.T) {
	first, second, third, forgotten := newTwin(1), newTwin(2), newTwin(3), newTwin(4)
	key := []byte("session:0")
	forgotten.write(record.Op{Key: key, Value: []byte("far")}, 1000)
	first.freeMany(10, 2000)
	second.fetch(t, first)
	third.fetch(t, first)
	first.fetch(t, forgotten)
	second.fetch(t, first)
	third.fetch(t, second)
	third.fetch(t, first)
	for i, n := range []*twin{first, second, third} {
		info := n.freeing.Inspect(key)
		if info.Exists || len(info.Conflicts) != 1 || string(info.Conflicts[0].Value) != "far" || n.freeing.OrphanCount() != 1 {
			t.Errorf("store %d has %+v", i, info)
		}
	}
}

// A restart replays records that its checkpoint has already.
func TestAWriteThatComesAgainAfterItsKeyWasFreedLiftsNoVersion(t *testing.T) {
	old, _, _ := record.State{}.Apply(record.Op{Key: []byte("k"), Value: []byte("v")}, record.Write{Dot: frontier.Dot{Origin: 2, Seq: 1}, Stamp: 1000})
	for _, again := range []bool{false, true} {
		n := newTwin(1)
		floor := &record.Floor{}
		for round := range int64(9) {
			next := floor.Next(n.held, 3000+round)
			n.raise(next)
			floor = floor.Join(next)
		}
		if again {
			n.freeing.Join([]record.Entry{{Key: []byte("k"), State: old.Freed(frontier.Dot{Origin: 2, Seq: 2})}})
		}
		if n.freeing.Join([]record.Entry{{Key: []byte("k"), State: old}}); (n.freeing.UnloggedFloor() == nil) != again {
			t.Errorf("the store has had it: %v, and adds %v to the floor", again, n.freeing.UnloggedFloor())
		}
	}
}

// The notes of a parcel come first, and any live batch then puts the floor in force.
func TestNoVersionFallsOnAForgottenNodeWhileItCatchesUp(t *testing.T) {
	host, forgotten := newTwin(1), newTwin(2)
	keys := [][]byte{[]byte("made since"), []byte("session:0"), []byte("session:1")}
	host.write(record.Op{Key: keys[1]}, 1000)
	forgotten.fetch(t, host)
	host.write(record.Op{Key: keys[0]}, 1500)
	host.freeMany(10, 2000)
	versions, s := make([]string, len(keys)), forgotten.freeing
	look := func() {
		for i, key := range keys {
			if version := s.Inspect(key).Version; version < versions[i] {
				t.Errorf("the version of %s fell from %q to %q", key, versions[i], version)
			} else {
				versions[i] = version
			}
		}
	}
	look()
	s.Expect(host.held)
	for _, export := range []func(frontier.Frontier, func([]byte) error) error{host.freeing.ExportNotes, host.freeing.Export, host.freeing.ExportSurvivors} {
		if err := export(forgotten.held, s.Import); err != nil {
			t.Fatal(err)
		}
		s.Holds(forgotten.held)
		look()
	}
	s.Holds(host.held)
	if look(); !slices.Equal(versions, host.freeing.Versions(keys)) {
		t.Errorf("it ends with %q, and the host has %q", versions, host.freeing.Versions(keys))
	}
}

// This is an expected failure; see docs/known-issues.md.
func TestOpenAForgottenNodesNewKeyLosesToTheDeletesOfOthers(t *testing.T) {
	host, forgotten := newTwin(1), newTwin(2)
	host.freeing.LimitFreedList(0)
	for i := range 1000 {
		forgotten.write(record.Op{Key: fmt.Append(nil, "own:", i), Value: []byte("v")}, 1000)
	}
	host.freeMany(10_000, 2000)
	host.fetch(t, forgotten)
	if shown, losers := host.freeing.Stats().Keys, host.freeing.OrphanCount(); losers == 0 || shown+losers != 1000 {
		t.Errorf("%d keys have a value, and %d are in the history", shown, losers)
	} else {
		t.Logf("expected failure: %d are in the history", losers)
	}
}
