package link

import (
	"time"

	"atoll/internal/data/wire"
)

const (
	replayWindow = 4096
	// An arrival is named in this many acks, so that losing some of them costs nothing.
	ackRepeats = 6
	// An ack's bitmap covers between this few and this many packets.
	minAckBits, maxAckBits = 32, 1024
	// ackEvery is the most packets that wait for one delayed ack.
	ackEvery   = 32
	maxHoles   = 128
	minReorder = 250 * time.Microsecond
)

// ackDelay is how long an ack waits for a packet to ride on.
func ackDelay(rtt time.Duration) time.Duration {
	return min(max(rtt/4, 4*time.Millisecond), 20*time.Millisecond)
}

// An ack tells the sender what became of its packets.
type ack struct {
	largest uint64
	delay   time.Duration // since largest arrived
	waited  time.Duration // before that, in the socket
	arrived stamp         // when the kernel got largest
	settled uint64        // a packet before this that has not arrived is lost
	gaps    byte          // see arrivals
	bitmap  []byte        // bit i is packet largest-i
}

func readAck(r *wire.Reader) ack {
	a := ack{largest: r.Uint(), delay: time.Duration(min(r.Uint(), 1<<40)) * time.Microsecond, waited: time.Duration(r.Byte()) * time.Millisecond}
	a.arrived = stamp(r.Byte()) | stamp(r.Byte())<<8
	a.settled = a.largest - min(r.Uint(), a.largest)
	a.gaps, a.bitmap = r.Byte(), r.Bytes()
	return a
}

func (a ack) covers(number uint64) bool { return a.largest-number < 8*uint64(len(a.bitmap)) }

func (a ack) has(number uint64) bool {
	i := a.largest - number
	return a.covers(number) && a.bitmap[i/8]>>(i%8)&1 != 0
}

// A hole is a run of packets that a later one overtook.
type hole struct {
	first, end uint64
	noticed    time.Duration
}

// arrivals records which packets came: it is the replay window and the source
// of acks. It also judges loss, since only the receiver sees how late a
// reordered packet is. A hole that outlasts the worst recent lateness is
// settled, and reported at once. Packet numbers start at 1.
type arrivals struct {
	seen      [replayWindow / 64]uint64
	largest   uint64
	largestAt time.Duration
	waited    time.Duration // by largest, in the socket
	gaps      byte          // counts the pauses in which packets were lost; see contact.go

	holes   queue[hole] // settled ones stay a while, to time their late packets
	open    int         // how many of the newest holes are unsettled
	reorder time.Duration
	relaxAt time.Duration

	ackAt   time.Duration      // when an ack must go, even alone
	waiting int                // packets with data since the last ack
	rides   int                // how many more packets should carry an ack
	lowest  [ackRepeats]uint64 // the lowest number with news for each recent ack, newest first; 0 if none
}

func (a *arrivals) bit(number uint64) (word *uint64, mask uint64) {
	return &a.seen[number%replayWindow/64], 1 << (number % 64)
}

// fresh reports whether a packet is neither a repeat nor too old to tell.
func (a *arrivals) fresh(number uint64) bool {
	if number > a.largest {
		return true
	}
	word, mask := a.bit(number)
	return number > 0 && a.largest-number < replayWindow && *word&mask == 0
}

// record notes a fresh packet, and returns how long ago it was overtaken.
func (a *arrivals) record(now time.Duration, number uint64) (late time.Duration) {
	if number > a.largest {
		for n := number - 1; n > a.largest && number-n < replayWindow; n-- {
			word, mask := a.bit(n)
			*word &^= mask
		}
		if number > a.largest+1 {
			a.addHole(hole{a.largest + 1, number, now})
		}
		a.largest, a.largestAt = number, now
	} else {
		for i := a.holes.len() - 1; i >= 0 && number < a.holes.at(i).end; i-- {
			late = now - a.holes.at(i).noticed
		}
	}
	word, mask := a.bit(number)
	*word |= mask
	a.mention(number)
	return late
}

func (a *arrivals) addHole(h hole) {
	if a.holes.len() == maxHoles {
		a.holes.pop()
	}
	a.holes.push(h)
	a.open = min(a.open+1, maxHoles)
}

// mention makes the next acks reach back to a packet.
func (a *arrivals) mention(number uint64) {
	if a.lowest[0] == 0 || number < a.lowest[0] {
		a.lowest[0] = number
	}
	a.rides = 2
}

// tolerate widens the wait for reordered packets, which narrows again with time.
func (a *arrivals) tolerate(now, late, rtt time.Duration) {
	if now >= a.relaxAt {
		a.reorder, a.relaxAt = max(a.reorder-a.reorder/16, minReorder), now+time.Second/2
	}
	a.reorder = min(max(a.reorder, late+late/8), rtt/2+time.Millisecond)
}

// owe notes a packet with data, whose ack is due by a time.
func (a *arrivals) owe(now, by time.Duration) {
	if a.waiting++; a.waiting >= ackEvery {
		by = now
	}
	a.ackAt = min(a.ackAt, by)
}

// settle gives up on holes that are too old, and returns when it may next do so.
func (a *arrivals) settle(now time.Duration) (next time.Duration) {
	for ; a.open > 0; a.open-- {
		h := a.holes.at(a.holes.len() - a.open)
		first := max(h.first, a.largest-min(a.largest, maxAckBits))
		for first < h.end && !a.fresh(first) {
			first++
		}
		if first >= h.end {
			continue
		}
		if at := h.noticed + a.reorder; at > now {
			return at
		}
		a.mention(first)
		a.ackAt = now
	}
	return never
}

func (a *arrivals) appendAck(b []byte, now time.Duration) []byte {
	settled, bits := a.largest, uint64(minAckBits)
	if a.open > 0 {
		settled = a.holes.at(a.holes.len() - a.open).first
	}
	for _, low := range a.lowest {
		if low != 0 {
			bits = max(bits, a.largest-low+1)
		}
	}
	size := (min(bits, maxAckBits, a.largest) + 7) / 8
	b = wire.AppendUint(wire.AppendUint(b, a.largest), uint64((now-a.largestAt)/time.Microsecond))
	arrived := stampOf(a.largestAt - a.waited)
	b = append(b, byte(min(a.waited/time.Millisecond, 255)), byte(arrived), byte(arrived>>8))
	b = wire.AppendUint(append(wire.AppendUint(b, a.largest-settled), a.gaps), size)
	for i := range size {
		var octet byte
		for j := range uint64(8) {
			if word, mask := a.bit(a.largest - 8*i - j); *word&mask != 0 {
				octet |= 1 << j
			}
		}
		b = append(b, octet)
	}
	if a.lowest[0] != 0 {
		copy(a.lowest[1:], a.lowest[:])
		a.lowest[0] = 0
	}
	a.ackAt, a.waiting, a.rides = never, 0, max(a.rides-1, 0)
	return b
}
