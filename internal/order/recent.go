package order

// recent is a map that keeps each entry for between one and two periods after it was put.
type recent[K comparable, V any] struct {
	young, old map[K]V
	since      int64 // when young was begun
}

// age must come before each put.
func (r *recent[K, V]) age(now, period int64) {
	if passed := now - r.since; passed >= 2*period {
		*r = recent[K, V]{since: now}
	} else if passed >= period {
		r.young, r.old, r.since = nil, r.young, now
	}
}

func (r *recent[K, V]) empty() bool { return r.young == nil && r.old == nil }

// get is the zero value if there is none.
func (r *recent[K, V]) get(key K) V {
	if v, ok := r.young[key]; ok {
		return v
	}
	return r.old[key]
}

func (r *recent[K, V]) put(key K, v V) {
	if r.young == nil {
		r.young = map[K]V{}
	}
	r.young[key] = v
}
