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

// with is the fingerprint of all the sets together, as bytes.
func (f fingerprint) with(others ...fingerprint) (sum [16]byte) {
	for _, g := range others {
		f[0], f[1] = f[0]+g[0], f[1]+g[1]
	}
	binary.LittleEndian.PutUint64(sum[:8], f[0])
	binary.LittleEndian.PutUint64(sum[8:], f[1])
	return sum
}
