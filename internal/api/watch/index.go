package watch

import (
	"iter"
	"slices"

	"atoll/internal/data/glob"
)

// An index finds the watchers that may want a key, without a look at the others.
type index struct {
	byPrefix map[string][]*Watcher
	lengths  []int // of the prefixes, in order
}

func (x *index) add(w *Watcher, wanted glob.Set) {
	if x.byPrefix == nil {
		x.byPrefix = map[string][]*Watcher{}
	}
	for _, prefix := range wanted.Prefixes() {
		x.byPrefix[prefix] = append(x.byPrefix[prefix], w)
		if i, found := slices.BinarySearch(x.lengths, len(prefix)); !found {
			x.lengths = slices.Insert(x.lengths, i, len(prefix))
		}
	}
}

// lookUp may give a watcher more than once.
func (x *index) lookUp(key []byte) iter.Seq[*Watcher] {
	return func(yield func(*Watcher) bool) {
		for _, n := range x.lengths {
			if n > len(key) {
				return
			}
			for _, w := range x.byPrefix[string(key[:n])] {
				if !yield(w) {
					return
				}
			}
		}
	}
}
