package election

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"atoll/internal/data/epoch"
	"atoll/internal/data/frontier"
	"atoll/internal/data/wire"
	"atoll/internal/island/fresh"
	"atoll/internal/mesh/link"
	"atoll/internal/mesh/view"
)

const stepTime = 10 * time.Millisecond

// A mesh is Electors whose adverts and messages take a step or more. It checks their guarantees as they run.
type mesh struct {
	t       *testing.T
	now     time.Duration
	random  *rand.Rand
	lag     float64 // the chance that a node misses a step's news
	nodes   []*node // best rank first
	absent  int     // in each view
	mail    []func()
	origins frontier.Origin
	opened  map[epoch.Epoch]*epoch.Opening
	starts  map[frontier.Dot]bool
	served  []*epoch.Opening // that their standbys have followed
	reports map[string]int   // by sender
}

// A node stands in for all but the Elector. Its host saves one record in each epoch, and its island has it at once.
type node struct {
	*Elector
	mesh           *mesh
	advert         view.Advert
	island         int
	paused, onDuty bool
	seen           []view.Advert // in the last view
	holds          frontier.Frontier
	followed       *epoch.Opening
}

// newMesh names its nodes "a", "b" and so on, and lets them elect a host.
func newMesh(t *testing.T, size int) *mesh {
	m := &mesh{t: t, now: time.Second, random: rand.New(rand.NewPCG(1, 1)), opened: map[epoch.Epoch]*epoch.Opening{}, starts: map[frontier.Dot]bool{}, reports: map[string]int{}}
	for i := range size {
		n := &node{mesh: m, advert: view.Advert{ID: string(rune('a' + i)), RAM: uint64(size - i), Standing: view.Ready, DiskOK: true}}
		n.boot(0)
		m.nodes = append(m.nodes, n)
	}
	m.run(time.Second)
	return m
}

func (n *node) boot(floor uint64) {
	n.advert.Boot, n.onDuty, n.seen, n.followed = n.mesh.random.Uint64(), false, nil, &epoch.Opening{}
	n.Elector = New(Config{ID: n.advert.ID, Boot: n.advert.Boot, Floor: epoch.Epoch{Number: floor}, Node: n, Links: n, Clock: fresh.NewClock(0, fresh.Saved{}, func() time.Time { return time.Time{} }), Log: slog.New(slog.DiscardHandler)})
	n.look()
}

func (m *mesh) node(id string) *node { return m.nodes[id[0]-'a'] }

// split gives each node's island, by rank.
func (m *mesh) split(islands ...int) {
	for i, n := range m.nodes {
		n.island = islands[i]
	}
}

func (m *mesh) run(d time.Duration) {
	for end := m.now + d; m.now < end; m.now += stepTime {
		mail := m.mail
		m.mail = nil
		for _, deliver := range mail {
			deliver()
		}
		for _, n := range m.nodes {
			if o := n.followed; n.onDuty && (!n.reaches(o.Epoch.Host) || !n.reaches(o.Standby)) {
				n.Seal()
			}
			if m.random.Float64() >= m.lag {
				n.look()
			}
		}
		for _, n := range m.nodes {
			if !n.paused {
				n.Step(m.now)
			}
		}
	}
}

func (n *node) look() {
	members := []view.Advert{n.advert}
	members[0].Notice = n.Notice()
	for _, other := range n.mesh.nodes {
		if other != n && other.island == n.island {
			members = append(members, other.advert)
			members[len(members)-1].Notice = other.Notice()
		}
	}
	if !slices.EqualFunc(members, n.seen, func(a, b view.Advert) bool {
		return a.Boot == b.Boot && a.Standing == b.Standing && a.DiskOK == b.DiskOK && slices.Equal(a.Notice, b.Notice) && slices.Equal(a.Account, b.Account)
	}) {
		n.seen = members
		v := view.Of(n.ID, members...)
		v.Absent = n.mesh.absent
		n.SetView(n.mesh.now, v)
	}
}

func (n *node) reaches(id string) bool { return id != "" && n.mesh.node(id).island == n.island }

func (n *node) Peer(id string) (link.Info, bool) { return link.Info{}, n.reaches(id) }

func (n *node) SendUp(_ time.Duration, msg []byte) {
	if msg[0] == wire.KindReport {
		n.mesh.reports[n.ID]++
		if p, _ := readReport(wire.NewReader(msg[1:])); p.from.Node == n.ID && p.role != follower && n.onDuty {
			n.mesh.t.Errorf("%s reported on a duty that it has not sealed", n.ID)
		}
	}
	n.Send(n.Elected(), link.Write, msg)
}

func (n *node) SendTo(peer string, msg []byte) { n.Send(peer, link.Write, msg) }

func (n *node) Send(peer string, _ link.Class, msg []byte) {
	n.mesh.mail = append(n.mesh.mail, func() {
		if !n.reaches(peer) {
			return
		}
		to, r := n.mesh.node(peer), wire.NewReader(msg[1:])
		var err error
		switch msg[0] {
		case wire.KindReport:
			err = to.OnReport(n.mesh.now, r)
		case wire.KindEnlist:
			err = to.OnEnlist(n.mesh.now, n.ID, r)
			if o := epoch.ReadOpening(wire.NewReader(msg[1:])); to.followed.Epoch != o.Epoch { // it can never save its record
				delete(n.mesh.starts, o.Start)
			}
		case wire.KindDecline:
			err = to.OnDecline(r)
		case wire.KindBaton:
			err = to.OnBaton(r)
		}
		if err != nil {
			n.mesh.t.Fatal(err)
		}
	})
}

func (n *node) Follow(_ time.Duration, o *epoch.Opening) {
	m := n.mesh
	if n.onDuty || !o.Epoch.After(n.followed.Epoch) || n.Floor.After(o.Epoch) || o.Standby == o.Epoch.Host {
		m.t.Fatalf("%s, on duty: %v, went from %v to %v with the standby %s", n.ID, n.onDuty, n.followed.Epoch, o.Epoch, o.Standby)
	}
	if o.Epoch.Host == n.ID {
		if n.Elected() != n.ID || m.opened[o.Epoch] != nil || m.starts[o.Start] {
			m.t.Fatalf("%s, which elects %s, opened %v at %v", n.ID, n.Elected(), o.Epoch, o.Start)
		}
		m.opened[o.Epoch], m.starts[o.Start] = o, true
	}
	if o.Standby == n.ID {
		m.served = append(m.served, o)
	}
	if !o.Run().Has(fresh.Followed(&n.advert)) {
		n.advert.Account = fresh.Account{Epoch: o.Epoch}.Encode()
	}
	n.followed, n.onDuty = o, n.ID == o.Epoch.Host || n.ID == o.Standby
	n.holds = n.holds.Union(o.Inherited()).Add(frontier.Range{Origin: o.Start.Origin, First: o.Start.Seq, Last: o.Start.Seq})
}

func (n *node) Seal() epoch.Marks {
	n.onDuty = false
	return epoch.Marks{1: {Last: n.advert.RAM}}
}

func (n *node) NewOrigin() frontier.Origin {
	n.mesh.origins++
	return n.mesh.origins
}

func (n *node) NextDot() frontier.Dot {
	return frontier.Dot{Origin: n.followed.Start.Origin, Seq: n.followed.Start.Seq + 1}
}

func (n *node) Holder() epoch.Holder {
	return epoch.Holder{Node: n.ID, Boot: n.Boot, Position: n.holds}
}

func (n *node) Dropped() []epoch.Dropped          { return nil }
func (n *node) Reporting(string, []epoch.Dropped) {}
func (n *node) Sealed() bool                      { return !n.onDuty }
func (n *node) Whole() bool                       { return n.advert.Standing >= view.Joined }
func (n *node) Held() frontier.Frontier           { return n.holds }
func (n *node) Continuous(time.Duration) bool     { return true }
func (n *node) Skipped() frontier.Frontier        { return nil }
func (n *node) Owed() frontier.Frontier           { return nil }

// wantEpoch requires that all of the host's island follow one open epoch, and returns it.
func (m *mesh) wantEpoch(host, standby string) *epoch.Opening {
	m.t.Helper()
	want := m.node(host).Following()
	for _, n := range m.nodes {
		o := n.Following()
		if n.reaches(host) && (o.Epoch != want.Epoch || o.Epoch.Host != host || o.Standby != standby || !n.Open() || !n.Steady() ||
			len(n.Rivals()) > 0 || n.onDuty != (n.ID == host || n.ID == standby)) {
			m.t.Fatalf("%s follows %v with the standby %q; open: %v, on duty: %v, rivals: %v", n.ID, o.Epoch, o.Standby, n.Open(), n.onDuty, n.Rivals())
		}
	}
	return want
}

func TestAHealthyIslandOpensOneEpochAndALoneNodeNone(t *testing.T) {
	m := newMesh(t, 5)
	m.run(time.Minute)
	if m.wantEpoch("a", "b"); len(m.opened) != 1 {
		t.Errorf("five nodes opened %d epochs", len(m.opened))
	}
	if alone := newMesh(t, 1); len(alone.opened) > 0 {
		t.Error("a node with no standby opened an epoch")
	}
}

func TestASuccessorSealsTheEpochAndContinuesItsLog(t *testing.T) {
	for name, c := range map[string]struct {
		fault         func(m *mesh)
		host, standby string
	}{
		"the host dies":         {func(m *mesh) { m.split(1, 0, 0, 0) }, "b", "c"},
		"the host's disk fails": {func(m *mesh) { m.node("a").advert.DiskOK = false }, "b", "c"},
		"the host lapses":       {func(m *mesh) { m.node("a").advert.Standing = view.Lapsed }, "b", "c"},
		"the standby's disk":    {func(m *mesh) { m.node("b").advert.DiskOK = false }, "a", "c"},
		"the standby lapses":    {func(m *mesh) { m.node("b").advert.Standing = view.Lapsed }, "a", "c"},
	} {
		t.Run(name, func(t *testing.T) {
			m := newMesh(t, 4)
			first := m.wantEpoch("a", "b")
			c.fault(m)
			m.run(2 * time.Second)
			next := m.wantEpoch(c.host, c.standby)
			if marks, sealed := next.MarksOf(first.Epoch); !sealed || marks[1].Last != m.node("b").advert.RAM {
				t.Errorf("the epoch is sealed: %v, with the marks %v and not its standby's", sealed, marks)
			}
			if next.Start.Origin != first.Start.Origin || !next.Inherited().Has(first.Start) {
				t.Errorf("after %v, it starts at %v and takes over %v", first.Start, next.Start, next.Inherited())
			}
		})
	}
}

func TestAMergeSealsTheEpochOfEachIsland(t *testing.T) {
	m := newMesh(t, 6)
	m.split(0, 0, 1, 1, 2, 2)
	m.run(2 * time.Second)
	islands := []*epoch.Opening{m.wantEpoch("a", "b"), m.wantEpoch("c", "d"), m.wantEpoch("e", "f")}
	if islands[1].Seals(islands[0].Epoch) {
		t.Error("an island claims a seal on an epoch that goes on")
	}
	m.split(0, 0, 0, 0, 0, 0)
	m.run(2 * time.Second)
	merged := m.wantEpoch("a", "b")
	for _, o := range islands {
		if _, sealed := merged.MarksOf(o.Epoch); !sealed || !merged.Inherited().Has(o.Start) {
			t.Errorf("the merge has not taken over %v", o.Epoch)
		}
	}
}

// It would take that side's writes for its own island's, and refuse their keys until the merge had brought them.
func TestAMemberThatMissesAnEpochDoesNotFollowTheSideThatSplitOff(t *testing.T) {
	m := newMesh(t, 7)
	m.split(0, 0, 1, 1, 2, 2, 0)
	m.run(2 * time.Second)
	late, theirs := m.node("g"), m.wantEpoch("c", "d")
	late.paused = true
	m.split(0, 0, 1, 1, 0, 0, 0)
	m.run(2 * time.Second)
	m.node("a").advert.Standing, m.node("b").advert.Standing = view.Lapsed, view.Lapsed
	m.node("c").paused, late.paused = true, false
	m.split(0, 0, 0, 0, 0, 0, 0)
	if m.run(5 * stepTime); late.Following().Epoch == theirs.Epoch {
		t.Error("it follows the other side's epoch from before the merge")
	}
	m.node("c").paused = false
	m.run(2 * time.Second)
	m.wantEpoch("c", "d")
}

func TestACallerWaitsForAnUnsealedEpochInItsView(t *testing.T) {
	m := newMesh(t, 4)
	m.split(0, 0, 1, 1)
	m.run(2 * time.Second)
	theirs, opened := m.wantEpoch("c", "d"), len(m.opened)
	m.node("c").paused, m.node("d").paused = true, true
	m.split(0, 0, 0, 0)
	if m.run(10 * time.Second); len(m.opened) > opened {
		t.Fatal("an epoch opened beside one whose leaders are in view")
	}
	m.node("d").paused = false
	if m.run(2 * time.Second); !m.node("a").Following().Seals(theirs.Epoch) {
		t.Error("the standby's report did not do")
	}
}

func TestAnEpochPassesTheHighestThatAMemberHasFollowed(t *testing.T) {
	for _, id := range []string{"b", "c"} {
		m := newMesh(t, 3)
		m.node(id).boot(40)
		if id == "b" {
			m.node("a").Seal() // as the loss of the link would
		}
		if m.run(2 * time.Second); m.wantEpoch("a", "b").Epoch.Number < 40 {
			t.Errorf("%s has gone back", id)
		}
	}
}

func TestAHostWithNoWholeCopyWritesApart(t *testing.T) {
	m := newMesh(t, 4)
	first := m.wantEpoch("a", "b")
	m.node("c").advert.Standing, m.node("d").advert.Standing = view.Member, view.Member
	m.split(0, 0, 1, 1)
	m.run(2 * time.Second)
	if o := m.wantEpoch("c", "d"); o.Partial == nil || !o.Partial.Written.Has(o.Start) || o.Start.Origin == first.Start.Origin {
		t.Errorf("it starts at %v, as part of %+v", o.Start, o.Partial)
	}
}

func TestIslandsEndWithOneEpochThoughViewsLag(t *testing.T) {
	for seed := range uint64(25) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			m := newMesh(t, 6)
			m.random, m.lag = rand.New(rand.NewPCG(seed, 2)), 0.7
			for range 12 {
				for _, n := range m.nodes {
					n.island = m.random.IntN(3)
				}
				m.run(time.Duration(m.random.IntN(40)) * stepTime)
			}
			m.split(slices.Repeat([]int{0}, 6)...)
			m.run(3 * time.Second)
			m.wantEpoch("a", "b")
		})
	}
}
