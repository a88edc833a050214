// Package view tells a node which island it is in. Each node floods an advert
// that lists its live links, and its view is the connected component that holds
// it. The package also chooses the node's neighbours, and probes for the peers
// that it has lost, so that the graph's islands are the network's islands.
//
// It does no I/O, and a Mesh is not safe for concurrent use. docs/internals/views.md has
// the protocol.
package view

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"net/netip"
	"time"

	"atoll/internal/data/timers"
	"atoll/internal/mesh/link"
)

// Transport is the part of link.Endpoint that a Mesh uses.
type Transport interface {
	Dial(now time.Duration, peer string, addrs []netip.AddrPort)
	Close(now time.Duration, peer string)
	Send(peer string, class link.Class, msg []byte)
	Queued(peer string, class link.Class) int
	Peer(id string) (link.Info, bool)
	SetAddresses(peer string, addrs []netip.AddrPort)
	SetFar(peer string, far bool)
	SetLongestTrip(t timers.Trip)
	SetMinor(peer string, minor bool)
	SetPatient(peer string, patient bool)
	Doubt(now time.Duration, peer string)
	Quiet() []string
	ThinChanges() uint64
	ProbedAt(peer string) time.Duration
	Shaking(now time.Duration, counts func(peer string) bool) (roundTrip time.Duration, ok bool)
}

// Config is all that a Mesh needs from outside.
type Config struct {
	ID, Site    string
	RAM         uint64
	Pinned      bool             // see Advert
	LongestTrip timers.Trip      // 0 for the default
	Boot        uint64           // the same as the Transport's
	Addresses   []netip.AddrPort // where peers can dial this node; it learns more from them
	Seeds       []netip.AddrPort
	Peers       []byte // from SavePeers in an earlier boot, or nil
	Links       Transport
	Rand        *rand.Rand
	Log         *slog.Logger
}

const (
	never   = time.Duration(math.MaxInt64)
	longAgo = -never / 2

	choreGap = 500 * time.Millisecond
)

// A Mesh keeps one node's view and its links.
type Mesh struct {
	links Transport
	rand  *rand.Rand
	log   *slog.Logger
	err   error

	setTrip timers.Trip // see trip.go

	directory
	self       *node
	own        ownAdvert
	addresses  addressBook
	neighbours []*neighbour // sorted by ID; replaced, never edited, as Send may drop a link mid-loop
	view       *View
	writeOffs  int // see WriteOffs

	adverts []*Advert // by slot: the latest held, of members and of strays
	relays  []*Advert // the same, without the other leaves'
	twins   twins
	news    news
	flood   flood
	held    heldNews
	leaf    leafState
	plan    plan
	probes  probes
	homing  homing
	search  search
	flaps   flaps

	pace
	greetAt  time.Duration
	choresAt time.Duration

	thinChanges uint64        // the Transport's, as last advertised
	thinGraph   *graph        // the view's then
	thinAgesAt  time.Duration // the first of the neighbours'
	crossings   []crossing

	work workCounts
}

// New starts with a view that holds only this node.
func New(cfg Config, now time.Duration) (*Mesh, error) {
	if !validID(cfg.ID) || len(cfg.Site) > maxName {
		return nil, fmt.Errorf("a node ID must have 1 to %d bytes, and a site name at most %[1]d", maxName)
	}
	if cfg.Links == nil || cfg.Rand == nil {
		return nil, errors.New("view: Config needs Links and Rand")
	}
	m := &Mesh{
		links:     cfg.Links,
		rand:      cfg.Rand,
		log:       cfg.Log,
		directory: newDirectory(),
		own:       newOwnAdvert(cfg, now),
		flood:     flood{offerAt: never, overdueAt: never, repairAt: never},
		held:      heldNews{dueAt: never},
		leaf:      leafState{apartAt: never},
		plan:      plan{at: never, last: longAgo, dialAt: never},
		probes:    newProbes(cfg.Seeds, now),
		search:    search{beganAt: longAgo, until: longAgo, lostAt: longAgo, waveAt: now, dueAt: never, turn: int(cfg.Boot % maxNodes)},
		flaps:     flaps{Service: Service{At: never}, history: map[*node]*history{}},
		pace:      pace{due: never},
		greetAt:   never,
		choresAt:  now + choreGap,
	}
	if m.log == nil {
		m.log = slog.New(slog.DiscardHandler)
	}
	m.setTrip = cmp.Or(cfg.LongestTrip, timers.Satellite)
	m.own.next.longestTrip = m.setTrip
	m.homing.wokeAt = longAgo
	m.homing.begin(now)
	m.self = m.node(cfg.ID)
	if err := m.load(cfg.Peers); err != nil {
		// Seeds, and the peers that remember this node, can still find it.
		m.log.Warn("the saved peers are unreadable", "error", err)
	}
	m.addresses.configure(cfg.Addresses, m.log)
	m.round(now)
	return m, nil
}

// View returns the latest view. The pointer changes only when the view does.
func (m *Mesh) View() *View { return m.view }

// Err is non-nil once another live process has shown a better claim to this node's
// ID. The Mesh then does nothing more, and the process should exit.
func (m *Mesh) Err() error { return m.err }

// Announce sets this node's account of itself, which the next Step puts in the
// view and floods. The notice is copied, and must not exceed MaxNotice.
func (m *Mesh) Announce(standing Standing, diskOK bool, notice []byte) {
	if len(notice) > MaxNotice || standing > Ready {
		panic("view: an announcement that no peer would accept")
	}
	next := &m.own.next
	if standing != next.Standing || diskOK != next.DiskOK || !bytes.Equal(notice, next.Notice) {
		next.Standing, next.DiskOK, next.Notice = standing, diskOK, append([]byte(nil), notice...)
		m.own.issueAt, m.lastRound = longAgo, longAgo
	}
}

// AnnounceCache is Announce for the advert's Cache.
func (m *Mesh) AnnounceCache(cache bool) {
	if cache != m.own.next.Cache {
		m.own.next.Cache = cache
		m.own.issueAt, m.lastRound = longAgo, longAgo
	}
}

// SetAddresses replaces the configured addresses.
func (m *Mesh) SetAddresses(addrs []netip.AddrPort) {
	if m.addresses.configure(addrs, m.log) {
		m.own.changed()
	}
}

// Observed notes that a peer sees this node at addr.
func (m *Mesh) Observed(now time.Duration, addr netip.AddrPort) {
	if m.addresses.observe(now, addr) {
		m.own.changed()
	}
}

// Step does what is due. Call it after each burst of events, and again by the
// time that it returns.
func (m *Mesh) Step(now time.Duration) (next time.Duration) {
	if m.err != nil {
		return never
	}
	m.work.Steps++
	m.stepping(now)
	if now >= m.choresAt {
		m.chores(now)
	}
	m.stepSearch(now)
	m.stepFlaps(now)
	m.stepThin(now)
	if now >= m.roundAt() {
		m.round(now)
	}
	next = min(m.stepVerdict(now), m.stepLeaf(now), m.stepTwins(now))
	if now >= m.plan.at {
		m.replan(now)
	}
	if now >= m.greetAt {
		m.greet(now)
	}
	if now >= m.held.dueAt {
		m.tellLeaves(now)
	}
	if now >= m.flood.dueAt() {
		m.mend(now)
	}
	if now >= m.plan.dialAt {
		m.dialWanted(now)
	}
	if now >= m.probes.at {
		m.probe(now)
	}
	m.due = max(now, min(next, m.choresAt, m.roundAt(), m.plan.at, m.greetAt, m.held.dueAt, m.flood.dueAt(), m.plan.dialAt, m.probes.at, m.search.dueAt))
	return m.due
}

func (m *Mesh) roundAt() time.Duration {
	at := max(m.own.issueAt, m.lastRound+m.urgentGap())
	switch {
	case m.news.notice:
		return m.lastRound + leastRoundGap
	case m.news.urgent:
		return m.lastRound + m.urgentGap()
	case m.news.any:
		return min(at, m.lastRound+m.calmGap())
	}
	return at
}

// round turns the news since the last round into a view, and passes it on.
func (m *Mesh) round(now time.Duration) {
	m.beginRound(now)
	if now >= m.own.issueAt {
		m.issue(now)
	}
	if m.news.any {
		old := cmp.Or(m.view, &View{})
		m.recompute(now)
		m.forward(now, old)
	}
}

// chores is the slow upkeep, none of which sends anything in calm.
func (m *Mesh) chores(now time.Duration) {
	m.choresAt = now + choreGap
	if m.addresses.expire(now) {
		m.own.changed()
	}
	m.dropStrays(now)
	m.twinChores(now)
	m.judgeLinks(now)
	m.noteDeadPaths(now)
	for _, nb := range m.neighbours {
		info, ok := m.links.Peer(nb.node.id)
		if ok && nb.cost.sample(roundTrip(info), nb.node.site == m.self.site) && nb.open() {
			m.own.changed()
		}
		nb.node.noteWay(info.Longest)
		m.measureTrip(now, nb, roundTrip(info))
		m.compareDirectories(nb)
		m.release(now, nb)
	}
}

// jitter returns about d: from 75% to 125% of it.
func (m *Mesh) jitter(d time.Duration) time.Duration {
	return d*3/4 + time.Duration(m.rand.Int64N(int64(d/2)+1))
}
