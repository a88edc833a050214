package link

import (
	"crypto/hmac"
	"crypto/sha256"
	"hash"

	"atoll/internal/data/wire"
)

// A credential is the keys that come from one secret. Each handshake uses one.
type credential struct {
	psk []byte
	mac hash.Hash
	sum [sha256.Size]byte // scratch
}

func newCredential(secret []byte) *credential {
	return &credential{psk: derive(secret, "handshake"), mac: hmac.New(sha256.New, derive(secret, "signature"))}
}

// digest is a keyed hash of b and of a value that both ends know without
// sending it. The result is good until the next call.
func (c *credential) digest(b []byte, implied uint64) []byte {
	c.mac.Reset()
	c.mac.Write(wire.AppendFixed(c.sum[:0], implied))
	c.mac.Write(b)
	return c.mac.Sum(c.sum[:0])[:macSize]
}

// sign proves that a packet comes from a holder of the secret.
func (c *credential) sign(packet []byte, implied uint64) []byte {
	return append(packet, c.digest(packet, implied)...)
}

// A keyring is a node's credential, then the old one if the secret is changing.
type keyring []*credential

func newKeyring(secret, old []byte) keyring {
	if len(old) == 0 {
		return keyring{newCredential(secret)}
	}
	return keyring{newCredential(secret), newCredential(old)}
}

func (k keyring) oldest() *credential { return k[len(k)-1] }

// signer returns the credential whose signature ends packet, or nil.
func (k keyring) signer(packet []byte, implied uint64) *credential {
	end := len(packet) - macSize
	for _, c := range k {
		if end >= prefixSize && hmac.Equal(packet[end:], c.digest(packet[:end], implied)) {
			return c
		}
	}
	return nil
}

// verify checks a signed packet and reads its fields. If the signature is
// wrong, the reader has failed.
func (k keyring) verify(packet []byte, implied uint64) (*wire.Reader, *credential) {
	if c := k.signer(packet, implied); c != nil {
		return wire.NewReader(packet[prefixSize : len(packet)-macSize]), c
	}
	r := wire.NewReader(nil)
	r.Fail()
	return r, nil
}
