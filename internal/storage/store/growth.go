package store

import "atoll/internal/data/record"

// These are about what a new key takes beside its name and state, what a collection's member takes on top, and what a loser or note does.
const keyOverhead, memberOverhead, loserOverhead = 32, 64, 48

// MostGrowth bounds what Growth gives for a chunk, beyond its own length, unless the chunk has a very large key that compresses well.
const MostGrowth = 12 * chunkBytes

// Growth is about how much more memory the store would take with a chunk imported.
func (s *Store) Growth(chunk []byte) (bytes int64, err error) {
	var coder record.Coder
	var encoded []byte
	size := func(state record.State) int {
		encoded = coder.AppendState(encoded[:0], state)
		return len(encoded)
	}
	err = readChunk(chunk, func(entries []record.Entry) {
		sum := 0
		for _, e := range entries {
			for i := range e.Hidden {
				encoded = coder.AppendSibling(encoded[:0], &e.Hidden[i])
				sum += len(e.Key) + len(encoded) + loserOverhead
			}
			switch own := s.State(e.Key); {
			case own.Covers(e.State):
			case own.IsZero():
				sum += len(e.Key) + size(e.State) + keyOverhead + memberOverhead*count(record.IsRow(e.Key))
			case e.State.Covers(own):
				sum += size(e.State) - size(own)
			default:
				sum += size(e.State)
			}
		}
		bytes = int64(sum)
	})
	return bytes, err
}
