package record

import (
	"slices"

	"atoll/internal/data/frontier"
)

// A log has one tally on a base, since it sees its own increments. But a DEL or an expiry of a collection hides a row's,
// and a merge may then bring another island's count on the same base. The log's next increments would start its tally
// again, while a third island, or the note of an ID, still goes by the first. So they get a tally under another name.

// ClearedUpTo is the last record of a log that a DEL or an expiry of the key has ended, or 0.
func (h *Head) ClearedUpTo(log frontier.Origin) (seq uint64) {
	for _, ended := range []frontier.Frontier{h.deleted, h.expired} {
		for _, r := range ended {
			if r.Origin == log {
				seq = max(seq, r.Last)
			}
		}
	}
	return seq
}

// tallyName is the origin under which a log adds the increment op to some tallies.
func (op *Op) tallyName(log frontier.Origin, tallies []tally) frontier.Origin {
	if op.ClearedUpTo == 0 || !slices.ContainsFunc(tallies, func(t tally) bool { return t.origin != log }) {
		return log
	}
	return originNamed(Digest(log).With(3).With(op.ClearedUpTo))
}
