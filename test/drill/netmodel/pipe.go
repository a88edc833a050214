package netmodel

import (
	"cmp"
	"math/rand/v2"
	"time"

	"atoll/test/drill/scenario"
)

const (
	headerBytes = 20 + 8 // IPv4 and UDP
	queueLimit  = 100 * time.Millisecond
)

// Fate is what a medium does with a packet.
type Fate uint8

// The fates. NoPath and Overrun are for callers to give.
const (
	Passed Fate = iota
	Lost
	QueueFull
	TooBig
	NoPath
	Overrun
	Fates // how many there are
)

// pipe models a LAN, or one direction of a link. It is pure: the same seed
// and calls give the same results.
type pipe struct {
	medium    scenario.Medium
	random    *rand.Rand
	busyUntil time.Duration // when the last packet in the queue has left
	usedAt    time.Duration
	losing    bool // the previous packet was lost
	meter     meter
}

func newPipe(medium scenario.Medium, seed, stream uint64) pipe {
	return pipe{medium: medium, random: rand.New(rand.NewPCG(seed, stream))}
}

// enqueue uses capacity for a UDP payload of size bytes, and says how long it
// takes until its last bit has left.
func (p *pipe) enqueue(now time.Duration, size int) (time.Duration, Fate) {
	size += headerBytes
	if crowd := p.medium.Crowd; crowd > 0 && now > p.usedAt {
		p.busyUntil = max(p.busyUntil, min(max(p.busyUntil, p.usedAt)+2*(now-p.usedAt), now+crowd))
	}
	p.usedAt = max(p.usedAt, now)
	switch {
	case p.medium.MTU > 0 && size > p.medium.MTU:
		return 0, TooBig
	case p.busyUntil-now >= cmp.Or(p.medium.Queue, queueLimit):
		return 0, QueueFull
	}
	p.busyUntil = max(p.busyUntil, now) + time.Duration(float64(size)*8e3/p.medium.Mbit)
	p.meter.add(p.busyUntil, size)
	return p.busyUntil - now, Passed
}

// travel draws the one-way delay of a packet that has left the queue, or loses it.
func (p *pipe) travel() (time.Duration, Fate) {
	if p.losing = p.random.Float64() < p.lossChance(); p.losing {
		return 0, Lost
	}
	return (p.medium.RTT + time.Duration(p.random.Int64N(int64(p.medium.Jitter)+1))) / 2, Passed
}

// lossChance follows a two-state (Gilbert) chain whose share of losses is Loss
// and whose runs of losses have a mean length of Burst.
func (p *pipe) lossChance() float64 {
	loss := p.medium.Loss
	if p.medium.Burst == 0 || loss == 0 || loss == 1 {
		return loss
	}
	odds := loss / (1 - loss)
	burst := max(p.medium.Burst, odds) // shorter runs cannot add up to that share
	if p.losing {
		return 1 - 1/burst
	}
	return odds / burst
}

const meterSlots = 10

// meter finds the busiest second, to a tenth of a second.
type meter struct {
	slots          [meterSlots]uint64
	newest         int64 // the latest slot's number
	second, peak   uint64
	recent         uint64 // the peak since it was last taken
	total, packets uint64
}

// add counts bytes at a time that is no earlier than the last.
func (m *meter) add(at time.Duration, bytes int) {
	slot := int64(at / (time.Second / meterSlots))
	for n := max(m.newest, slot-meterSlots) + 1; n <= slot; n++ {
		m.second -= m.slots[n%meterSlots]
		m.slots[n%meterSlots] = 0
	}
	m.newest = slot
	m.slots[slot%meterSlots] += uint64(bytes)
	m.second += uint64(bytes)
	m.total += uint64(bytes)
	m.packets++
	m.peak, m.recent = max(m.peak, m.second), max(m.recent, m.second)
}
