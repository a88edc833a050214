package link

import "github.com/klauspost/reedsolomon"

// Arithmetic in GF(256), modulo x^8 + x^4 + x^3 + x^2 + 1, as in package reedsolomon. Addition is XOR.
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

// combine sets sum to the sum of terms, cut to its length.
func combine(sum []byte, terms []term) {
	clear(sum)
	for _, t := range terms {
		reedsolomon.LowLevel{}.GalMulSliceXor(t.factor, t.vector[:min(len(t.vector), len(sum))], sum)
	}
}

// factorOf is the weight of a symbol in the repair that a packet carries:
// never zero, and unrelated from one repair to the next.
func factorOf(packet, symbol uint64) byte {
	h := (packet<<32 ^ symbol) * 0x9e3779b97f4a7c15
	h = (h ^ h>>29) * 0xbf58476d1ce4e5b9
	return byte(h>>32%255 + 1)
}
