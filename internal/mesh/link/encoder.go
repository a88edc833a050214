package link

import (
	"math"
	"time"

	"atoll/internal/data/wire"
)

// Forward error correction. The live stream frames of one packet are a symbol.
// A repair is a random sum of the symbols still in flight, so any n repairs
// rebuild any n lost symbols among them, without a round trip. With one symbol
// in flight, a repair is simply a second copy.
const (
	repairWindow = 128
	// A repair takes processor time for each symbol in it, so a busy node's are shorter:
	// its symbols' bytes a second, times their window, stay under repairWork.
	repairWork, leastWindow = 1 << 30, 16
	workPeriod              = 100 * time.Millisecond
	// repairEvery is the most symbols between repairs, if the budget allows.
	repairEvery = 3
	// Below cleanLoss a link sends no repairs.
	cleanLoss = 0.002
	// Below shortPath a resend is nearly as quick as a repair, which then never
	// gets a packet of its own: it rides only with symbols under smallSymbol.
	shortPath   = 6 * time.Millisecond
	smallSymbol = 400
	// slowPass is more than a packet waits in a node that has processor time to spare.
	slowPass = 25 * time.Millisecond
	// shortWindow is the most symbols in such a repair. More mean a busy link, whose losses soon show as holes.
	shortWindow = 4
	// repairAllowance, in bytes a second at 2% loss, lets light traffic have several repairs for each symbol.
	repairAllowance = 48 << 10
	repairSavings   = 8 * MaxPacket
	// sparingAllowance is a copy of each proof.
	sparingAllowance = 400
	// repairHeader bounds a repair frame, apart from its sum.
	repairHeader = 1 + 7 + 1 + 2
)

// An encoder keeps the symbols in flight, and decides when a repair is worth sending.
type encoder struct {
	symbols    [repairWindow][]byte
	settled    [repairWindow]bool
	first, end uint64 // the window; symbols are numbered from 1

	budget   float64 // bytes
	filledAt time.Duration
	fresh    int           // symbols since the last repair
	owed     int           // repairs that the newest symbol should still get
	repairAt time.Duration // when the next of those is due
	newestAt time.Duration
}

// A workMeter counts the symbols of all a node's long paths.
type workMeter struct {
	since time.Duration
	bytes int
	cut   uint64 // how much shorter than repairWindow a window must be
}

func (m *workMeter) add(now time.Duration, bytes int) {
	if m.bytes += bytes; now-m.since >= workPeriod {
		afford := repairWork * (now - m.since).Seconds() / float64(max(m.bytes, 1))
		*m = workMeter{since: now, cut: repairWindow - uint64(min(max(afford, leastWindow), repairWindow))}
	}
}

func (m *workMeter) window() uint64 { return repairWindow - m.cut }

// add puts a symbol in the window and returns its number.
func (c *encoder) add(symbol []byte, window uint64) uint64 {
	slot := c.end % repairWindow
	c.symbols[slot], c.settled[slot] = append(c.symbols[slot][:0], symbol...), false
	c.end++
	c.first = max(c.first, c.end-min(c.end, window))
	return c.end - 1
}

// forget notes that a symbol has arrived, or is being resent.
func (c *encoder) forget(symbol uint64) {
	if symbol >= c.first {
		c.settled[symbol%repairWindow] = true
	}
	for c.first < c.end && c.settled[c.first%repairWindow] {
		c.first++
	}
}

// size is the length of a repair of the window: 0 if that is empty.
func (c *encoder) size() (size int) {
	for n := c.first; n < c.end; n++ {
		size = max(size, len(c.symbols[n%repairWindow]))
	}
	return size
}

// appendRepair appends a repair for the packet with this number. b must have room.
func (c *encoder) appendRepair(b []byte, packet uint64) []byte {
	var terms [repairWindow]term
	for n := c.first; n < c.end; n++ {
		terms[n-c.first] = term{factorOf(packet, n), c.symbols[n%repairWindow]}
	}
	size, count := c.size(), c.end-c.first
	b = wire.AppendUint(append(wire.AppendUint(append(b, frameRepair), c.first), byte(count)), uint64(size))
	combine(b[len(b):len(b)+size], terms[:count])
	return b[:len(b)+size]
}

// redundant reports whether the link should spend bytes to save time: it loses
// packets, and has room to spare. On a long path a few repairs take less time than resends even with no room.
func (l *link) redundant() bool { return l.loss.rate() > cleanLoss && (l.resendsLate() || l.hasRoom()) }

// resendsLate reports that a resend would hold a stream up for long, or in most round trips.
func (l *link) resendsLate() bool {
	trip := l.rtt.least()
	return trip+max(l.control.last.queue, l.control.last.back) > longPath || trip > liveQueue && l.control.live.rate*trip.Seconds()*l.loss.rate() > MaxPacket/2 || l.slowLoops()
}

// slowLoops reports that the two nodes' passes would do so, however short the path. A peer that only rests between its passes does not count.
func (l *link) slowLoops() bool {
	c := &l.control
	return c.inNode+c.inPeer/2 > slowPass && c.usual*(c.inNode+2*c.inPeer).Seconds()*l.loss.rate() > MaxPacket/2
}

// resendsSoon reports that a resend is nearly as quick as a repair.
func (l *link) resendsSoon() bool { return l.rtt.short() && !l.slowLoops() }

func (l *link) hasRoom() bool {
	return !l.control.nearlyFull(l.e.now) && (!l.watch.spares() || l.rtt.smooth > longPath) && !l.crowded()
}

// crowded reports whether live data is waiting for capacity. On a long path, a
// short wait still costs less than a resend would.
func (l *link) crowded() bool {
	waiting := 0
	for class := range Backlog {
		waiting += l.out[class].unsent() + l.out[class].lost.len()*MaxPacket
	}
	return float64(waiting) > l.control.live.rate*max(0.02, l.rtt.least().Seconds()/16)
}

// protect makes a packet's live frames a symbol, if repairs may follow. It returns 0 if not.
func (l *link) protect(now time.Duration, frames []byte) (symbol uint64) {
	if !l.redundant() || l.resendsSoon() && len(frames) > smallSymbol {
		return 0
	}
	c, loss := &l.encoder, l.loss.rate()
	share := min(0.08+8*loss, 0.3)
	if len(frames) < maxSymbol/2 && !l.rtt.short() && now-c.newestAt < 2*maxGather {
		share *= 3 // gathered messages make uneven symbols, and a repair is as long as the longest
	}
	if l.watch.spares() {
		share = 0
	} else if l.resendsLate() && !l.hasRoom() {
		share = min(0.06+2*loss, 0.2)
	}
	c.budget += share * float64(len(frames))
	if c.owed == 0 || c.first == c.end || c.repairAt < now {
		c.repairAt = now + l.repairGap()
	}
	// Enough repairs that a burst outlasts them about three times in a thousand.
	c.owed = int(min(max(math.Ceil(math.Log(0.003/loss)/math.Log(l.loss.persistence())), 1), 5))
	if l.watch.spares() {
		c.owed = 1
	}
	c.fresh, c.newestAt = c.fresh+1, now
	if !l.resendsSoon() {
		l.e.work.add(now, len(frames))
	}
	return c.add(frames, l.e.work.window())
}

func (l *link) repairGap() time.Duration {
	return min(max(l.rtt.smooth/10, 2*time.Millisecond), 15*time.Millisecond)
}

// refillRepairs adds the allowance for the time gone by, and returns it in bytes a second.
func (l *link) refillRepairs(now time.Duration) float64 {
	c, allowance := &l.encoder, repairAllowance*min(l.loss.rate()/0.02, 1)
	savings := float64(repairSavings)
	if l.watch.spares() {
		allowance, savings = sparingAllowance, sparingAllowance
	} else if l.resendsLate() && !l.hasRoom() || l.watch.far && now-max(l.out[Write].pushedAt, l.out[Feed].pushedAt) > time.Second { // several links that carry only adverts share the path
		allowance /= 8
	}
	c.budget, c.filledAt = min(c.budget+allowance*(now-c.filledAt).Seconds(), savings), now
	return allowance
}

// repairDue is when a repair should go in a packet of its own.
func (l *link) repairDue(now time.Duration) time.Duration {
	c := &l.encoder
	if c.first == c.end || c.owed == 0 || l.resendsSoon() || !l.redundant() {
		return never
	}
	at := c.repairAt
	if c.fresh >= repairEvery {
		at = now
	}
	if allowance := l.refillRepairs(now); c.budget < 0 {
		at = max(at, now+seconds(-c.budget/allowance)+paceQuantum)
	}
	if max(at, now) > c.newestAt+l.rtt.smooth*3/4 { // the ack is nearly here
		return never
	}
	return at
}

// repairRides reports whether a repair should share a packet that has this much room left.
func (l *link) repairRides(now time.Duration, room int) bool {
	c := &l.encoder
	if c.first == c.end || c.owed == 0 || c.end-c.first > shortWindow && l.rtt.short() || c.size()+repairHeader > room {
		return false
	}
	l.refillRepairs(now)
	return c.budget > repairSavings/2 && l.redundant()
}

func (l *link) appendRepair(b []byte, now time.Duration) []byte {
	c := &l.encoder
	c.budget -= float64(c.size() + repairHeader)
	c.fresh, c.owed, c.repairAt = 0, c.owed-1, now+l.repairGap()
	return c.appendRepair(b, l.flight.next())
}
