package record

import (
	"slices"

	"atoll/internal/frontier"
)

// Touches reports whether f holds any write that s has seen.
func (s State) Touches(f frontier.Frontier) bool { return slices.ContainsFunc(s.context, f.Has) }
