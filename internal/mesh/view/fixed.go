package view

import (
	"maps"
	"slices"
	"time"
)

// Of makes the view that self would have if all the members were linked to each other.
// It is for the tests of packages that take views, and leaves the adverts as they are.
func Of(self string, members ...Advert) *View {
	v := &View{slots: map[string]int32{}}
	for slot, a := range members {
		a.slot = int32(slot)
		v.slots[a.ID], v.bySlot = a.slot, append(v.bySlot, &a)
	}
	ids := slices.Sorted(maps.Keys(v.slots))
	for _, a := range v.bySlot {
		a.Links, a.peers = nil, nil
		for _, id := range ids {
			if id != a.ID {
				a.Links, a.peers = append(a.Links, Link{Peer: id, Cost: time.Millisecond}), append(a.peers, v.slots[id])
			}
		}
	}
	v.Members = slices.SortedFunc(slices.Values(v.bySlot), func(a, b *Advert) int { return compareRanks(a.RAM, a.ID, b.RAM, b.ID) })
	v.Self, v.graph = v.Member(self), newGraph(v)
	v.listWhole()
	return v
}
