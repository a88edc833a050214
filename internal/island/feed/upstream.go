package feed

import "atoll/internal/data/frontier"

// Upstream is what the parent has or is getting, so the host needs it from no other node.
func (f *Feed) Upstream() frontier.Frontier {
	if e := f.edge(f.parent); e != nil {
		return e.offers
	}
	return nil
}

// Fed yields the children that get the live feed.
func (f *Feed) Fed(yield func(peer string) bool) {
	for _, e := range f.edges {
		if e.child && !e.paused && !yield(e.peer) {
			return
		}
	}
}
