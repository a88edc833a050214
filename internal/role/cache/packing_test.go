package cache

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"atoll/internal/data/wire"
)

func TestWhatHasCrossedAThinLinkTakesFewBytesAgain(t *testing.T) {
	var p packer
	var u unpacker
	cross := func(body []byte, packed bool) (size int) {
		t.Helper()
		msg := p.seal(append([]byte{wire.KindJobs}, body...), wire.KindPackedJobs, packed)
		if r, err := u.open(wire.NewReader(msg[1:]), msg[0] == wire.KindPackedJobs); err != nil || !bytes.Equal(r.Rest(), body) {
			t.Fatalf("a message of %d bytes did not come as it went: %v", len(body), err)
		}
		return len(msg)
	}
	noise := rand.NewChaCha8([32]byte{})
	for _, size := range []int{1, 1000, 3 << 20, 1000} {
		body := make([]byte, size)
		noise.Read(body)
		cross(body, true)
		if again := cross(body, true); size < packingWindow && again > 40 {
			t.Errorf("%d bytes took %d the second time", size, again)
		}
		cross(body, false)
	}
}

func TestABadPackedMessageIsRefused(t *testing.T) {
	for _, msg := range [][]byte{nil, {5}, {5, 1, 2, 3, 4, 5, 6, 7, 8}, wire.AppendUint(nil, 1<<40)} {
		if _, err := new(unpacker).open(wire.NewReader(msg), true); err == nil {
			t.Errorf("%v was taken", msg)
		}
	}
}
