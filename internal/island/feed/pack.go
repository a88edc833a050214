package feed

import (
	"github.com/klauspost/compress/s2"

	"atoll/internal/data/wire"
	"atoll/internal/mesh/link"
)

// A batch under leastPacked bytes has little that repeats, and takes one packet anyway.
const leastPacked = 1 << 10

// pack makes the message for a live batch, compressed if that is worth undoing on
// every keeper. Nodes pass a message on as it came, so a batch is compressed once.
func pack(batch []byte) []byte {
	if len(batch) >= leastPacked {
		msg := make([]byte, 1+s2.MaxEncodedLen(len(batch)))
		if size := len(s2.Encode(msg[1:], batch)); size <= len(batch)-len(batch)/16 {
			msg[0] = wire.KindPackedBatch
			return msg[:1+size]
		}
	}
	return append([]byte{wire.KindBatch}, batch...)
}

// noteSaving takes a batch's size, and its message's. It remembers about savingMemory bytes.
func (f *Feed) noteSaving(size, packed int) {
	const savingMemory = 256 << 10
	f.saving += (max(1-float64(packed)/float64(size), 0) - f.saving) * min(float64(size)/savingMemory, 1)
}

// Saving is the share of Rate that compression has lately saved.
func (f *Feed) Saving() float64 { return f.saving }

// unpack is the batch in a message of any of the three kinds.
func unpack(msg []byte) ([]byte, error) {
	if msg[0] != wire.KindPackedBatch {
		return msg[1:], nil
	}
	if size, err := s2.DecodedLen(msg[1:]); err != nil || size > link.MaxMessage {
		return nil, wire.ErrMalformed
	}
	return s2.Decode(nil, msg[1:])
}
