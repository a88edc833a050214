package order

import (
	"maps"
	"slices"

	"atoll/internal/data/collection"
	"atoll/internal/data/record"
)

// A page of held members has up to so many bytes, and looks at so many rows.
const heldPageBytes, heldPageRows = 256 << 10, 2048

// list gives a page of a key's held members from a place on, and then those of its takings. See collection.HeldMember.
func (e *holdEdit) list(from string) *collection.Found {
	found, room, rows := new(collection.Found), min(heldPageBytes, MaxToldBytes-e.told-2*record.MaxValueBytes), heldPageRows
	fits := func(place string, members ...collection.Member) bool {
		if room, rows = room-(&collection.Found{Members: members}).Size(), rows-1; room < 0 || rows < 0 {
			found.Next = []byte(place)
		} else {
			found.Members = append(found.Members, members...)
		}
		return found.Next == nil
	}
	for row := range e.index().From(from) {
		t, _, name := record.SplitRowKey([]byte(row))
		var members []collection.Member
		if value, by, ok := e.head.HeldValue(e.Latest([]byte(row))); ok {
			members = append(members, collection.HeldMember(t, collection.Member{Name: string(name), Value: value}, by))
		}
		if !fits(row, members...) {
			return found
		}
	}
	taken := e.store.Taken(e.st.op.Key)
	for _, place := range slices.Sorted(maps.Keys(taken)) {
		if place >= from && !fits(place, taken[place]) {
			break
		}
	}
	return found
}
