package main

import (
	"bytes"
	"encoding/binary"
	"math"
	"math/rand/v2"
	"slices"
)

const (
	keyPrefix  = "sensor:reading:"
	keyDigits  = 9
	maxKeys    = 1_000_000_000
	valueBytes = 64
	zipf       = 0.99
	// scatter is a prime above maxKeys, so multiplying by it permutes the keys.
	scatter = 2654435761
)

// keys holds uneven draws from count keys. They are made ahead of time, so that
// the generator stays cheap and every system gets the same ones.
type keys struct {
	count int
	draws []uint32
}

func newKeys(count int) *keys {
	below := make([]float64, count) // the weight of each rank and of those before it
	var sum float64
	for rank := range below {
		sum += math.Pow(float64(rank+1), -zipf)
		below[rank] = sum
	}
	k := &keys{count, make([]uint32, 8*count)}
	rng := rand.New(rand.NewPCG(1, 2))
	for i := range k.draws {
		rank, _ := slices.BinarySearch(below, rng.Float64()*sum)
		k.draws[i] = uint32(uint64(rank) * scatter % uint64(count)) // or hot keys would be neighbours in memory
	}
	return k
}

// stream gives client i of n its own stretch of the draws, a round at a time.
func (k *keys) stream(i, n int) func(round []uint32) {
	at := i * len(k.draws) / n
	return func(round []uint32) {
		for j := range round {
			round[j], at = k.draws[at], (at+1)%len(k.draws)
		}
	}
}

func appendKey(b []byte, key uint32) []byte {
	var digits [keyDigits]byte
	for i := keyDigits - 1; i >= 0; i-- {
		digits[i], key = '0'+byte(key%10), key/10
	}
	return append(append(b, keyPrefix...), digits[:]...)
}

// appendValue appends a nonce, and noise that follows from it and the key. So a
// value does not compress, and shows that it is whole and belongs to its key.
func appendValue(b []byte, key uint32, nonce uint64) []byte {
	b = binary.LittleEndian.AppendUint64(b, nonce)
	noise := rand.NewPCG(uint64(key), nonce)
	for range valueBytes/8 - 1 {
		b = binary.LittleEndian.AppendUint64(b, noise.Uint64())
	}
	return b
}

func isValueOf(key uint32, value []byte) bool {
	var want [valueBytes]byte
	return len(value) == valueBytes && bytes.Equal(value, appendValue(want[:0], key, binary.LittleEndian.Uint64(value)))
}
