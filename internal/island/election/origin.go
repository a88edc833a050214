package election

import (
	"slices"

	"atoll/internal/data/epoch"
	"atoll/internal/data/frontier"
	"atoll/internal/data/wire"
	"atoll/internal/mesh/link"
)

// Every origin ever used stays in frontiers, tokens and the keys that it wrote,
// so an epoch continues an old origin where it safely can. The right to append
// is a baton that exists once, and only in memory. A host passes it to its
// standby, which alone knows where the log ends. The standby passes it to a
// successor from its own island; in a merge it hands it back to its host, which
// will want it at the next split. For the same reason, a successor that has a
// spare gives that to the host whose log it goes on with. A baton whose holder
// dies is lost, and only then does the mesh need another origin.

// maxTaken bounds the memory of batons taken. A standby repeats its report only until it follows a newer epoch.
const maxTaken = 64

// batons are the origins that this node may continue.
type batons struct {
	spares []baton
	taken  []epoch.Epoch // whose batons this node has had
	// heir is the process to which this node, as standby, has given its epoch's baton.
	heir epoch.Epoch
}

type baton struct {
	from epoch.Epoch
	next frontier.Dot
}

func (b baton) message() []byte { return b.next.Append(b.from.Append([]byte{wire.KindBaton})) }

// hasBaton reports whether this node's sealed duty has a baton to pass on.
// What an island wrote from nothing must stay apart from all else, so it has none.
func (e *Elector) hasBaton() bool { return e.following.Standby == e.ID && e.following.Partial == nil }

// bequeath returns the standby's baton if it belongs to the process that calls.
// after is the epoch that the caller follows.
func (e *Elector) bequeath(call, after epoch.Epoch) frontier.Dot {
	if after != e.following.Epoch {
		e.handBack()
		return frontier.Dot{}
	}
	if e.hasBaton() && e.heir.None() {
		e.heir = call
	}
	if !e.hasBaton() || e.heir.Host != call.Host || e.heir.Boot != call.Boot {
		return frontier.Dot{}
	}
	return e.Node.NextDot()
}

// handBack gives an unclaimed baton to its epoch's host, or keeps it if that is out of reach.
func (e *Elector) handBack() {
	if !e.hasBaton() || !e.heir.None() {
		return
	}
	b := baton{e.following.Epoch, e.Node.NextDot()}
	e.heir = epoch.Epoch{Number: b.from.Number} // no process
	if e.linked(b.from.Host) {
		e.Links.Send(b.from.Host, link.Write, b.message())
	} else {
		e.take(b)
	}
}

// returnUnused gives back the baton that has come with an enlistment which this node declines. That epoch can add nothing to its log.
func (e *Elector) returnUnused(o *epoch.Opening) {
	if o.Partial == nil {
		e.Links.Send(o.Epoch.Host, link.Write, baton{o.Epoch, o.Start}.message())
	}
}

// OnBaton handles a baton that a standby hands back, or a successor gives in return.
func (e *Elector) OnBaton(r *wire.Reader) error {
	b := baton{epoch.Read(r), frontier.ReadDot(r)}
	if r.Done() == nil {
		e.take(b)
	}
	return r.Err()
}

func (e *Elector) take(b baton) {
	if b.next.Seq > 0 && !slices.Contains(e.taken, b.from) {
		e.taken = append(e.taken[max(0, len(e.taken)-maxTaken):], b.from)
		e.spares = append(e.spares, b)
	}
}

// chooseStart picks the origin of a new epoch.
func (e *Elector) chooseStart(partial bool) frontier.Dot {
	if partial {
		return frontier.Dot{Origin: epoch.PartialOrigin(e.Node.NewOrigin()), Seq: 1}
	}
	held := e.Node.Held()
	holdsUpTo := func(d frontier.Dot) bool {
		return held.HasRange(frontier.Range{Origin: d.Origin, First: 1, Last: d.Seq - 1})
	}
	// What its own last epoch added is owed to the host before it orders anything.
	i := slices.IndexFunc(e.spares, func(b baton) bool { return b.from == e.following.Epoch && holdsUpTo(e.following.Start) })
	if i < 0 {
		i = slices.IndexFunc(e.spares, func(b baton) bool { return holdsUpTo(b.next) })
	}
	if i < 0 {
		return frontier.Dot{Origin: e.Node.NewOrigin(), Seq: 1}
	}
	used := e.spares[i]
	e.spares = slices.Delete(e.spares, i, i+1)
	if used.from == e.following.Epoch {
		e.giveInReturn(used.from.Host)
	}
	return used.next
}

// giveInReturn sends a spare baton to a former host, which has none left if it is cut off again.
func (e *Elector) giveInReturn(former string) {
	if former != e.ID && len(e.spares) > 0 && e.view.Member(former) != nil {
		e.Node.SendTo(former, e.spares[0].message())
		e.spares = e.spares[1:]
	}
}
