package fresh

import (
	"testing"

	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
	"atoll/internal/data/record/recordtest"
	"atoll/internal/storage/store"
)

// A write in a merge brings its key's state ahead of the parcel. That is all of a string, but only the head of a collection.
func TestAHeadThatCameAheadSparesNoRecordOfItsRows(t *testing.T) {
	far := record.Write{Dot: frontier.Dot{Origin: 2, Seq: 9}, Stamp: 1}
	text, _, _ := record.State{}.Apply(record.Op{}, far)
	set := recordtest.NewCollection{Type: record.TypeSet}
	set.Row("member", nil, frontier.Dot{Origin: 2, Seq: 8})
	head := set.Head(far.Dot)
	lacked := frontier.Of(frontier.Range{Origin: 2, First: 1, Last: 9})
	for name, state := range map[string]record.State{"string": text, "set": head} {
		s, batch, keys := store.New(), record.NewBuilder(frontier.Dot{Origin: 1, Seq: 1}), [][]byte{[]byte(name)}
		batch.Add(keys[0], state, nil)
		s.Apply(batch.Finish())
		g := &Gate{lists: KeyLists{{Records: lacked, Hashes: []uint32{store.Changed.Hash(keys[0])}}}, listed: lacked, late: lacked}
		if bars, spares := g.Bars(s, keys, false), len(g.Spared(s, keys, false)) > 0; bars != (name == "set") || spares == bars {
			t.Errorf("for a %s, the gate bars: %v, and spares: %v", name, bars, spares)
		}
	}
}
