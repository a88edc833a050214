package election

import (
	"atoll/internal/data/epoch"
	"atoll/internal/data/frontier"
	"atoll/internal/data/wire"
	"atoll/internal/island/fresh"
)

// A notice is the election's part of a node's advert. Most nodes have none, so
// a new epoch floods a few adverts, not one per member.
type notice struct {
	// duty is the epoch that this node is, or last was, host or standby of.
	duty epoch.Epoch
	// calls is the epoch that this node wants to open, once it has reports.
	calls   epoch.Epoch
	after   epoch.Epoch     // what it followed when it called
	dropped []epoch.Dropped // what the members must discard before they report
	// invites says that the call is only for the nodes of other islands, and the standby once duty is sealed; see invite.go.
	invites bool
	// open says that this node is hosting duty. opening is that epoch's, unless it is calling the next.
	open    bool
	opening *epoch.Opening
}

func (n notice) encode() []byte {
	if n.duty.None() && n.calls.None() {
		return nil
	}
	b := n.after.Append(n.calls.Append(n.duty.Append(nil)))
	b = wire.AppendBool(wire.AppendBool(wire.AppendList(b, n.dropped, epoch.Dropped.Append), n.invites), n.open)
	b = wire.AppendBool(b, n.opening != nil)
	if n.opening != nil {
		b = n.opening.Append(b)
	}
	return b
}

func parseNotice(data []byte) (notice, error) {
	r := wire.NewReader(data)
	n := notice{duty: epoch.Read(r), calls: epoch.Read(r), after: epoch.Read(r), dropped: wire.ReadList(r, epoch.ReadDropped)}
	if n.invites, n.open = r.Bool(), r.Bool(); r.Bool() {
		n.opening = epoch.ReadOpening(r)
	}
	return n, r.Done()
}

type role uint8

const (
	follower role = iota
	hosting
	standingBy
)

// A report answers a call. It is no vote: it only tells the caller what there
// is to take over.
type report struct {
	answers   epoch.Epoch
	from      epoch.Holder
	followed  epoch.Epoch
	ancestors []epoch.Ancestor // of followed, while it is young
	// rival is an earlier call that this node has answered since. It may have opened
	// with no advert of it having reached the caller yet.
	rival epoch.Epoch
	// outbids, if not zero, is an epoch number that the caller must pass before
	// this node can follow it.
	outbids uint64
	role    role        // in followed; a host or standby seals before it reports
	marks   epoch.Marks // of a host or standby
	clock   fresh.Offer
	baton   frontier.Dot   // a standby's; see origin.go
	partial *epoch.Partial // of followed
	// awaited is what followed took over, and its host or standby has yet to get.
	awaited []epoch.Holder
	// overslept says that the sender may have missed an election; see patience.go.
	overslept bool
	dropped   []epoch.Dropped // that the sender knows of
	// toldAnother says that it has also reported to another caller than followed's host.
	toldAnother bool
	// waitedOut is for a caller that has just started; see vouch.go. Other reports are spared its bytes.
	waitedOut uint64
}

func (p report) encode() []byte {
	b := p.answers.Append([]byte{wire.KindReport})
	b = p.rival.Append(wire.AppendList(p.followed.Append(p.from.Append(b)), p.ancestors, epoch.Ancestor.Append))
	b = append(wire.AppendUint(b, p.outbids), byte(p.role))
	b = p.partial.Append(p.baton.Append(p.clock.Append(p.marks.Append(b))))
	b = wire.AppendBool(wire.AppendList(b, p.awaited, epoch.Holder.Append), p.overslept)
	if b = wire.AppendBool(wire.AppendList(b, p.dropped, epoch.Dropped.Append), p.toldAnother); p.waitedOut != 0 {
		b = wire.AppendFixed(b, p.waitedOut)
	}
	return b
}

func readReport(r *wire.Reader) (report, error) {
	p := report{epoch.Read(r), epoch.ReadHolder(r), epoch.Read(r), wire.ReadList(r, epoch.ReadAncestor), epoch.Read(r),
		r.Uint(), role(r.Byte()), epoch.ReadMarks(r), fresh.ReadOffer(r),
		frontier.ReadDot(r), epoch.ReadPartial(r), wire.ReadList(r, epoch.ReadHolder), r.Bool(), wire.ReadList(r, epoch.ReadDropped), r.Bool(), 0}
	if r.Len() > 0 {
		p.waitedOut = r.Fixed()
	}
	return p, r.Done()
}
