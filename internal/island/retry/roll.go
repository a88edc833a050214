package retry

import (
	"slices"
	"time"

	"atoll/internal/data/epoch"
	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
	"atoll/internal/data/wire"
	"atoll/internal/mesh/link"
)

// A host calls the roll only while an app is waiting on it, or it is freeing deleted keys. The call floods the
// island with what the host holds. Each node that follows the host answers with
// what it has beyond that, and with where the epochs ended for which it stood by.

const (
	// Rounds are further apart in a large mesh.
	callGap, callGapPerNode = 80 * time.Millisecond, 500 * time.Microsecond
	callFor                 = 500 * time.Millisecond // after the last Call
	// earlyFor is how long a new host leaves for doubts to arrive, if nobody can tell it how the last epoch ended.
	earlyFor = 500 * time.Millisecond

	maxRounds  = 32
	maxEndings = 16
)

// A Node is what a Roll needs from the rest of its node.
type Node interface {
	Neighbours() []string
	Send(peer string, class link.Class, msg []byte)
	SendUp(now time.Duration, msg []byte)
	Held() frontier.Frontier
	// Position is all that the node can hand on, its tail included.
	Position() frontier.Frontier
	// Heeds reports whether the node, whatever island it is in next, will run
	// nothing that a fence among these records forbids.
	Heeds(records frontier.Frontier) bool
	// Census lists the known nodes, and counts those of them that are out of view.
	// unaccounted counts the other folders that may be running, or have left an island that is.
	Census() (known []string, missing, unaccounted int)
	// Solos lists the members that would go on alone, and reports whether a node that is out of view may.
	Solos() (ids []string, missing bool)
	// Fingerprint is equal on two nodes only if they know of the same nodes and folders.
	Fingerprint() uint64
	// Claimed lists the nodes that the host takes to lack some records, and Vouches
	// reports whether this one has met none of them; see record.Absences.
	Claimed() []string
	Vouches(claimed []string) bool
}

// A Roll is one node's part in roll calls: it calls, passes on and answers.
type Roll struct {
	*Clerk
	Attendance
	id   string
	node Node
	// Floor is the last epoch that the node followed before this boot.
	Floor epoch.Epoch

	opening *epoch.Opening
	endings []ending // oldest first
	heard   uint64   // the last round
	owed    *round   // heard, and not answered yet
	lagsIn  *round   // a later round that it has heard meanwhile, and has yet to answer in part
	calling
}

// An ending is all that a sealed epoch's standby was sent, and has not discarded.
type ending struct {
	epoch   epoch.Epoch
	records frontier.Frontier
}

type round struct {
	number uint64
	holds  frontier.Frontier
	// Only a round for freeing asks the nodes to vouch, since the list can be long.
	frees   bool
	claimed []string
}

// calling is what only a host uses. It lasts for one epoch.
type calling struct {
	early      bool
	earlyUntil time.Duration

	called, once      bool
	callAt, callUntil time.Duration
	rounds            []round // oldest first
	// cleared is, for each node, what the host held at the last round for which it had nothing new.
	cleared   map[string]frontier.Frontier
	clearedIn map[string]uint64            // the number of the last such round, even if it had yet to get what the host held
	vouched   map[string]frontier.Frontier // like cleared, for the rounds in which the node has vouched
	ended     map[epoch.Tag]ending
	floor     epoch.Epoch // the highest of the nodes that have answered
}

// NewRoll returns a Roll that follows no epoch.
func NewRoll(id string, node Node, clerk *Clerk) *Roll {
	return &Roll{Clerk: clerk, id: id, node: node, opening: &epoch.Opening{}}
}

// StoodBy notes where the followed epoch's log ended, once this node has sealed it as its standby.
func (r *Roll) StoodBy(next frontier.Dot, discarded frontier.Frontier) {
	o := r.opening
	records := frontier.Of(frontier.Range{Origin: o.Start.Origin, First: o.Start.Seq, Last: next.Seq - 1}).Minus(discarded)
	r.endings = append(r.endings[max(0, len(r.endings)-maxEndings+1):], ending{o.Epoch, records})
}

// Follow moves to a new epoch. inView reports whether a node is in the island.
func (r *Roll) Follow(o *epoch.Opening, inView func(id string) bool) {
	last := r.opening
	r.opening, r.heard, r.owed, r.lagsIn, r.retold = o, 0, nil, nil, 0
	r.calling = calling{cleared: map[string]frontier.Frontier{}, clearedIn: map[string]uint64{},
		vouched: map[string]frontier.Frontier{}, ended: map[epoch.Tag]ending{}}
	r.early = !last.Epoch.None() && last.Epoch.Host != r.id && !inView(last.Standby) || slices.ContainsFunc(o.Parents, func(p epoch.Parent) bool {
		_, sealed := o.MarksOf(p.Epoch)
		return !sealed && !p.Epoch.None()
	})
}

// Step calls and answers. proved says that the followed epoch has begun to take writes.
func (r *Roll) Step(now time.Duration, proved bool) {
	if r.early && proved {
		if r.earlyUntil == 0 {
			r.earlyUntil = now + earlyFor
		}
		r.early = now < r.earlyUntil
	}
	if r.called {
		r.called, r.callUntil = false, now+callFor
	}
	if (now < r.callUntil || r.once) && now >= r.callAt {
		known, _, _ := r.node.Census()
		r.callAt = now + callGap + time.Duration(len(known))*callGapPerNode
		next := round{number: r.heard + 1, holds: r.node.Held(), frees: r.once}
		if r.once {
			r.once, next.claimed = false, r.node.Claimed()
		}
		r.rounds = append(r.rounds[max(0, len(r.rounds)-maxRounds+1):], next)
		r.hear(next, "")
	}
	if r.owed != nil && r.node.Heeds(r.owed.holds) {
		owed := *r.owed
		r.owed = nil
		r.node.SendUp(now, r.encodeAnswer(owed, true))
	}
	if r.lagsIn != nil && r.node.Heeds(nil) { // it can say what it has of its own while it catches up
		r.node.SendUp(now, r.encodeAnswer(*r.lagsIn, false))
		r.lagsIn = nil
	}
}

func (r *Roll) hear(call round, from string) {
	if r.heard = call.number; r.owed == nil { // a node that lags must get to answer one
		r.owed = &call
	} else {
		r.lagsIn = &round{number: call.number, holds: call.holds}
	}
	msg := call.holds.Append(wire.AppendUint(r.opening.Epoch.Tag().Message(wire.KindRoll), call.number))
	msg = wire.AppendTexts(wire.AppendBool(msg, call.frees), call.claimed)
	for _, peer := range r.node.Neighbours() {
		if peer != from {
			r.node.Send(peer, link.Write, slices.Clone(msg))
		}
	}
}

// OnCall handles a call from a neighbour.
func (r *Roll) OnCall(peer string, in *wire.Reader) error {
	tag, call := epoch.ReadTag(in), round{in.Uint(), frontier.Read(in), in.Bool(), in.Texts()}
	if in.Done() == nil && tag == r.opening.Epoch.Tag() && call.number > r.heard {
		r.hear(call, peer)
	}
	return in.Err()
}

func (r *Roll) encodeAnswer(call round, heeds bool) []byte {
	b := wire.AppendUint(wire.AppendBytes(r.opening.Epoch.Tag().Message(wire.KindPresent), r.id), call.number)
	b = wire.AppendFixed(r.node.Position().Minus(call.holds).Minus(r.opening.Own()).Append(b), r.node.Fingerprint())
	if !heeds { // the rest is left out
		return b
	}
	b = wire.AppendBool(b, call.frees && r.node.Vouches(call.claimed))
	return wire.AppendList(r.Floor.Append(b), r.endings, func(e ending, b []byte) []byte {
		return e.records.Append(e.epoch.Append(b))
	})
}

// OnAnswer handles an answer that has come up the tree.
func (r *Roll) OnAnswer(in *wire.Reader) error {
	tag, id, number, beyond, directory := epoch.ReadTag(in), in.Text(), in.Uint(), frontier.Read(in), in.Fixed()
	var vouches bool
	var floor epoch.Epoch
	var endings []ending
	heeds := in.Len() > 0
	if heeds {
		vouches, floor = in.Bool(), epoch.Read(in)
		endings = wire.ReadList(in, func(in *wire.Reader) ending { return ending{epoch.Read(in), frontier.Read(in)} })
	}
	if in.Done() != nil || tag != r.opening.Epoch.Tag() || len(r.rounds) == 0 {
		return in.Err()
	}
	for _, e := range endings {
		r.ended[e.epoch.Tag()] = e
	}
	if floor.After(r.floor) {
		r.floor = floor
	}
	// A node with another directory may know of one that this host has yet to hear of.
	i := slices.IndexFunc(r.rounds, func(call round) bool { return call.number == number })
	if i >= 0 && r.node.Held().Covers(beyond) && directory == r.node.Fingerprint() {
		if r.clearedIn[id] = max(r.clearedIn[id], number); heeds {
			r.cleared[id] = r.rounds[i].holds
		}
		if vouches {
			r.vouched[id] = r.rounds[i].holds
		}
	}
	return nil
}

// CallOnce has one more round go out, in which the nodes vouch.
func (r *Roll) CallOnce() { r.once = true }

// Vouched has what each node held when it last vouched, with nothing that the host lacked. Do not keep or change it.
func (r *Roll) Vouched() map[string]frontier.Frontier { return r.vouched }

// Cleared reports whether every known node has answered a call that named some records, with nothing that the host lacked.
func (r *Roll) Cleared(records frontier.Frontier) bool {
	known, _, _ := r.node.Census()
	return !slices.ContainsFunc(known, func(id string) bool {
		cleared, ok := r.cleared[id]
		return !ok || !cleared.Covers(records)
	})
}

// NextRound is the number of the first round that has yet to go out.
func (r *Roll) NextRound() uint64 { return r.heard + 1 }

// AllAnswered reports whether every known node but some sorted ones has answered a round or a later one, with nothing that the host lacked.
func (r *Roll) AllAnswered(round uint64, excused []string) bool {
	known, _, _ := r.node.Census()
	return !slices.ContainsFunc(known, func(id string) bool {
		_, isExcused := slices.BinarySearch(excused, id)
		return r.clearedIn[id] < round && !isExcused
	})
}

// Call implements order.Roll, as do the methods below.
func (r *Roll) Call() { r.called = true }

func (r *Roll) Early() bool { return r.early }

func (r *Roll) HasMet(met uint64) bool { return met == r.Met() }

func (r *Roll) Ended(e epoch.Tag) bool {
	end, ok := r.ended[e]
	return ok && r.node.Held().Covers(end.records)
}

func (r *Roll) ForgotAfter(e epoch.Tag) bool { return r.floor.After(r.ended[e].epoch) }

func (r *Roll) Holds(dot frontier.Dot) bool { return r.node.Held().Has(dot) }

func (r *Roll) Missing() int {
	_, missing, unaccounted := r.node.Census()
	return missing + unaccounted
}

func (r *Roll) Absent(dot frontier.Dot) int {
	known, missing, unaccounted := r.node.Census()
	silent := 0
	for _, id := range known {
		if !r.cleared[id].Has(dot) {
			silent++
		}
	}
	return max(silent, missing) + unaccounted
}

func (r *Roll) IsAbsent(node record.Writer, dot frontier.Dot) bool {
	known, _, _ := r.node.Census()
	return slices.ContainsFunc(known, func(id string) bool { return record.WriterOf(id) == node && !r.cleared[id].Has(dot) })
}

func (r *Roll) SoloMissing() bool {
	_, missing := r.node.Solos()
	return missing
}

func (r *Roll) SoloAbsent(dot frontier.Dot) bool {
	solos, missing := r.node.Solos()
	return missing || slices.ContainsFunc(solos, func(id string) bool { return !r.cleared[id].Has(dot) })
}
