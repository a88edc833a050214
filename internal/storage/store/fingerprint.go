package store

import (
	"encoding/binary"

	"atoll/internal/data/record"
)

// A fingerprint is a sum of digests, so it does not depend on the order of
// changes, and one change costs the same in a store of any size.
type fingerprint [2]uint64

func (f *fingerprint) add(d record.Digest) {
	f[0] += uint64(d)
	f[1] += uint64(d.With(1))
}

func (f *fingerprint) remove(d record.Digest) {
	f[0] -= uint64(d)
	f[1] -= uint64(d.With(1))
}

// replace follows a change of a key's state. One that shows nothing counts for nothing, so freeing it changes no fingerprint.
func (f *fingerprint) replace(key record.Digest, before, after record.State) {
	if before.Shows() {
		f.remove(key.WithSiblings(before))
	}
	if after.Shows() {
		f.add(key.WithSiblings(after))
	}
}

// WholeFingerprint also has the markers and the replaced writes, which nodes forget at different moments. It reads every key.
func (s *Store) WholeFingerprint() [16]byte {
	var sum fingerprint
	s.eachState(false, func(row int, state record.State) {
		sum.add(record.DigestOf(s.states.keyAt(nil, uint32(row))).WithState(state))
	})
	defer s.mu.read().RUnlock()
	return sum.with(s.history.sum, s.history.orphans.sum)
}

// with is the fingerprint of all the sets together, as bytes.
func (f fingerprint) with(others ...fingerprint) (sum [16]byte) {
	for _, g := range others {
		f[0], f[1] = f[0]+g[0], f[1]+g[1]
	}
	binary.LittleEndian.PutUint64(sum[:8], f[0])
	binary.LittleEndian.PutUint64(sum[8:], f[1])
	return sum
}
