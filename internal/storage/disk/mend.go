package disk

import (
	"bytes"
	"hash/crc32"
	"io"
)

// This file reads the logs from before there was filler.
//
// A bad frame that ends a log with no seal was torn, or was synced and then damaged.
// A tear leaves out whole pieces of the frame, or all from some byte on, and what it
// leaves out is as before: zeros, or the seal. Any other fault is damage.
const (
	// pieceBytes is a cache line, not a sector, since a page may go to the disk while it is being filled.
	pieceBytes = 64
	sumBytes   = 4
	// sealZeros is how many zeros a seal starts with.
	sealZeros = 8
	// maxMendBytes is as far as CRC-32C tells every bit from every other.
	maxMendBytes = 1<<28 - 1
)

// mend reads the bad frame at an offset as next would have, if just one of its bits is wrong.
// Otherwise it returns io.EOF for what may be a torn frame, or is none, and ErrDamaged for the rest.
func (r *frameReader) mend(at int64) ([]byte, error) {
	if r.size-at <= headBytes {
		return nil, io.EOF
	}
	r.seek(at)
	start, err := r.in.Peek(headBytes + 1)
	if err != nil {
		return nil, damaged(err)
	}
	// No payload starts with a zero, so that byte shows if the piece with the head's end was written.
	badHead := errBadFrame
	if blank(pieceOf(start[:sealZeros], at, 0)) || start[headBytes] == 0 {
		badHead = io.EOF
	}
	head := bytes.Clone(start[:headBytes])
	goodHead := headSum(head, r.salt, at) == le.Uint32(head[16:])
	if !goodHead && !mendHead(head, r.salt, at) {
		return nil, badHead
	}
	r.skip(headBytes)
	length := int64(le.Uint32(head))
	if length == 0 || length > r.size-r.at {
		return nil, badHead
	}
	payload := make([]byte, length)
	if _, err := io.ReadFull(r.in, payload); err != nil {
		return nil, damaged(err)
	}
	r.at += length
	diff := crc32.Checksum(payload, castagnoli) ^ le.Uint32(head[4:])
	switch {
	case diff == 0:
		return payload, nil
	case goodHead:
		return payload, mendPayload(payload, at+headBytes, diff)
	}
	return nil, badHead
}

func mendHead(head []byte, salt uint32, at int64) bool {
	for bit := range headBytes * 8 {
		flip(head, bit)
		if headSum(head, salt, at) == le.Uint32(head[16:]) {
			return true
		}
		flip(head, bit)
	}
	return false
}

// mendPayload flips the bit that accounts for diff in the CRC of a payload at an offset.
//
// A torn payload of n bits points at some bit by chance, n times in 2^32. So one that may
// be torn is mended only if its gaps are so few bytes that the CRC spells them out.
func mendPayload(payload []byte, at int64, diff uint32) error {
	written := len(bytes.TrimRight(payload, "\x00"))
	inGap := func(i int) bool { return i >= written || blank(pieceOf(payload, at, i)) }
	gapBytes := 0
	for i := range payload {
		if inGap(i) {
			gapBytes++
		}
	}
	endBytes := len(payload) - written
	mayBeTorn := gapBytes > endBytes || endExplains(endBytes, diff)
	bit := locate(len(payload), diff)
	switch {
	case bit >= 0 && (!mayBeTorn || inGap(bit/8) && gapBytes <= sumBytes):
		flip(payload, bit)
		return nil
	case mayBeTorn && (bit < 0 || inGap(bit/8)):
		return io.EOF
	}
	return errBadFrame
}

// pieceOf is the part of b, which lies at an offset, that shares a piece with b[i].
func pieceOf(b []byte, at int64, i int) []byte {
	start := i - int((at+int64(i))%pieceBytes)
	return b[max(start, 0):min(start+pieceBytes, len(b))]
}

// endExplains reports whether a change to the last size bytes can change a CRC by diff.
func endExplains(size int, diff uint32) bool {
	for range 8 * sumBytes { // run the CRC backwards, to the change in the last four
		diff = (diff^diff>>31*crc32.Castagnoli)<<1 | diff>>31
	}
	return diff<<(8*size) == 0
}

// locate returns the bit whose flip changes the CRC of size bytes by diff, or -1.
func locate(size int, diff uint32) int {
	if size > maxMendBytes {
		return -1
	}
	change := uint32(1)
	for bit := size*8 - 1; bit >= 0; bit-- {
		change = change>>1 ^ change&1*crc32.Castagnoli
		if change == diff {
			return bit
		}
	}
	return -1
}

func flip(b []byte, bit int) { b[bit/8] ^= 1 << (bit % 8) }

func blank(b []byte) bool { return bytes.Equal(b, zeros[:len(b)]) }
