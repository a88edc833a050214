package order

import (
	"slices"
	"testing"

	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
)

func TestAWriteOfAForkedKeyKeepsTheTiesThatItsIslandHas(t *testing.T) {
	const ours, theirs, gone, own = 1, 2, 3, 9
	plain, condition := record.Op{Value: []byte("v")}, record.Op{Value: []byte("v"), Cond: record.IfPresent}
	for _, c := range []struct {
		op            record.Op
		winner, loser frontier.Origin
		want          []frontier.Origin
	}{
		{plain, ours, theirs, []frontier.Origin{ours, theirs}},
		{plain, theirs, ours, []frontier.Origin{ours, theirs}},
		{plain, ours, gone, []frontier.Origin{ours}},
		{plain, gone, theirs, []frontier.Origin{theirs}},
		{record.ReplaceOp(nil, []byte("v")), gone, theirs, []frontier.Origin{theirs}},
		{condition, ours, gone, []frontier.Origin{ours}},
		{condition, gone, theirs, []frontier.Origin{theirs, gone}},
	} {
		host := newIsland(t, own)
		host.outOfIsland = func(f frontier.Frontier) frontier.Frontier {
			return f.Minus(frontier.Frontier{{Origin: ours, First: 1, Last: 2}, {Origin: theirs, First: 1, Last: 2}})
		}
		for _, origin := range []frontier.Origin{c.loser, c.winner} {
			side, mset := newIsland(t, origin), set("k", "part")
			mset.Several = true
			if origin == c.winner {
				side.do(set("other", "first"))
			}
			side.do(mset)
			host.learn(side)
		}
		c.op.Key = []byte("k")
		host.do(c.op)
		var got []frontier.Origin
		for _, tie := range host.store.State(c.op.Key).Ties() {
			got = append(got, tie.Origin)
		}
		if !slices.Equal(got, c.want) {
			t.Errorf("%+v: tied to logs %d", c, got)
		}
	}
}
