package member

import (
	"testing"

	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
	"atoll/internal/storage/replica"
	"atoll/internal/storage/store"
	"atoll/test/sim/memfs"
)

// write adds to s a record of a new origin.
func write(s *store.Store, origin frontier.Origin, key []byte, entry func(record.Write) (record.State, []record.Sibling), stamp int64) record.Batch {
	b := record.NewBuilder(frontier.Dot{Origin: origin, Seq: 1})
	state, hidden := entry(record.Write{Dot: b.Next(), Stamp: stamp})
	b.Add(key, state, hidden)
	batch := b.Finish()
	s.Apply(batch)
	return batch
}

func TestAnOldHorizonRemovesJustWhatHadLostByTheUpgrade(t *testing.T) {
	key := []byte("k")
	set := func(w record.Write) (record.State, []record.Sibling) {
		state, _, _ := record.State{}.Apply(record.Op{Key: key, Value: key}, w)
		return state, nil
	}
	note := func(value []byte) func(record.Write) (record.State, []record.Sibling) {
		return func(w record.Write) (record.State, []record.Sibling) {
			return record.State{}, []record.Sibling{record.Holding(w, value)}
		}
	}
	for name, c := range map[string]struct {
		winnerStamp int64
		before      int // of the two writes, are in the old folder
		listed      int
	}{"both are new": {20, 0, 1}, "it loses afterwards": {20, 1, 1}, "it had lost": {20, 2, 0}, "it had lost to a young write": {200, 2, 0}} {
		scratch := store.New()
		batches := []record.Batch{write(scratch, 1, record.OfHorizon.Key(), note(nil), 100), write(scratch, 2, key, set, 10), write(scratch, 3, key, set, c.winnerStamp)}
		r, err := replica.Offline(replica.Config{FS: memfs.New(1), Mesh: "mesh", Node: "node"}, func(r *replica.Replica) error {
			for _, b := range batches[:1+c.before] {
				r.Add(0, b, true)
			}
			return nil
		})
		var m meta
		r.SaveMeta([]byte{lastOfFormat4})
		m.noteUpgrade(r)
		m, parseErr := parseMeta(m.encode())
		if err != nil || parseErr != nil {
			t.Fatal(err, parseErr)
		}
		write(scratch, 4, record.OfHorizon.Key(), note(m.upgrade.Op().Value), 30)
		if got := scratch.Inspect(key).Conflicts; len(got) != c.listed {
			t.Errorf("%s: it lists %v", name, got)
		}
		archived := scratch.State(key).Losing()
		// A later write archives the loser, and a dismissal is an entry too.
		write(scratch, 5, key, func(w record.Write) (record.State, []record.Sibling) {
			state, hidden, _ := scratch.State(key).Apply(record.Op{Key: key}, w)
			return state, hidden
		}, 40)
		got := scratch.Inspect(key).Conflicts
		if len(got) != c.listed {
			t.Fatalf("%s: after a write it lists %v", name, got)
		}
		for _, loser := range got {
			write(scratch, 6, key, func(w record.Write) (record.State, []record.Sibling) {
				state, hidden, _ := scratch.State(key).Resolve(record.Op{Kind: record.Dismiss, Match: []byte(loser.Version)}, archived, w)
				return state, hidden
			}, 50)
			if left := scratch.Inspect(key).Conflicts; len(left) > 0 {
				t.Errorf("%s: a dismissal left %v", name, left)
			}
		}
	}
}
