package session

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"slices"
)

// A Seal is a node's word that some island's clock has reached a time. Clients join tokens and raise floors, so
// a token cannot be signed. But whoever holds one must not be able to stamp a key years ahead. Of two seals, the greater is the later.
//
//	sealMark | time, in steps of about 16 s (28 bits) | its MAC (32 bits)
type Seal uint64

const (
	sealMark     Seal = 7 << 60
	sealStepBits      = 14
	lastSealStep      = 1<<28 - 1
)

// SealOf is the seal of a time, under a key that only the mesh's nodes have.
func SealOf(key string, meshTime int64) Seal {
	step := uint32(min(max(meshTime, 0)>>sealStepBits, lastSealStep))
	mac := hmac.New(sha256.New, []byte(key))
	mac.Write(binary.LittleEndian.AppendUint32(nil, step))
	return sealMark | Seal(step)<<32 | Seal(binary.LittleEndian.Uint32(mac.Sum(nil)))
}

func (s Seal) time() int64 { return int64(s&^sealMark>>32) << sealStepBits }

// A Go client of 0.4.0 keeps the highest floor under each name in Overwrites. So a seal travels as
// two of those, each with its time above one half of its MAC. They are higher than any real floor.
const (
	sealHalf, otherSealHalf = 1, 2 // their hashes
	halfBits, halfShift     = 16, 20
)

func (s Seal) halves() Floors {
	time := int64(s&^sealMark>>32) << halfShift
	if time == 0 {
		return nil
	}
	return Floors{{sealHalf, time | int64(uint16(s>>halfBits))}, {otherSealHalf, time | int64(uint16(s))}}
}

// sealOfHalves is 0 unless both are there.
func sealOfHalves(one, other uint64) Seal {
	if one == 0 || other == 0 {
		return 0
	}
	return sealMark | Seal(one>>halfShift&lastSealStep)<<32 | Seal(uint16(one))<<halfBits | Seal(uint16(other))
}

// top is the highest floor in t.
func (t Token) top() int64 {
	top := t.Floor
	for _, k := range slices.Concat(t.Keys, Floors(t.Overwrites)) {
		top = max(top, k.Floor)
	}
	return top
}

// Sealed vouches for the floors of t, up to a time that the node's own clock or writes have reached.
func (t Token) Sealed(key string, reached int64) Token {
	if top := min(t.top(), reached); top>>sealStepBits > t.Seal.time()>>sealStepBits {
		t.Seal = SealOf(key, top)
	}
	return t
}

// Checked is t without a false seal. It reports whether the seal or the mesh time explains all of its floors.
// known is a seal that needs no check.
func (t Token) Checked(key string, known Seal, meshTime int64) (_ Token, explained bool) {
	if t.Seal != 0 && t.Seal != known && t.Seal != SealOf(key, t.Seal.time()) {
		t.Seal = 0
	}
	return t, t.top() <= max(meshTime, t.Seal.time())+MaxLife.Milliseconds()
}
