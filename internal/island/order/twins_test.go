package order

import (
	"fmt"
	"testing"
	"time"

	"pgregory.net/rapid"

	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
)

func (in island) learnFrom(other island) {
	if other.store.ExportNotes(nil, in.store.Import) != nil || other.store.Export(nil, in.store.Import) != nil {
		in.t.Fatal("the export failed")
	}
}

func (in island) uncount() {
	for pass := in.store.BeginRecount(); pass != nil && !pass.Done(); {
		ops, turn := pass.Next(nil)
		for request := range record.InRequests(ops) {
			in.do(request...)
		}
		for turn != nil && !turn() {
		}
	}
}

// Each ID adds a power of 16, so a total shows how often it holds each.
func TestEachIDCountsOnceInAnyOrderOfMerges(t *testing.T) {
	key := []byte("n")
	rapid.Check(t, func(r *rapid.T) {
		islands := []island{newIsland(t, 1), newIsland(t, 2), newIsland(t, 3), newIsland(t, 4)}
		var want int64
		for range rapid.IntRange(1, 30).Draw(r, "steps") {
			in := rapid.SampledFrom(islands).Draw(r, "island")
			before := in.store.State(key).Version()
			switch id := rapid.IntRange(-3, 3).Draw(r, "step"); id {
			case -3, -2:
				in.learnFrom(rapid.SampledFrom(islands).Draw(r, "from"))
			case -1:
				in.uncount()
			default:
				in.do(record.Once(nil, fmt.Append(nil, id), []record.Op{{Kind: record.Incr, Key: key, Delta: 1 << (4 * id)}})...)
				want |= 1 << (4 * id)
			}
			if after := in.store.State(key).Version(); after < before {
				r.Fatalf("the version fell from %s to %s", before, after)
			}
		}
		for _, other := range islands[1:] {
			islands[0].learnFrom(other)
		}
		islands[0].uncount()
		if got, _ := islands[0].store.Get(nil, key); want != 0 && string(got) != fmt.Sprint(want) {
			r.Fatalf("the total is %s, not %d", got, want)
		}
	})
}

func TestNotesOfIncrementsWaitForAMergeWithinTheirRoom(t *testing.T) {
	const unsettled, settled = 0, 1 << 60
	for name, c := range map[string]struct {
		settled, room int64
		want          string
	}{"apart": {unsettled, MaxNoteBytes, "1"}, "together": {settled, MaxNoteBytes, "2"}, "no room": {unsettled, 100, "2"}} {
		var islands []island
		for origin := range frontier.Origin(2) {
			in := newIsland(t, origin+1)
			in.do(record.Once(nil, []byte("x"), []record.Op{{Kind: record.Incr, Key: []byte("n"), Delta: 1}})...)
			for now := time.Duration(0); now < 24*time.Hour; now += time.Minute {
				in.store.HoldCounts(now, c.settled, c.room)
				in.store.ExpireNotes(now, 0)
			}
			if ids, _ := in.store.NoteBytes(); ids > 0 {
				t.Errorf("%s: old notes take the room of new IDs", name)
			}
			islands = append(islands, in)
		}
		in := islands[0]
		in.learnFrom(islands[1])
		in.uncount()
		if got, _ := in.store.Get(nil, []byte("n")); string(got) != c.want {
			t.Errorf("%s: the total is %s, not %s", name, got, c.want)
		}
		for now := 24 * time.Hour; now < 25*time.Hour; now += time.Minute {
			in.store.HoldCounts(now, settled, c.room)
			in.store.ExpireNotes(now, 0)
		}
		if left := in.store.Footprint() - in.store.Stats().Bytes; left != 0 {
			t.Errorf("%s: %d bytes of notes outlast the merge", name, left)
		}
	}
}
