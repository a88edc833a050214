package link

import (
	"crypto/subtle"
	"encoding/binary"
)

// Arithmetic in GF(256), modulo x^8 + x^4 + x^3 + x^2 + 1. Addition is XOR.
const polynomial = 0x1d

var powers, logarithms = func() (powers [510]byte, logarithms [256]int) {
	x := byte(1)
	for i := range 255 {
		powers[i], powers[i+255], logarithms[x] = x, x, i
		x = x<<1 ^ x>>7*polynomial
	}
	return powers, logarithms
}()

func multiply(a, b byte) byte {
	if a == 0 || b == 0 {
		return 0
	}
	return powers[logarithms[a]+logarithms[b]]
}

func inverse(a byte) byte { return powers[255-logarithms[a]] }

// A term is a vector times a factor. Past its end the vector is zeros.
type term struct {
	factor byte
	vector []byte
}

// combine sets sum to the sum of terms, cut to its length. It goes through the
// factors' bits by Horner's rule, so nearly all the work is wide XORs.
func combine(sum []byte, terms []term) {
	clear(sum)
	for bit := 7; bit >= 0; bit-- {
		for _, t := range terms {
			if t.factor>>bit&1 != 0 {
				subtle.XORBytes(sum, sum, t.vector[:min(len(t.vector), len(sum))])
			}
		}
		if bit > 0 {
			double(sum)
		}
	}
}

// double multiplies each byte by x, eight at a time.
func double(v []byte) {
	const high = 0x8080808080808080
	for ; len(v) >= 8; v = v[8:] {
		w := binary.LittleEndian.Uint64(v)
		binary.LittleEndian.PutUint64(v, (w&^high)<<1^(w&high)>>7*polynomial)
	}
	for i, b := range v {
		v[i] = multiply(b, 2)
	}
}

// factorOf is the weight of a symbol in the repair that a packet carries:
// never zero, and unrelated from one repair to the next.
func factorOf(packet, symbol uint64) byte {
	h := (packet<<32 ^ symbol) * 0x9e3779b97f4a7c15
	h = (h ^ h>>29) * 0xbf58476d1ce4e5b9
	return byte(h>>32%255 + 1)
}
