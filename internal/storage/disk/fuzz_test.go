package disk

import (
	"bufio"
	"bytes"
	"testing"

	"atoll/internal/data/wire"
)

// FuzzPayloads reaches the decoders that lie behind salted checksums.
func FuzzPayloads(f *testing.F) {
	f.Add(wire.AppendList(nil, []Entry{{Tail: true, Data: []byte("batch")}}, Entry.append))
	f.Add([]byte{endFrame, 0})
	f.Fuzz(func(t *testing.T, payload []byte) {
		passed := 0
		count := func(data []byte) error {
			passed += len(data)
			return nil
		}
		_ = readEntries(payload, func(e Entry) error { return count(e.Data) })
		frame := append(beginFrame(nil), payload...)
		finishFrame(frame, 0, 0, 1)
		_, _, _ = readChunks(&frameReader{in: bufio.NewReader(bytes.NewReader(frame)), size: int64(len(frame))}, count)
		if passed > 2*len(payload) {
			t.Fatalf("%d bytes came out of %d", passed, len(payload))
		}
	})
}
