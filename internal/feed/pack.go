package feed

import (
	"github.com/klauspost/compress/zstd"

	"atoll/internal/link"
	"atoll/internal/wire"
)

// The options are constant and valid.
var (
	packer, _   = zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithAllLitEntropyCompression(true), zstd.WithEncoderCRC(false))
	unpacker, _ = zstd.NewReader(nil, zstd.WithDecoderMaxMemory(link.MaxMessage))
)

// pack makes the message for a live batch. Nodes pass it on as it is.
func pack(batch []byte) []byte { return packer.EncodeAll(batch, []byte{wire.KindBatch}) }

// unpack is the batch in a message, live or late.
func unpack(msg []byte) ([]byte, error) {
	if msg[0] == wire.KindLateBatch {
		return msg[1:], nil
	}
	return unpacker.DecodeAll(msg[1:], nil)
}
