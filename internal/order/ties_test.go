package order

import (
	"testing"

	"atoll/internal/frontier"
	"atoll/internal/record"
)

// A holding is a Roll whose host has only some records.
type holding struct {
	wholeMesh
	held frontier.Frontier
}

func (h holding) Holds(dot frontier.Dot) bool { return h.held.Has(dot) }

func TestASetOfAForkedKeyIsTiedToWhatASideMayLack(t *testing.T) {
	const old, ours, theirs, gone, own = 1, 2, 3, 4, 9
	first := func(o frontier.Origin) frontier.Range { return frontier.Range{Origin: o, First: 1, Last: 1} }
	for _, c := range []struct{ winner, loser, want frontier.Origin }{
		{old, theirs, theirs}, {theirs, old, theirs}, {old, ours, ours}, {ours, old, ours},
		{ours, theirs, own}, {theirs, ours, own}, {old, gone, old}, {gone, theirs, theirs},
	} {
		host := newIsland(t, own)
		host.common = frontier.Of(first(old))
		host.Roll = holding{held: host.common.Add(first(ours))}
		host.awaits = func(d frontier.Dot) bool { return d.Origin != gone }
		for _, origin := range []frontier.Origin{c.loser, c.winner} {
			side, mset := newIsland(t, origin), set("k", "part")
			mset.Several = true
			if origin == c.winner {
				side.do(mset, set("k", "later"))
			} else {
				side.do(mset)
			}
			host.learn(side)
		}
		host.do(record.Op{Key: []byte("k"), Value: []byte("merged")})
		if got := host.store.State([]byte("k")).Tie().Origin; got != c.want {
			t.Errorf("%+v: tied to log %d", c, got)
		}
	}
}
