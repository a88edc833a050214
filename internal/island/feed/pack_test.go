package feed

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"atoll/internal/data/wire"
	"atoll/internal/mesh/link"
)

func TestOnlyABatchThatShrinksIsPacked(t *testing.T) {
	noise := make([]byte, 8<<10)
	rand.NewChaCha8([32]byte{}).Read(noise)
	for name, c := range map[string]struct {
		batch []byte
		kind  byte
	}{
		"small":     {make([]byte, leastPacked-1), wire.KindBatch},
		"random":    {noise, wire.KindBatch},
		"repeating": {bytes.Repeat(noise[:100], 50), wire.KindPackedBatch},
		"largest":   {make([]byte, link.MaxMessage-1), wire.KindPackedBatch},
	} {
		msg := pack(c.batch)
		if msg[0] != c.kind || len(msg) > 1+len(c.batch) {
			t.Errorf("%s: %d bytes became %d of kind %d", name, len(c.batch), len(msg), msg[0])
		}
		if got, err := unpack(msg); err != nil || !bytes.Equal(got, c.batch) {
			t.Errorf("%s: came back different, with error %v", name, err)
		}
	}
}

func TestABadPackedBatchIsRefused(t *testing.T) {
	good := pack(make([]byte, 8<<10))
	for name, msg := range map[string][]byte{
		"empty":     good[:1],
		"cut":       good[:len(good)-1],
		"too large": pack(make([]byte, link.MaxMessage+1)),
	} {
		if err := New(Config{}).onBatch(0, nil, msg); err == nil {
			t.Errorf("%s: accepted", name)
		}
	}
}
