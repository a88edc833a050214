// Package secret says which mesh a secret belongs to, and makes new secrets.
//
// A secret that is made here starts with its mesh's name, which is random. So data folders and
// session tokens outlive a change of secret, and a new node needs nothing but the latest one.
// A mesh that was founded with any other secret has its folders named by a hash of that; names.go is for its tokens.
package secret

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"regexp"
	"strings"

	strength "github.com/wagslane/go-password-validator"
)

// MinBytes is the least length of a secret, or of the random part of a later one.
const MinBytes = 16

// minBits is what 16 random letters have, less a margin for chance runs.
const minBits = 64

var later = regexp.MustCompile(fmt.Sprintf(`^atoll-mesh-([0-9a-f]{24})-.{%d}`, MinBytes))

// wellKnown matches the phrases that people reach for when they need some text. They add nothing to a secret.
var wellKnown = regexp.MustCompile("(?i)" + strings.ReplaceAll(strings.Join([]string{
	"correct horse battery staple", "(the )?quick brown fox( jump(s|ed) over (the |a )?lazy dogs?)?",
	"lorem ipsum( dolor sit amet( consectetur adipiscing elit)?)?", "to be or not to be( that is the question)?",
	"supercalifragilistic(expialidocious)?", "may the force be with you", "never gonna give you up", "all your base are belong to us",
	"(please )?(change|replace) (me|this)( in production)?", "(put |insert )?your secret( key)?( goes)? here",
	"p[a@]ssw[o0]rd", "let me in", "open sesame", "hello world", "i love you", "administrator",
}, "|"), " ", `[\W_]*`))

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
func First() []byte {
	var m Mesh
	rand.Read(m[:])
	return m.Next()
}

// Next makes another secret for m.
func (m Mesh) Next() []byte {
	return fmt.Appendf(nil, "atoll-mesh-%x-%s%s", m[:], rand.Text(), rand.Text())
}

// Weak reports whether a secret is too short, too well known or has too little variety to have been drawn at random.
// Anyone who captures a packet can test guesses of it.
func Weak(secret []byte) bool {
	if match := later.FindSubmatchIndex(secret); match != nil {
		secret = secret[match[3]+1:]
	}
	return strength.GetEntropy(string(wellKnown.ReplaceAll(secret, nil))) < minBits
}
