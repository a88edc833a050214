package collection

import "cmp"

const (
	// IndexBytes is about what a collection takes with no member.
	IndexBytes = 400
	// stateBytes is about what a key or a row takes in a store, without its name and value.
	stateBytes = 40
	maxSamples = 10_000
)

// size estimates the bytes of the key. It looks at Limit values of a hash or a stream, evenly spread, or if that is 0 at as many as it may.
func (r *run) size(x *Index) {
	size, members := int64(stateBytes+len(r.Keys[0])+r.view.ValueBytes), int64(x.Len())
	if members > 0 {
		size += IndexBytes + x.Bytes() + x.bytes + members*(stateBytes-entryBytes) // a row has its name again
	}
	if samples := min(cmp.Or(r.Limit, members), members, maxSamples); samples > 0 && r.view.Type.HasValues() && r.spend(int(samples)) {
		var values int64
		for i := range samples {
			name, _, _ := x.byName.GetAt(int(i * members / samples))
			value, _ := r.view.Value(name)
			values += int64(len(value))
		}
		size += values * members / samples
	}
	r.found.Count = size
}
