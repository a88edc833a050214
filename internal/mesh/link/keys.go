package link

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"time"

	"github.com/zeebo/xxh3"
)

// A link can live for months. Its keys therefore follow each other by a one-way
// step, so that a node's memory opens none of its earlier traffic.
const (
	keyLife = time.Minute
	// keyPackets is well below what one AES-GCM key may seal.
	keyPackets = 1 << 24
)

// A key seals one direction's packets for a while.
type key struct {
	aead  cipher.AEAD
	phase uint32   // 0 and 1 in turn; each packet says which it has
	seed  [32]byte // of the next key
	blind uint64   // odd; see saltFor
}

func newKey(seed [32]byte, phase uint32) key {
	// Neither call can fail with a 32-byte key.
	block, _ := aes.NewCipher(derive(seed[:], "packets"))
	aead, _ := cipher.NewGCM(block)
	return key{aead, phase, [32]byte(derive(seed[:], "next key")), binary.LittleEndian.Uint64(derive(seed[:], "salts")) | 1}
}

func (k *key) next() key { return newKey(k.seed, k.phase^1) }

// A sealer has the key for the packets that this node sends.
type sealer struct {
	key
	since time.Duration
	first uint64
	fresh *[32]byte // the seed of a key that is agreed, and not yet in use; see rekey.go
}

func (s *sealer) renew(now time.Duration, number uint64, peerHasFresh bool) {
	switch {
	case now-s.since < keyLife && number-s.first < keyPackets:
	case s.fresh != nil && peerHasFresh:
		*s = sealer{newKey(*s.fresh, s.phase^1), now, number, nil}
	default:
		*s = sealer{s.next(), now, number, s.fresh}
	}
}

// saltFor depends on the packet too, since two copies of a machine may draw the same random numbers.
// They then share a nonce only for equal packets, which gives nothing away.
func (s *sealer) saltFor(packet []byte, random uint32) uint32 {
	return (random^uint32(xxh3.Hash(packet)*s.blind>>33))<<1 | s.phase
}

// An opener has the peer's present key, and those on either side of it.
// A link ends long before a whole key's packets are lost.
type opener struct {
	last          cipher.AEAD
	present, soon key
	opened        uint64    // a packet of the present key
	fresh         *[32]byte // the seed of a key that may come in place of soon
}

func newOpener(first key) opener { return opener{present: first, soon: first.next()} }

// open decrypts a packet in place.
func (o *opener) open(p dataPacket, nonce []byte) (frames []byte, ok bool) {
	aead, changes := o.present.aead, false
	if p.salt&1 != o.present.phase {
		if aead, changes = o.last, o.last == nil || p.number > o.opened; changes {
			aead = o.soon.aead
		}
	}
	if changes && o.fresh != nil {
		k := newKey(*o.fresh, o.soon.phase)
		if frames, err := k.aead.Open(nil, nonce, p.sealed, p.header); err == nil {
			*o = opener{o.present.aead, k, k.next(), p.number, nil}
			return frames, true
		}
	}
	frames, err := aead.Open(p.sealed[:0], nonce, p.sealed, p.header)
	if err == nil && changes {
		*o = opener{o.present.aead, o.soon, o.soon.next(), p.number, o.fresh}
	}
	return frames, err == nil
}
