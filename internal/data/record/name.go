package record

import (
	"time"

	"atoll/internal/data/wire"
)

// A Name tells one request from all others, on its whole way from the app's node to the log.
type Name struct {
	Sender uint64 // one process, for one period of the mesh clock; never 0
	Number uint64
}

// None reports whether n is the zero Name.
func (n Name) None() bool { return n.Sender == 0 }

// Append appends the encoding of n.
func (n Name) Append(b []byte) []byte {
	return wire.AppendUint(wire.AppendFixed(b, n.Sender), n.Number)
}

// ReadName reads what Name.Append wrote.
func ReadName(r *wire.Reader) Name {
	n := Name{r.Fixed(), r.Uint()}
	if n.None() {
		r.Fail()
	}
	return n
}

// A sender's top bits are the hour of the mesh clock in which it was in use, so a
// Name tells whether its receipt would still be kept. They are 0 if that is not known.
const (
	hourShift = 48
	hourMs    = 3_600_000
	hours     = 1<<(64-hourShift) - 1

	// ReceiptLife is how long receipts are kept. That is a good hour more than
	// Recent needs, for clocks that differ.
	ReceiptLife = 4 * time.Hour
)

// HourOf is the hour that a sender has at a mesh time. It is never 0.
func HourOf(meshTime int64) uint64 { return uint64(meshTime/hourMs)%hours + 1 }

// NewSender makes a sender from an hour, or 0, and random bits.
func NewSender(hour, random uint64) uint64 { return hour<<hourShift | max(random>>(64-hourShift), 1) }

// Hour is that of n's sender.
func (n Name) Hour() uint64 { return n.Sender >> hourShift }

// HourNear is n's hour on a count that does not wrap: the one nearest to a mesh time. It is never 0.
func (n Name) HourNear(meshTime int64) uint64 {
	ahead := (n.Hour() + hours + hours/2 - HourOf(meshTime)) % hours
	return uint64(meshTime/hourMs) + ahead + 1
}

// Recent reports whether a receipt for n would still be kept. That is so for 2 to 3 hours.
func (n Name) Recent(meshTime int64) bool {
	return n.Hour() != 0 && (HourOf(meshTime)+hours+1-n.Hour())%hours <= 3 // the next hour too, for a clock that is ahead
}
