package election

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"atoll/internal/data/epoch"
	"atoll/internal/data/wire"
	"atoll/internal/island/fresh"
	"atoll/internal/mesh/link"
	"atoll/internal/mesh/view"
)

const (
	// callGap keeps two nodes whose views differ from outbidding each other at full speed.
	callGap = 20 * time.Millisecond
	// rivalPatience is how long a sealed host waits to hear of a better one.
	rivalPatience = 200 * time.Millisecond
	// standbyPatience is how long a better standby must stay the better one.
	standbyPatience = time.Second
	// Besides the island's round trip, a caller waits this long for ordinary
	// members: briefly if they hold nothing that it needs, else long enough for a slow one.
	briefWait = 30 * time.Millisecond
	longWait  = time.Second
	// partnerWait is the least that it waits for the second node of a sealed epoch. It adds
	// longWait while the first still has a link to it: it is then slow, or answering another caller.
	partnerWait = 100 * time.Millisecond

	forever = time.Duration(math.MaxInt64)
)

// leading is the state that only an elected node uses.
type leading struct {
	// Draining, which may be nil, says that a stopping standby should be kept a moment longer.
	Draining func(now time.Duration) bool

	call     *call // nil unless gathering reports
	calledAt time.Duration
	sealedAt time.Duration // when this node found its last epoch as host sealed
	outbid   bool          // a member cannot follow the call or the open epoch

	learned []epoch.Dropped // from reports, since this node last followed an epoch

	standbyView *view.View // standby was chosen from this view
	standby     *view.Advert
	betterSince time.Duration // since when standby has been better than the one in office, or 0
}

type call struct {
	epoch   epoch.Epoch
	reports map[string]report
	// sealedAt is when the first of each epoch's host and standby reported.
	sealedAt map[epoch.Epoch]time.Duration
	dropped  []epoch.Dropped // that the members' islands have gone on without

	roomForRival bool
	invites      bool // see invite.go
}

func newCall(next epoch.Epoch) *call {
	return &call{epoch: next, reports: map[string]report{}, sealedAt: map[epoch.Epoch]time.Duration{}}
}

func (c *call) add(now time.Duration, p report) {
	p.clock.Heard(now)
	c.reports[p.from.Node] = p
	c.noteDropped(p)
	if _, known := c.sealedAt[p.followed]; !known && p.role != follower {
		c.sealedAt[p.followed] = now
	}
}

func (e *Elector) stepDown() {
	e.call = nil
	if e.role == hosting {
		e.Node.Seal()
	}
}

func (e *Elector) linked(peer string) bool {
	_, ok := e.Links.Peer(peer)
	return ok
}

func (e *Elector) lead(now time.Duration) (next time.Duration) {
	next = now + reportEvery
	if e.standbyView != e.view || e.standby != nil && e.standby.ID != e.ID && !e.linked(e.standby.ID) {
		e.standbyView, e.standby = e.view, cmp.Or(chooseStandby(e.view, e.view.Self, e.linked), e.soloStandby())
	}
	if e.standby == nil {
		e.stepDown()
		return next
	}
	// A second host is worse than a slower failover, and the network may still be connected.
	// A sealed host or a solo node may call meanwhile, so that the nodes which the search finds report at once.
	held := e.searching(now) && !e.succeeds(now)
	if held && e.role != hosting && e.standby.ID != e.ID {
		return next
	}
	if why := e.reasonToCall(now); why != "" {
		if now < e.calledAt+callGap {
			return e.calledAt + callGap
		}
		e.startCall(now, why)
	}
	if until := e.stepInvitation(now); now < until {
		return min(until, next)
	}
	if e.call == nil || held {
		return next
	}
	splitDue := e.splitDue(now)
	early := now < splitDue && e.mayOpenEarly(now)
	if early {
		splitDue = now
	}
	if until := max(e.leadersDue(epoch.Epoch{}), e.membersDue(now), splitDue, e.leafDue(), e.soloDue()); now < until {
		return min(until, next)
	}
	e.openedEarly = early
	e.open(now)
	return next
}

// reasonToCall says why a new epoch is needed, or "".
func (e *Elector) reasonToCall(now time.Duration) string {
	switch {
	case e.outbid:
		return "a member has followed a higher epoch"
	case len(e.unheeded()) > 0:
		return "a member has writes that their host dropped"
	case e.call != nil && e.call.invites && e.clocksDiffer(now):
		return "another island has another clock"
	case e.call != nil:
		return ""
	case e.role != hosting:
		return "newly elected"
	case e.Node.Sealed():
		// A standby that is still there has most likely answered a better node, which is not in view yet.
		if e.sealedAt < e.followedAt {
			e.sealedAt = now
		}
		if now-e.sealedAt < rivalPatience && e.linked(e.following.Standby) && e.standby.ID == e.following.Standby {
			return ""
		}
		return "the last epoch is sealed"
	}
	if e.seesRivalOf(e.following) {
		return "another island's epoch is in view"
	}
	standby := e.view.Member(e.following.Standby)
	switch {
	case standby == nil || !standby.DiskOK:
		return "the standby is lost"
	case e.following.Solo() && e.standby.ID != e.ID:
		return "the node is no longer alone"
	case standby.Stopping() && e.Draining != nil && e.Draining(now):
	case standby.Cache && standby.Standing == view.Joined && !e.standby.Cache, standby.Stopping() && !e.standby.Stopping():
		return "the standby is stopping"
	case e.standby.ID == standby.ID || e.standby.Standing != view.Ready:
		e.betterSince = 0
	case e.betterSince == 0:
		e.betterSince = now
	case now-e.betterSince >= standbyPatience:
		return "a better standby is ready"
	}
	return ""
}

// Steady reports that this node, if it is elected, has the standby that it would choose.
func (e *Elector) Steady() bool {
	return e.Elected() != e.ID || e.standby == nil || e.standby.ID == e.following.Standby || e.standby.Standing != view.Ready
}

func (e *Elector) startCall(now time.Duration, why string) {
	e.highest++
	next := epoch.Epoch{Number: e.highest, Host: e.ID, Boot: e.Boot}
	e.learned = append(e.learned, e.unheeded()...)
	e.noteOverslept()
	e.Node.Reporting(e.ID, e.callsWithout())
	invites := e.call == nil && e.mayInvite()
	e.call = newCall(next)
	if e.call.roomForRival, e.call.invites = e.roomForRival(), invites; !invites {
		e.answerOwnCall(now)
	}
	e.calledAt, e.outbid, e.betterSince = now, false, 0
	e.Log.Info("calling an epoch", "epoch", next, "why", why)
}

// answerOwnCall seals this node's duty.
func (e *Elector) answerOwnCall(now time.Duration) {
	own := e.report(now, e.call.epoch, e.following.Epoch)
	e.take(baton{own.followed, own.baton})
	e.call.add(now, own)
}

// leadersDue is how long to wait for those in view that host an epoch, stand by
// for one or may have opened one. An epoch that is not sealed yet is waited for
// without limit, since each of them answers or leaves the view. Once it is, its
// other node is worth little more than a round trip: it may be dead, and slow to leave.
// Those of the epoch spared, if there is one, have not been asked yet. Nor have the hosts that it took over from.
func (e *Elector) leadersDue(spared epoch.Epoch) (until time.Duration) {
	reports := e.call.reports
	silent := func(host epoch.Epoch) bool {
		_, reported := reports[host.Host]
		m := e.view.Member(host.Host)
		asked := spared.None() || !e.following.Seals(host)
		return asked && !reported && m != nil && m.Boot == host.Boot && m != e.view.Self
	}
	sealers := map[epoch.Epoch]int{}
	for _, p := range reports {
		if p.role != follower {
			sealers[p.followed]++
		}
	}
	for _, p := range reports {
		if silent(p.rival) || sealers[p.followed] == 0 && silent(p.followed) {
			return forever
		}
		// A report can overtake the adverts of its island, so the view may not show its sender's partner yet.
		if p.role != follower && sealers[p.followed] == 1 && e.view.Member(p.from.Node) == nil {
			until = max(until, e.call.sealedAt[p.followed]+longWait)
		}
	}
	for _, p := range e.notices {
		if _, reported := reports[p.by.ID]; reported || (p.duty.None() || p.duty == spared) && p.calls.None() {
			continue
		}
		if sealers[p.duty] == 0 || !p.calls.None() {
			return forever
		}
		wait := partnerWait + min(2*e.view.Tree(e.ID).RoundTrip(p.by.ID), 2*partnerWait)
		if e.heardByPartner(p) { // from its partner's report, since an island may join a call late
			until = max(until, e.call.sealedAt[p.duty]+wait+longWait)
		}
		until = max(until, e.calledAt+wait)
	}
	return until
}

// heardByPartner reports whether the other node of p's epoch, which may be this one, has a link to it.
func (e *Elector) heardByPartner(p posted) bool {
	if e.role != follower && p.duty == e.following.Epoch {
		return e.linked(p.by.ID)
	}
	return slices.ContainsFunc(e.notices, func(other posted) bool {
		return other.duty == p.duty && slices.ContainsFunc(other.by.Links, func(l view.Link) bool { return l.Peer == p.by.ID })
	})
}

// membersDue is how long to wait for the other members. A sealed host or
// standby has the whole end of its epoch; without one, any keeper may hold the
// longest tail. Leaves know nothing that a standby does not.
func (e *Elector) membersDue(now time.Duration) time.Duration {
	awaited := e.view.Members
	for _, p := range e.call.reports {
		if p.role == standingBy {
			awaited = e.view.Core
		}
	}
	silent := func(least view.Standing) bool {
		return slices.ContainsFunc(awaited, func(m *view.Advert) bool {
			_, ok := e.call.reports[m.ID]
			return !ok && m.Standing >= least
		})
	}
	if !silent(view.Empty) {
		return now
	}
	wait := longWait
	if e.Node.Continuous(now) {
		if !silent(view.Joined) {
			wait = briefWait
		}
		for _, p := range e.call.reports {
			if p.role != follower && p.followed == e.following.Epoch {
				return now
			}
		}
	}
	return e.calledAt + e.view.Tree(e.ID).Radius()*3/2 + wait
}

func (e *Elector) open(now time.Duration) {
	o := &epoch.Opening{Epoch: e.call.epoch, Standby: e.standby.ID, WaitedOut: e.waitedOutSplit(now)}
	// Hosts and standbys first: they hold most, which keeps the list of holders short.
	reports := slices.SortedFunc(maps.Values(e.call.reports), func(a, b report) int {
		if a.role != b.role {
			return int(b.role) - int(a.role)
		}
		return strings.Compare(a.from.Node, b.from.Node)
	})
	var clocks []fresh.Offer
	dropped := e.callsWithout()
	for _, p := range reports {
		inherit(o, p)
		if _, reported := e.call.reports[p.rival.Host]; !reported && !p.rival.None() && !slices.Contains(o.Rivals, p.rival) {
			o.Rivals = append(o.Rivals, p.rival)
		}
		clocks, dropped = append(clocks, p.clock), append(dropped, p.dropped...)
	}
	o.NoteDropped(slices.DeleteFunc(dropped, e.settled))
	e.loseBatons(o.Dropped)
	o.HostLacks = o.Inherited().Minus(e.Node.Held())
	if e.Node.Whole() {
		e.Clock.Settle(now, clocks)
	} else {
		e.Clock.SettlePartial(now, clocks)
		o.Partial = joinPartials(reports, e.Clock.Now(now))
	}
	if o.Start = e.chooseStart(o.Partial != nil); o.Partial != nil {
		o.Partial.Written = o.Partial.Written.Union(o.Own())
	}
	o.ForgetReused()
	o.Continues = e.continued(o)
	if e.continuesRun(o) {
		o.Earlier = o.Epoch.Number - e.following.Run().First
	}
	e.call = nil
	if !o.Solo() {
		e.Links.Send(o.Standby, link.Write, o.Append([]byte{wire.KindEnlist}))
	}
	e.follow(now, o, hosting)
}

// joinPartials continues the partial epochs that the members followed, if any.
func joinPartials(reports []report, meshTime int64) *epoch.Partial {
	joined := &epoch.Partial{Since: meshTime}
	for _, p := range reports {
		if p.partial != nil {
			joined.Written, joined.Since = joined.Written.Union(p.partial.Written), min(joined.Since, p.partial.Since)
		}
	}
	return joined
}

// inherit adds a report to the parent epoch that its sender followed.
func inherit(o *epoch.Opening, p report) {
	if o.Parent(p.followed) == nil {
		o.Parents = append(o.Parents, epoch.Parent{Epoch: p.followed})
	}
	parent := o.Parent(p.followed)
	if len(parent.Ancestors) == 0 {
		parent.Ancestors = p.ancestors
	}
	if p.role == hosting {
		parent.Hosted = true
	}
	// A standby's marks are exact. A host's also count what never reached the standby.
	if p.role == standingBy || p.role == hosting && !parent.Sealed {
		parent.Sealed, parent.Marks = true, p.marks
	}
	parent.Holders = epoch.AddHolders(epoch.AddHolders(parent.Holders, p.from), p.awaited...)
}

// current is the epoch that this node is calling or hosting.
func (e *Elector) current() epoch.Epoch {
	switch {
	case e.call != nil:
		return e.call.epoch
	case e.role == hosting:
		return e.following.Epoch
	}
	return epoch.Epoch{}
}

// OnReport handles a member's answer to a call.
func (e *Elector) OnReport(now time.Duration, r *wire.Reader) error {
	p, err := readReport(r)
	if err == nil && p.answers.Host != e.ID && e.view.Member(p.from.Node) != nil {
		e.keepEarly(now, p)
	}
	if err == nil && p.answers.Host == e.ID && p.answers.Boot == e.Boot {
		e.take(baton{p.followed, p.baton}) // even if the call has been given up
	}
	switch {
	case err != nil || p.answers.None() || p.answers != e.current():
	case p.outbids > 0:
		e.outbid, e.highest = true, max(e.highest, p.outbids)
	case e.call != nil:
		e.call.add(now, p)
	}
	return err
}

// OnDecline handles a standby's refusal to be enlisted.
func (e *Elector) OnDecline(r *wire.Reader) error {
	tag, highest := epoch.ReadTag(r), r.Uint()
	if r.Done() == nil && e.role == hosting && tag == e.following.Epoch.Tag() {
		e.highest = max(e.highest, highest)
		e.Node.Seal()
	}
	return r.Err()
}
