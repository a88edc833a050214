package order

import (
	"testing"

	"atoll/internal/data/record"
	"atoll/internal/data/session"
)

// splitCounter gives two islands that have a counter at 40. In the first, a session then sets it to 1000 through node 1.
func splitCounter(setter uint64) (left, joined Site) {
	start := NewSite(1, 1000, nil)
	start.Run(1000, 1, []record.Op{setIn(session.Turn{}, "k", "40")})
	left, joined = NewSite(2, 2000, nil, start), NewSite(3, 2000, nil, start)
	left.Run(3000, 1, []record.Op{setIn(turnAt(setter, 3000), "k", "1000")})
	return left, joined
}

func countAfterMove(s Site, id uint64) bool {
	turn := turnAt(id, 4000)
	turn.Left = session.Moves{{Key: 1, Floor: 4000}}
	return s.Run(4000, 2, []record.Op{{Kind: record.Incr, Key: []byte("k"), Delta: 1, Turn: turn}})
}

func mergedValue(sites ...Site) string {
	value, _ := NewSite(9, 9000, nil, sites...).Store().Get(nil, []byte("k"))
	return string(value)
}

func TestAnIncrementIsRefusedIfItsClaimHasNoRoom(t *testing.T) {
	for others, want := range map[uint64]string{64: "1001", 300: "1000"} {
		left, joined := splitCounter(1)
		for id := range others {
			countAfterMove(joined, 2+id)
		}
		if saved, got := countAfterMove(joined, 1), mergedValue(left, joined); got != want || saved != (want == "1001") {
			t.Errorf("after %d other moves, the increment was saved: %v, and the merge gives %s", others, saved, got)
		}
	}
}

func TestSessionsThatShareANarrowAuthorAreToldApart(t *testing.T) {
	twin := uint64(2)
	for record.AuthorOf(twin, 1).Narrow() != record.AuthorOf(1, 1).Narrow() {
		twin++
	}
	left, joined := splitCounter(1)
	if countAfterMove(joined, twin); mergedValue(left, joined) != "1000" {
		t.Errorf("another app's increment has made the recount %s", mergedValue(left, joined))
	}
}
