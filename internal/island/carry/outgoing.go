package carry

import (
	"crypto/cipher"
	"encoding/binary"
	"fmt"
	"math/rand/v2"

	"atoll/internal/storage/replica"
)

// An Outgoing is a file that is ready to be read out. It never changes.
type Outgoing struct {
	header, manifest []byte
	aead             cipher.AEAD
	parcel           replica.Parcel
}

// NewOutgoing takes a parcel that requires nothing, and fills in what the Manifest says of it.
func NewOutgoing(secret []byte, random *rand.ChaCha8, m Manifest, p replica.Parcel) *Outgoing {
	m.Records, m.chunks = p.Gives, uint64(len(p.Chunks))
	o, salt := &Outgoing{manifest: m.append(nil), parcel: p}, make([]byte, saltSize)
	_, _ = random.Read(salt) // it cannot fail
	o.header, o.aead = begin(secret, salt)
	return o
}

// Pieces is how many make up the file.
func (o *Outgoing) Pieces() int { return 1 + len(o.parcel.Chunks) }

// Piece may read the disk, so it is not for the loop.
func (o *Outgoing) Piece(i int) (piece []byte, err error) {
	body := o.manifest
	if i == 0 {
		piece = append(piece, o.header...)
	} else if body, err = o.parcel.Chunk(i - 1); err != nil {
		return nil, err
	}
	size := len(body) + o.aead.Overhead()
	if size > maxFrame {
		return nil, fmt.Errorf("a key has over %d MiB of concurrent values: set it again", maxFrame>>20)
	}
	return o.aead.Seal(binary.BigEndian.AppendUint32(piece, uint32(size)), nonceOf(uint64(i)), body, nil), nil
}
