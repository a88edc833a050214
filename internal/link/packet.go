package link

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"

	"atoll/internal/wire"
)

// Every packet starts with the wire version and its kind. Numbers in brackets
// are sizes in bytes.
//
//	refusal    nonce[8] cause[1]
//	probe      nonce[8] name[8] padding[16] mac
//	offer      nonce[8] name[8] boot[8] age[8] mac
//	hello      index[8] noise mac
//	welcome    index[8] noise mac
//	duplicate  index[8] mac
//	gone       index[4] boot[8] mac
//	data       index[4] number sealed-frames
//
// A refusal, and a probe up to its nonce, must stay the same in every version:
// they are how two versions tell each other apart. No answer to a packet from
// outside a session is longer than that packet.
const (
	kindRefusal byte = iota
	kindProbe
	kindOffer
	kindHello
	kindWelcome
	kindDuplicate
	kindGone
	kindData
)

const (
	version    = 1
	prefixSize = 2
	macSize    = 12
)

// An identity names one run of one node.
type identity struct {
	name uint64 // a keyed hash of the node's ID
	boot uint64
}

// derive makes a key for one purpose from a secret.
func derive(secret []byte, purpose string) []byte {
	h := hmac.New(sha256.New, secret)
	h.Write([]byte("atoll link: " + purpose))
	return h.Sum(nil)
}

// begin starts a packet in the endpoint's one buffer.
func (e *Endpoint) begin(kind byte) []byte { return append(e.packet[:0], version, kind) }

// digest is a keyed hash of b and of a value that both ends know without
// sending it. The result is good until the next call.
func (e *Endpoint) digest(b []byte, implied uint64) []byte {
	e.mac.Reset()
	e.mac.Write(wire.AppendFixed(e.sum[:0], implied))
	e.mac.Write(b)
	return e.mac.Sum(e.sum[:0])[:macSize]
}

// nameOf is never zero, which in a probe means "anyone".
func (e *Endpoint) nameOf(id string) uint64 {
	return binary.LittleEndian.Uint64(e.digest([]byte("name "+id), 0)) | 1
}

// sign proves that a packet comes from a holder of the mesh secret.
func (e *Endpoint) sign(packet []byte, implied uint64) []byte {
	return append(packet, e.digest(packet, implied)...)
}

// verify checks a signed packet and reads its fields. If the signature is
// wrong, the reader has failed.
func (e *Endpoint) verify(packet []byte, implied uint64) *wire.Reader {
	end := len(packet) - macSize
	if end >= prefixSize && hmac.Equal(packet[end:], e.digest(packet[:end], implied)) {
		return wire.NewReader(packet[prefixSize:end])
	}
	r := wire.NewReader(nil)
	r.Fail()
	return r
}
