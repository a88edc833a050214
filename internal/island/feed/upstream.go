package feed

import "atoll/internal/data/frontier"

// Upstream is what the parent has or is getting, so the host needs it from no other node.
func (f *Feed) Upstream() frontier.Frontier {
	if e := f.edge(f.parent); e != nil {
		return e.offers
	}
	return nil
}
