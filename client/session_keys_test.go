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

func TestALostWriteGivesAFloorToAKeyInAnyPlace(t *testing.T) {
	for _, command := range [][]any{{"EVAL", "script", 2, "a", 7}, {"SMOVE", "a", "7", "m"}, {"ZMPOP", 1, "7", "MIN"}, {"XGROUP", "DESTROY", []byte("7"), "g"},
		{"ATOLL.SETUNTIL", "a", "v", 1, "7", "v", 1}, {"atoll.exec", "2", "del", "7"}, {"ATOLL.ONCE", "id", []byte("DEL"), "a", "7"}, {"NEWCOMMAND", "a", "7"}} {
		k, err := newCall(command, new(Reply))
		if err != nil {
			t.Fatal(err)
		}
		var m memory
		m.lose(lossOf(string(session.Token{Floor: 5000}.Text(0)), []*call{k}))
		if key := []byte("7"); max(m.seen.Floor, m.seen.Keys.Of(key)) < 5000 || m.seen.Overwrites.Of(key) < 5000 {
			t.Errorf("%v leaves the token %+v", command, m.seen)
		}
	}
}
