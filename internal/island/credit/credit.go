// Package credit says how fast each keeper may send writes, so that they wait where they can still be
// put in order or refused, and not in the queues on their way.
//
// A queue on the way to the host limits all the writes that pass through it. A queue of feed
// limits only bulk work and backlogs, but those of the whole island. Large requests are also paced
// so that no queue forms at all. With no queue and no large requests, nothing is sent.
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
	// largeQueue is the wait that large requests may add to a link.
	largeQueue = tick / 4
)

var unlimited = math.Inf(1)

// settling is how long a change of rate is given to show, at writers a round trip away.
func settling(roundTrip time.Duration) time.Duration { return 4*tick + 3*roundTrip/2 }

// Links is the part of the transport that this package uses.
type Links interface {
	Send(peer string, class link.Class, msg []byte)
	Progress(now time.Duration, peer string, class link.Class) link.Progress
	Excuse(now time.Duration, peer string)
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

	inbox    gauge // at the host
	up       watch // the link to the parent
	children map[string]watch
	senders  senders
	own      grant
	above    grant // the parent's
	aboveAt  time.Duration
	reports  []report // at the host
}

// A grant is in bytes a second, for each keeper.
type grant struct {
	all    float64 // but this is for each node that writes through it, or a large site would bear all of a shortage
	bulk   float64 // beside its ordinary writes
	large  float64 // the part of that for requests over BulkBytes
	pacing bool    // the host is getting such requests
	// ordinary is the rate of the feed that no credit slows, if the host has said.
	ordinary float64
}

var noLimit = grant{all: unlimited, bulk: unlimited, large: unlimited, ordinary: unlimited}

// A report gives the rates of feed that a node's links have room for.
type report struct {
	rooms
	at time.Duration
}

// NewGranter returns a Granter that has met no queue.
func NewGranter(cfg Config) *Granter {
	return &Granter{Config: cfg, own: noLimit, above: noLimit}
}

// SetPlace follows each change of the tree.
func (g *Granter) SetPlace(p Place) {
	if p.Parent != g.place.Parent { // the queue on the way to a host that has died must not slow the backlog for the next
		limited := g.own != noLimit || g.above != noLimit
		g.up, g.own, g.above = watch{}, noLimit, noLimit
		g.spread(limited, maxHops)
	}
	g.place, g.Account.place = p, p
}

// Passed notes requests on their way up.
func (g *Granter) Passed(s Sending) { g.senders.note(s) }

// Due reports whether it is time to Step.
func (g *Granter) Due(now time.Duration) bool { return now-g.tickAt >= tick }

// Step measures the queues, and reports whether it has sent anything. host is nil on every other node.
func (g *Granter) Step(now time.Duration, host *Host) (sent bool) {
	elapsed, p := now-g.tickAt, g.place
	g.tickAt = now
	g.senders.step(elapsed)
	if now-g.aboveAt > settling(p.RoundTrip) {
		g.above = noLimit
	}
	feed := g.feedRoom(now, elapsed)
	if feed != anyRoom {
		g.SendUp(now, appendRates([]byte{wire.KindFull}, feed.full, feed.calm))
	}
	if host == nil {
		up := g.up.rooms(g.Links.Progress(now, p.Parent, link.Write), elapsed, settling(p.Radius-p.RoundTrip), p.Radius, g.above.pacing && g.Far(p.Parent))
		g.own = g.senders.divide(grant{all: up.full, bulk: unlimited, large: up.calm, ordinary: unlimited}, g.own)
	} else {
		all, down := g.inbox.room(host.Inbox, elapsed, hostQueue, settling(p.Radius)), g.reported(now)
		g.own = g.senders.divide(grant{all, down.full / host.Feed, down.calm / host.Feed, !p.OneSite && g.senders.sendLarge(), unlimited}, g.own)
		if down.full != unlimited {
			g.own.ordinary = g.senders.ordinary() * host.Feed
		}
	}
	g.spread(g.own != noLimit, maxHops)
	return g.own != noLimit || feed != anyRoom
}

// feedRoom is what all of this node's links to other sites have room for.
func (g *Granter) feedRoom(now, elapsed time.Duration) rooms {
	room, last := anyRoom, g.children
	g.children = nil
	for peer := range g.Children {
		if !g.Far(peer) {
			continue
		}
		if g.children == nil {
			g.children = map[string]watch{}
		}
		child := last[peer]
		room = room.least(child.rooms(g.Links.Progress(now, peer, link.Feed), elapsed, settling(g.place.Radius), g.place.Radius, g.own.pacing || g.above.pacing))
		// A site that left the feed would no longer slow the bulk work that drove it out, and so could never return.
		if g.children[peer] = child; child.full.capacity > 2*min(g.own.ordinary, g.above.ordinary) {
			g.Links.Excuse(now, peer)
		}
	}
	return room
}

// OnFull takes a report at the host.
func (g *Granter) OnFull(now time.Duration, r *wire.Reader) error {
	g.reported(now)
	g.reports = append(g.reports, report{rooms{readRate(r), readRate(r)}, now})
	return r.Done()
}

// reported is the least of the latest reports.
func (g *Granter) reported(now time.Duration) rooms {
	for len(g.reports) > 0 && (g.reports[len(g.reports)-1].at-g.reports[0].at > 3*tick/2 || now-g.reports[0].at > settling(g.place.Radius)) {
		g.reports = g.reports[1:]
	}
	room := anyRoom
	for _, r := range g.reports {
		room = room.least(r.rooms)
	}
	return room
}

// maxHops ends a grant that circles while views differ.
const maxHops = 64

// OnGrant takes a grant from a peer.
func (g *Granter) OnGrant(now time.Duration, peer string, r *wire.Reader) error {
	hops, given := r.Byte(), grant{readRate(r), readRate(r), readRate(r), r.Bool(), readRate(r)}
	if r.Done() == nil && peer == g.place.Parent {
		g.above, g.aboveAt = given, now
		g.spread(hops > 0, hops-1)
	}
	return r.Done()
}

func (g *Granter) spread(toChildren bool, hops byte) {
	least := grant{min(g.own.all, g.above.all), min(g.own.bulk, g.above.bulk), min(g.own.large, g.above.large), g.own.pacing || g.above.pacing,
		min(g.own.ordinary, g.above.ordinary)}
	if g.Account.granted = least; toChildren {
		msg := wire.AppendBool(appendRates([]byte{wire.KindGrant, hops}, least.all, least.bulk, least.large), least.pacing)
		msg = appendRates(msg, least.ordinary)
		for peer := range g.Children {
			g.Links.Send(peer, link.Control, msg)
		}
	}
}

// appendRates writes 0 for no limit.
func appendRates(b []byte, rates ...float64) []byte {
	for _, rate := range rates {
		if rate = max(rate, 1); rate >= math.MaxInt32 {
			rate = 0
		}
		b = wire.AppendUint(b, uint64(rate))
	}
	return b
}

func readRate(r *wire.Reader) float64 {
	if rate := r.Uint(); rate > 0 {
		return float64(rate)
	}
	return unlimited
}
