package session

import (
	"slices"
	"testing"
)

func TestATokenRemembersTheNodesThatItLeft(t *testing.T) {
	use := func(token Token, node uint32, process uint64, at int64) Token {
		token, _, err := Parse(Token{}.Join(token).UsedAt(node, process, at).Join(Token{Process: process, There: upTo(1, 1)}).Text(1))
		if err != nil || token.Node != node || len(token.Elsewhere.Minus(upTo(1, 1))) > 0 {
			t.Fatalf("%+v, %v", token, err)
		}
		return token
	}
	expect := func(token Token, want ...KeyFloor) {
		t.Helper()
		if !slices.Equal(token.Left, want) {
			t.Errorf("it has left %v, not %v", token.Left, want)
		}
	}
	stayed := use(use(Token{}, 1, 10, 1000), 1, 10, 2000)
	expect(stayed)
	expect(use(stayed, 1, 11, 3000), KeyFloor{1, 3000}) // a restart
	expect(use(use(stayed, 2, 20, 3000), 3, 30, 4000), KeyFloor{1, 3000}, KeyFloor{2, 4000})
	expect(use(use(stayed, 2, 20, 0), 2, 20, 5000), KeyFloor{1, 5000}) // it had no clock at first
	for node := range uint32(100) {
		stayed = use(stayed, node+1, 10, 2000+int64(node))
	}
	if len(stayed.Left) != maxMoves || stayed.Left[maxMoves-1].Key != 99 {
		t.Errorf("after many moves it has left %v", stayed.Left)
	}
}
