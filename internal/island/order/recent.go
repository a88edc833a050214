package order

import (
	"github.com/zeebo/xxh3"

	"atoll/internal/data/record"
)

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

// bound lets the older entries go early, so that there are at most twice so many.
func (r *recent[K, V]) bound(entries int) {
	if len(r.young) >= entries {
		r.young, r.old = nil, r.young
	}
}

// turn lets the older entries go now. It returns a time by which all of those had been put.
func (r *recent[K, V]) turn(now int64) (until int64) {
	until, r.young, r.old, r.since = r.since, nil, r.young, now
	return until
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

// keyStamps has the latest times of some owners' writes to each key.
// Two that share a hash cost at worst a refusal, or a needless lift.
type keyStamps struct{ recent[uint64, record.Stamps] }

func (t *keyStamps) of(owner uint64, key []byte) record.Stamps {
	if t.empty() {
		return record.Stamps{}
	}
	return t.get(xxh3.HashSeed(key, owner))
}

// latest is the latest time that op must not come after, if it is the earlier write.
func (t *keyStamps) latest(owner uint64, op *record.Op) int64 {
	return t.of(owner, op.Key).Against(op.Kind)
}

func (t *keyStamps) raise(owner uint64, key []byte, stamps record.Stamps) {
	hash := xxh3.HashSeed(key, owner)
	t.put(hash, t.get(hash).Max(stamps))
}
