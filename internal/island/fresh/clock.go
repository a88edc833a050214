package fresh

import (
	"math"
	"slices"
	"time"

	"atoll/internal/data/wire"
)

// A Clock is the mesh's time, in Unix milliseconds. The boot clock advances it
// and hosts hand it on, so a wall clock does not decide which of two concurrent
// writes wins. Wall clocks are asked only how long an island was off, when none
// of its nodes has a running clock or a machine that stayed up; see settle.go.
type Clock struct {
	reading Reading // at boot time zero
	running bool    // false until the node has met a host; reading then lacks the time that it was off
	guess   int64   // of that time, by this node alone
	// spare, at boot time zero, is a running clock that the node's host has yet to weigh or take:
	// that of its last run in this boot, or one that it gave up for its host's worse one.
	spare Reading

	// way is about how far the clock trails its host's, and lead how far it is known to be ahead of that host's readings.
	way, lead int64

	wall      func() time.Time
	wallError int64 // the wall clock less the mesh clock, when that last ran
}

// A Reading is a clock's time, and how far to trust it. Clocks that differ in
// more than Time have been set apart from each other.
type Reading struct {
	Time int64 // 0 if the node has never had a running clock
	// Since is Time less the span that boot clocks have measured, where each guess forfeits guessCost.
	Since int64
	// Guesses counts how often the clock was set with no running one to copy.
	// Blind counts those at which no wall clock could be believed, so that it lost time.
	Guesses, Blind uint64
	// Past names the settings that this one went on from, the latest first. 0 is an unknown one.
	Past [pastKept]uint16
	// Corrected is the sum of the steps of its corrections. Deadlines leave those out, so a correction ends no value and prolongs none.
	Corrected int64
	SetBack   SetBack
}

// A SetBack is the backward steps of corrections. Stamps leave those out, or versions would fall and later writes lose.
type SetBack struct {
	By   int64 // their sum
	From int64 // the stamp at the last
}

// TimeOf is the time that users see for a stamp.
func (s SetBack) TimeOf(stamp int64) int64 {
	if stamp < s.From {
		return stamp
	}
	return stamp - s.By
}

const pastKept = 16

// hasCorrected is added to Blind in an encoding that ends with Corrected and SetBack. Disk format 5 had none.
const hasCorrected = 1 << 32

// Append appends the encoding of r.
func (r Reading) Append(b []byte) []byte {
	corrected := r.Corrected != 0 || r.SetBack.By != 0
	if corrected {
		r.Blind += hasCorrected
	}
	b = wire.AppendUint(wire.AppendUint(wire.AppendInt(wire.AppendInt(b, r.Time), r.Since), r.Guesses), r.Blind)
	for _, setting := range r.Past[:min(r.Guesses, pastKept)] {
		b = wire.AppendUint(b, uint64(setting))
	}
	if corrected {
		b = wire.AppendInt(wire.AppendInt(wire.AppendInt(b, r.Corrected), r.SetBack.By), r.SetBack.From)
	}
	return b
}

// ReadReading is the reverse of Append.
func ReadReading(r *wire.Reader) Reading {
	reading := ReadWithoutPast(r)
	for i := range min(reading.Guesses, pastKept) {
		reading.Past[i] = uint16(r.Uint())
	}
	if reading.Blind >= hasCorrected {
		reading.Blind, reading.Corrected = reading.Blind-hasCorrected, r.Int()
		reading.SetBack = SetBack{r.Int(), r.Int()}
	}
	return reading
}

// ReadWithoutPast reads a Reading as release 0.2.0 saved it.
func ReadWithoutPast(r *wire.Reader) Reading {
	return Reading{Time: r.Int(), Since: r.Int(), Guesses: r.Uint(), Blind: r.Uint()}
}

// SameClock reports whether two readings come from one setting of the clock.
func (r Reading) SameClock(other Reading) bool {
	return r.Since == other.Since && r.Guesses == other.Guesses
}

func (r Reading) measured() int64 { return r.Time - r.Since }

// ran is measured with no forfeits.
func (r Reading) ran() int64 { return r.measured() + int64(r.Guesses)*guessCost }

// Setting names the setting of the clock that r comes from. It is never 0.
func (r Reading) Setting() uint16 { return uint16(uint64(r.Since)%math.MaxUint16) + 1 }

// setAnew is the clock that goes on from r.
func (r Reading) setAnew(time, since int64) Reading {
	next := Reading{Time: time, Since: since, Guesses: r.Guesses + 1, Blind: r.Blind, Past: [pastKept]uint16{r.Setting()}, Corrected: r.Corrected, SetBack: r.SetBack}
	copy(next.Past[1:], r.Past[:])
	return next
}

// mayComeFrom reports whether r went on from the setting that other still has, or has forgotten whether it did.
func (r Reading) mayComeFrom(other Reading) bool {
	back := r.Guesses - other.Guesses - 1
	return r.Guesses > other.Guesses && (back >= pastKept || r.Past[back] == 0 || r.Past[back] == other.Setting())
}

// LeadOver is how far the deadlines of r are ahead of a clock that has replaced it, in milliseconds. It is 0 unless r was a guess
// that the other did not go on from. So a wrong guess never moves the deadlines from before it.
func (r Reading) LeadOver(next Reading) int64 {
	lead := r.Time - r.Corrected - (next.Time - next.Corrected)
	if lead <= inStep || !r.wasDroppedFor(next) {
		return 0
	}
	return lead
}

func (r Reading) wasDroppedFor(next Reading) bool {
	return r.Guesses > 0 && !r.SameClock(next) && !next.mayComeFrom(r)
}

// StampsOver is LeadOver for stamps, and is negative for a guess that was behind. That may have begun
// up to SaveEvery before the last stamps of its keys, which later writes inherit. So that much is left out.
func (r Reading) StampsOver(next Reading) int64 {
	lead := r.Time - next.Time
	if lead < 0 {
		lead = min(lead+SaveEvery.Milliseconds(), 0)
	}
	if max(lead, -lead) <= inStep || !r.wasDroppedFor(next) || r.Corrected != next.Corrected || r.SetBack != next.SetBack {
		return 0
	}
	return lead
}

// Leads is LeadOver by setting, for r and for those of some earlier readings that it went on from. It has no zeros.
// The guesses since may have made all of the error that they added to the time, so that much is left out. No deadline then comes early.
func (r Reading) Leads(next Reading, earlier []Reading) map[uint16]int64 {
	leads := map[uint16]int64{}
	for _, e := range append([]Reading{r}, earlier...) {
		back := r.Guesses - e.Guesses - 1
		if e.SameClock(r) || back < pastKept && r.Past[back] == e.Setting() && e.Corrected == r.Corrected {
			e.Time += r.ran() - e.ran()
			if lead := e.LeadOver(next); lead > 0 {
				leads[e.Setting()] = lead
			}
		}
	}
	return leads
}

// AddTo gives a list with one reading of each of the last settings, once r is among them. It does not change the old list.
func (r Reading) AddTo(settings []Reading) []Reading {
	if r.Guesses == 0 || slices.ContainsFunc(settings, r.SameClock) {
		return settings
	}
	return append([]Reading{r}, settings[:min(len(settings), pastKept)]...)
}

// after is the reading so much later. One that was never set stays so.
func (r Reading) after(span time.Duration) Reading {
	if r != (Reading{}) {
		r.Time += span.Milliseconds()
	}
	return r
}

// SaveEvery is how often a node saves its clock at least.
const SaveEvery = time.Minute

// Saved is what a node keeps of its clock across restarts.
type Saved struct {
	Reading
	WallError int64
	// Boot names the machine's boot in which it was read, if that is known, and At is the boot clock then.
	Boot string
	At   time.Duration
}

// Append appends the encoding of s.
func (s Saved) Append(b []byte) []byte {
	return wire.AppendInt(wire.AppendBytes(wire.AppendInt(s.Reading.Append(b), s.WallError), s.Boot), int64(s.At))
}

// ReadSaved is the reverse of Append.
func ReadSaved(r *wire.Reader) Saved {
	return Saved{ReadReading(r), r.Int(), r.Text(), time.Duration(r.Int())}
}

// Resume takes a clock that was saved in this boot of the machine for one that has kept running.
func (c *Clock) Resume(now time.Duration, saved Saved, boot string) {
	if boot != "" && boot == saved.Boot && now >= saved.At {
		c.spare = saved.after(-saved.At)
		c.guess = c.spare.Time - c.reading.Time
	}
}

// Resumed is that clock at boot time zero, if Resume took it. It is not for use once the node has met a host.
func (c *Clock) Resumed() (_ Reading, ok bool) { return c.spare, c.spare != Reading{} }

// NewClock goes on from what a node saved, until it meets a running clock.
func NewClock(now time.Duration, saved Saved, wall func() time.Time) *Clock {
	c := &Clock{reading: saved.Reading, wall: wall, wallError: saved.WallError}
	if saved.Time != 0 {
		c.reading.Time -= now.Milliseconds()
	}
	c.guess = restart([]Offer{c.Offer(now)}).Time - c.time(now)
	return c
}

// Now is the mesh time, as stamps have it.
func (c *Clock) Now(now time.Duration) int64 { return c.time(now) + c.reading.SetBack.By }

func (c *Clock) time(now time.Duration) int64 { return c.reading.Time + now.Milliseconds() + c.guess }

// Running reports whether the clock is more than this node's own guess.
func (c *Clock) Running() bool { return c.running }

// Read is Now with its history, and without this node's own guess.
func (c *Clock) Read(now time.Duration) Reading { return c.reading.after(now) }

// Way is about how many milliseconds the clock trails that of its last host, whose readings took so long to come.
// The order of writes relies on a clock that is never ahead of the host's, so Now leaves this out. A new host adds it.
func (c *Clock) Way() int64 { return max(0, c.way-c.lead) }

// NoteWay takes the time that the host's readings need to come.
func (c *Clock) NoteWay(way time.Duration) { c.way = way.Milliseconds() }

// Estimate is Read at the last host.
func (c *Clock) Estimate(now time.Duration) Reading {
	return c.Read(now).after(time.Duration(c.Way()) * time.Millisecond)
}

// NewHost comes before the first reading that is followed in an epoch. A clock that was nearer to the last host keeps its lead for a while.
func (c *Clock) NewHost() { c.way, c.lead = 0, math.MaxInt64 }

// best is the best running clock that the node has, if it has any. Otherwise it is Estimate.
func (c *Clock) best(now time.Duration) (r Reading, running bool) {
	if c.spare != (Reading{}) {
		return c.spare.after(now), true
	}
	return c.Estimate(now), c.running
}

// WallError is how far the wall clock is ahead of the mesh clock, in milliseconds.
func (c *Clock) WallError(now time.Duration) int64 { return c.wall().UnixMilli() - c.time(now) }

func (c *Clock) set(now time.Duration, r Reading) {
	r.Time -= now.Milliseconds()
	c.reading, c.running, c.guess, c.spare = r, true, 0, Reading{}
}

// Follow takes the host's reading, since an island has one clock. If this node's
// was the better one, it is returned, for the host to Consider: each time, until the host has taken it.
func (c *Clock) Follow(now time.Duration, host Reading) (own Reading, better bool) {
	sent := host.Time
	if followed := c.Read(now); c.running && followed.SameClock(host) {
		// A reading that looks early was most likely delayed, so it pulls this clock back only by enough to cancel drift.
		host.Time = max(host.Time, followed.Time-1)
	}
	own, running := c.best(now)
	c.set(now, host)
	c.lead = min(c.lead, host.Time-sent)
	if better = running && own.outweighs(host); better {
		c.spare = own.after(-now)
	}
	return own, better
}

// Consider takes a member's reading if it is the better one.
func (c *Clock) Consider(now time.Duration, r Reading) {
	if own := c.Read(now); c.running && r.outweighs(own) {
		c.set(now, choose(own, r, nil))
	}
}

// Corrected is the clock moved by some milliseconds, as one that all others must yield to. A host takes it by Consider.
func (c *Clock) Corrected(now time.Duration, by int64) Reading {
	r := c.Read(now)
	if r.Corrected += by; by < 0 {
		r.SetBack = SetBack{r.SetBack.By - by, c.Now(now)}
	}
	return r.setAnew(r.Time+by, r.Since+by-guessCost)
}
