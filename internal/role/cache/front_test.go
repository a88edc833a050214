package cache

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"atoll/internal/data/epoch"
	"atoll/internal/data/frontier"
	"atoll/internal/data/glob"
	"atoll/internal/data/record"
	"atoll/internal/data/refusal"
	"atoll/internal/data/wire"
	"atoll/internal/island/fresh"
	"atoll/internal/island/order"
	"atoll/internal/mesh/link"
	"atoll/internal/mesh/view"
	"atoll/internal/storage/replica"
	"atoll/internal/storage/store"
	"atoll/test/sim/memfs"
)

const (
	stepTime = 10 * time.Millisecond
	patience = 2500 * time.Millisecond
)

// A site is two keepers and a cache. The test is their host: it saves writes, and sends proofs.
// A message or a disk job takes a step.
type site struct {
	t                    *testing.T
	now                  time.Duration
	first, second, cache *node
	nodes                map[string]*node
	later                []func()
	opening              *epoch.Opening
	host                 *store.Store
	saved                frontier.Frontier
}

type node struct {
	*Front
	site     *site
	desk     *Desk
	from     Source
	unproved bool // it gets no proofs
	unaware  bool // its proofs name only what it has
	hopeless bool
	diedAt   time.Duration
	jobs     int // messages of them that it has got
}

func newSite(t *testing.T, memory int) *site {
	s := &site{t: t, now: time.Minute, nodes: map[string]*node{}, host: store.New(),
		opening: &epoch.Opening{Epoch: epoch.Epoch{Number: 1, Host: "host"}, Start: frontier.Dot{Origin: 1, Seq: 1}}}
	add := func(id, source string) *node {
		r, err := replica.Open(replica.Config{FS: memfs.New(1), Mesh: "mesh", Node: id, Runner: s})
		if err != nil {
			t.Fatal(err)
		}
		n := &node{site: s, from: Source{Node: source, Whole: true}}
		n.Front = NewFront(Config{ID: id, Trails: func(time.Duration) bool { return false }, Memory: memory, Links: n, Replica: r, Barrier: fresh.NewBarrier(s.now, id), Lease: fresh.NewLease(s.now),
			Requester: order.NewRequester(order.RequesterConfig{Replica: r, Rand: rand.New(rand.NewPCG(1, 1))}), MeshTime: time.Duration.Milliseconds,
			Clock: func(now time.Duration) record.Clock { return record.Clock{Now: now.Milliseconds()} }})
		n.Barrier.Follow(s.now, s.opening, nil)
		n.desk, s.nodes[id] = NewDesk(n.Front), n
		return n
	}
	s.first, s.second, s.cache = add("first", "first"), add("second", "second"), add("cache", "first")
	s.set("k", "old", s.first, s.second)
	s.run(fresh.MaxAge)
	return s
}

func (s *site) Run(_ replica.Lane, job func(), done func(time.Duration)) {
	s.later = append(s.later, func() { job(); done(s.now) })
}

func (n *node) Queued(string, link.Class) int { return 0 }
func (n *node) Hurry(string)                  {}

func (n *node) Peer(id string) (link.Info, bool) {
	if n.site.nodes[id] == nil {
		return link.Info{}, false
	}
	return link.Info{ReachedAt: cmp.Or(n.site.nodes[id].diedAt, n.site.now)}, true
}

func (n *node) SendBy(peer string, _ link.Class, msg []byte, _ time.Duration) {
	if n.site.nodes[peer].diedAt != 0 {
		return
	}
	s, msg := n.site, slices.Clone(msg)
	s.later = append(s.later, func() {
		defer clear(msg) // it is only lent
		to, r := s.nodes[peer], wire.NewReader(msg[1:])
		var err error
		if msg[0] == wire.KindJobs {
			to.jobs++
			_, err = to.desk.OnJobs(s.now, n.ID, r)
		} else {
			err = to.OnResults(s.now, n.ID, r)
		}
		if err != nil {
			s.t.Fatal(err)
		}
	})
}

func (s *site) run(d time.Duration) {
	for end := s.now + d; s.now < end; {
		due := s.later
		s.now, s.later = s.now+stepTime, nil
		for _, do := range due {
			do()
		}
		for _, n := range []*node{s.first, s.second, s.cache} {
			n.step()
		}
	}
}

func (n *node) step() {
	s, seen := n.site, n.Seen()
	if p := (fresh.Proof{Epoch: s.opening.Epoch.Tag(), Serial: 1, AsOf: s.now, Holds: s.saved, Sure: true}); !n.unproved && s.now%(10*stepTime) == 0 {
		if n.unaware {
			p.Holds = n.Replica.Held()
		}
		n.Barrier.Add(s.now, p)
	}
	n.Lease.Heard(s.now)
	n.Lease.Step(s.now, n.Barrier, fresh.Copy{Held: n.Replica.Held(), Whole: true, DiskOK: true})
	n.Step(s.now, n.from, n.hopeless)
	n.Requester.Step(s.now, order.Route{})
	n.desk.Flush(s.now)
	if n.Replica.Step(s.now); !n.Seen().Covers(seen) {
		s.t.Fatalf("%s had seen %v, and now %v", n.ID, seen, n.Seen())
	}
}

// set saves a write, and feeds it to some keepers.
func (s *site) set(key, value string, keepers ...*node) record.Batch {
	builder := record.NewBuilder(frontier.Dot{Origin: 1, Seq: s.saved.Len() + 1})
	op := record.Op{Kind: record.Set, Key: []byte(key), Value: []byte(value)}
	state, hidden, _ := s.host.State(op.Key).Apply(op, record.Write{Dot: builder.Next(), Stamp: s.now.Milliseconds()})
	builder.Add(op.Key, state, hidden)
	b := builder.Finish()
	s.host.Apply(b)
	s.saved = s.saved.Add(b.Range)
	s.feed(b, keepers...)
	return b
}

func (s *site) feed(b record.Batch, keepers ...*node) {
	for _, n := range keepers {
		n.Replica.Add(s.now, b, true)
	}
	s.run(3 * stepTime)
}

// begin starts a read. The function that it returns waits for the answer.
func (n *node) begin(r Read) func() Answer {
	s := n.site
	var answers []Answer
	r.Deadline, r.Done = s.now+patience, func(a Answer) {
		if answers = append(answers, a); len(answers) > 1 {
			s.t.Errorf("a read ended twice: %+v", answers)
		}
	}
	n.Read(s.now, &r)
	return func() Answer {
		for len(answers) == 0 {
			if s.run(stepTime); s.now > r.Deadline+time.Second {
				s.t.Fatal("a read did not end")
			}
		}
		return answers[0]
	}
}

func get(key string) Read { return Read{Keys: [][]byte{[]byte(key)}} }

const refused = "(refused)"

func valueOf(a Answer) string {
	if a.Refusal.Given() {
		return refused
	}
	return string(a.Infos[0].Value)
}

func (n *node) want(key, value string) {
	n.site.t.Helper()
	if a := n.begin(get(key))(); valueOf(a) != value {
		n.site.t.Fatalf("%s gives %+v for %s, not %s", n.ID, a, key, value)
	}
}

func (n *node) write(session uint32) *[]order.Fate {
	fates := new([]order.Fate)
	n.Write(n.site.now, &order.Request{Ops: []record.Op{{Kind: record.Set, Key: []byte("k")}}, Session: session, Deadline: n.site.now + patience,
		Done: func(o order.Outcome) { *fates = append(*fates, o.Fate) }})
	return fates
}

func TestACacheAnswersAsItsKeeperDoes(t *testing.T) {
	s := newSite(t, DefaultMemory)
	if !s.first.Direct() || s.cache.Direct() {
		t.Fatal("only a keeper lets apps read its store")
	}
	s.cache.want("k", "old")
	s.set("k", "new", s.first)
	if a := s.cache.begin(Read{Keys: get("k").Keys, Peek: true})(); valueOf(a) != "old" || a.Age == 0 {
		t.Errorf("a peek gives %+v", a)
	}
	r := Read{Keys: [][]byte{[]byte("k"), []byte("none")}, Conflicts: true}
	if a, own := s.cache.begin(r)(), s.first.begin(r)(); valueOf(a) != "new" || a.Infos[1].Exists || a.Infos[0].Version != own.Infos[0].Version {
		t.Errorf("the cache gives %+v, and its keeper %+v", a, own)
	}
	if !s.cache.Seen().Covers(s.saved) {
		t.Errorf("it has shown %v, and seen %v", s.saved, s.cache.Seen())
	}
}

func TestAnAnswerMustPassTheBarriersOfBothNodes(t *testing.T) {
	for name, fault := range map[string]func(s *site){
		"the keeper lags":                    func(*site) {},
		"the keeper lags, and does not know": func(s *site) { s.first.unaware = true },
		"only the keeper knows":              func(s *site) { s.cache.unaware = true },
		"the keeper has no proofs":           func(s *site) { s.first.unproved, s.cache.unaware = true, true },
		"the cache has no proofs":            func(s *site) { s.first.unaware, s.cache.unproved = true, true },
	} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t, DefaultMemory)
			fault(s)
			b := s.set("k", "new")
			s.cache.want("k", "old")
			s.run(fresh.MaxAge)
			s.cache.want("k", refused)
			answer := s.cache.begin(get("k"))
			s.run(time.Second)
			s.first.unproved, s.cache.unproved = false, false
			if s.feed(b, s.first); valueOf(answer()) != "new" {
				t.Errorf("a read that waited gives %+v", answer())
			}
		})
	}
}

func TestAKeyDoesNotGoBackWithAChangeOfKeeper(t *testing.T) {
	for memory, want := range map[int]string{DefaultMemory: "new", 512: refused} {
		s := newSite(t, memory)
		b := s.set("k", "new", s.first)
		s.cache.want("k", "new")
		for i := range 20 { // a small memory forgets k
			s.cache.want(fmt.Sprint("other", i), "")
		}
		s.cache.from.Node = "second"
		s.cache.want("k", want)
		s.feed(b, s.second)
		s.cache.want("k", "new")
	}
}

func TestANodeThatDropsItsCopyShowsNothingOlder(t *testing.T) {
	s := newSite(t, DefaultMemory)
	b := s.set("k", "new", s.first)
	if s.first.Drop(s.now, func() bool { return false }) || !s.first.Direct() {
		t.Fatal("a drop that failed took effect")
	}
	s.first.from.Node = "second"
	s.first.Drop(s.now, func() bool { return s.first.Replica.Drop(s.now, nil) })
	s.first.want("k", refused)
	s.feed(b, s.second)
	s.cache.want("k", "new") // through two hops
}

func TestAReadWaitsBrieflyForItsSessionsToken(t *testing.T) {
	s := newSite(t, DefaultMemory)
	b := s.set("k", "new", s.second)
	r := Read{Keys: get("k").Keys, Need: s.saved}
	if a := s.cache.begin(r)(); a.Refusal.Code != refusal.TokenAhead || s.cache.Vouch(s.now, s.saved) {
		t.Errorf("ahead of the keeper, it gives %+v", a)
	}
	answer := s.cache.begin(r)
	if s.feed(b, s.first); valueOf(answer()) != "new" || !s.cache.Vouch(s.now, s.saved) {
		t.Errorf("once the keeper has it, it gives %+v", answer())
	}
}

func TestALostKeepersReadsMoveAndItsWritesDoNot(t *testing.T) {
	s := newSite(t, DefaultMemory)
	s.first.unproved = true
	s.run(fresh.MaxAge)
	answer, fates := s.cache.begin(get("k")), s.cache.write(1)
	s.run(5 * stepTime)
	s.cache.LinkDown(s.now, "first")
	s.first.desk.LinkDown("cache")
	s.cache.from.Node = "second"
	if valueOf(answer()) != "old" || s.first.Requester.Idle() || !s.second.Requester.Idle() {
		t.Errorf("the read gives %+v, or the write did not go to the first keeper alone", answer())
	}
	if s.run(2 * patience); !slices.Equal(*fates, []order.Fate{order.Uncertain}) {
		t.Errorf("the write's fates are %v", *fates)
	}
}

func TestASessionsWritesGoToOneKeeperAtATime(t *testing.T) {
	s := newSite(t, DefaultMemory)
	earlier := s.cache.write(1)
	s.run(time.Second)
	s.cache.from.Node = "second"
	s.cache.write(1)
	for len(*earlier) == 0 {
		if s.second.jobs > 0 {
			t.Fatal("a write overtook an earlier one of its session")
		}
		s.run(stepTime)
	}
	if s.run(5 * stepTime); s.second.Requester.Idle() || (*earlier)[0] != order.Refused {
		t.Errorf("with no host the first write ended as %v, or the second did not follow it", *earlier)
	}
}

func TestALoneNodeRefusesAtOnce(t *testing.T) {
	s := newSite(t, DefaultMemory)
	s.cache.hopeless = true
	began, fates := s.now, s.cache.write(1)
	if s.cache.want("k", refused); s.now-began > stepTime || !slices.Equal(*fates, []order.Fate{order.Refused}) {
		t.Errorf("it took %v, and the write's fates are %v", s.now-began, *fates)
	}
}

func keysIn(a Answer) (keys []string) {
	if a.Page != nil {
		for _, e := range a.Page.Entries {
			keys = append(keys, string(e.Key))
		}
	}
	return keys
}

func TestAScanKeepsAKeyThatOnlyTheLastKeeperHad(t *testing.T) {
	s := newSite(t, DefaultMemory)
	s.set("j", "new", s.first)
	for _, keeper := range []string{"first", "second"} {
		s.cache.from.Node = keeper
		if a := s.cache.begin(Read{Query: &store.Query{Listing: store.Keys, Match: glob.NewSet("*"), Limit: 10}})(); !slices.Equal(keysIn(a), []string{"j", "k"}) {
			t.Errorf("through %s a scan gives %v: %s", keeper, keysIn(a), a.Refusal)
		}
	}
}

func TestAWatchWaitsForAChange(t *testing.T) {
	s := newSite(t, DefaultMemory)
	q := store.Query{Listing: store.Changes, Match: glob.NewSet("j*"), Limit: 10}
	q.At = s.cache.begin(Read{Query: new(q)})().Page.At
	answer := s.cache.begin(Read{Query: &q, Wait: time.Second})
	s.run(time.Second / 2)
	s.set("k", "new", s.first)
	if s.set("j", "new", s.first); !slices.Equal(keysIn(answer()), []string{"j"}) {
		t.Errorf("the watch gives %v: %s", keysIn(answer()), answer().Refusal)
	}
}

func TestACacheChoosesAFitKeeperAndSparesTheLeaders(t *testing.T) {
	for want, change := range map[string]func(m []view.Advert){
		"k2":      func([]view.Advert) {},
		"k1":      func(m []view.Advert) { m[3].DiskOK = false },
		"standby": func(m []view.Advert) { m[2].Cache, m[3].Standing = true, view.Joined },
		"host":    func(m []view.Advert) { m[1].Standing, m[2].Standing, m[3].Standing = 0, 0, 0 },
	} {
		var members []view.Advert
		ids := []string{"host", "standby", "k1", "k2"}
		for _, id := range append(ids, "me") {
			members = append(members, view.Advert{ID: id, Standing: view.Ready, DiskOK: true})
		}
		change(members)
		if got := ChooseKeeper(view.Of("me", members...), ids, "host", "standby", "", nil); got == nil || got.ID != want {
			t.Errorf("it chose %+v, not %s", got, want)
		}
	}
}

func TestTheBestOfASiteKeepACopy(t *testing.T) {
	for _, c := range []struct {
		role         string
		better, size int
		needed, want bool
	}{
		{"auto", 2, 9, false, true}, {"auto", 3, 9, false, false}, {"auto", 3, 4, false, true}, {"auto", 8, 9, true, true},
		{"keeper", 8, 9, false, true}, {"cache", 0, 9, false, false}, {"cache", 0, 9, true, true},
	} {
		var members []view.Advert
		for i := range c.size {
			members = append(members, view.Advert{ID: fmt.Sprint(i), RAM: uint64(c.size - i), DiskOK: true, Standing: view.Ready})
		}
		role, err := ParseRole(c.role)
		p := Policy{Role: role}
		p.SetView(time.Second, view.Of(fmt.Sprint(c.better), members...))
		p.Step(time.Minute, c.needed, false, true)
		if err != nil || p.Wanted() != c.want || p.Fetching(time.Hour) != c.want || p.Leaving(time.Hour, 1000) == c.want || p.Leaving(time.Minute, 0) {
			t.Errorf("%+v: the policy is %+v, %v", c, p, err)
		}
	}
}

func TestWhatARestartedKeeperShowsBarsNoKeyThatHasBeenSetSince(t *testing.T) {
	s := newSite(t, DefaultMemory)
	lacked := func(origin frontier.Origin) frontier.Frontier {
		return frontier.Frontier{}.Add(frontier.Range{Origin: origin, First: 1, Last: 1})
	}
	s.first.Inherit(s.now, Bequest{lacked(2), s.now.Milliseconds()})
	s.run(2 * floorWait)
	s.set("since", "new", s.first)
	s.first.Vouch(s.now, s.saved)
	s.first.want("since", "new")
	s.first.want("k", refused)

	s.first.mayHaveShown(s.now, lacked(3))
	s.first.want("since", refused)
}
