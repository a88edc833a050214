package reclaim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
	"atoll/internal/data/wire"
)

// This model runs the real Absences, Contacts and Holders on nodes that only pass records around.
// Any keeper may act as a host at any time, on its own log, with whatever view it likes.

// A load is what a keeper or a file has. States also travel ahead of records, and through caches.
type load struct {
	held     frontier.Frontier
	seen     frontier.Frontier // births and notices, by any way
	absences *record.Absences
}

func (l *load) take(from load) {
	l.held, l.seen = l.held.Union(from.held), l.seen.Union(from.seen)
	l.absences = l.absences.Join(record.ReadAbsences(wire.NewReader(from.absences.Append(nil))))
}

type modelNode struct {
	load
	*Contacts
	id      string
	cache   bool
	next    frontier.Dot
	links   map[*modelNode]bool
	vouched map[string]frontier.Frontier
}

type modelLife struct {
	birth, notice frontier.Dot
	renewals      frontier.Frontier
	gone          bool
}

type model struct {
	*rand.Rand
	nodes []*modelNode
	lives []*modelLife
	files []load
	fault string
}

func just(d frontier.Dot) frontier.Frontier {
	return frontier.Of(frontier.Range{Origin: d.Origin, First: d.Seq, Last: d.Seq})
}

func newModel(seed uint64, ids ...string) *model {
	m := &model{Rand: rand.New(rand.NewPCG(seed, 0))}
	for i, id := range ids {
		m.nodes = append(m.nodes, &modelNode{load: load{absences: record.NoAbsences}, Contacts: NewContacts(id, nil), id: id, cache: id[0] == 'c',
			next: frontier.Dot{Origin: frontier.Origin(i + 1), Seq: 1}, links: map[*modelNode]bool{}, vouched: map[string]frontier.Frontier{}})
	}
	return m
}

func (n *modelNode) write() frontier.Dot {
	dot := n.next
	n.next.Seq++
	n.held, n.seen = n.held.Union(just(dot)), n.seen.Union(just(dot))
	return dot
}

func (n *modelNode) run(op record.Op) {
	n.absences = n.absences.Join(record.ReadAbsences(wire.NewReader(n.absences.Note(&op, n.write()))))
}

func (m *model) link(a, b *modelNode, up bool) {
	if a == b || a.links[b] == up {
		return
	}
	for _, ends := range [][2]*modelNode{{a, b}, {b, a}} {
		if ends[0].links[ends[1]] = up; up {
			ends[0].Meet(ends[1].id)
		} else {
			ends[0].Part(ends[1].id)
		}
	}
}

func (m *model) restart(n *modelNode, unmet []string) {
	for _, other := range m.nodes {
		m.link(n, other, false)
	}
	n.Contacts, n.vouched = NewContacts(n.id, unmet), map[string]frontier.Frontier{}
}

func (m *model) island(of *modelNode) []*modelNode {
	island := []*modelNode{of}
	for i := 0; i < len(island); i++ {
		for _, n := range m.nodes {
			if island[i].links[n] && !slices.Contains(island, n) {
				island = append(island, n)
			}
		}
	}
	return island
}

func (m *model) census(host *modelNode) (here, away []string) {
	island := m.island(host)
	for _, n := range m.nodes {
		if slices.Contains(island, n) {
			here = append(here, n.id)
		} else {
			away = append(away, n.id)
		}
	}
	return here, away
}

// call is a roll call, after the merge that it waits for, which some nodes miss.
func (m *model) call(host *modelNode, misses func() bool) {
	for _, n := range m.island(host) {
		if misses() {
			continue
		}
		if !n.cache {
			host.take(n.load)
			n.take(host.load)
		}
		n.seen = n.seen.Union(host.seen)
		if n.Vouches(host.absences.Claimed()) || m.fault == "nobody reports" {
			host.vouched[n.id] = host.held
		} else if op, done := n.Report(); done != nil && !misses() {
			host.run(op)
			done(true)
		} else if done != nil {
			done(false)
		}
	}
}

func (m *model) claim(host *modelNode) {
	_, away := m.census(host)
	host.run(record.AwayOp(slices.DeleteFunc(away, func(id string) bool { return host.absences.Claims(id, host.next.Origin) })))
}

func (m *model) begin(host *modelNode) { m.lives = append(m.lives, &modelLife{birth: host.write()}) }

func (m *model) notice(host *modelNode) {
	for _, l := range m.lives {
		if l.notice.Seq == 0 && host.held.Has(l.birth) {
			l.notice = host.write()
		}
	}
}

func (l *modelLife) runsAt(at load) bool { return at.seen.Has(l.birth) && !at.seen.Has(l.notice) }

// drop lets go of all the lives that it may, and says what was wrong with that.
func (m *model) drop(host *modelNode) error {
	here, away := m.census(host)
	holders := HoldersOf(host.absences, host.held, host.vouched, here, away)
	for _, l := range m.lives {
		if l.gone || l.notice.Seq == 0 || holders.Hold(just(l.birth), l.notice) != record.NotHeld {
			continue
		}
		if l.gone = true; !host.held.Covers(l.renewals) {
			return fmt.Errorf("%s dropped %v before its renewal came", host.id, l.birth)
		}
		for _, n := range m.nodes {
			if l.runsAt(n.load) || !n.seen.Has(l.notice) && slices.ContainsFunc(m.files, l.runsAt) {
				return fmt.Errorf("%s dropped %v, which %s can renew", host.id, l.birth, n.id)
			}
		}
	}
	return nil
}

func (m *model) step() error {
	a, b := m.nodes[m.IntN(len(m.nodes))], m.nodes[m.IntN(len(m.nodes))]
	switch do := m.IntN(100); {
	case do < 10:
		m.link(a, b, true)
	case do < 26:
		m.link(a, b, false)
	case do < 29:
		m.restart(a, a.Unmet())
	case do < 30:
		m.restart(a, nil)
	case do < 50 && a.links[b]:
		if a.seen = a.seen.Union(b.seen); !a.cache && !b.cache && do < 40 {
			a.take(b.load)
		}
	case do < 50, a.cache:
	case do < 51:
		if m.files = append(m.files, a.load); m.fault != "a file is no meeting" {
			a.BeginFile()
			a.EndFile()
		}
	case do < 53 && len(m.files) > 0:
		a.take(m.files[m.IntN(len(m.files))])
	case do < 61:
		m.claim(a)
		m.begin(a)
	case do < 67:
		m.notice(a)
	case do < 71:
		for _, l := range m.lives {
			if l.runsAt(a.load) {
				l.renewals = l.renewals.Union(just(a.write()))
			}
		}
	case do < 75:
		a.run(record.HeardOp(a.vouched, a.held))
	default:
		m.call(a, func() bool { return m.IntN(8) == 0 })
		return m.drop(a)
	}
	return nil
}

func explore(seeds uint64, fault string) (dropped int, err error) {
	for seed := range seeds {
		m := newModel(seed, "k1", "k2", "k3", "k4", "c1", "c2")
		m.fault = fault
		for range 300 {
			if err := m.step(); err != nil {
				return dropped, fmt.Errorf("seed %d: %w", seed, err)
			}
		}
		dropped += len(m.lives) - m.held()
	}
	return dropped, nil
}

func (m *model) held() (count int) {
	for _, l := range m.lives {
		if !l.gone {
			count++
		}
	}
	return count
}

func TestNoLifeGoesThatANodeCanBringBack(t *testing.T) {
	const seeds = 500
	if dropped, err := explore(seeds, ""); err != nil || dropped < seeds {
		t.Fatalf("after %d lives had gone: %v", dropped, err)
	}
	for _, fault := range []string{"nobody reports", "a file is no meeting"} {
		if _, err := explore(seeds, fault); err == nil {
			t.Errorf("the model does not notice if %s", fault)
		}
	}
}

func TestADeadNodeHoldsOnlyTheLivesThatItLeftWith(t *testing.T) {
	m := newModel(0, "k1", "k2", "k3", "k dead")
	for window := range 200 {
		// The second and third take turns, and are never here together. Each restarts while it is away.
		host, comes, goes := m.nodes[0], m.nodes[1+window%2], m.nodes[2-window%2]
		m.restart(goes, goes.Unmet())
		m.link(host, comes, true)
		m.link(host, m.nodes[3], window == 0)
		m.claim(host)
		m.notice(host)
		m.begin(host)
		for range 3 {
			m.call(host, func() bool { return false })
			m.claim(host)
		}
		host.run(record.HeardOp(host.vouched, host.held))
		if window%10 == 0 { // and the host forgets what it has heard
			host.vouched = map[string]frontier.Frontier{}
		}
		if err := m.drop(host); err != nil || m.held() > 6 { // three from before each node had heard of the dead one, and three that are still open
			t.Fatalf("in window %d, %d lives are held: %v", window, m.held(), err)
		}
	}
}
