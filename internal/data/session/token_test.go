package session

import (
	"fmt"
	"slices"
	"testing"

	"atoll/internal/data/frontier"
	"atoll/internal/data/wire"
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
	if err != nil || !slices.Equal(token.Need(1), upTo(1, 1)) || token.ID != 0 || token.Floor != 0 || token.Keys != nil {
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

func TestATokenKeepsItsDoubtsApartUntilTheyAreManyOrOld(t *testing.T) {
	var token Token
	key := func(i int) []byte { return fmt.Append(nil, "key", i) }
	for i := range 3 * maxKeys {
		turn := Turn{At: 1, Ceiling: int64(1000 + i)}
		var err error
		if token, _, err = Parse(Token{}.Join(token.Doubt(turn, key(i))).Text(1)); err != nil {
			t.Fatal(err)
		}
		if lifted := token.Floor != 0; len(token.Keys) > maxKeys || lifted && i < maxKeys {
			t.Fatalf("after %d doubts: %+v", i+1, token)
		}
	}
	for _, token := range []Token{token, token.Aged(1_000_000)} {
		for i := range 3 * maxKeys {
			if floor := max(token.Floor, token.Keys.Of(key(i))); floor <= int64(1000+i) {
				t.Fatalf("the floor of key %d has fallen to %d", i, floor)
			}
		}
	}
	if aged := token.Aged(1_000_000); len(aged.Keys) > 0 {
		t.Errorf("%+v", aged)
	}
}

func TestALostConnectionLiftsOnlyItsKeysAboveAllThatTheyCanHaveHad(t *testing.T) {
	far, near := []byte("far"), []byte("near")
	token := Token{}.Doubt(Turn{At: 1, Ceiling: 90_000}, far)
	lost := token.Lost(Token{}.IfLost(2000), far, near)
	if lost.Floor != 0 || lost.Keys.Of(far) <= token.Keys.Of(far)+1 || lost.Keys.Of(near) <= 2001 || lost.Keys.Of(near) > 2100 {
		t.Errorf("%+v became %+v", token, lost)
	}
}

func TestATokenKeepsItsLatestOverwritesWhateverTheirAge(t *testing.T) {
	var token Token
	key := func(i int) []byte { return fmt.Append(nil, "key", i) }
	for i := range 2 * maxOverwrites {
		later := Token{}.Doubt(Turn{Session: 1, At: 1, Ceiling: int64(1000 + i)}, key(i)).Overwrote(key(i))
		var err error
		if token, _, err = Parse(token.Join(later).Aged(1_000_000).Text(1)); err != nil {
			t.Fatal(err)
		}
	}
	for i := range 2 * maxOverwrites {
		floor := token.Overwrites.Of(key(i))
		if floor == 0 && i < maxOverwrites*3/2 {
			floor = token.Overwrites.Unnamed()
		}
		if floor <= int64(1000+i) || len(token.Overwrites) > maxOverwrites || len(token.Need(1)) > 0 {
			t.Fatalf("key %d has the floor %d in %+v", i, floor, token)
		}
	}
}

// The Go client sends its token with each call unless that is the text which its node last gave.
func TestASealedTokenReadsBackAsTheSameText(t *testing.T) {
	const now = 1_800_000_000_000
	given := Token{ID: 1, Floor: now}.Overwrote([]byte("k")).Sealed("key", now)
	read, _, err := Parse(given.Text(7))
	if err != nil || read.Seal != given.Seal || given.Seal == 0 || string(Token{}.Join(read).Text(7)) != string(given.Text(7)) {
		t.Errorf("%+v is read as %+v: %v", given, read, err)
	}
}
