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

func (s listScout) State(_ time.Duration, _ []byte, records frontier.Frontier) (state record.State, _ bool) {
	for _, r := range records.Intersect(s.changing) {
		state = record.Join(state, record.Noted([]record.Note{{Write: record.Write{Dot: frontier.Dot{Origin: r.Origin, Seq: r.Last}}}}))
	}
	return state, true
}

func (s listScout) MayChange(_ []byte, records frontier.Frontier) bool {
	return len(records.Intersect(s.changing)) > 0
}

func TestAnIDWaitsForWhatAnySideHasNotedOfIt(t *testing.T) {
	noted, other := frontier.Of(frontier.Range{Origin: 1, First: 1, Last: 1}), frontier.Of(frontier.Range{Origin: 2, First: 1, Last: 1})
	for name, c := range map[string]struct {
		coming  Coming
		follows frontier.Frontier
		waits   bool
	}{
		"due at its keeper":                  {coming: Coming{All: noted, Unexcused: noted}, waits: true},
		"excused to reads":                   {coming: Coming{All: noted}, waits: true},
		"through a keeper of the other side": {coming: Coming{All: other}, follows: noted, waits: true},
		"in none of the coming records":      {coming: Coming{All: other, Unexcused: other}, follows: other},
	} {
		guard := step{op: record.Once(nil, []byte("id"), []record.Op{{Kind: record.Incr, Key: []byte("n"), Delta: 1}})[0]}
		if runs := guard.complete(0, listScout{noted}, &c.coming, c.follows); runs == c.waits {
			t.Errorf("%s: that it runs is %v", name, runs)
		}
	}
}

func (listScout) Rows(time.Duration, []byte, frontier.Frontier, int) (store.Roster, bool) {
	return store.Roster{All: true}, true
}
