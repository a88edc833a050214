// Package credit says how fast each keeper may send writes, so that they wait where they can still be
// put in order or refused, and not in the queues on their way.
//
// A queue on the way to the host limits all the writes that pass through it. A queue of feed
// limits only bulk work and backlogs, but those of the whole island. With no queue, nothing is sent.
package credit

import (
	"iter"
	"math"
	"time"

	"atoll/internal/data/wire"
	"atoll/internal/mesh/link"
)

const (
	// Queues are measured, and grants renewed, once a tick.
	tick = 50 * time.Millisecond
	// These are the waits that a full queue is held at. The host's is longer, since a sync adds to it.
	linkQueue, hostQueue = tick / 2, 2 * tick
)

var unlimited = math.Inf(1)

// settling is how long a change of rate is given to show, at writers a round trip away.
func settling(roundTrip time.Duration) time.Duration { return 4*tick + 3*roundTrip/2 }

// Links is the part of the transport that this package uses.
type Links interface {
	Send(peer string, class link.Class, msg []byte)
	Progress(now time.Duration, peer string, class link.Class) link.Progress
}

// Config is fixed for the life of a Granter.
type Config struct {
	Links   Links
	Account *Account // this node's
	// Children are those that get the live feed from this node.
	Children iter.Seq[string]
	// Far reports whether a peer is of another site.
	Far func(peer string) bool
	// SendUp sends msg towards the host.
	SendUp func(now time.Duration, msg []byte)
}

// A Place is where a node is in the tree.
type Place struct {
	Parent            string
	RoundTrip, Radius time.Duration // to the host: its own, and the longest of any member
	OneSite           bool          // the island has no other
}

// Host is what only the host knows.
type Host struct {
	Inbox link.Progress
	// Feed is how many bytes of feed a byte of requests has lately made.
	Feed float64
}

// A Granter watches one node's queues, and gives credit to it and to the nodes below it in the tree.
type Granter struct {
	Config
	place  Place
	tickAt time.Duration

	up       gauge // of the link to the parent, or at the host of its inbox
	children map[string]gauge
	senders  senders
	own      grant
	above    grant // the parent's
	aboveAt  time.Duration
	reports  []report // at the host
}

// A grant is in bytes a second, for each keeper.
type grant struct {
	all  float64
	bulk float64 // beside its ordinary writes
}

// A report gives the rate of feed that a full link has room for.
type report struct {
	rate float64
	at   time.Duration
}

// NewGranter returns a Granter that has met no queue.
func NewGranter(cfg Config) *Granter {
	none := grant{unlimited, unlimited}
	return &Granter{Config: cfg, own: none, above: none}
}

// SetPlace follows each change of the tree.
func (g *Granter) SetPlace(p Place) {
	if p.Parent != g.place.Parent {
		g.up = gauge{}
	}
	g.place, g.Account.place = p, p
}

// Passed notes a keeper's requests on their way up, and how many of their bytes were not ordinary.
func (g *Granter) Passed(keeper uint64, bytes, bulk int) { g.senders.note(keeper, bytes, bulk) }

// Due reports whether it is time to Step.
func (g *Granter) Due(now time.Duration) bool { return now-g.tickAt >= tick }

// Step measures the queues, and reports whether it has sent anything. host is nil on every other node.
func (g *Granter) Step(now time.Duration, host *Host) (sent bool) {
	elapsed, p := now-g.tickAt, g.place
	g.tickAt = now
	g.senders.step(elapsed)
	room := g.feedRoom(now, elapsed)
	if room < unlimited {
		g.SendUp(now, appendRate([]byte{wire.KindFull}, room))
	}
	queue, target, bulk := g.Links.Progress(now, p.Parent, link.Write), linkQueue, unlimited
	if host != nil {
		queue, target, bulk = host.Inbox, hostQueue, g.reported(now)/host.Feed
	}
	g.own = g.senders.divide(g.up.room(queue, elapsed, target, settling(p.Radius-p.RoundTrip)), bulk, g.own)
	if now-g.aboveAt > settling(p.RoundTrip) {
		g.above = grant{unlimited, unlimited}
	}
	limits := min(g.own.all, g.own.bulk) < unlimited
	g.spread(limits, maxHops)
	return limits || room < unlimited
}

// feedRoom is the rate of feed that all of this node's links to other sites have room for.
func (g *Granter) feedRoom(now, elapsed time.Duration) float64 {
	room, last := unlimited, g.children
	g.children = nil
	for peer := range g.Children {
		if !g.Far(peer) {
			continue
		}
		if g.children == nil {
			g.children = map[string]gauge{}
		}
		child := last[peer]
		room = min(room, child.room(g.Links.Progress(now, peer, link.Feed), elapsed, linkQueue, settling(g.place.Radius)))
		g.children[peer] = child
	}
	return room
}

// OnFull takes a report at the host.
func (g *Granter) OnFull(now time.Duration, r *wire.Reader) error {
	g.reported(now)
	g.reports = append(g.reports, report{readRate(r), now})
	return r.Done()
}

// reported is the least of the latest reports.
func (g *Granter) reported(now time.Duration) float64 {
	for len(g.reports) > 0 && (g.reports[len(g.reports)-1].at-g.reports[0].at > 3*tick/2 || now-g.reports[0].at > settling(g.place.Radius)) {
		g.reports = g.reports[1:]
	}
	room := unlimited
	for _, r := range g.reports {
		room = min(room, r.rate)
	}
	return room
}

// maxHops ends a grant that circles while views differ.
const maxHops = 64

// OnGrant takes a grant from a peer.
func (g *Granter) OnGrant(now time.Duration, peer string, r *wire.Reader) error {
	hops, given := r.Byte(), grant{readRate(r), readRate(r)}
	if r.Done() == nil && peer == g.place.Parent {
		g.above, g.aboveAt = given, now
		g.spread(hops > 0, hops-1)
	}
	return r.Done()
}

func (g *Granter) spread(toChildren bool, hops byte) {
	least := grant{min(g.own.all, g.above.all), min(g.own.bulk, g.above.bulk)}
	if g.Account.granted = least; toChildren {
		msg := appendRate(appendRate([]byte{wire.KindGrant, hops}, least.all), least.bulk)
		for peer := range g.Children {
			g.Links.Send(peer, link.Control, msg)
		}
	}
}

// appendRate writes 0 for no limit.
func appendRate(b []byte, rate float64) []byte {
	if rate >= math.MaxInt32 {
		return append(b, 0)
	}
	return wire.AppendUint(b, uint64(max(rate, 1)))
}

func readRate(r *wire.Reader) float64 {
	if rate := r.Uint(); rate > 0 {
		return float64(rate)
	}
	return unlimited
}
