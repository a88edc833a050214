package link

import (
	"crypto/aes"
	"crypto/cipher"
	"time"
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
}

func newKey(seed [32]byte, phase uint32) key {
	// Neither call can fail with a 32-byte key.
	block, _ := aes.NewCipher(derive(seed[:], "packets"))
	aead, _ := cipher.NewGCM(block)
	return key{aead, phase, [32]byte(derive(seed[:], "next key"))}
}

func (k *key) next() key { return newKey(k.seed, k.phase^1) }

// A sealer has the key for the packets that this node sends.
type sealer struct {
	key
	since time.Duration
	first uint64
}

func (s *sealer) renew(now time.Duration, number uint64) {
	if now-s.since >= keyLife || number-s.first >= keyPackets {
		*s = sealer{s.next(), now, number}
	}
}

// An opener has the peer's present key, and those on either side of it.
// A link ends long before a whole key's packets are lost.
type opener struct {
	last          cipher.AEAD
	present, soon key
	opened        uint64 // a packet of the present key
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
	frames, err := aead.Open(p.sealed[:0], nonce, p.sealed, p.header)
	if err == nil && changes {
		*o = opener{o.present.aead, o.soon, o.soon.next(), p.number}
	}
	return frames, err == nil
}
