package stock

import (
	"cmp"
	"slices"

	"atoll/internal/data/epoch"
	"atoll/internal/data/wire"
	"atoll/internal/mesh/view"
)

// A Bystander is a cache that had nothing of its own at a settlement, and has led no epoch that the holder has answered since.
// So later settlements need not wait for it.
//
// The holder's disk lists them, and may be an old one. So before the holder strikes one off, it raises that node's count
// in the directory, and has a witness save that: a node which is not on the list. A settlement waits for the witness,
// and excuses no node whose count has risen. See journal/decisions/snapshots.md.
type Bystander struct {
	ID      string
	Strikes uint64 // its count when it was listed
}

// Append appends the encoding of b.
func (b Bystander) Append(to []byte) []byte {
	return wire.AppendUint(wire.AppendBytes(to, b.ID), b.Strikes)
}

// ReadBystander is the reverse of Append.
func ReadBystander(r *wire.Reader) Bystander { return Bystander{r.Text(), r.Uint()} }

func compareID(b Bystander, id string) int { return cmp.Compare(b.ID, id) }

// A Directory has the counts.
type Directory interface {
	Strikes(id string) uint64
	RaiseStrikes(id string, to uint64)
}

// unlistedMates is how many nodes of its own site a holder keeps off its list, so that it has a witness in a split.
const unlistedMates = 2

type bystanders struct {
	// Bystanders is sorted, and never changed in place.
	Bystanders []Bystander
	leaving    []string // those of them that have taken part since

	candidates []Bystander // the members that a settlement would add
	since      uint64      // one that is from this Holder.heard on
	view       *view.View
	followed   *epoch.Opening
}

// Resume takes the list of the last run.
func (h *Holder) Resume(saved []Bystander) { h.Bystanders, h.hasStock = saved, len(saved) > 0 }

// SeeNoStock says that the node has all that its mesh has, and that is no stock. No cache then has a take, so none needs a settlement.
func (h *Holder) SeeNoStock() { h.admit(h.heard) }

// HasCandidates reports whether SeeNoStock would list more.
func (h *Holder) HasCandidates() bool { return !h.hasStock && len(h.candidates) > 0 }

// InUse reports whether the node has a stock, or has been asked for one. Only then may its disk have the list.
func (h *Holder) InUse() bool { return h.hasStock }

// Observe takes the node's view and epoch, before any other call of a step. It finds no new bystander unless mayList is set.
func (h *Holder) Observe(v *view.View, o *epoch.Opening, mayList bool) {
	if v == h.view && o == h.followed {
		return
	}
	if !mayList && len(h.Bystanders) == 0 {
		h.view, h.followed, h.candidates = nil, o, nil
		return
	}
	h.view, h.followed = v, o
	for _, b := range h.Bystanders {
		if !slices.Contains(h.leaving, b.ID) && (h.takesPart(b.ID) || h.Directory.Strikes(b.ID) > b.Strikes) {
			h.leaving = append(h.leaving, b.ID)
		}
	}
	if !h.hasStock {
		h.Strike(h.leaving)
	}
	h.findCandidates()
}

func (h *Holder) findCandidates() {
	var candidates []Bystander
	spares := unlistedMates
	for m := range h.view.Mates() {
		if m.ID != h.Node && h.takesPart(m.ID) {
			spares--
		}
	}
	for _, m := range h.view.Members {
		switch {
		case m.ID == h.Node || h.Lists(m.ID) || h.takesPart(m.ID):
		case spares > 0 && m.Site == h.view.Self.Site:
			spares--
		default:
			candidates = append(candidates, Bystander{m.ID, h.Directory.Strikes(m.ID)})
		}
	}
	if !slices.Equal(candidates, h.candidates) {
		h.heard++
		h.candidates, h.since = candidates, h.heard
	}
}

func (b *bystanders) takesPart(id string) bool {
	m := b.view.Member(id)
	return b.leads(id) || m != nil && !m.Cache
}

func (b *bystanders) leads(id string) bool {
	return id == b.followed.Epoch.Host || id == b.followed.Standby
}

// Lists reports whether a node is a bystander, and so can be no witness.
func (b *bystanders) Lists(id string) bool {
	_, listed := slices.BinarySearchFunc(b.Bystanders, id, compareID)
	return listed
}

// RaiseLeaving raises the counts of the nodes that must be struck off, and names them.
func (h *Holder) RaiseLeaving() []string {
	for _, id := range h.leaving {
		i, _ := slices.BinarySearchFunc(h.Bystanders, id, compareID)
		h.Directory.RaiseStrikes(id, h.Bystanders[i].Strikes+1)
	}
	return slices.Clone(h.leaving)
}

// Strike follows RaiseLeaving, once this node's disk and a witness's have those counts.
func (h *Holder) Strike(ids []string) {
	if len(ids) > 0 {
		h.Bystanders = slices.DeleteFunc(slices.Clone(h.Bystanders), func(b Bystander) bool { return slices.Contains(ids, b.ID) })
		h.leaving = slices.DeleteFunc(h.leaving, func(id string) bool { return !h.Lists(id) })
		h.findCandidates()
	}
}

// mayAnswer reports whether no later settlement can go without the leaders of e.
func (b *bystanders) mayAnswer(e epoch.Tag) bool {
	return len(b.Bystanders) == 0 || b.followed != nil && b.followed.Epoch.Tag() == e && !slices.ContainsFunc(b.leaving, b.leads)
}

// excused lists those that are absent.
func (b *bystanders) excused() []Bystander {
	return slices.DeleteFunc(slices.Clone(b.Bystanders), func(c Bystander) bool { return b.view.Member(c.ID) != nil })
}

func (b *bystanders) admit(heard uint64) {
	if heard >= b.since && len(b.candidates) > 0 {
		all := slices.Concat(b.Bystanders, b.candidates)
		slices.SortFunc(all, func(x, y Bystander) int { return compareID(x, y.ID) })
		b.Bystanders, b.candidates = all, nil
	}
}
