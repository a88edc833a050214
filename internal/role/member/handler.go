package member

import (
	"errors"
	"fmt"
	"net/netip"
	"time"

	"atoll/internal/data/wire"
	"atoll/internal/mesh/link"
	"atoll/internal/role/cache"
)

// handler is the node as its links see it.
type handler struct{ *Node }

func (n handler) LinkUp(now time.Duration, peer string) {
	if !n.holdsLink(peer) {
		n.useLink(now, peer)
	}
}

func (n *Node) useLink(now time.Duration, peer string) {
	n.users.LinkUp(peer)
	n.levels.LinkUp(peer)
	n.explainSilence(now, peer)
	n.mesh.LinkUp(now, peer)
	n.route.linksChanged = true
}

func (n handler) LinkDown(now time.Duration, peer string) {
	if n.contacts.linkDown(peer) {
		return
	}
	n.mesh.LinkDown(now, peer)
	n.users.LinkDown(peer)
	n.seeking.droppedAt = now
	n.broker.LinkDown(peer)
	n.feed.LinkDown(peer)
	n.merger.LinkDown(now, peer)
	n.scout.LinkDown(now, peer)
	n.relay.LinkDown(peer)
	n.health.LinkDown(peer)
	n.newcomers.linkDown(peer)
	n.lastWrites.linkDown(peer)
	n.front.LinkDown(now, peer)
	n.desk.LinkDown(peer)
	if n.duty != nil && n.duty.Partner() == peer {
		n.duty.Seal() // proposals may have been lost with the link
	}
	if n.route.parent == peer {
		n.route.parent, n.route.usable = "", false
	}
	n.route.linksChanged = true
}

func (n handler) Observed(now time.Duration, self netip.AddrPort) { n.mesh.Observed(now, self) }

// Refused ends a process whose ID is taken. Only that refusal is authenticated;
// anyone can send the others, so they are only reported.
func (n handler) Refused(now time.Duration, by netip.AddrPort, cause error) {
	n.refusal = linkRefusal{now, by, cause}
	if errors.Is(cause, link.ErrDuplicateID) {
		n.mesh.Leave(now, by)
		n.err = fmt.Errorf("the node at %v refused %q: %w", by, n.cfg.ID, cause)
	}
}

func (n handler) Message(now time.Duration, peer string, _ link.Class, msg []byte) {
	if n.env.Heard != nil {
		n.env.Heard(peer, msg)
	}
	if !n.contacts.holds(peer, msg) {
		n.closeIfUnreadable(now, peer, n.dispatch(now, peer, msg))
	}
}

func (n *Node) closeIfUnreadable(now time.Duration, peer string, err error) {
	if err != nil {
		n.env.Log.Warn("closing a link after an unreadable message", "peer", peer, "err", err)
		n.links.Close(now, peer)
	}
}

func (n *Node) dispatch(now time.Duration, peer string, msg []byte) error {
	if len(msg) == 0 {
		return wire.ErrMalformed
	}
	kind := msg[0]
	switch kind { // the most frequent, which do not stir a leaf
	case wire.KindResults:
		return n.front.OnResults(now, peer, n.reader.Reset(msg[1:]))
	case wire.KindJobs:
		return n.onJobs(now, peer, n.reader.Reset(msg[1:]), (*cache.Desk).OnJobs)
	case wire.KindPackedResults:
		return n.front.OnPackedResults(now, peer, n.reader.Reset(msg[1:]))
	case wire.KindPackedJobs:
		return n.onJobs(now, peer, n.reader.Reset(msg[1:]), (*cache.Desk).OnPackedJobs)
	case wire.KindWish:
		return n.relay.OnWish(now, peer, n.reader.Reset(msg[1:]))
	case wire.KindPubSub:
		return n.broker.Message(now, peer, msg)
	}
	r := wire.NewReader(msg[1:])
	n.stir(msg)
	if kind < wire.FirstKind {
		n.users.Greeted(peer)
		return n.mesh.Message(now, peer, msg)
	}
	if n.delay(peer, msg) || n.lastWrites.holdsAsk(peer, msg) {
		return nil
	}
	switch kind {
	case wire.KindUp:
		n.noteWaiter(now, peer, msg)
		return n.forwardUp(now, msg)
	case wire.KindDown:
		if peer != n.route.parent {
			return nil
		}
		return n.forwardDown(msg)
	case wire.KindGrant:
		return n.granter.OnGrant(now, peer, r)
	case wire.KindEnlist:
		return n.elector.OnEnlist(now, peer, r)
	case wire.KindDecline:
		return n.elector.OnDecline(r)
	case wire.KindBaton:
		return n.elector.OnBaton(r)
	case wire.KindPropose, wire.KindSynced, wire.KindConfirm, wire.KindConfirmed, wire.KindSealed:
		if n.duty == nil || n.duty.Partner() != peer {
			return nil
		}
		if kind == wire.KindSynced {
			return n.onSynced(now, msg)
		}
		return n.duty.Message(now, kind, r)
	case wire.KindUsers:
		return n.users.Message(now, peer, r)
	case wire.KindLongTurn:
		n.links.PeerBusy(peer, now+warningLasts)
		return r.Done()
	case wire.KindUserMarks:
		return n.users.Note(now, peer, r)
	case wire.KindWoke:
		n.links.PeerFroze(peer)
		return r.Done()
	case wire.KindHowLate, wire.KindLateness:
		return n.health.Message(now, peer, kind, r)
	case wire.KindLevel:
		return n.levels.Message(now, r)
	case wire.KindSurvey:
		return n.surveyor.Message(now, r)
	case wire.KindToNode:
		return n.toNode(now, wire.ReadList(r, (*wire.Reader).Text), r.Rest())
	case wire.KindRoll:
		return n.roll.OnCall(peer, r)
	case wire.KindAsk:
		return n.relay.OnAsk(now, peer, r)
	case wire.KindEarlyAsk:
		return n.relay.OnEarlyAsk(now, peer, r)
	case wire.KindSaved:
		return n.onSaved(now, peer, msg)
	case wire.KindBequest:
		return n.onBequest(now, r)
	case wire.KindCount:
		return n.standstill.OnCount(now, peer, r)
	case wire.KindTally:
		return n.standstill.OnTally(peer, r)
	case wire.KindProof:
		return n.onProof(now, peer, r)
	case wire.KindSubscribe, wire.KindUnsubscribe, wire.KindOffer, wire.KindBatch, wire.KindPackedBatch, wire.KindNarrow, wire.KindLateBatch, wire.KindResend, wire.KindResent, wire.KindCommitted:
		return n.feed.Message(now, peer, msg)
	case wire.KindWant, wire.KindParcel, wire.KindChunk, wire.KindParcelEnd, wire.KindCredit:
		return n.merger.Message(now, peer, kind, r)
	case wire.KindWhichKeys, wire.KindKeys, wire.KindWhatStates, wire.KindStates:
		return n.scout.Message(now, peer, kind, r)
	}
	return wire.ErrMalformed
}

// stir makes the next pass a whole one, unless a message is routine for the node's role.
func (n *Node) stir(msg []byte) {
	switch kind := msg[0]; {
	case kind == wire.KindProof, kind == wire.KindRoll:
		n.role.StirKeeper()
	case kind == wire.KindBatch, kind == wire.KindPackedBatch, len(msg) > 2 && (isRequests(msg) || isOffsite(msg)):
		n.role.StirLeaf()
	default:
		n.role.Stir()
	}
}

func (n *Node) onJobs(now time.Duration, peer string, r *wire.Reader, take func(*cache.Desk, time.Duration, string, *wire.Reader) (int, error)) error {
	n.role.StirLeaf()
	n.usedAt, n.askedAt = now, now
	keys, err := take(n.desk, now, peer, r)
	n.noteServed(peer, keys)
	if n.elector.Elected() == n.cfg.ID {
		n.hostReads.Add(uint64(keys))
	}
	return err
}
