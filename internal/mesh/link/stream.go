package link

import (
	"cmp"
	"encoding/binary"
	"slices"
	"sort"
	"time"

	"atoll/internal/data/wire"
)

// A class is a stream of bytes, in which each message follows its length.
const (
	// streamWindow is how far a sender may run past what the peer has in order.
	streamWindow = 8 << 20
	maxFragments = 1 << 16
	// echoDelay parts the two copies of a resend, so that one fade misses one of them.
	echoDelay = time.Millisecond
	// A short path can soon try again, so it gets a second copy only if a loss has this chance of being followed by another.
	echoPersistence = 0.15
)

// A span is a run of a stream's bytes, no longer than a packet.
type span struct {
	offset uint64
	length uint16
	class  Class
}

func (s span) end() uint64 { return s.offset + uint64(s.length) }

// A resend is a span that waits to go again.
type resend struct {
	span
	at time.Duration
}

type message struct {
	offset uint64 // of its length prefix
	data   []byte
	at     time.Duration // when it was queued
	pool   *copies       // takes data back, if not nil
}

// copies has buffers for messages. The last to come back is used first, since a processor may still have it in its cache.
type copies struct {
	free [][]byte // each of smallCopy bytes
	made int

	large      [][]byte
	largeBytes int
}

const (
	smallCopy = 2 << 10
	// A buffer of over largeBuffer bytes is not used again. Up to sixteen times that waits in copies.
	largeBuffer = 256 << 10
)

// of gives a copy of msg, and c if that should come back.
func (c *copies) of(msg []byte) ([]byte, *copies) {
	const most = 512
	switch last := len(c.free) - 1; {
	case len(msg) > smallCopy:
		return c.ofLarge(msg), c
	case last < 0 && c.made >= most:
		return slices.Clone(msg), nil
	case last < 0:
		c.made++
		return append(make([]byte, 0, smallCopy), msg...), c
	default:
		buffer := c.free[last]
		c.free = c.free[:last]
		return append(buffer, msg...), c
	}
}

func (c *copies) ofLarge(msg []byte) []byte {
	var buffer []byte
	if last := len(c.large) - 1; last >= 0 {
		buffer, c.large[last] = c.large[last], nil
		c.large, c.largeBytes = c.large[:last], c.largeBytes-cap(buffer)
	}
	if cap(buffer) > 4*len(msg) { // a long queue must not hold much more than it counts
		buffer = nil
	}
	return append(buffer, msg...)
}

func (c *copies) takeBack(buffer []byte) {
	if size := cap(buffer); size == smallCopy {
		c.free = append(c.free, buffer[:0])
	} else if size <= largeBuffer && c.largeBytes < 16*largeBuffer {
		c.large, c.largeBytes = append(c.large, buffer[:0]), c.largeBytes+size
	}
}

func (m *message) end() uint64 {
	return m.offset + uint64(uintSize(uint64(len(m.data)))+len(m.data))
}

// An outStream is the sending end of a class. Always floor <= sent <= end.
type outStream struct {
	messages queue[message] // those that reach past floor
	floor    uint64         // the peer has all before this
	sent     uint64         // all before this has gone once
	end      uint64
	pushedAt time.Duration
	lost     queue[resend]
	echoes   queue[resend] // second copies of resends
}

func (s *outStream) push(now time.Duration, data []byte, pool *copies) {
	m := message{s.end, data, now, pool}
	s.messages.push(m)
	s.end, s.pushedAt = m.end(), now
}

func (s *outStream) unsent() int { return int(s.end - s.sent) }

// sendable is how many new bytes the window allows.
func (s *outStream) sendable() int { return int(min(s.end, s.floor+streamWindow) - s.sent) }

// release frees what the peer says that it has. It fails if that was never sent.
func (s *outStream) release(floor uint64) bool {
	if floor > s.sent {
		return false
	}
	s.floor = max(s.floor, floor)
	for s.messages.len() > 0 && s.messages.at(0).end() <= s.floor {
		if m := s.messages.pop(); m.pool != nil {
			m.pool.takeBack(m.data)
		}
	}
	return true
}

// abandon frees all messages.
func (s *outStream) abandon() {
	s.sent = s.end
	s.release(s.end)
}

// firstAt is when the first resend of q that the peer may still lack is due.
func (s *outStream) firstAt(q *queue[resend]) time.Duration {
	for ; q.len() > 0; q.pop() {
		if r := q.at(0); r.end() > s.floor {
			return r.at
		}
	}
	return never
}

// readyAt is when the stream next has something to send.
func (s *outStream) readyAt() time.Duration {
	if s.sendable() > 0 {
		return 0
	}
	return min(s.firstAt(&s.lost), s.firstAt(&s.echoes))
}

// take removes up to room bytes from the first resend of q, after firstAt.
func (s *outStream) take(q *queue[resend], room int) span {
	r := q.at(0)
	start := max(r.offset, s.floor)
	taken := span{start, uint16(min(int(r.end()-start), room)), r.class}
	if r.span = (span{taken.end(), uint16(r.end() - taken.end()), r.class}); r.length == 0 {
		q.pop()
	}
	return taken
}

// next picks up to room bytes to send: lost ones, then echoes, then new ones.
// An echo's own loss needs no resend. The span is empty if nothing is ready.
func (s *outStream) next(now time.Duration, class Class, room int, twice bool) (picked span, echo bool) {
	if s.firstAt(&s.lost) <= now {
		picked = s.take(&s.lost, room)
		if twice {
			s.echoes.push(resend{picked, now + echoDelay})
		}
		return picked, false
	}
	if s.firstAt(&s.echoes) <= now {
		return s.take(&s.echoes, room), true
	}
	picked = span{s.sent, uint16(min(s.sendable(), room)), class}
	s.sent = picked.end()
	return picked, false
}

func (s *outStream) appendFrame(b []byte, sp span) []byte {
	return s.appendSpan(wire.AppendUint(wire.AppendUint(append(b, frameStream+byte(sp.class)), sp.offset), uint64(sp.length)), sp)
}

// appendSpan appends the stream's bytes in sp, which must not start before floor.
func (s *outStream) appendSpan(b []byte, sp span) []byte {
	i := sort.Search(s.messages.len(), func(i int) bool { return s.messages.at(i).offset > sp.offset }) - 1
	var scratch [binary.MaxVarintLen32]byte
	for at := sp.offset; at < sp.end(); i++ {
		m := s.messages.at(i)
		start := m.offset
		for _, part := range [...][]byte{wire.AppendUint(scratch[:0], uint64(len(m.data))), m.data} {
			if end := min(start+uint64(len(part)), sp.end()); at < end {
				b, at = append(b, part[at-start:end-start]...), end
			}
			start += uint64(len(part))
		}
	}
	return b
}

type fragment struct {
	offset uint64
	data   []byte
}

// An inStream is the receiving end of a class.
type inStream struct {
	have    uint64     // all before this has been read
	early   []fragment // past a hole, by offset
	spare   [][]byte   // buffers for early fragments
	reports int        // how many more acks should tell of have

	size, shift int    // the length prefix so far
	partial     []byte // the message so far; nil while in its prefix
	room        []byte // for the next such
}

// accept takes bytes in any order and any number of times, and delivers the
// messages that they complete. One that came whole is only lent. It fails if the peer broke a limit.
func (s *inStream) accept(offset uint64, data []byte, deliver func(msg []byte, lent bool) (kept bool)) bool {
	s.reports = ackRepeats
	if offset > s.have {
		return s.keep(offset, data)
	}
	ok := s.read(offset, data, deliver)
	used := 0
	for ; ok && used < len(s.early) && s.early[used].offset <= s.have; used++ {
		f := s.early[used]
		ok = s.read(f.offset, f.data, deliver)
		if len(s.spare) < 256 {
			s.spare = append(s.spare, f.data[:0])
		}
	}
	s.early = slices.Delete(s.early, 0, used)
	return ok
}

func (s *inStream) keep(offset uint64, data []byte) bool {
	if offset-s.have > streamWindow || len(s.early) >= maxFragments {
		return false
	}
	i, found := slices.BinarySearchFunc(s.early, offset, func(f fragment, offset uint64) int { return cmp.Compare(f.offset, offset) })
	if !found {
		var buffer []byte
		if n := len(s.spare); n > 0 {
			buffer, s.spare = s.spare[n-1], s.spare[:n-1]
		}
		s.early = slices.Insert(s.early, i, fragment{offset, buffer})
	}
	if f := &s.early[i]; len(data) > len(f.data) {
		f.data = append(f.data[:0], data...)
	}
	return true
}

// read takes bytes that start at or before have.
func (s *inStream) read(offset uint64, data []byte, deliver func(msg []byte, lent bool) (kept bool)) bool {
	data = data[min(s.have-offset, uint64(len(data))):]
	s.have += uint64(len(data))
	for len(data) > 0 {
		if s.partial == nil {
			b := data[0]
			data = data[1:]
			s.size, s.shift = s.size|int(b&0x7f)<<s.shift, s.shift+7
			if s.size > MaxMessage || s.shift > 28 {
				return false
			}
			if b >= 0x80 {
				continue
			}
			if size := s.size; size <= len(data) {
				s.size, s.shift = 0, 0
				deliver(data[:size:size], true)
				data = data[size:]
				continue
			}
			if s.partial, s.room = s.room, nil; cap(s.partial) < s.size || cap(s.partial) > 4*s.size {
				s.partial = make([]byte, 0, s.size)
			}
		}
		n := min(len(data), s.size-len(s.partial))
		s.partial, data = append(s.partial, data[:n]...), data[n:]
		if msg := s.partial; len(msg) == s.size {
			s.partial, s.size, s.shift = nil, 0, 0
			if kept := deliver(slices.Clip(msg), false); !kept && cap(msg) <= largeBuffer {
				s.room = msg[:0]
			}
		}
	}
	return true
}
