package order

import (
	"testing"
	"time"

	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
	"atoll/internal/storage/store"
)

// A listScout knows every state at once, and that only some records have changed any key.
type listScout struct{ changing frontier.Frontier }

func (listScout) State(time.Duration, []byte, frontier.Frontier) (record.State, bool) {
	return record.State{}, true
}

func (s listScout) MayChange(_ []byte, records frontier.Frontier) bool {
	return len(records.Intersect(s.changing)) > 0
}

func TestAnIDWaitsForWhatItsAppsSideMayHaveRun(t *testing.T) {
	var records frontier.Frontier
	for origin := range frontier.Origin(2) {
		state, _, _ := record.State{}.Apply(record.Op{Kind: record.Set}, record.Write{Dot: frontier.Dot{Origin: origin + 1, Seq: 1}})
		records = records.Union(state.Past())
	}
	first, other := records[:1], records[1:]
	for name, c := range map[string]struct {
		unexcused, follows frontier.Frontier
		waits              bool
	}{
		"due at its keeper":                  {unexcused: first, waits: true},
		"through a keeper of the other side": {follows: first, waits: true},
		"not among its own side's IDs":       {follows: other},
	} {
		guard := step{op: record.Once(nil, []byte("id"), []record.Op{{Kind: record.Incr, Key: []byte("n"), Delta: 1}})[0]}
		if runs := guard.complete(0, listScout{first}, &Coming{All: records, Unexcused: c.unexcused}, c.follows); runs == c.waits {
			t.Errorf("%s: that it runs is %v", name, runs)
		}
	}
}

func (listScout) Rows(time.Duration, []byte, frontier.Frontier, int) (store.Roster, bool) {
	return store.Roster{All: true}, true
}
