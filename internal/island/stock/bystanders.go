package stock

import (
	"slices"

	"atoll/internal/data/epoch"
	"atoll/internal/mesh/view"
)

// A settlement need not wait for a bystander: a cache that had nothing of its own at an earlier one, and that the holder
// has not seen as a keeper, host or standby since. Each take that the holder has granted since is with other nodes.
// The list lasts for one run. A disk could be an old one, from before a node on it stood by.
type bystanders struct {
	listed []string // sorted

	candidates []string // the members that a settlement would make bystanders
	since      uint64   // one that is from this Holder.heard on
	view       *view.View
	followed   *epoch.Opening
}

// SeeNoStock says that the node has all that its mesh has, and that is no stock. No cache then has a take, so none needs a settlement.
func (h *Holder) SeeNoStock() { h.admit(h.heard) }

// HasCandidates reports whether SeeNoStock would list more.
func (h *Holder) HasCandidates() bool { return !h.hasStock && len(h.candidates) > 0 }

// InUse reports whether the node has a stock, or has been asked for one.
func (h *Holder) InUse() bool { return h.hasStock }

// Observe takes the node's view and epoch, before any other call of a step. It finds no new bystander unless mayList is set.
func (h *Holder) Observe(v *view.View, o *epoch.Opening, mayList bool) {
	if v == h.view && o == h.followed {
		return
	}
	if !mayList && len(h.listed) == 0 {
		h.view, h.followed, h.candidates = nil, o, nil
		return
	}
	h.view, h.followed = v, o
	takesPart := func(id string) bool {
		m := v.Member(id)
		return h.leads(id) || m != nil && !m.Cache
	}
	h.listed = slices.DeleteFunc(h.listed, takesPart)
	var candidates []string
	for _, m := range v.Members {
		if _, listed := slices.BinarySearch(h.listed, m.ID); !listed && m.ID != h.Node && !takesPart(m.ID) {
			candidates = append(candidates, m.ID)
		}
	}
	if !slices.Equal(candidates, h.candidates) {
		h.heard++
		h.candidates, h.since = candidates, h.heard
	}
}

func (b *bystanders) leads(id string) bool {
	return id == b.followed.Epoch.Host || id == b.followed.Standby
}

// mayAnswer reports whether no later settlement can go without the leaders of e.
func (b *bystanders) mayAnswer(e epoch.Tag) bool {
	return len(b.listed) == 0 || b.followed != nil && b.followed.Epoch.Tag() == e
}

// excused lists those that are absent.
func (b *bystanders) excused() []string {
	return slices.DeleteFunc(slices.Clone(b.listed), func(id string) bool { return b.view.Member(id) != nil })
}

func (b *bystanders) admit(heard uint64) {
	if heard >= b.since && len(b.candidates) > 0 {
		b.listed, b.candidates = slices.Sorted(slices.Values(slices.Concat(b.listed, b.candidates))), nil
	}
}
