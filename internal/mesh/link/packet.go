package link

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
)

// Every packet starts with the version of this layout, and its kind. Numbers in brackets
// are sizes in bytes.
//
//	refusal    nonce[8] cause[1]
//	probe      nonce[8] name[8] sequel[8] terms[4] padding[1] mac mac
//	offer      nonce[8] name[8] boot[8] age[8] weight[8] resumes[1] mac
//	hello      index[8] noise mac
//	welcome    index[8] noise mac
//	duplicate  mac
//	gone       index[4] salt[4] boot[8] mac
//	data       index[4] number sealed-frames salt[4]
//
// A probe is signed with the sender's old secret and then with its present one,
// or twice with the only one. Either signature will do.
//
// These layouts stay the same in every release, since they are how two of them
// agree on a wire version. That governs the frames and messages inside a session.
// No answer to a packet from outside a session is longer than that packet.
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
	version    = 6
	prefixSize = 2
	macSize    = 12
)

// An identity names one run of one node.
type identity struct {
	name uint64 // a hash of the mesh's name and the node's ID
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

// nameOf is never zero, which in a probe means "anyone". It owes nothing to
// the secret, so nodes agree on it while that changes.
func (e *Endpoint) nameOf(id string) uint64 {
	return binary.LittleEndian.Uint64(e.namer.digest([]byte(id), 0)) | 1
}
