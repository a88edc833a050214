// Package secret says which mesh a secret belongs to, and makes new secrets.
//
// A mesh is named by a hash of its first secret. Each later secret starts with
// that name, so data folders and session tokens outlive a change of secret, and
// a new node needs nothing but the latest one.
package secret

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"regexp"
)

// MinBytes is the least length of a secret, or of the random part of a later one.
const MinBytes = 16

var later = regexp.MustCompile(fmt.Sprintf(`^atoll-mesh-([0-9a-f]{24})-.{%d}`, MinBytes))

// A Mesh names a mesh without giving a secret away: eight bytes for data
// folders, then four for session tokens.
type Mesh [12]byte

// MeshOf returns the mesh that a secret belongs to.
func MeshOf(secret []byte) (m Mesh) {
	if match := later.FindSubmatch(secret); match != nil {
		_, _ = hex.Decode(m[:], match[1]) // the pattern admits only hex
		return m
	}
	folder := sha256.Sum256(append([]byte("atoll mesh id\x00"), secret...))
	token := sha256.Sum256(append([]byte("atoll session token\n"), secret...))
	copy(m[:8], folder[:])
	copy(m[8:], token[:])
	return m
}

// ID is the name in data folders.
func (m Mesh) ID() string { return hex.EncodeToString(m[:8]) }

// Token is the name in session tokens.
func (m Mesh) Token() uint32 { return binary.LittleEndian.Uint32(m[8:]) }

// First makes the secret of a new mesh.
func First() []byte { return []byte(rand.Text() + rand.Text()) }

// Next makes another secret for m.
func (m Mesh) Next() []byte { return fmt.Appendf(nil, "atoll-mesh-%x-%s", m[:], First()) }
