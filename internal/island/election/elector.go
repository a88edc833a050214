// Package election turns views into epochs. The view names the host. Every
// change, whether a crash, a new standby, a handover or a merge, then takes the
// same two steps:
//
//  1. Call. The elected node puts a higher epoch in its advert. Each member
//     whose own view elects it sends a report, and the hosts and standbys of
//     earlier epochs seal them first.
//  2. Open. With the reports of all of those that it can reach, the elected node
//     enlists a standby and puts the opening in its advert. Members follow it.
//
// A duty lasts for one boot and one link session, so a restart seals an epoch
// too, and a seal needs no disk write.
package election

import (
	"log/slog"
	"slices"
	"time"

	"atoll/internal/data/epoch"
	"atoll/internal/data/frontier"
	"atoll/internal/data/wire"
	"atoll/internal/island/fresh"
	"atoll/internal/mesh/link"
	"atoll/internal/mesh/view"
)

const (
	// reportEvery paces repeats of a report, which a change of route can lose.
	reportEvery = 200 * time.Millisecond
	// A node that has missed an epoch older than youngEpoch has not kept up anyway.
	youngEpoch = 6 * time.Second
)

// A Node is what the election needs from the rest of its node.
type Node interface {
	// Follow makes o the node's epoch, and starts its duty if o names it.
	Follow(now time.Duration, o *epoch.Opening)
	// Seal ends the node's duty for good. It may be called again.
	Seal() epoch.Marks
	// Sealed reports whether the duty has ended, by Seal or by a fault.
	Sealed() bool
	// NewOrigin names a log that no host has appended to.
	NewOrigin() frontier.Origin
	// NextDot is where a sealed standby's log ends.
	NextDot() frontier.Dot
	// Dropped is what the node knows hosts to have dropped, itself included once it is sealed.
	Dropped() []epoch.Dropped
	// Reporting comes before an answer to a call, its own too, whose island has gone on without what is listed.
	Reporting(caller string, dropped []epoch.Dropped)
	// Whole reports whether the node has a whole copy.
	Whole() bool
	// Held is what the node's store has.
	Held() frontier.Frontier
	// Holder is the node with all that it can hand on, its tail included.
	Holder() epoch.Holder
	// Continuous reports whether the node has kept up with a working island.
	Continuous(now time.Duration) bool
	// Owed is what the node must still get from the epochs that the followed one took over.
	Owed() frontier.Frontier
	// Skipped is the part of the followed opening's records that its host may have begun without.
	Skipped() frontier.Frontier
	// SendUp sends msg towards the elected node.
	SendUp(now time.Duration, msg []byte)
	// SendTo sends msg to a member, at most once.
	SendTo(node string, msg []byte)
}

// Links is the part of the transport that the election uses.
type Links interface {
	Send(peer string, class link.Class, msg []byte)
	Peer(id string) (link.Info, bool)
}

// Config is fixed for the life of an Elector.
type Config struct {
	ID   string
	Boot uint64
	// Floor is the last epoch followed before this boot.
	Floor epoch.Epoch
	// Resumed is the Partial of the last epoch followed before this boot.
	Resumed *epoch.Partial
	// ResumedDropped is that epoch's list of what hosts have dropped.
	ResumedDropped []epoch.Dropped

	Node  Node
	Clock *fresh.Clock
	Links Links
	Log   *slog.Logger
}

// An Elector is one node's part in the election. It guarantees:
//
//   - The followed epoch only rises, and has one host and one other node as standby.
//   - A node has at most one duty. It seals that before it reports or follows another epoch.
//   - Only a node that its own view elects calls or opens an epoch.
//   - An opening seals each epoch that has its host or standby in the caller's view.
//     So two hosts save writes at once only if a break or a freeze has parted them.
//   - A side that lacks the standby opens no epoch before the split is real; see patience.go, and short_paths.go for the exception.
//   - The right to continue an origin exists once; see origin.go.
type Elector struct {
	Config

	view    *view.View
	elected *view.Advert // nil if the view elects nobody
	notices []posted     // of the members that have one, best rank first

	following  *epoch.Opening // never nil, and its epoch only rises
	role       role           // in following
	followedAt time.Duration
	// brought is what the node had from another island when it joined an epoch that did not know of it.
	brought frontier.Frontier
	highest uint64 // the greatest epoch number met

	lastCall         epoch.Epoch // the latest that the view has shown
	lastCallAt       time.Duration
	answering, rival epoch.Epoch // the call last reported to, and the one before
	reportedAt       time.Duration
	toldAnother      bool          // since it followed its epoch, it has reported to another caller than that one's host
	aloneFrom        time.Duration // if it is alone
	early            []earlyReport

	leading
	patience
	batons
	notice []byte // encoded; nil when there is none
	posted notice // what notice encodes
}

// posted is a notice with its author.
type posted struct {
	by *view.Advert
	notice
}

// New returns an Elector that follows no epoch.
func New(cfg Config) *Elector {
	return &Elector{Config: cfg, following: &epoch.Opening{}, highest: cfg.Floor.Number}
}

// Elected is the ID of the node that the view elects, or "".
func (e *Elector) Elected() string {
	if e.elected == nil {
		return ""
	}
	return e.elected.ID
}

// Following is the epoch that this node follows; at first the zero one.
func (e *Elector) Following() *epoch.Opening { return e.following }

// Partial is that of the last epoch that this node followed, in this boot or an earlier one.
func (e *Elector) Partial() *epoch.Partial {
	if e.following.Epoch.None() {
		return e.Resumed
	}
	return e.following.Partial
}

// Open reports whether the elected node is hosting the epoch that this node follows.
func (e *Elector) Open() bool {
	n := e.electedNotice()
	return n.open && n.duty == e.following.Epoch
}

// OpenHost is the ID of that node, or "" unless Open.
func (e *Elector) OpenHost() string {
	if !e.Open() {
		return ""
	}
	return e.Elected()
}

// Notice is what this node's advert must carry.
func (e *Elector) Notice() []byte { return e.notice }

// SetView takes a changed view. Step must follow.
func (e *Elector) SetView(now time.Duration, v *view.View) {
	e.noteLosses(now, v)
	if e.view == nil || len(e.view.Members) > 1 {
		e.aloneFrom = now
	}
	previous := e.notices
	e.view, e.notices = v, nil
	for _, m := range v.Core {
		if len(m.Notice) > 0 && m.ID != e.ID {
			e.readNotice(m, previous)
		}
	}
	was := e.Elected()
	if e.elected = Host(v); e.Elected() != was {
		e.Log.Info("view elects another host", "host", e.Elected(), "was", was, "members", len(v.Members))
	}
}

func (e *Elector) readNotice(m *view.Advert, previous []posted) {
	for _, p := range previous {
		if p.by == m {
			e.notices = append(e.notices, p)
			return
		}
	}
	n, err := parseNotice(m.Notice)
	if err != nil {
		e.Log.Warn("unreadable election notice", "from", m.ID, "err", err)
		return
	}
	e.notices = append(e.notices, posted{m, n})
	e.highest = max(e.highest, n.duty.Number, n.calls.Number)
}

func (e *Elector) electedNotice() notice {
	if e.Elected() == e.ID {
		return e.posted
	}
	for _, p := range e.notices {
		if p.by == e.elected {
			return p.notice
		}
	}
	return notice{}
}

// Step acts on the view and the reports so far.
func (e *Elector) Step(now time.Duration) (next time.Duration) {
	next = now + reportEvery
	e.passOnEarly(now)
	if e.Elected() == e.ID {
		next = e.lead(now)
	} else {
		e.stepDown()
		if e.followElected(now); e.Open() { // it has no report to repeat
			next = now + time.Second
		}
	}
	e.post()
	return next
}

// post brings this node's notice up to date.
func (e *Elector) post() {
	var n notice
	if e.role != follower {
		n.duty = e.following.Epoch
	}
	if n.open = e.role == hosting && !e.Node.Sealed(); e.call != nil {
		n.calls, n.after, n.dropped, n.invites = e.call.epoch, e.following.Epoch, e.callsWithout(), e.call.invites
	} else if n.open {
		n.opening = e.following
	}
	if n.duty != e.posted.duty || n.calls != e.posted.calls || n.open != e.posted.open || n.opening != e.posted.opening {
		e.posted, e.notice = n, n.encode()
	}
}

func (e *Elector) followElected(now time.Duration) {
	n := e.electedNotice()
	switch o := n.opening; {
	case n.invites && e.Open():
	case !n.calls.None():
		// The enlistment can overtake the advert that ends the call.
		if n.calls != e.following.Epoch {
			e.Node.Reporting(n.calls.Host, n.dropped)
			if !e.leavesToStandby(now, n) {
				e.answer(now, n.calls, n.after)
			}
		}
	case o == nil || o.Epoch == e.following.Epoch:
	case e.tooLow(o.Epoch):
		e.answer(now, o.Epoch, epoch.Epoch{})
	case o.Standby != e.ID && e.mayLeaveFor(o) && !e.mergeIsComing(o):
		e.follow(now, o, follower)
	}
}

// leavesToStandby reports whether this node is a leaf, or its own host invites others, and its standby will answer the call.
// That is nearly always enough, so hundreds of nodes need not report unless the call lasts.
func (e *Elector) leavesToStandby(now time.Duration, n notice) bool {
	if n.calls != e.lastCall {
		e.lastCall, e.lastCallAt = n.calls, now
	}
	return (e.view.Self.Leaf || n.invites && n.duty == e.following.Epoch) && now-e.lastCallAt < reportEvery && slices.ContainsFunc(e.notices, func(p posted) bool {
		return p.duty == e.following.Epoch && p.by.ID == e.following.Standby
	})
}

// RouteMoved says that the way to the elected node has changed, which may have lost a report.
func (e *Elector) RouteMoved() { e.reportedAt -= reportEvery }

// tooLow reports whether following next would be a step back.
func (e *Elector) tooLow(next epoch.Epoch) bool {
	return !next.After(e.following.Epoch) || e.Floor.After(next)
}

// mayLeaveFor reports whether o has dealt with this node's epoch. If that
// epoch's host or standby is in view and o has not sealed it, another call is
// coming, and only that one can settle this node's writes.
func (e *Elector) mayLeaveFor(o *epoch.Opening) bool {
	mine := e.following.Epoch
	if _, sealed := o.MarksOf(mine); sealed || mine.None() {
		return true
	}
	for _, p := range e.notices {
		if p.duty == mine {
			return false
		}
	}
	return e.role == follower
}

// mergeIsComing reports whether o is another island's epoch, whose host is about to call again.
// This node's host and standby may have moved on to an epoch that it has missed, and that call will settle its writes.
// That o has this node's epoch for a parent says nothing, unless it sealed it: so has the epoch of a side that split off.
func (e *Elector) mergeIsComing(o *epoch.Opening) bool {
	mine := e.following.Epoch
	_, sealed := o.MarksOf(mine)
	return !mine.None() && !sealed && e.seesRivalOf(o)
}

// seesRivalOf reports whether a member has a duty in an epoch that o has not sealed.
func (e *Elector) seesRivalOf(o *epoch.Opening) bool { return len(e.rivalsOf(o)) > 0 }

// Rivals lists the members with a duty in an epoch that the followed one has not sealed.
func (e *Elector) Rivals() []fresh.Rival { return e.rivalsOf(e.following) }

func (e *Elector) rivalsOf(o *epoch.Opening) (rivals []fresh.Rival) {
	for _, p := range e.notices {
		if !p.duty.None() && p.duty != o.Epoch && !o.Seals(p.duty) {
			rivals = append(rivals, fresh.Rival{Node: p.by.ID, Epoch: p.duty, Open: p.open})
		}
	}
	return rivals
}

func (e *Elector) follow(now time.Duration, o *epoch.Opening, r role) {
	e.Node.Seal()
	e.handBack()
	if mine := e.following.Epoch; !mine.None() && !o.Knows(mine) && o.Partial == nil {
		e.brought = e.Node.Holder().Position.Minus(o.Own())
	}
	e.brought = e.brought.Minus(o.Inherited())
	e.following, e.role, e.heir, e.followedAt, e.learned = o, r, epoch.Epoch{}, now, nil
	e.highest, e.toldAnother = max(e.highest, o.Epoch.Number), false
	e.Log.Info("following epoch", "epoch", o.Epoch, "standby", o.Standby, "parents", len(o.Parents))
	e.Node.Follow(now, o)
}

func (e *Elector) answer(now time.Duration, call, after epoch.Epoch) {
	if call != e.answering || now-e.reportedAt >= reportEvery {
		e.reportedAt = now
		e.Node.SendUp(now, e.report(now, call, after).encode())
	}
}

// report seals this node's duty, unless the call is too low to replace it.
func (e *Elector) report(now time.Duration, call, after epoch.Epoch) report {
	p := report{answers: call, followed: e.following.Epoch, partial: e.Partial(), overslept: e.overslept, dropped: e.Dropped()}
	e.toldAnother = e.toldAnother || call.Host != p.followed.Host || call.Boot != p.followed.Boot
	p.clock, p.toldAnother = e.Clock.Offer(now), e.toldAnother
	if after.None() {
		p.waitedOut = e.waitedOut(now)
	}
	if call != e.answering {
		e.rival, e.answering = e.answering, call
	}
	if e.rival.After(e.following.Epoch) {
		p.rival = e.rival
	}
	if e.tooLow(call) {
		p.outbids = e.highest
	} else if e.role != follower {
		p.role, p.marks = e.role, e.Node.Seal()
		p.baton, p.awaited, p.dropped = e.bequeath(call, after), e.awaited(now), e.Node.Dropped()
	}
	// A caller that has missed this epoch would otherwise take it for another island's.
	if _, succeeds := e.following.MarksOf(after); now-e.followedAt < youngEpoch && (p.role != follower || succeeds && e.Node.Whole()) {
		p.ancestors = e.following.Ancestors(e.Node.Skipped())
	}
	// The caller would take what was brought for this epoch's own, and order nothing until it had that backlog.
	p.from = e.Node.Holder()
	p.from.Position = p.from.Position.Minus(e.brought)
	return p
}

// awaited lists who has the records that the followed epoch took over from its own
// island and this node still lacks. An epoch may end before they come, and the next must wait too.
// While clients may be waiting, it also lists the islands that it merged with, whose last writes keep their answers only so.
func (e *Elector) awaited(now time.Duration) (list []epoch.Holder) {
	if !e.Node.Continuous(now) {
		return nil
	}
	owed := e.Node.Owed()
	if now-e.followedAt < youngEpoch {
		owed = owed.Union(e.following.Hosted())
	}
	owed = owed.Minus(e.Node.Holder().Position)
	for _, parent := range e.following.Parents {
		for _, h := range parent.Holders {
			if h.Position = h.Position.Intersect(owed); len(h.Position) > 0 {
				list = append(list, h)
			}
		}
	}
	return list
}

// OnEnlist handles a host's request that this node be its standby. The host's
// proposals follow on the same stream, without waiting for an answer.
func (e *Elector) OnEnlist(now time.Duration, peer string, r *wire.Reader) error {
	o := epoch.ReadOpening(r)
	if err := r.Done(); err != nil {
		return err
	}
	if o.Epoch.Host != peer || o.Standby != e.ID {
		return wire.ErrMalformed
	}
	// Another caller may have counted on this node's seal as the end of the run.
	if e.tooLow(o.Epoch) || !e.mayLeaveFor(o) || o.Earlier > 0 && e.toldAnother {
		e.returnUnused(o)
		e.Links.Send(peer, link.Write, wire.AppendUint(o.Epoch.Tag().Message(wire.KindDecline), e.highest))
		return nil
	}
	e.call = nil
	e.follow(now, o, standingBy)
	return nil
}
