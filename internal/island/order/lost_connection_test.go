package order_test

import (
	"testing"

	"atoll/internal/data/record"
	"atoll/internal/data/session"
	"atoll/internal/island/order"
)

// The app has lost its connection, and gives another node its tokens from before.
func byIfLost(_ string, first, second []record.Op) record.Writer {
	token := session.Token{ID: 1}
	first[0].Turn = timed(token.Turn(), firstAt)
	second[0].Turn = timed(order.TurnOf(moved(token.Join(token.IfLost(first[0].Turn.Ceiling).AttemptedAny())), second), secondAt)
	return otherNode
}

func TestNoLostWriteUndoesItsSessionsNextInAMerge(t *testing.T) {
	ifLost := map[string]doubt{"lost connection": byIfLost}
	if *everyDoubt {
		everyPair(t, split, ifLost)
		return
	}
	for _, c := range []struct{ start, first, second, want string }{
		{"", "SET k me", "DEL k", "map[]"},
		{"", "RPUSH k job", "DEL k", "map[]"},
		{"", "HSET k a 1", "HDEL k a", "map[]"},
		{"", "HSET k a 1", "INCR k", "map[k:1]"},
		{"SET k 40", "SET k 100", "INCRBY k 5", "map[k:105]"},
		{"SET k 40", "SET k text", "INCRBY k 5", "map[k:45]"},
		{"SET k 40", "DEL k", "EXPIRE k 500", "map[k:40 k ends:151]"},
		{"SET k x EX 9000", "SET k y EX 600", "PERSIST k", "map[k:x]"},
		{"HSET k a 1", "DEL k", "HSET k b 2", `map[k hash "b":"2" 1]`},
		{"HSET k a 40", "DEL k", "HINCRBY k a 5", `map[k hash "a":"5" 1]`},
		{"SADD k a", "EXPIRE k 1", "SADD k b", `map[k set "a":"" 1 k set "b":"" 1]`},
	} {
		if got := newPairs(t, c.start).play(c.first, c.second, byIfLost, split); got.String() != c.want {
			t.Errorf("%+v: got %v", c, got)
		}
	}
}

// The lost write cannot turn up, so a DEL of no key is no write, and beats nothing in a later split.
func TestALostConnectionLeavesNoDoubtOnceItsNodeIsBack(t *testing.T) {
	p, del := newPairs(t, ""), opsOf(t, "DEL k")
	p.start.MissesASiteSinceLong()
	if node := byIfLost("", opsOf(t, "SET k me"), del); !p.start.Run(secondAt, node, del) || p.start.Store().State([]byte("k")).Written() {
		t.Error("the DEL is refused, or written")
	}
}
