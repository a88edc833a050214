package carry

import (
	"bytes"
	"cmp"
	"crypto/cipher"
	"crypto/subtle"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"

	"atoll/internal/data/frontier"
	"atoll/internal/data/level"
	"atoll/internal/data/wire"
	"atoll/internal/storage/replica"
	"atoll/internal/storage/store"
)

// Why a file is refused.
var (
	ErrOtherKind = errors.New(`it was not made by "atoll carry out"`)
	ErrForeign   = errors.New("it is from another mesh, or was made under a secret that this node does not have")
	ErrLater     = errors.New("it was made by a later release; upgrade this site first")
	ErrCut       = errors.New("it is cut short; copy it again")
	ErrDamaged   = errors.New("it is damaged; copy it again")
)

// An Intake is what a node needs to read a file.
type Intake struct {
	Secret, OldSecret []byte
	Reads             level.Level
	// Has is what the node holds, or is about to. That part of the file is not kept.
	Has frontier.Frontier
	// Adder is that of the node's replica.
	Adder func(*replica.Parcel) func(chunk []byte)
}

// An Incoming is a file on its way in. It changes nothing on the node. Write and End are not for the loop.
type Incoming struct {
	// These are whole once End has succeeded.
	Manifest Manifest
	Parcel   replica.Parcel

	intake     Intake
	add        func(chunk []byte)
	aead       cipher.AEAD // nil until the header has come
	pending    []byte
	frames     uint64
	size, kept int64
	err        error
}

// NewIncoming is for the loop.
func NewIncoming(intake Intake) *Incoming {
	in := &Incoming{intake: intake}
	in.add = intake.Adder(&in.Parcel)
	return in
}

// Size is how much has been written.
func (in *Incoming) Size() int64 { return in.size }

// Growth is about the most that the file adds to a store.
func (in *Incoming) Growth() int64 {
	return int64(float64(in.Manifest.StoreBytes) * float64(in.kept) / float64(in.size))
}

// Write takes the file's next bytes. An error is final.
func (in *Incoming) Write(p []byte) (int, error) {
	if in.err != nil {
		return 0, in.err
	}
	in.pending, in.size = append(in.pending, p...), in.size+int64(len(p))
	rest := in.pending
	for used := 1; used > 0 && len(rest) > 0; rest = rest[used:] {
		if used, in.err = in.take(rest); in.err != nil {
			return 0, in.err
		}
	}
	in.pending = append(in.pending[:0], rest...)
	return len(p), nil
}

// End says that there are no more bytes.
func (in *Incoming) End() error {
	if in.frames <= in.Manifest.chunks {
		in.err = cmp.Or(in.err, ErrCut)
	}
	return in.err
}

// take uses the header or the frame that b starts with, if b has all of it.
func (in *Incoming) take(b []byte) (used int, _ error) {
	switch {
	case in.aead == nil:
		return in.takeHeader(b)
	case in.frames > in.Manifest.chunks:
		return 0, ErrDamaged
	case len(b) < lengthSize:
		return 0, nil
	}
	size := binary.BigEndian.Uint32(b)
	if size > maxFrame {
		return 0, ErrDamaged
	} else if used = lengthSize + int(size); len(b) < used {
		return 0, nil
	}
	body, err := in.aead.Open(nil, nonceOf(in.frames), b[lengthSize:used], nil)
	if err != nil {
		return 0, ErrDamaged
	}
	if in.frames++; in.frames == 1 {
		return used, in.takeManifest(body)
	}
	return used, in.takeChunk(body)
}

func (in *Incoming) takeHeader(b []byte) (used int, _ error) {
	switch {
	case !bytes.HasPrefix(b, []byte(family[:min(len(b), len(family))])):
		return 0, ErrOtherKind
	case len(b) < headerSize:
		return 0, nil
	case !bytes.HasPrefix(b, withSum(b[:headerSize-crc32.Size])):
		return 0, ErrDamaged
	case !bytes.HasPrefix(b, []byte(magic)):
		return 0, ErrLater
	}
	for _, secret := range [][]byte{in.intake.Secret, in.intake.OldSecret} {
		if header, aead := begin(secret, b[len(magic):][:saltSize]); len(secret) > 0 && subtle.ConstantTimeCompare(header, b[:headerSize]) == 1 {
			in.aead = aead
			return headerSize, nil
		}
	}
	return 0, ErrForeign
}

func (in *Incoming) takeManifest(body []byte) error {
	r := wire.NewReader(body)
	if in.Manifest = readManifest(r); in.Manifest.Level > in.intake.Reads || r.Err() != nil { // a later release may add fields
		return ErrLater
	}
	records := in.Manifest.Records
	in.Parcel.Requires, in.Parcel.Gives = records.Intersect(in.intake.Has), records.Minus(in.intake.Has)
	return nil
}

func (in *Incoming) takeChunk(chunk []byte) error {
	if len(in.Parcel.Gives) == 0 {
		return nil
	}
	news, err := store.Sift(chunk, in.Parcel.Requires)
	if err != nil {
		return fmt.Errorf("its records cannot be read: %w", err)
	}
	if in.kept += int64(len(news)); news != nil {
		in.add(news)
	}
	return nil
}
