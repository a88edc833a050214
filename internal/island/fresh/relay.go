package fresh

import (
	"slices"
	"time"

	"atoll/internal/data/wire"
	"atoll/internal/mesh/link"
)

const (
	askEvery = 500 * time.Millisecond
	// A reading that has waited out a break makes the proofs after it seem that much older, so such a link gets one every eagerAsk.
	eagerAsk = 100 * time.Millisecond
	// askLife ends the service of a child that has moved on, and bounds how long
	// two clocks may drift apart between readings.
	askLife = 1300 * time.Millisecond
	// A proof may wait this long for a packet to a child that keeps reading, unless it is the first of its epoch.
	proofLinger = 15 * time.Millisecond
	// A link that spares its path gets one proof in sparingShare.
	sparingShare = 4
	// maxQueuedBytes skips proofs that would only wait in a long queue.
	maxQueuedBytes = 256 << 10
)

// Links is the part of the transport that a Relay uses.
type Links interface {
	Send(peer string, class link.Class, msg []byte)
	SendBy(peer string, class link.Class, msg []byte, by time.Duration)
	Queued(peer string, class link.Class) int
	Peer(id string) (link.Info, bool)
	Spares(peer string) bool
}

// A Relay gets proofs from a node's parent and passes them to its children. The other
// way, it tells the host of members that have fallen silent; see silence.go.
type Relay struct {
	links  Links
	parent string
	likely string // see Expect
	askAt  time.Duration
	askers []asker
	latest Proof
	silence
	losers
	wishes
}

// An asker sent its clock reading. It was read before it arrived here, so the
// asker's clock is ahead of this node's by at least ahead.
type asker struct {
	peer    string
	ahead   time.Duration
	at      time.Duration
	below   unheard       // as it has told
	vouched time.Duration // see silence
	losers  losersWord
	early   bool // it has told only its clock
	wish    wish
}

// NewRelay returns a Relay with no parent.
func NewRelay(links Links) *Relay {
	return &Relay{links: links, silence: silence{all: allHeard, voices: map[string]*voice{}}}
}

// Step asks the parent, which may be "", for proofs.
func (y *Relay) Step(now time.Duration, parent string) {
	y.askers = slices.DeleteFunc(y.askers, func(a asker) bool { return now-a.at > askLife })
	moved := parent != y.parent
	y.parent = parent
	word := losersWord{y.here.follows, y.LosersBelow(now)}
	if (y.listen(now) || moved || now >= y.askAt || word != y.told) && parent != "" {
		y.askAt, y.told = now+askEvery, word
		if info, _ := y.links.Peer(parent); info.Breaking {
			y.askAt = now + eagerAsk
		}
		y.links.Send(parent, link.Control, y.below(now, y.childrenSilent(now)).append(word.append(wire.AppendInt([]byte{wire.KindAsk}, int64(now))), now))
	}
}

// Expect asks a peer that is about to become the parent, so that its proofs are already on a long path by then.
// Those that come sooner are dropped. peer may be "".
func (y *Relay) Expect(now time.Duration, peer string) {
	if peer != y.likely && peer != "" {
		y.links.Send(peer, link.Control, wire.AppendInt([]byte{wire.KindEarlyAsk}, int64(now)))
	}
	y.likely = peer
}

// OnEarlyAsk handles the clock reading of a peer that is no child yet, and so speaks for no other node.
func (y *Relay) OnEarlyAsk(now time.Duration, peer string, r *wire.Reader) error {
	a := asker{peer: peer, ahead: time.Duration(r.Int()) - now, at: now, below: allHeard, early: true}
	if r.Done() == nil && !slices.ContainsFunc(y.askers, func(a asker) bool { return a.peer == peer }) {
		y.askers = append(y.askers, a)
	}
	return r.Err()
}

// LinkDown forgets a peer: after a restart its clock reads differently.
func (y *Relay) LinkDown(peer string) {
	y.askers = slices.DeleteFunc(y.askers, func(a asker) bool { return a.peer == peer })
	if delete(y.voices, peer); y.parent == peer {
		y.parent = ""
	}
}

// OnAsk handles a child's clock reading.
func (y *Relay) OnAsk(now time.Duration, peer string, r *wire.Reader) error {
	a := asker{peer: peer, ahead: time.Duration(r.Int()) - now, at: now, losers: readLosersWord(r), below: readUnheard(r)}
	if err := r.Done(); err != nil {
		return err
	}
	sentAt := y.hear(now, a)
	if a.below = a.below.after(sentAt); a.below != allHeard {
		y.listenAt = now
	}
	a.vouched = min(sentAt+wordLasts, a.below.hostFrom())
	if _, relays := y.vouched[peer]; relays {
		y.vouched[peer] = a.vouched
	}
	if i := slices.IndexFunc(y.askers, func(a asker) bool { return a.peer == peer }); i >= 0 {
		a.wish = y.askers[i].wish
		y.askers[i] = a
		return nil
	}
	y.askers = append(y.askers, a)
	if y.latest.Serial > 0 && now-y.latest.AsOf < MaxAge {
		y.send(a, 0)
	}
	return nil
}

// OnProof returns a proof from the parent if it is news. The caller then passes it to Spread.
func (y *Relay) OnProof(now time.Duration, peer string, r *wire.Reader) (p Proof, news bool, err error) {
	p, err = readProof(r)
	p.AsOf = min(p.AsOf, now)
	return p, err == nil && peer == y.parent && (p.Epoch != y.latest.Epoch || p.follows(y.latest)), err
}

// Latest is the last proof that was spread.
func (y *Relay) Latest() Proof { return y.latest }

// Current reports whether that one is recent enough to let a read through.
func (y *Relay) Current(now time.Duration) bool { return current(now, y.latest.AsOf) }

// Spread sends p to the children. It goes ahead of the feed, so that a node which falls behind knows what it owes.
func (y *Relay) Spread(now time.Duration, p Proof) {
	var by time.Duration
	if p.Epoch == y.latest.Epoch {
		by = now + proofLinger
	}
	y.latest = p
	for i, a := range y.askers {
		if a.wish.metBy(p) {
			y.send(a, 0)
			y.askers[i].wish = wish{}
		} else if by == 0 || p.Extra == 0 && (p.Serial%sparingShare == 0 || !y.links.Spares(a.peer)) {
			y.send(a, by)
		}
	}
}

func (y *Relay) send(a asker, by time.Duration) {
	if y.links.Queued(a.peer, link.Control) < maxQueuedBytes {
		p := y.latest
		if p.AsOf += a.ahead; a.wish.metBy(y.latest) {
			p.AsOf = max(p.AsOf, a.wish.sentAt)
		}
		y.links.SendBy(a.peer, link.Control, p.encode(), by)
	}
}
