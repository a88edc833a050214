package refusal

import (
	"slices"
	"strings"

	"atoll/internal/data/phrase"
)

// No app expects an error that Redis would not give. So a script or a transaction that meets one keeps none of its writes.

// ownStarts begin such errors, other than those of limits.
var ownStarts = []string{"TRYAGAIN ", "STALE ", "ERR too many ", "ERR " + phrase.LostPlace, "ERR " + phrase.OnlyItsKeys, "ERR " + phrase.ReservedKeys,
	"ERR XADD takes only ", "ERR ENTRIESREAD is refused", "ERR LASTID is refused", "ERR string exceeds ",
	"ERR " + phrase.InvalidCursor + ":", "ERR only the node itself "}

// IsOwn reports whether an error is one that Redis would not give. A limit must be worded "ERR … too large: …" or "ERR too many …".
func IsOwn(reply string) bool {
	head, _, _ := strings.Cut(reply, ":")
	return strings.HasSuffix(head, " too large") || slices.ContainsFunc(ownStarts, func(start string) bool { return strings.HasPrefix(reply, start) })
}

// Undoing is the refusal of a whole request that has met such an error. It is final unless that one may pass.
func Undoing(reply string) Refusal {
	code, words, _ := strings.Cut(reply, " ")
	if words += " (none of the script or transaction took effect)"; code != "ERR" {
		return Saying(words)
	}
	return Refusal{Overran, words}
}
