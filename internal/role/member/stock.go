package member

import (
	"math"
	"slices"
	"time"

	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
	"atoll/internal/data/wire"
	"atoll/internal/island/order"
	"atoll/internal/island/stock"
	"atoll/internal/mesh/link"
	"atoll/internal/mesh/view"
)

// stepStock does the node's part as a holder of shares, and as a host.
func (n *Node) stepStock(now time.Duration) (next time.Duration) {
	n.holder.Observe(n.view, n.elector.Following(), n.whole() || n.holder.InUse())
	if n.holder.HasCandidates() && n.view.Absent == 0 && n.whole() && n.hasMerged() && !n.holder.HasStock() {
		n.holder.SeeNoStock()
	}
	n.answerDeposits()
	n.holder.Strike(n.deposit(now, &n.deposits.strikes, n.holder.RaiseLeaving, func(id string) bool { return !n.holder.Lists(id) }))
	if n.elector.Open() {
		n.holder.Settle(now, n.view.Absent)
	}
	n.holder.Adopt(func(records frontier.Frontier) bool { return !n.whole() || n.replica.Held().Covers(records) })
	if host := n.stocks(); host != nil && n.hasMarkedStandby(host) {
		return host.Step(now)
	}
	return math.MaxInt64
}

// hasMarkedStandby reports whether the host's disk says that its standby may get takes, if there can be any.
func (n *Node) hasMarkedStandby(host *stock.Host) bool {
	if n.markedFor == host || !n.holder.InUse() && !host.Busy() {
		return true
	}
	if n.mesh.NoteStandby(n.elector.Following().Standby) {
		n.markedFor, n.marking = nil, true
	} else if !n.marking || n.mesh.PeerChanges() == n.peerChanges && n.replica.MetaSaved() {
		n.markedFor, n.marking = host, false
	}
	return !n.marking
}

// stocks is nil unless the node is a host in office.
func (n *Node) stocks() *stock.Host {
	if h, ok := n.duty.(*order.Host); ok && !h.Sealed() {
		return h.Stocks
	}
	return nil
}

// fromHolder handles a message that has come up the tree.
func (n *Node) fromHolder(kind byte, r *wire.Reader) error {
	switch host := n.stocks(); {
	case host == nil:
		return nil
	case kind == wire.KindShareGrant:
		return host.OnGrant(r)
	default:
		return host.OnSettle(r)
	}
}

// toNode passes on a message for one member. hops lists the nodes that it has yet to reach, the last first.
func (n *Node) toNode(now time.Duration, hops []string, msg []byte) error {
	switch last := len(hops) - 1; {
	case len(msg) == 0:
		return wire.ErrMalformed
	case last >= 0:
		if _, linked := n.links.Peer(hops[last]); linked && n.links.Queued(hops[last], link.Write) < maxUpBytes {
			head := wire.AppendList([]byte{wire.KindToNode}, hops[:last], func(id string, b []byte) []byte { return wire.AppendBytes(b, id) })
			n.links.Send(hops[last], link.Write, append(head, msg...))
		}
	case msg[0] == wire.KindShareAsk:
		return n.holder.OnAsk(now, wire.NewReader(msg[1:]))
	case msg[0] == wire.KindSettled:
		return n.holder.OnSettled(wire.NewReader(msg[1:]))
	case msg[0] == wire.KindBaton:
		return n.elector.OnBaton(wire.NewReader(msg[1:]))
	case msg[0] == wire.KindAskCover:
		return n.onAskCover(wire.NewReader(msg[1:]))
	case msg[0] == wire.KindCovered:
		return n.onCovered(wire.NewReader(msg[1:]))
	case msg[0] == wire.KindDeposit:
		return n.onDeposit(wire.NewReader(msg[1:]))
	case msg[0] == wire.KindDeposited:
		return n.onDeposited(wire.NewReader(msg[1:]))
	}
	return nil
}

// stocking is a host, in one epoch, as its stock.Host sees it.
type stocking struct {
	n    *Node
	host *order.Host
}

func (s stocking) View() *view.View              { return s.n.view }
func (s stocking) Complete() bool                { return s.n.view.Absent == 0 && !s.n.mesh.MayHideTakes() }
func (s stocking) Held() frontier.Frontier       { return s.n.replica.Held() }
func (s stocking) Ordered() frontier.Frontier    { return s.host.Log() }
func (s stocking) State(key []byte) record.State { return s.host.Latest(key) }
func (s stocking) Wake(key []byte)               { s.host.Granted(key) }
func (s stocking) CallRoll()                     { s.n.roll.CallOnce() }
func (s stocking) NextRound() uint64             { return s.n.roll.NextRound() }
func (s stocking) Strikes(node string) uint64    { return s.n.mesh.Strikes(node) }
func (s stocking) Retired(node string) bool      { return s.n.mesh.Retired(node) }

func (s stocking) AllAnswered(round uint64, excused []string) bool {
	return s.n.roll.AllAnswered(round, excused)
}

func (s stocking) Accounted(excused []string) bool {
	return !s.n.mesh.MayHideTakes() && (s.n.view.Absent == 0 || !slices.ContainsFunc(s.n.mesh.Known(), func(id string) bool {
		_, isExcused := slices.BinarySearch(excused, id)
		return s.n.view.Member(id) == nil && !isExcused
	}))
}

func (s stocking) Send(node string, msg []byte) { s.n.sendTo(node, msg) }

// sendTo sends a message to a member. It may be lost.
func (n *Node) sendTo(node string, msg []byte) {
	var hops []string
	for tree := n.view.Tree(n.cfg.ID); node != n.cfg.ID; node = tree.Parent(node) {
		if node == "" {
			return
		}
		hops = append(hops, node)
	}
	if err := n.toNode(n.steppedAt, hops, msg); err != nil {
		n.env.Log.Error("this node could not read its own message", "kind", msg[0], "err", err)
	}
}
