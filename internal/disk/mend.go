package disk

import (
	"bytes"
	"hash/crc32"
	"io"
)

const (
	// sectorBytes is the least that a disk writes or loses.
	sectorBytes = 512
	// maxMendBytes is as far as CRC-32C tells every bit from every other.
	maxMendBytes = 1<<28 - 1
)

// mend reads the bad frame at an offset as next would have, if just one of its bits
// is wrong. It returns io.EOF for what may be a torn frame, or is none.
func (r *frameReader) mend(at int64) ([]byte, error) {
	if r.size-at < headBytes {
		return nil, io.EOF
	}
	r.seek(at)
	head := make([]byte, headBytes)
	if _, err := io.ReadFull(r.in, head); err != nil {
		return nil, damaged(err)
	}
	goodHead := headSum(head, r.salt, at) == le.Uint32(head[16:])
	if !goodHead && !mendHead(head, r.salt, at) {
		return nil, io.EOF
	}
	at += headBytes
	length := int64(le.Uint32(head))
	if length == 0 || length > r.size-at {
		return nil, io.EOF
	}
	payload := make([]byte, length)
	if _, err := io.ReadFull(r.in, payload); err != nil {
		return nil, damaged(err)
	}
	r.at = at + length
	diff := crc32.Checksum(payload, castagnoli) ^ le.Uint32(head[4:])
	switch {
	case diff == 0:
		return payload, nil
	case goodHead:
		return payload, mendPayload(payload, at, diff)
	}
	return nil, io.EOF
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
// A torn payload of n bits points at some bit by chance, n times in 2^32. What a tear
// left out reads as zeros, so a payload with a blank sector is never passed as mended.
func mendPayload(payload []byte, at int64, diff uint32) error {
	bit := locate(len(payload), diff)
	if bit < 0 {
		return io.EOF
	}
	restOfSector := func(i int) []byte {
		return payload[i:min(len(payload), i+sectorBytes-int((at+int64(i))%sectorBytes))]
	}
	tearExplains := blank(restOfSector(bit / 8))
	flip(payload, bit)
	for i := 0; i < len(payload); i += len(restOfSector(i)) {
		if !blank(restOfSector(i)) {
			continue
		}
		if tearExplains {
			return io.EOF
		}
		return errBadFrame
	}
	return nil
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
