// Package wire holds the few primitives from which every message and disk
// record is built: varints, fixed 64-bit words and length-prefixed bytes.
package wire

import (
	"encoding/binary"
	"errors"
	"slices"
)

// ErrMalformed is returned for bytes that no Append function produced.
var ErrMalformed = errors.New("malformed encoding")

// AppendUint appends v as a varint.
func AppendUint(b []byte, v uint64) []byte { return binary.AppendUvarint(b, v) }

// AppendInt appends v as a zigzag varint.
func AppendInt(b []byte, v int64) []byte { return binary.AppendVarint(b, v) }

// AppendFixed appends v in eight bytes, which suits random IDs.
func AppendFixed(b []byte, v uint64) []byte { return binary.LittleEndian.AppendUint64(b, v) }

// AppendFixed32 is AppendFixed in four bytes.
func AppendFixed32(b []byte, v uint32) []byte { return binary.LittleEndian.AppendUint32(b, v) }

// AppendBool appends v as one byte.
func AppendBool(b []byte, v bool) []byte {
	if v {
		return append(b, 1)
	}
	return append(b, 0)
}

// AppendBytes appends v after its length.
func AppendBytes[T []byte | string](b []byte, v T) []byte {
	return append(AppendUint(b, uint64(len(v))), v...)
}

// AppendList appends the length of list, then each item.
func AppendList[T any](b []byte, list []T, appendItem func(T, []byte) []byte) []byte {
	b = AppendUint(b, uint64(len(list)))
	for _, item := range list {
		b = appendItem(item, b)
	}
	return b
}

// ReadList reads what AppendList wrote.
func ReadList[T any](r *Reader, readItem func(*Reader) T) []T {
	const trusted = 16 // a false count must not claim much memory
	n := r.Count()
	list := slices.Grow([]T(nil), min(n, trusted))
	for ; n > 0 && r.Err() == nil; n-- {
		list = append(list, readItem(r))
	}
	return list
}

// A Reader takes values off the front of a byte slice. After the first bad
// value it returns only zeros, so a decoder checks Err or Done once, at its end.
type Reader struct {
	data   []byte
	at     int // an offset moves more cheaply than a slice
	failed bool
	owned  bool // see Own
}

// NewReader reads from b. Slices that it returns point into b.
func NewReader(b []byte) *Reader { return &Reader{data: b} }

// Reset makes r read from b, and returns it.
func (r *Reader) Reset(b []byte) *Reader {
	*r = *NewReader(b)
	return r
}

// Own makes a copy of the unread bytes, unless it has. Slices that are read afterwards outlast the input.
func (r *Reader) Own() {
	if !r.owned {
		r.data, r.at, r.owned = append([]byte(nil), r.data[r.at:]...), 0, true
	}
}

// Fail marks the input as malformed, for checks that only the caller can make.
func (r *Reader) Fail() { r.data, r.at, r.failed = nil, 0, true }

// Err reports whether any read so far has failed.
func (r *Reader) Err() error {
	if r.failed {
		return ErrMalformed
	}
	return nil
}

// Done is Err, but also fails if bytes are left over.
func (r *Reader) Done() error {
	if r.Len() > 0 {
		r.Fail()
	}
	return r.Err()
}

// Len is the number of unread bytes.
func (r *Reader) Len() int { return len(r.data) - r.at }

// Uint reads a varint.
func (r *Reader) Uint() uint64 {
	if at := r.at; uint(at) < uint(len(r.data)) && r.data[at] < 0x80 {
		r.at++
		return uint64(r.data[at])
	}
	v, n := binary.Uvarint(r.data[r.at:])
	if n <= 0 {
		r.Fail()
		return 0
	}
	r.at += n
	return v
}

// Int reads a zigzag varint.
func (r *Reader) Int() int64 {
	v := r.Uint()
	return int64(v>>1) ^ -int64(v&1)
}

// Count reads a length. It refuses one larger than the unread input, so a bad
// length cannot cause a large allocation.
func (r *Reader) Count() int {
	n := r.Uint()
	if n > uint64(r.Len()) {
		r.Fail()
		return 0
	}
	return int(n)
}

// Take reads the next n bytes.
func (r *Reader) Take(n int) []byte {
	if n < 0 || n > r.Len() {
		r.Fail()
		return nil
	}
	b := r.data[r.at : r.at+n : r.at+n]
	r.at += n
	return b
}

// Rest reads all that is left.
func (r *Reader) Rest() []byte { return r.Take(r.Len()) }

// Byte reads one byte.
func (r *Reader) Byte() byte {
	if b := r.Take(1); b != nil {
		return b[0]
	}
	return 0
}

// Bool reads one byte as a truth value.
func (r *Reader) Bool() bool { return r.Byte() != 0 }

// Fixed reads eight bytes.
func (r *Reader) Fixed() uint64 {
	if b := r.Take(8); b != nil {
		return binary.LittleEndian.Uint64(b)
	}
	return 0
}

// Fixed32 reads what AppendFixed32 wrote.
func (r *Reader) Fixed32() uint32 {
	if b := r.Take(4); b != nil {
		return binary.LittleEndian.Uint32(b)
	}
	return 0
}

// Bytes reads length-prefixed bytes, without copying them.
func (r *Reader) Bytes() []byte { return r.Take(r.Count()) }

// Text reads length-prefixed bytes as a string.
func (r *Reader) Text() string { return string(r.Bytes()) }

// AppendTexts appends a list of strings, for Reader.Texts.
func AppendTexts(b []byte, texts []string) []byte {
	return AppendList(b, texts, func(text string, b []byte) []byte { return AppendBytes(b, text) })
}

// Texts reads what AppendTexts wrote.
func (r *Reader) Texts() []string { return ReadList(r, (*Reader).Text) }
