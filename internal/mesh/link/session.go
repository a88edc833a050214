package link

import (
	"encoding/binary"
	"time"

	"github.com/flynn/noise"

	"atoll/internal/data/wire"
)

// A packet ends with its tag, and a random salt whose lowest bit is its key's phase. The salt is part of
// the nonce, since a machine that is resumed twice from one snapshot uses its packets' numbers twice.
const (
	saltSize = 4
	sealSize = 16 + saltSize
)

// A session is the keys and names that one handshake agreed, or that followed from those; see sequel.go.
type session struct {
	id            uint64
	local, remote uint32 // how packets name the session to this node, and to the peer
	in            opener
	out           sealer
	sequel        sequel
	follows       bool // it takes up fresh keys only after the peer
	scratch       [12]byte
}

func newSession(now time.Duration, state *noise.HandshakeState, in, out *noise.CipherState, local, remote uint32) *session {
	return keyedSession(now, now, binary.LittleEndian.Uint64(state.ChannelBinding()), in.UnsafeKey(), out.UnsafeKey(), local, remote)
}

func keyedSession(now, agreedAt time.Duration, id uint64, in, out [32]byte, local, remote uint32) *session {
	return &session{
		id: id, local: local, remote: remote, sequel: newSequel(in, out, agreedAt),
		in: newOpener(newKey(in, 0)), out: sealer{key: newKey(out, 0), since: now},
	}
}

func (s *session) nonce(salt uint32, number uint64) []byte {
	return binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint32(s.scratch[:0], salt), number)
}

func (s *session) appendHeader(b []byte, number uint64) []byte {
	return wire.AppendUint(binary.LittleEndian.AppendUint32(b, s.remote), number)
}

// A dataPacket is a packet of a session, split up but not yet opened.
type dataPacket struct {
	index, salt    uint32
	number         uint64
	header, sealed []byte
}

func parseData(packet []byte) (dataPacket, bool) {
	r := wire.NewReader(packet[prefixSize:])
	index, number, sealed := r.Take(4), r.Uint(), r.Rest()
	if len(sealed) < sealSize {
		return dataPacket{}, false
	}
	header, end := packet[:len(packet)-len(sealed)], len(sealed)-saltSize
	return dataPacket{binary.LittleEndian.Uint32(index), binary.LittleEndian.Uint32(sealed[end:]), number, header, sealed[:end]}, true
}

// seal encrypts, in place, the frames that follow a packet's header.
func (s *session) seal(now time.Duration, packet []byte, number uint64, random uint32) (sealed []byte, salt uint32) {
	s.out.renew(now, number, !s.follows || s.in.fresh == nil)
	header, salt := prefixSize+4+uintSize(number), s.out.saltFor(packet, random)
	frames := s.out.aead.Seal(packet[header:header], s.nonce(salt, number), packet[header:], packet[:header])
	return binary.LittleEndian.AppendUint32(packet[:header+len(frames)], salt), salt
}

func (s *session) open(p dataPacket) (frames []byte, ok bool) {
	return s.in.open(p, s.nonce(p.salt, p.number))
}

// uintSize is the length of v as a varint.
func uintSize(v uint64) int {
	var b [binary.MaxVarintLen64]byte
	return binary.PutUvarint(b[:], v)
}
