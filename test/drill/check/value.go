package check

import (
	"bytes"
	"encoding/binary"
	"strconv"
)

// Value names what a key holds: a write's ID, or a counter's number.
type Value int64

// Values with a fixed meaning, and the range of write IDs.
const (
	Garbled Value = -1 // bytes that no client made for this key
	Absent  Value = 0  // nil; a counter that is absent counts as zero
	Preload Value = 1  // the preloaded value of a key that is not a counter
	FirstID Value = 2
	MaxID   Value = 1<<40 - 1 // room for, say, a client number and its own count
)

// MinValueBytes is the size of the smallest value.
const MinValueBytes = 8

const checkBits = 24

// AppendValue appends the bytes to send for write id of a key: size bytes, but
// at least MinValueBytes. They look random. The first eight hold the ID and a
// check of the key and size, and they determine the rest.
func AppendValue(dst []byte, key uint32, id Value, size int) []byte {
	size = max(size, MinValueBytes)
	end := len(dst) + size
	word := scramble(uint64(id)<<checkBits | valueCheck(key, size))
	for len(dst) < end {
		var b [8]byte
		binary.LittleEndian.PutUint64(b[:], word)
		dst = append(dst, b[:min(8, end-len(dst))]...)
		word = scramble(word + 1)
	}
	return dst
}

// ParseValue returns the ID in a reply that is not nil, or Garbled unless every
// byte is as AppendValue made it for this key.
func ParseValue(key uint32, reply []byte) Value {
	if len(reply) < MinValueBytes {
		return Garbled
	}
	id := Value(scramble(binary.LittleEndian.Uint64(reply)) >> checkBits)
	var scratch [256]byte
	if id == Absent || !bytes.Equal(reply, AppendValue(scratch[:0], key, id, len(reply))) {
		return Garbled
	}
	return id
}

// ParseCounter returns the number in a counter's reply that is not nil, or Garbled.
func ParseCounter(reply []byte) Value {
	n, err := strconv.ParseInt(string(reply), 10, 64)
	if err != nil || n <= 0 {
		return Garbled
	}
	return Value(n)
}

// CounterStart is the eight-digit number to preload into a counter.
func CounterStart(key uint32) Value {
	return Value(10_000_000 + scramble(uint64(key)+1)%40_000_000)
}

// Delta turns any number that differs between attempts into an increment from
// 1 to 1000. Varied increments keep a lost one from hiding a doubled one. A
// simulation with few increments does better with a new power of two for each.
func Delta(n uint64) Value { return Value(1 + scramble(n+1)%1000) }

func valueCheck(key uint32, size int) uint64 {
	return scramble(uint64(key)<<32|uint64(size)) >> (64 - checkBits)
}

// scramble mixes all bits of x, and is its own inverse: a Feistel network whose
// round keys read the same in both directions.
func scramble(x uint64) uint64 {
	left, right := uint32(x>>32), uint32(x)
	for _, k := range [...]uint64{0x9e3779b97f4a7c15, 0xd1b54a32d192ed03, 0xaef17502108ef2d9, 0xd1b54a32d192ed03, 0x9e3779b97f4a7c15} {
		mixed := (uint64(right) + k>>32) * k
		left, right = right, left^uint32(mixed>>32)^uint32(mixed)
	}
	return uint64(right)<<32 | uint64(left)
}
