package session

import (
	"slices"
	"testing"

	"atoll/internal/frontier"
	"atoll/internal/wire"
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

// This text is from release 0.1.0.
func TestAnOldTokenIsTaken(t *testing.T) {
	token, _, err := Parse([]byte("a1.AAAAAAAAAAAAAAAAAAEBAAAAAAAAAAEAn0-WlA"))
	if err != nil || !slices.Equal(token.Need(1), upTo(1, 1)) || token.Turn() != (Turn{}) {
		t.Fatalf("%+v, %v", token, err)
	}
}

// A Go client of release 0.1.0 reads a token as a process and two frontiers, and joins those.
func TestTheIDAndTheFloorPassThroughAnOldClient(t *testing.T) {
	var old Token
	for _, floor := range []int64{9000, 7000} {
		r := wire.NewReader(Token{Process: 3, There: upTo(1, 5), ID: 77, Floor: floor}.Append(nil))
		if old = old.Join(Token{Process: r.Fixed(), There: frontier.Read(r), Elsewhere: frontier.Read(r)}); r.Done() != nil {
			t.Fatal(r.Done())
		}
	}
	token, _, err := Parse(old.Text(1))
	if err != nil || token.ID != 77 || token.Floor != 9000 || !slices.Equal(token.Need(4), upTo(1, 5)) {
		t.Fatalf("%+v, %v", token, err)
	}
}
