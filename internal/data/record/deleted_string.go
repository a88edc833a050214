package record

import "slices"

// A DEL of a string has seen no set or stream of another island, so it beats only their adds that are earlier.
// But a head keeps its base, and would lose whole. So where a head has a later write, from feature level 2, the DEL
// is read as the empty head that it would have left if its island had known of that type.

// groups is group for the siblings of a key.
func (s State) groups() []Sibling {
	groups := group(s.siblings)
	if len(groups) < 2 || groups[0].base.kind != TypeString || groups[0].base.exists || groups[0].life != nil || groups[0].base.pin != nil {
		return groups
	}
	del := groups[0]
	later := slices.IndexFunc(groups, func(g Sibling) bool {
		return g.base.kind > TypeHash && g.Stamp > del.base.stamp && g.base.extent().upgraded
	})
	if later < 0 || s.topCount(slices.Clone(groups)).exists() {
		return groups
	}
	head := &groups[0]
	head.base.era++ // so that no increment on the DEL shares its base
	head.deletedRows, head.expiredRows, head.shares = nil, nil, nil
	if head.base.begin(groups[later].base.kind, s.extentOf(&del), true); head.base.kind == TypeStream {
		head.base.raisePin(del.base.stamp, 0)
	}
	return groups
}
