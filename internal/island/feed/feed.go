// Package feed carries committed batches along the tree that is rooted at the
// elected host. A node passes a batch on as soon as it arrives, and shows it
// once its own disk has it.
//
// Neighbours in the tree also tell each other what they can offer, both ways.
// A gap that the recent batches of any node cover is filled here, also through
// relays that have no copy yet. Package merge
// fills the rest, so no queue grows for a node that has fallen behind.
package feed

import (
	"slices"
	"time"

	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
	"atoll/internal/data/wire"
	"atoll/internal/mesh/link"
	"atoll/internal/storage/replica"
)

// maxQueuedBytes is the most that waits for one neighbour. Batches past that are left out, and it asks for them later.
const maxQueuedBytes = 8 << 20

// Links is the part of the transport that the feed uses.
type Links interface {
	Send(peer string, class link.Class, msg []byte)
	SendInTrain(peer string, msg []byte)
	Queued(peer string, class link.Class) int
	Discard(peer string, class link.Class, unwanted func(msg []byte) bool)
	SetPaused(peer string, paused bool)
	Narrow(peer string) bool
	Tight(peer string) bool
	Peer(id string) (link.Info, bool)
}

// Config is fixed for the life of a Feed.
type Config struct {
	Links   Links
	Replica *replica.Replica
	// Urgent reports whether a client of this node is waiting for b.
	Urgent func(b record.Batch) bool
	// CanWait reports whether reads would go on for a while with no more batches.
	CanWait func(now time.Duration) bool
	// Owed is what reads from this node's copy are waiting for.
	Owed func() frontier.Frontier
	// Synced reports whether peer, as this node's standby, has a batch in its tail.
	Synced func(peer string, span frontier.Range) bool
	// Above reports whether the parent is of another site, and gets a batch from the host.
	Above func(span frontier.Range) bool
	// Commands counts those that have come from this node's apps, and from the nodes outside the feed that it serves.
	Commands func() uint64
}

// A Feed is one node's part of the tree. It guarantees:
//
//   - It carries only batches that a host and its standby have synced, and never
//     changes their records. So a copy only grows, and no origin's log forks.
//   - It passes a batch on at most once while it is recent, so none circles when trees differ.
//   - Whatever one neighbour has, the other gets or is told of, in either direction, even if this node's disk has failed.
//   - A gap that recent batches cover never waits for a parcel.
//   - No neighbour's queue grows far past maxQueuedBytes.
type Feed struct {
	Config
	parent string
	edges  []*edge
	former []*edge // each since it left the tree
	recent recent
	saving float64 // see Saving

	waysBack map[uint64]wayBack // by ticket

	reach  reach
	demand demand
	pause  pause // as asked of the parent

	source     source // see resume.go
	resumption resumption

	checkAt     time.Duration
	owed, stuck frontier.Frontier // see noteOwed
	owedAt      time.Duration
	changed     bool // an offer or a resend has come since the last check
}

// An edge is a neighbour in the tree: the parent, a child, or briefly both.
type edge struct {
	peer  string
	child bool
	since time.Duration

	offers    frontier.Frontier // what the peer has or is getting
	recent    frontier.Frontier // the part of that which it can resend as batches
	wants     frontier.Frontier // gaps that hold up reads at the peer or behind it
	told      frontier.Frontier // what the peer knows that this node has
	toldWants frontier.Frontier
	toldAt    time.Duration

	asked    frontier.Frontier // in an unanswered request to resend
	askAfter time.Duration
	sentLate frontier.Frontier // queued for the peer since its last such request
	pause                      // as the peer has asked
	rate     uint64            // its Rate
	demand   uint64            // its demandBelow
	stance   stance

	toldNarrowAt time.Duration // see tellNarrow
	hurryUntil   time.Duration // see Hurry
	stoppedAt    time.Duration // see stopped
	resumed      bool
}

// New returns a Feed with no neighbours.
func New(cfg Config) *Feed {
	return &Feed{Config: cfg, recent: recent{answers: map[uint64]*answers{}}, waysBack: map[uint64]wayBack{}}
}

func (f *Feed) edge(peer string) *edge {
	for _, e := range f.edges {
		if e.peer == peer {
			return e
		}
	}
	return nil
}

// InTree reports whether a peer is this node's parent or child.
func (f *Feed) InTree(peer string) bool { return f.edge(peer) != nil }

// Neighbours yields this node's parent and children.
func (f *Feed) Neighbours(yield func(peer string) bool) {
	for _, e := range f.edges {
		if !yield(e.peer) {
			return
		}
	}
}

// HasChildren reports whether any node gets the feed through this one.
func (f *Feed) HasChildren() bool {
	return slices.ContainsFunc(f.edges, func(e *edge) bool { return e.child })
}

// TellChildren sends msg behind the batches so far.
func (f *Feed) TellChildren(msg []byte) {
	for _, e := range f.edges {
		if e.child && f.Links.Queued(e.peer, link.Feed) < maxQueuedBytes {
			f.Links.Send(e.peer, link.Feed, msg)
		}
	}
}

// addEdge makes an offer due, also on an edge that this end has kept. While the tree turned round, the peer may have dropped its end, and the last offer with it.
func (f *Feed) addEdge(now time.Duration, peer string) *edge {
	e := f.edge(peer)
	if e == nil {
		e = &edge{peer: peer, since: now}
		f.edges = append(f.edges, e)
	}
	e.toldAt, f.changed = now-offerEvery, true
	return e
}

func (f *Feed) pruneEdges(now time.Duration) {
	f.edges = slices.DeleteFunc(f.edges, func(e *edge) bool {
		gone := !e.child && e.peer != f.parent
		if gone {
			e.since, f.former = now, append(f.former, e)
			f.Links.SetPaused(e.peer, false)
		}
		return gone
	})
}

// clearFormer drops the batches that wait for former neighbours, whose new links may share a radio with the old.
// One that is back within settleTime has only turned round with the tree, and needs them.
func (f *Feed) clearFormer(now time.Duration) {
	for ; len(f.former) > 0 && now-f.former[0].since >= settleTime; f.former = f.former[1:] {
		if peer := f.former[0].peer; !f.InTree(peer) {
			f.Links.Discard(peer, link.Feed, isBatch)
			f.Links.Discard(peer, link.Backlog, isBatch)
		}
	}
}

func isBatch(msg []byte) bool {
	return msg[0] == wire.KindBatch || msg[0] == wire.KindPackedBatch || msg[0] == wire.KindLateBatch
}

// SetParent names the next hop towards the host: a linked peer, or "".
func (f *Feed) SetParent(now time.Duration, parent string) {
	if parent != f.parent {
		f.subscribe(now, parent, nil)
	}
}

func (f *Feed) subscribe(now time.Duration, parent string, missed frontier.Frontier) {
	if f.parent != "" {
		f.Links.Send(f.parent, link.Feed, []byte{wire.KindUnsubscribe})
	}
	f.pause.serial++
	if f.parent = parent; parent != "" {
		f.Links.Send(parent, link.Feed, f.pause.append(missed.Append([]byte{wire.KindSubscribe})))
		f.addEdge(now, parent)
	} else { // no link is to blame for what it now misses
		f.reach.proofs, f.reach.narrowUntil = nil, 0
	}
	f.pruneEdges(now)
}

// LinkDown forgets a peer.
func (f *Feed) LinkDown(peer string) {
	if f.parent == peer {
		f.parent = ""
	}
	if f.resumption.peer == peer {
		f.resumption = resumption{}
	}
	f.source.lost = f.source.lost || f.source.peer == peer
	f.edges = slices.DeleteFunc(f.edges, func(e *edge) bool { return e.peer == peer })
}

// Message handles a message of this package; msg includes its kind.
func (f *Feed) Message(now time.Duration, peer string, msg []byte) error {
	r := wire.NewReader(msg[1:])
	e := f.edge(peer)
	switch kind := msg[0]; {
	case f.resumption.awaits(peer):
		f.resumption.parked = append(f.resumption.parked, msg)
		return nil
	case kind == wire.KindSubscribe:
		f.onSubscribe(now, peer, frontier.Read(r))
		f.readPause(now, f.edge(peer), r)
	case kind == wire.KindResend:
		return f.onResend(now, peer, r)
	case e == nil && len(f.edges) == 0: // this node has left the feed
		return nil
	case isBatch(msg):
		return f.onBatch(now, e, msg)
	case kind == wire.KindCommitted:
		f.onCommitted(now, e, frontier.ReadRange(r))
	case e == nil: // no longer a neighbour in the tree
		return nil
	case kind == wire.KindUnsubscribe:
		e.child = false
		f.pruneEdges(now)
	case kind == wire.KindOffer:
		e.offers, e.recent, e.wants = frontier.Read(r), frontier.Read(r), frontier.Read(r)
		f.readPause(now, e, r)
		e.rate, f.changed = r.Uint(), true
		e.readDemand(r)
	case kind == wire.KindNarrow:
		f.onNarrow(now, peer)
	case kind == wire.KindResent:
		f.onResent(now, e)
	}
	return r.Done()
}

func (f *Feed) onBatch(now time.Duration, from *edge, msg []byte) error {
	data, err := unpack(msg)
	if err != nil {
		return err
	}
	b, err := record.ParseBatch(data)
	if err != nil {
		return err
	}
	f.take(now, from, b, msg)
	return nil
}

// onCommitted stands for a batch that has crossed the link already, as a proposal.
func (f *Feed) onCommitted(now time.Duration, from *edge, span frontier.Range) {
	if b, ok := f.Replica.InTail(span); ok {
		f.take(now, from, b, nil)
	}
}

func (f *Feed) take(now time.Duration, from *edge, b record.Batch, msg []byte) {
	if from != nil {
		from.offers = from.offers.Add(b.Range)
	}
	f.Replica.Add(now, b, late(msg) || f.Urgent(b))
	f.spread(now, b, msg)
}

func late(msg []byte) bool { return msg != nil && msg[0] == wire.KindLateBatch }

// Publish starts a batch down the tree, unless it came from there.
func (f *Feed) Publish(now time.Duration, b record.Batch) {
	if !f.recent.covers.HasRange(b.Range) {
		f.spread(now, b, nil)
	}
}

// spread passes a batch to every neighbour that lacks it. A late one, which
// fills a gap, stays behind live traffic on every link. msg is what b came in, or nil.
func (f *Feed) spread(now time.Duration, b record.Batch, msg []byte) {
	span := b.Range
	if f.recent.covers.HasRange(span) {
		return
	}
	f.recent.add(recentBatch{span, b.Data, now})
	if !late(msg) {
		f.reach.brought += len(b.Data)
		f.source = source{peer: f.parent, last: span, at: now}
	}
	for _, e := range f.edges {
		switch {
		case e.offers.HasRange(span) || f.resumption.awaits(e.peer):
			continue
		case f.Synced(e.peer, span):
			f.Links.Send(e.peer, link.Feed, span.Append([]byte{wire.KindCommitted}))
		case !f.live(e), e.peer == f.parent && f.Above(span): // its offers may be as late as the feed
			continue
		case !late(msg):
			if msg == nil {
				msg = pack(b.Data)
			}
			f.sendLive(now, e, b, msg)
		case f.Links.Queued(e.peer, link.Backlog) < resendBytes:
			f.Links.Send(e.peer, link.Backlog, msg)
			e.sentLate = e.sentLate.Add(span)
		default:
			continue
		}
		e.told = e.told.Add(span)
	}
	if msg != nil && !late(msg) {
		f.noteSaving(len(b.Data), len(msg))
	}
}

// live reports whether a neighbour is sent each batch as it comes.
func (f *Feed) live(e *edge) bool {
	return !e.stopped() && f.Links.Queued(e.peer, link.Feed) < maxQueuedBytes
}
