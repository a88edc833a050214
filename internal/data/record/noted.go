package record

import "atoll/internal/data/frontier"

// Noted stands in for the state of an ID, which has only notes. Its Past has their records. No store may join it.
func Noted(notes []Note) (s State) {
	for _, n := range notes {
		s = Join(s, stateOf([]frontier.Dot{n.Dot}, []Sibling{Holding(n.Write, nil)}))
	}
	return s
}
