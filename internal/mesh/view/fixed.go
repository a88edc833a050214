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
	v.Self, v.core = v.Member(self), v.bySlot
	v.list(slices.SortedFunc(maps.Values(v.slots), func(i, j int32) int {
		return compareRanks(members[i].RAM, members[i].ID, members[j].RAM, members[j].ID)
	}))
	v.graph = newGraph(v)
	return v
}
