package link

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"strconv"

	"github.com/flynn/noise"

	"atoll/internal/wire"
)

const (
	tagSize = 16
	// keyBits sets how many packets share a key. A link can live for months,
	// which is more data than one AES-GCM key should seal.
	keyBits = 24
)

// A session is the keys and names that one handshake agreed.
type session struct {
	id            uint64
	local, remote uint32 // how packets name the session to this node, and to the peer
	in, out       keys
}

// keys seals or opens one direction's packets.
type keys struct {
	root  [32]byte
	nonce [12]byte
	ready [4]struct { // a receiver may need the last, the present and the next
		generation uint64
		aead       cipher.AEAD
	}
}

func newSession(state *noise.HandshakeState, in, out *noise.CipherState, local, remote uint32) *session {
	return &session{
		id: binary.LittleEndian.Uint64(state.ChannelBinding()), local: local, remote: remote,
		in: keys{root: in.UnsafeKey()}, out: keys{root: out.UnsafeKey()},
	}
}

// forPacket returns the cipher and nonce of a packet number.
func (k *keys) forPacket(number uint64) (cipher.AEAD, []byte) {
	generation := number >> keyBits
	slot := &k.ready[generation%uint64(len(k.ready))]
	if slot.aead == nil || slot.generation != generation {
		// Neither call can fail with a 32-byte key.
		block, _ := aes.NewCipher(derive(k.root[:], strconv.FormatUint(generation, 10)))
		slot.aead, _ = cipher.NewGCM(block)
		slot.generation = generation
	}
	binary.BigEndian.PutUint64(k.nonce[4:], number)
	return slot.aead, k.nonce[:]
}

func (s *session) appendHeader(b []byte, number uint64) []byte {
	return wire.AppendUint(binary.LittleEndian.AppendUint32(b, s.remote), number)
}

// A dataPacket is a packet of a session, split up but not yet opened.
type dataPacket struct {
	index          uint32
	number         uint64
	header, sealed []byte
}

func parseData(packet []byte) (dataPacket, bool) {
	r := wire.NewReader(packet[prefixSize:])
	index, number, sealed := r.Take(4), r.Uint(), r.Rest()
	if len(sealed) < tagSize {
		return dataPacket{}, false
	}
	return dataPacket{binary.LittleEndian.Uint32(index), number, packet[:len(packet)-len(sealed)], sealed}, true
}

// seal encrypts, in place, the frames that follow a packet's header.
func (s *session) seal(packet []byte, number uint64) []byte {
	header := prefixSize + 4 + uintSize(number)
	aead, nonce := s.out.forPacket(number)
	sealed := aead.Seal(packet[header:header], nonce, packet[header:], packet[:header])
	return packet[:header+len(sealed)]
}

// open decrypts a packet in place. largest is the greatest number opened so
// far: a forged number far past it must not cost a new key.
func (s *session) open(p dataPacket, largest uint64) (frames []byte, ok bool) {
	if p.number > largest+1<<keyBits {
		return nil, false
	}
	aead, nonce := s.in.forPacket(p.number)
	frames, err := aead.Open(p.sealed[:0], nonce, p.sealed, p.header)
	return frames, err == nil
}

// uintSize is the length of v as a varint.
func uintSize(v uint64) int {
	var b [binary.MaxVarintLen64]byte
	return binary.PutUvarint(b[:], v)
}
