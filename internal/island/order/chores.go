package order

import "atoll/internal/data/record"

// A request of chores is bounded by its keys, but logs their values. One that was refused as too large would come
// again, and so on for ever. Each chore stands alone, so the host runs those that fit, and leaves the rest to the next.
const maxChoreBytes = maxEncodedBytes / 4

func (s *sequencer) postpones(op *record.Op) bool {
	return op.IsChore() && s.builder.Size()-s.sizeBefore > maxChoreBytes
}
