package client

import (
	"testing"

	"atoll/internal/data/session"
)

func TestALostConnectionGivesFloorsToTheKeysOfItsWritesAlone(t *testing.T) {
	var calls []*call
	for _, command := range [][]any{{"set", "a", "x"}, {"MSET", []byte("b"), "x", "c", 1}, {"DEL", "d", "e"}, {"GET", "x"}, {"ATOLL.ONCE", "x", "INCR", "f"}} {
		k, err := newCall(command, new(Reply))
		if err != nil {
			t.Fatal(err)
		}
		calls = append(calls, k)
	}
	var m memory
	m.lose(lossOf(string(session.Token{Floor: 5000}.Text(0)), calls))
	for _, key := range "abcdefx" {
		if floor := max(m.seen.Floor, m.seen.Keys.Of([]byte{byte(key)})); (floor >= 5000) != (key != 'x') {
			t.Errorf("the floor of %c is %d", key, floor)
		}
		if floor := m.seen.Overwrites.Of([]byte{byte(key)}); (floor >= 5000) != (key < 'f') {
			t.Errorf("an increment of %c has the floor %d", key, floor)
		}
	}
}
