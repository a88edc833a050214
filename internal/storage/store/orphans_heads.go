package store

import (
	"slices"

	"atoll/internal/data/record"
)

// A member can lose by its collection's head alone. It is passing by until that head is settled, and then lasts, however
// the head changes. Any write changes it, and a large parcel brings it ahead of the rows. So a collection remembers its last settled head.

// An earlierHead is the one that a collection had as some review ended.
type earlierHead struct {
	head   *record.Head
	review int
}

const (
	earlierHeadBytes = 512
	// mostEarlierHeads is the settled one, and one for each review that a later one needs to settle.
	mostEarlierHeads = 2 + len(orphans{}.recent)
)

// withEarlier takes a head that has just been replaced. It never changes the list, which a snapshot may share.
func (t *orphans) withEarlier(earlier []earlierHead, old *record.Head) []earlierHead {
	if t.review == 0 || len(earlier) == 0 && !old.MayHaveLosers() {
		return earlier
	} else if old.Within(t.merged) {
		earlier = nil
	} else if last := len(earlier) - 1; last >= 0 && earlier[last].review == t.review {
		return earlier // merged moves by whole reviews
	}
	if len(earlier) == 0 && !old.MayHaveLosers() {
		return nil
	}
	earlier = append(slices.Clone(earlier[max(0, t.lastSettled(earlier)):]), earlierHead{new(*old), t.review})
	if len(earlier) > mostEarlierHeads {
		earlier = slices.Delete(earlier, 1, 2)
	}
	return earlier
}

// lastSettled gives -1 if none is.
func (t *orphans) lastSettled(earlier []earlierHead) int {
	for i, e := range slices.Backward(earlier) {
		if e.head.Within(t.merged) {
			return i
		}
	}
	return -1
}

// lostUnderSettledHead is for a row whose present head is not settled.
func (s *Store) lostUnderSettledHead(key []byte, row record.State) []record.Sibling {
	t, owner, _ := record.SplitRowKey(key)
	m := s.collections.byKey[string(owner)]
	if m == nil || m.extras == nil {
		return nil
	}
	i := s.history.orphans.lastSettled(m.earlier)
	if i < 0 {
		return nil
	}
	return m.earlier[i].head.Lost(t, row)
}
