package fresh

import (
	"slices"

	"atoll/internal/data/frontier"
	"atoll/internal/storage/store"
)

// A KeyList names every key that some records have changed, and perhaps a few more. It is never changed, so goroutines may share one.
type KeyList struct {
	Records frontier.Frontier
	Hashes  []uint32 // sorted; see store.Touch.Hash
}

// has guesses the place twice, since hashes are spread evenly. A search by halves alone would wait for memory ten times.
func (l *KeyList) has(hash uint32) bool {
	const near = 48 // the second guess is seldom further out
	among, count := l.Hashes, int64(len(l.Hashes))
	if count > 2*near {
		guess := int64(hash) * count >> 32
		guess += (int64(hash) - int64(among[guess])) * count >> 32
		guess = min(max(guess, near), count-near)
		if around := among[guess-near : guess+near]; around[0] <= hash && hash <= around[len(around)-1] {
			among = around
		}
	}
	_, listed := slices.BinarySearch(among, hash)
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
	hash := store.Changed.Hash(key)
	for _, l := range lists {
		if !l.has(hash) {
			records = records.Minus(l.Records)
		}
	}
	return records
}

// Name reports whether a list of any of records has a key with this Touch.
func (lists KeyLists) Name(key []byte, t store.Touch, records frontier.Frontier) bool {
	return slices.ContainsFunc(lists, func(l *KeyList) bool { return l.has(t.Hash(key)) && len(l.Records.Intersect(records)) > 0 })
}
