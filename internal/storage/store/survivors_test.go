package store

import (
	"fmt"
	"testing"

	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
)

// A meteredLock notes the most keys that a store has lost while it was held once.
type meteredLock struct {
	store        *Store
	before, most int
}

func (l *meteredLock) Lock()   { l.before = l.store.Stats().Keys }
func (l *meteredLock) Unlock() { l.most = max(l.most, l.before-l.store.Stats().Keys) }

// A node whose loop waited for a walk of all its keys was taken for dead.
func TestAListOfSurvivorsHoldsTheLoopOnlyInShortTurns(t *testing.T) {
	const keys = 20 * entriesPerTurn
	host, old := newTwin(1), newTwin(2)
	host.setAndDelete(0, keys, 1000, func(int) bool { return true })
	old.fetch(t, host)
	for i := 0; i < keys; i += 2 {
		host.write(record.Op{Kind: record.Del, Key: fmt.Appendf(nil, "session:%07d", i)}, 2000)
	}
	host.freeAll(3000)

	from, loop := host.freeing, &meteredLock{store: old.freeing}
	old.freeing.Expect(host.held)
	for _, export := range []func(frontier.Frontier, func([]byte) error) error{from.ExportNotes, from.Export, from.ExportSurvivors} {
		must(0, export(old.held, func(chunk []byte) error { return old.freeing.ImportUnder(loop, chunk) }))
	}
	if left := old.freeing.Stats().Keys; left != keys/2 || loop.most == 0 || loop.most > entriesPerTurn {
		t.Errorf("%d keys are left, and %d went in one turn", left, loop.most)
	}
}
