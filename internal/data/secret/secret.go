// Package secret says which mesh a secret belongs to, and makes new secrets.
//
// A captured packet lets anyone test guesses of a secret, so a node runs only with one that was made here:
//
//	atoll-mesh-NAME-KEY[-FOLDERS]
//
// The name is random, and stays when the key changes. So data folders and session tokens outlive a change
// of secret, and a new node needs nothing but the latest one. Earlier releases also took a secret that a
// person had chosen, and marked folders with its hash. The last part keeps that mark, which no packet or token shows.
package secret

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"regexp"

	strength "github.com/wagslane/go-password-validator"
)

// minBits is far below what a drawn key has. It stops a placeholder in the form of one.
const minBits = 128

var (
	// Release 0.1.0 made a key with no name.
	made = regexp.MustCompile(`^(?:atoll-mesh-[0-9a-f]{24}-)?([A-Z2-7]{52})(?:-([0-9a-f]{16}))?$`)
	// Up to release 0.5.0, any 16 characters could follow a name.
	named = regexp.MustCompile(`^atoll-mesh-([0-9a-f]{24})-.{16}`)
)

// Made reports whether a secret is one of those that First and Next give.
func Made(secret []byte) bool {
	match := made.FindSubmatch(secret)
	return match != nil && strength.GetEntropy(string(match[1])) >= minBits
}

// A Mesh names a mesh: eight bytes for links and the seals of tokens, then four that tokens start with.
type Mesh [12]byte

// MeshOf returns the mesh that a secret belongs to. One with no name is named by its hash.
func MeshOf(secret []byte) (m Mesh) {
	if match := named.FindSubmatch(secret); match != nil {
		_, _ = hex.Decode(m[:], match[1]) // the pattern admits only hex
		return m
	}
	id := sha256.Sum256(append([]byte("atoll mesh id\x00"), secret...))
	token := sha256.Sum256(append([]byte("atoll session token\n"), secret...))
	copy(m[:8], id[:])
	copy(m[8:], token[:])
	return m
}

// ID is the name on links and in seals.
func (m Mesh) ID() string { return hex.EncodeToString(m[:8]) }

// Token is the name in session tokens.
func (m Mesh) Token() uint32 { return binary.LittleEndian.Uint32(m[8:]) }

// Folders is the mark on the data folders of a secret's mesh.
func Folders(secret []byte) string {
	if match := made.FindSubmatch(secret); match != nil && match[2] != nil {
		return string(match[2])
	}
	return MeshOf(secret).ID()
}

// First makes the secret of a new mesh.
func First() []byte {
	var m Mesh
	rand.Read(m[:])
	return m.withNewKey()
}

// Next makes another secret for the folders of the present one. The mesh keeps its name, unless that is the hash of a chosen secret.
func Next(present []byte) []byte {
	next := First()
	if Made(present) || named.Match(present) {
		next = MeshOf(present).withNewKey()
	}
	if folders := Folders(present); folders != Folders(next) {
		next = fmt.Appendf(next, "-%s", folders)
	}
	return next
}

func (m Mesh) withNewKey() []byte {
	return fmt.Appendf(nil, "atoll-mesh-%x-%s%s", m[:], rand.Text(), rand.Text())
}
