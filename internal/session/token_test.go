package session

import (
	"slices"
	"testing"

	"atoll/internal/frontier"
)

func upTo(origin frontier.Origin, last uint64) frontier.Frontier {
	return frontier.Of(frontier.Range{Origin: origin, First: 1, Last: last})
}

func TestOnlyTheLastProcessIsSparedItsOwnPart(t *testing.T) {
	first, second := upTo(1, 5), upTo(2, 7)
	token := Token{}.Join(Token{Process: 10, There: first})
	token = token.Join(Token{Process: 20}) // refused there, so it saw nothing
	if need := token.Need(10); len(need) != 0 || !slices.Equal(token.Need(20), first) {
		t.Fatalf("back at its own process it needs %v, and elsewhere %v", need, token.Need(20))
	}
	token = token.Join(Token{Process: 20, There: second})
	if !slices.Equal(token.Need(20), first) || !slices.Equal(token.Need(10), first.Union(second)) {
		t.Fatalf("after a move: %+v", token)
	}
}
