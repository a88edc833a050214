package fresh

import (
	"slices"

	"atoll/internal/data/frontier"
	"atoll/internal/mesh/view"
)

// CoversWhole reports whether held has all that some member with a whole copy had on following this epoch.
func (b *Barrier) CoversWhole(held frontier.Frontier) bool {
	return held.Covers(b.hostHad) && slices.ContainsFunc(b.accounts.others, func(p posted) bool {
		return p.by.Standing >= view.Owing && p.Epoch == b.opening.Epoch && held.Covers(p.Beyond)
	})
}
