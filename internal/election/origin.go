package election

import (
	"slices"

	"atoll/internal/epoch"
	"atoll/internal/frontier"
)

// Every origin ever used stays in frontiers, tokens and the keys that it wrote,
// so an epoch continues an old origin where it safely can. The right to append
// is a baton that exists once, and only in memory. A host passes it to its
// standby, which alone knows where the log ends; the standby passes it to the
// first caller that it reports to. A baton whose holder dies is lost, and only
// then does the mesh need another origin.

// maxTaken bounds the memory of batons taken. A standby repeats its report only until it follows a newer epoch.
const maxTaken = 64

// batons are the origins that this node may continue.
type batons struct {
	spares []frontier.Dot // each is the next dot of its origin
	taken  []epoch.Epoch  // whose standbys' batons this node has had
	// heir is the caller to which this node, as standby, has given its epoch's baton.
	heir epoch.Epoch
}

// bequeath returns the standby's baton if it belongs to the process that calls.
func (e *Elector) bequeath(call epoch.Epoch) frontier.Dot {
	// What an island wrote from nothing must stay apart from all else.
	if e.role != standingBy || e.following.Partial != nil {
		return frontier.Dot{}
	}
	if e.heir.None() {
		e.heir = call
	}
	if e.heir.Host != call.Host || e.heir.Boot != call.Boot {
		return frontier.Dot{}
	}
	return e.Node.NextDot()
}

// collect takes the batons that come to a node as it leaves its epoch for o.
func (e *Elector) collect(o *epoch.Opening) {
	if e.heir.None() {
		e.keepSpare(e.bequeath(epoch.Epoch{Number: 1, Host: e.ID, Boot: e.Boot}))
	}
	e.heir = epoch.Epoch{}
	for _, r := range o.Returns {
		if r.Host == e.ID && r.Boot == e.Boot {
			e.keepSpare(r.Next)
		}
	}
}

func (e *Elector) keepSpare(next frontier.Dot) {
	if next.Seq > 0 {
		e.spares = append(e.spares, next)
	}
}

// chooseOrigin gives o its origin. Other islands' batons go back to their hosts,
// which will want them at the next split.
func (e *Elector) chooseOrigin(o *epoch.Opening, reports []report) {
	held := e.Node.Held()
	holdsUpTo := func(d frontier.Dot) bool {
		return held.HasRange(frontier.Range{Origin: d.Origin, First: 1, Last: d.Seq - 1})
	}
	for _, p := range reports {
		if p.baton.Seq == 0 || slices.Contains(e.taken, p.followed) {
			continue
		}
		e.taken = append(e.taken[max(0, len(e.taken)-maxTaken):], p.followed)
		switch host := e.view.Member(p.followed.Host); {
		case p.followed == e.following.Epoch && holdsUpTo(e.following.Start) && o.Partial == nil:
			o.Start = p.baton // the rest of it is owed to the host before it orders anything
		case host != nil && host.Boot == p.followed.Boot && host.ID != e.ID:
			o.Returns = append(o.Returns, epoch.Return{Host: host.ID, Boot: host.Boot, Next: p.baton})
		default:
			e.keepSpare(p.baton)
		}
	}
	if o.Start.Seq > 0 {
		return
	}
	if i := slices.IndexFunc(e.spares, holdsUpTo); i >= 0 && o.Partial == nil {
		o.Start = e.spares[i]
		e.spares = slices.Delete(e.spares, i, i+1)
		return
	}
	o.Start = frontier.Dot{Origin: e.Node.NewOrigin(), Seq: 1}
}
