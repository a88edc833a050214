package users

import (
	"slices"

	"github.com/zeebo/xxh3"

	"atoll/internal/data/wire"
)

// Nodes compare their tables in so many buckets, by the users' names.
const buckets = 32

// Buckets is a set of them.
type Buckets uint32

func bucketOf(name string) uint64 { return xxh3.HashString(name) % buckets }

// Has reports whether the user of that name is in one of them.
func (b Buckets) Has(name string) bool { return b != 0 && b>>bucketOf(name)&1 != 0 }

// A mark names what one bucket holds. It is a hash, with the bucket's number in its low bits.
type mark uint64

func (m mark) bucket() Buckets { return 1 << (m % buckets) }

func bucketsOf(marks []mark) (b Buckets) {
	for _, m := range marks {
		b |= m.bucket()
	}
	return b
}

func minus(marks, others []mark) []mark {
	return slices.DeleteFunc(slices.Clone(marks), func(m mark) bool { return slices.Contains(others, m) })
}

func appendMarks(b []byte, marks []mark) []byte {
	return wire.AppendList(b, marks, func(m mark, b []byte) []byte { return wire.AppendFixed(b, uint64(m)) })
}

func readMarks(r *wire.Reader) []mark {
	return wire.ReadList(r, func(r *wire.Reader) mark { return mark(r.Fixed()) })
}

// A digest has, for each bucket, the sum of its users' hashes.
type digest [buckets]uint64

func (d *digest) update(before, changes *Table) {
	for name, h := range changes.byName {
		d[bucketOf(name)] += h.hash(name) - before.byName[name].hash(name)
	}
}

func (h history) hash(name string) uint64 {
	if len(h) == 0 {
		return 0
	}
	return xxh3.Hash(h.append(wire.AppendBytes(nil, name)))
}

// marks leaves out the empty buckets.
func (d *digest) marks() (marks []mark) {
	for bucket, sum := range d {
		if sum != 0 {
			marks = append(marks, mark(sum-sum%buckets)+mark(bucket))
		}
	}
	return marks
}

// within gives the users of some buckets.
func (t *Table) within(b Buckets) *Table {
	part := &Table{map[string]history{}}
	for name, h := range t.byName {
		if b.Has(name) {
			part.byName[name] = h
		}
	}
	return part
}

// recent is a set that forgets its older half when it is full.
type recent[T comparable] struct{ newer, older map[T]bool }

func (r *recent[T]) has(item T) bool { return r.newer[item] || r.older[item] }

func (r *recent[T]) add(items ...T) {
	const half = 2048
	if r.newer == nil || len(r.newer) >= half {
		r.newer, r.older = map[T]bool{}, r.newer
	}
	for _, item := range items {
		r.newer[item] = true
	}
}
