// Package carry is a merge in a file, for sites with no link. The file has what a new link would bring:
// the feature level, the known nodes, the users, and a parcel of the whole store.
//
//	file   = header, a frame with the Manifest, a frame for each chunk
//	header = magic (16) | salt (32) | check of the secret (16) | CRC-32 of those (4)
//	frame  = length of the rest (4) | AES-256-GCM, whose nonce is the frame's number
//
// Each file has its own key, so no frame fits another place or file. The Manifest counts the chunks, so none can be left off.
package carry

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"encoding/binary"
	"hash/crc32"
	"slices"

	"atoll/internal/data/frontier"
	"atoll/internal/data/level"
	"atoll/internal/data/users"
	"atoll/internal/data/wire"
)

const (
	family = "Atoll carried "
	magic  = family + "1\n"

	saltSize, keySize, checkSize = 32, 32, 16
	headerSize                   = len(magic) + saltSize + checkSize + crc32.Size

	lengthSize = 4
	// maxFrame holds any chunk that a link could carry. It bounds what a damaged length can have a node buffer.
	maxFrame = 64 << 20
)

// A Manifest is all of a file but its records.
type Manifest struct {
	Level      level.Level // first, so that any release can tell whether it may read on
	Node, Site string
	MeshTime   int64
	Levels     []byte // see level.Tracker.Export
	Directory  []byte // see view.Mesh.ExportDirectory
	Users      *users.Table
	Records    frontier.Frontier
	StoreBytes int64
	chunks     uint64
}

func (m *Manifest) append(b []byte) []byte {
	b = wire.AppendInt(wire.AppendBytes(wire.AppendBytes(append(b, byte(m.Level)), m.Node), m.Site), m.MeshTime)
	b = m.Records.Append(m.Users.Append(wire.AppendBytes(wire.AppendBytes(b, m.Levels), m.Directory)))
	return wire.AppendUint(wire.AppendInt(b, m.StoreBytes), m.chunks)
}

func readManifest(r *wire.Reader) Manifest {
	m := Manifest{level.Level(r.Byte()), r.Text(), r.Text(), r.Int(), r.Bytes(), r.Bytes(), users.ReadTable(r), frontier.Read(r), r.Int(), r.Uint()}
	r.Rest() // release 0.5.0 went on with names for tokens
	return m
}

// begin gives the header and the cipher of the file that has a salt.
func begin(meshSecret, salt []byte) (header []byte, aead cipher.AEAD) {
	// These fail only for a wrong size.
	material, _ := hkdf.Key(sha256.New, meshSecret, salt, magic, keySize+checkSize)
	block, _ := aes.NewCipher(material[:keySize])
	aead, _ = cipher.NewGCM(block)
	return withSum(slices.Concat([]byte(magic), salt, material[keySize:])), aead
}

func withSum(b []byte) []byte {
	return binary.BigEndian.AppendUint32(slices.Clip(b), crc32.ChecksumIEEE(b))
}

func nonceOf(frame uint64) []byte { return binary.BigEndian.AppendUint64(make([]byte, 4, 12), frame) }
