package store

import (
	"cmp"
	"slices"

	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
)

// counting is what a shelf knows of its increments, which another island may have run too; see record/twins.go.
type counting struct {
	counter frontier.Origin // of the first one; 0 if there is none
	several bool            // other origins have some too
	twins   []string        // the IDs that came here as the second or a later one
	overdue bool            // the window has passed, so only a merge has a use for it
}

// near yields the shelves that can have a twin of a note on s.
func (n notes) near(s *shelf) func(func(*shelf) bool) {
	return func(yield func(*shelf) bool) {
		for _, other := range n {
			if max(other.end-s.end, s.end-other.end) <= keepTime.Milliseconds() && other.counter != 0 && !yield(other) {
				return
			}
		}
	}
}

// noteCount comes before the note of an increment is added to s. One origin never runs an ID twice, so a calm mesh looks nothing up.
func (n notes) noteCount(s *shelf, key []byte, by frontier.Origin) {
	for other := range n.near(s) {
		if (other.several || other.counter != by) && slices.ContainsFunc(other.appendLosers(nil, key, record.Horizon{}), func(note record.Sibling) bool { return note.Counts() }) {
			s.twins = append(s.twins, string(key))
			break
		}
	}
	s.counter = cmp.Or(s.counter, by)
	s.several = s.several || s.counter != by
}
