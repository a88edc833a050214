package fresh

import (
	"slices"
	"testing"
	"time"

	"atoll/internal/data/epoch"
	"atoll/internal/data/frontier"
	"atoll/internal/mesh/view"
)

const (
	ms         = time.Millisecond
	proofEvery = 100 * ms
	// shortBreak and realSplit lie on either side of MaxAge.
	shortBreak, realSplit = MaxAge - 2*proofEvery, MaxAge + proofEvery
)

// Site a has the first host, and site b has the node under test.
var siteA, siteB = []string{"a0", "a1"}, []string{"b0", "b1", "me"}

func upTo(origin frontier.Origin, last uint64) frontier.Frontier {
	return frontier.Of(frontier.Range{Origin: origin, First: 1, Last: last})
}

func whole(held frontier.Frontier) Copy { return Copy{Held: held, Whole: true, DiskOK: true} }

func viewOf(sites ...[]string) *view.View {
	var members []view.Advert
	for _, id := range slices.Concat(sites...) {
		members = append(members, view.Advert{ID: id, DiskOK: true})
	}
	return view.Of("me", members...)
}

// opening makes an epoch whose origin is its number.
func opening(number uint64, host string, parents ...epoch.Parent) *epoch.Opening {
	return &epoch.Opening{Epoch: epoch.Epoch{Number: number, Host: host}, Start: frontier.Dot{Origin: frontier.Origin(number), Seq: 1}, Parents: parents}
}

func unsealed(o *epoch.Opening, holder string, holds frontier.Frontier) epoch.Parent {
	return epoch.Parent{Epoch: o.Epoch, Holders: []epoch.Holder{{Node: holder, Position: holds}}}
}

func sealed(o *epoch.Opening, holder string, holds frontier.Frontier) epoch.Parent {
	p := unsealed(o, holder, holds)
	p.Sealed = true
	return p
}

// A rig is one node's Barrier, and the host that sends it proofs.
type rig struct {
	*Barrier
	t      *testing.T
	now    time.Duration
	serial uint64
	holds  frontier.Frontier // the host's
}

func bootRig(t *testing.T) *rig {
	g := &rig{Barrier: NewBarrier(time.Hour, "me"), t: t, now: time.Hour}
	g.SetView(g.now, viewOf([]string{"me"}), nil)
	return g
}

// newRig has followed a0 for a while, and ten records are due.
func newRig(t *testing.T) *rig {
	g := bootRig(t)
	g.see(siteA, siteB)
	g.follow(opening(1, "a0"), upTo(1, 10))
	g.run(3 * MaxAge)
	return g
}

func (g *rig) see(sites ...[]string) { g.SetView(g.now, viewOf(sites...), nil) }

// hearFrom gives a member of the view an account.
func (g *rig) hearFrom(id string, e epoch.Epoch, beyond frontier.Frontier) {
	g.SetView(g.now, withAccount(g.absent.view, id, Account{Epoch: e, Beyond: beyond}), nil)
}

func withAccount(v *view.View, id string, a Account) *view.View {
	var members []view.Advert
	for _, m := range v.Members {
		if members = append(members, *m); m.ID == id {
			members[len(members)-1].Account = a.Encode()
		}
	}
	return view.Of("me", members...)
}

func (g *rig) follow(o *epoch.Opening, hostHolds frontier.Frontier) {
	g.holds, o.HostLacks = hostHolds, o.Inherited().Minus(hostHolds)
	g.Follow(g.now, o, nil)
}

func (g *rig) proof() Proof {
	g.serial++
	return Proof{Epoch: g.Following().Epoch.Tag(), Serial: g.serial, AsOf: g.now, Holds: g.holds, Sure: true}
}

// run lets d pass, with proofs.
func (g *rig) run(d time.Duration) {
	for end := g.now + d; g.now < end; {
		g.now += proofEvery
		g.Add(g.now, g.proof())
	}
}

func (g *rig) freeze(d time.Duration) {
	g.now += d
	g.Woke(g.now-d, g.now)
}

// loseSiteA cuts site b off for d. Its own host, b0, holds what is given.
func (g *rig) loseSiteA(d time.Duration, holds frontier.Frontier) (first *epoch.Opening) {
	first = g.Following()
	g.see(siteB)
	g.follow(opening(2, "b0", unsealed(first, "b0", holds)), holds)
	g.run(d)
	return first
}

// merge brings site a back, with what a0 holds by then.
func (g *rig) merge(first *epoch.Opening, theirs frontier.Frontier) {
	g.SetView(g.now, viewOf(siteA, siteB), []Rival{{Node: "a0", Epoch: first.Epoch}})
	g.follow(opening(3, "a0", sealed(first, "a0", theirs), sealed(g.Following(), "b0", g.holds)), theirs)
	g.run(proofEvery)
}

func (g *rig) want(passes bool, held frontier.Frontier, when string) {
	g.t.Helper()
	if g.Passes(g.now, held) != passes {
		g.t.Fatalf("%s: a copy with %v passes: %v", when, held, !passes)
	}
}
