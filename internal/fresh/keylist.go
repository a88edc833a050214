package fresh

import (
	"slices"

	"github.com/zeebo/xxh3"

	"atoll/internal/frontier"
)

// A KeyList names every key that some records have changed, and perhaps a few more. It is never changed, so goroutines may share one.
type KeyList struct {
	Records frontier.Frontier
	Hashes  []uint32 // sorted
}

// HashKey is a key as a KeyList has it.
func HashKey(key []byte) uint32 { return uint32(xxh3.Hash(key)) }

// AppendKey adds a key to a list's hashes. One that the records have set to a number, or deleted, also has its hash's complement.
func AppendKey(hashes []uint32, key []byte, recounted bool) []uint32 {
	hash := HashKey(key)
	if recounted {
		return append(hashes, hash, ^hash)
	}
	return append(hashes, hash)
}

func (l *KeyList) has(hash uint32) bool {
	_, listed := slices.BinarySearch(l.Hashes, hash)
	return listed
}

// KeyLists are all that a node knows of the keys in records that it lacks.
type KeyLists []*KeyList

// Records is those that have a list.
func (lists KeyLists) Records() (records frontier.Frontier) {
	for _, l := range lists {
		records = records.Union(l.Records)
	}
	return records
}

// Touching is the part of records that may have changed a key.
func (lists KeyLists) Touching(key []byte, records frontier.Frontier) frontier.Frontier {
	hash := HashKey(key)
	for _, l := range lists {
		if !l.has(hash) {
			records = records.Minus(l.Records)
		}
	}
	return records
}

// Recounted reports whether a list says that some of records have set a key to a number, or deleted it.
func (lists KeyLists) Recounted(key []byte, records frontier.Frontier) bool {
	hash := HashKey(key)
	return slices.ContainsFunc(lists, func(l *KeyList) bool { return l.has(^hash) && l.has(hash) && len(l.Records.Intersect(records)) > 0 })
}
