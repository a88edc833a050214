package fresh

import "testing"

func TestNothingIsOutOfTheIslandUntilEveryMemberHasGivenItsAccount(t *testing.T) {
	g, theirs := newRig(t), upTo(7, 5)
	g.see(siteA, siteB[1:])
	g.run(realSplit)
	for _, c := range []struct {
		when    string
		account Account
		out     uint64
	}{
		{"while a member follows another epoch", Account{Epoch: opening(2, "b1").Epoch}, 0},
		{"once it has named some", Account{Epoch: g.Following().Epoch, Beyond: upTo(7, 3)}, 2},
	} {
		g.SetView(g.now, withAccount(viewOf(siteA, siteB), "b0", c.account), nil)
		if got := g.OutOfIsland(theirs); got.Len() != c.out {
			t.Errorf("%s, %v is out of the island", c.when, got)
		}
	}
}
