// Package beacon lets the nodes of one local network find each other with only the secret. It does no I/O.
//
// A beacon looks like random bytes to anyone else, and no two are alike:
//
//	| nonce (12) | boot (8) | mesh port (2) | tag (16) |
//	             |------- AES-256-GCM ------|
//
// The tag also covers the sender's IP address, so a copy that is sent from elsewhere is ignored.
package beacon

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"encoding/binary"
	"math/rand/v2"
	"net/netip"
)

const (
	// Port is the UDP port that beacons go to.
	Port = 7378
	// Size is that of every beacon.
	Size = nonceSize + 8 + 2 + 16

	nonceSize = 12
)

// A Caller is the sender of a beacon.
type Caller struct {
	Boot uint64 // names one run of a node
	Addr netip.AddrPort
}

type key struct{ cipher.AEAD }

func newKey(secret []byte) key {
	// These fail only for a wrong size.
	material, _ := hkdf.Key(sha256.New, secret, nil, "atoll beacon", 32)
	block, _ := aes.NewCipher(material)
	aead, _ := cipher.NewGCM(block)
	return key{aead}
}

func (k key) seal(c Caller, random *rand.ChaCha8) []byte {
	nonce := make([]byte, nonceSize, Size)
	_, _ = random.Read(nonce) // it cannot fail
	body := binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint64(nil, c.Boot), c.Addr.Port())
	return k.Seal(nonce, nonce, body, c.Addr.Addr().AsSlice())
}

func (k key) open(from netip.Addr, packet []byte) (c Caller, ok bool) {
	if len(packet) != Size {
		return c, false
	}
	body, err := k.Open(nil, packet[:nonceSize], packet[nonceSize:], from.AsSlice())
	if err != nil {
		return c, false
	}
	return Caller{binary.BigEndian.Uint64(body), netip.AddrPortFrom(from, binary.BigEndian.Uint16(body[8:]))}, true
}
