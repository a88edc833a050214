package store

import (
	"encoding/binary"
	"math/bits"
	"slices"
)

const (
	bucketSlots = 12
	maxBuckets  = 256 // in a table, so a split rehashes under 2,800 keys
)

// An index finds a key's cell by its hash. The top bits of the hash choose a table,
// the next a bucket, and the low seven are a tag. A full table splits alone, so
// growth never pauses for long.
type index struct {
	directory []*table // has 1<<depth entries; a table of lesser depth fills several
	depth     uint8
	buckets   int
	tables    uint64 // ever made
}

type table struct {
	buckets    []bucket // a power of two of them
	keys, room int      // that it has, and can have
	depth      uint8
}

// A bucket is one cache line. A key whose bucket is full goes in the next.
type bucket struct {
	tags   [bucketSlots]byte // 0 where there is no key
	passed uint16            // by keys that found it full, and lie further on
	used   uint8
	places [bucketSlots]place
}

func tagOf(hash uint64) byte { return byte(hash) | 0x80 }

// matches has bit i set if slot i has the tag.
func (b *bucket) matches(tag byte) uint {
	const ones, low7 = 0x0101010101010101, 0x7f7f7f7f7f7f7f7f
	equalBytes := func(word uint64) uint {
		x := word ^ ones*uint64(tag)
		zero := ^((x&low7 + low7) | x | low7)
		return uint(zero >> 7 * 0x0102040810204080 >> 56)
	}
	return equalBytes(binary.LittleEndian.Uint64(b.tags[:])) | equalBytes(uint64(binary.LittleEndian.Uint32(b.tags[8:])))<<8
}

func (x *index) tableFor(hash uint64) *table { return x.directory[hash>>(64-x.depth)] }

// bucket is the one that is probe steps past the hash's own.
func (t *table) bucket(hash uint64, probe int) *bucket {
	return &t.buckets[(int(hash>>8)+probe)&(len(t.buckets)-1)]
}

// find returns the slot, among those that may belong to hash, that is accepts, or nil.
func (x *index) find(hash uint64, is func(place) bool) *place {
	if x.directory == nil {
		return nil
	}
	t := x.tableFor(hash)
	for probe := range t.buckets {
		b := t.bucket(hash, probe)
		for m := b.matches(tagOf(hash)); m != 0; m &= m - 1 {
			if slot := &b.places[bits.TrailingZeros(m)]; is(*slot) {
				return slot
			}
		}
		if b.passed == 0 {
			break
		}
	}
	return nil
}

// remove takes out a key that is there. A table that is left nearly empty shrinks.
func (x *index) remove(hash uint64, at place, hashAll func([]place) [bucketSlots]uint64) {
	t := x.tableFor(hash)
	for probe := 0; ; probe++ {
		b := t.bucket(hash, probe)
		if i := slices.Index(b.places[:b.used], at); i >= 0 {
			b.used--
			b.tags[i], b.places[i] = b.tags[b.used], b.places[b.used]
			b.tags[b.used] = 0
			break
		}
		b.passed--
	}
	if t.keys--; t.keys < len(t.buckets) && len(t.buckets) >= 4 {
		x.rebuild(hash, len(t.buckets)/4, hashAll)
	}
}

// insert adds a key that is not there. hashAll gives the hashes of keys that are.
func (x *index) insert(hash uint64, at place, hashAll func([]place) [bucketSlots]uint64) {
	if x.directory == nil {
		x.directory = []*table{x.newTable(1, 0)}
	}
	for t := x.tableFor(hash); t.keys >= t.room; t = x.tableFor(hash) {
		x.rebuild(hash, 2*len(t.buckets), hashAll)
	}
	x.tableFor(hash).put(hash, at)
}

// maxReserved bounds the memory that reserve takes before anyone knows that the keys fit: 64 MiB.
const maxReserved = 8 << 20

// reserve gives an empty index the tables that so many keys would make it grow, so that few are rehashed.
func (x *index) reserve(keys uint64) {
	const fullest = maxBuckets * bucketSlots * 9 / 10
	if x.directory != nil || keys < fullest {
		return
	}
	x.depth = uint8(bits.Len64(min(keys, maxReserved) / fullest))
	x.directory = make([]*table, 1<<x.depth)
	for i := range x.directory {
		x.directory[i] = x.newTable(maxBuckets, x.depth)
	}
}

func (t *table) put(hash uint64, at place) {
	for probe := 0; ; probe++ {
		b := t.bucket(hash, probe)
		if b.used < bucketSlots {
			b.tags[b.used], b.places[b.used] = tagOf(hash), at
			b.used++
			t.keys++
			return
		}
		b.passed++
	}
}

func (x *index) newTable(buckets int, depth uint8) *table {
	// Tables fill at the same pace. Limits spread from 60% to 90% keep them from
	// all splitting within the same few batches.
	x.tables++
	percent := 60 + int(x.tables*19%31)
	x.buckets += buckets
	return &table{make([]bucket, buckets), 0, buckets * bucketSlots * percent / 100, depth}
}

// rebuild gives the table of hash so many buckets, or splits it if that is too many.
func (x *index) rebuild(hash uint64, buckets int, hashAll func([]place) [bucketSlots]uint64) {
	old := x.tableFor(hash)
	x.buckets -= len(old.buckets)
	if buckets <= maxBuckets {
		x.place(hash, x.newTable(buckets, old.depth))
	} else {
		x.split(hash, old.depth+1)
	}
	for i := range old.buckets {
		b := &old.buckets[i]
		hashes := hashAll(b.places[:b.used])
		for j, h := range hashes[:b.used] {
			x.tableFor(h).put(h, b.places[j])
		}
	}
}

// split puts two empty tables of the given depth in place of the table of hash.
func (x *index) split(hash uint64, depth uint8) {
	if depth > x.depth {
		doubled := make([]*table, 2*len(x.directory))
		for i := range doubled {
			doubled[i] = x.directory[i/2]
		}
		x.directory, x.depth = doubled, depth
	}
	half := uint64(1) << (64 - depth)
	x.place(hash&^half, x.newTable(maxBuckets, depth))
	x.place(hash|half, x.newTable(maxBuckets, depth))
}

// place makes t the table of hash, and of all that begin like it to its depth.
func (x *index) place(hash uint64, t *table) {
	entries := 1 << (x.depth - t.depth)
	first := int(hash>>(64-x.depth)) &^ (entries - 1)
	for i := range entries {
		x.directory[first+i] = t
	}
}
