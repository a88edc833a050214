package cache

import (
	"math"
	"sync/atomic"
	"time"

	"atoll/internal/data/wire"
	"atoll/internal/island/fresh"
	"atoll/internal/island/order"
)

// allowanceUnit keeps an allowance to about two bytes, since every message of results has one.
const allowanceUnit = 64

// An allowance is the source's for this node, as it is on a link: its units, and then a bit for an overload.
type allowance struct {
	packed atomic.Uint64
	toldAt time.Duration
}

// Allowance may be called from any goroutine.
func (f *Front) Allowance() order.Allowance {
	packed := f.allowance.packed.Load()
	return order.Allowance{Bytes: int(min(packed>>1, math.MaxInt32/allowanceUnit)) * allowanceUnit, Overloaded: packed&1 != 0}
}

func (a *allowance) append(b []byte) []byte { return wire.AppendUint(b, a.packed.Load()) }

// takeAllowance takes one that a keeper has sent, if that is the source.
func (f *Front) takeAllowance(now time.Duration, from *keeper, packed uint64) {
	if from == f.keeper {
		f.allowance.packed.Store(packed)
		f.allowance.toldAt = now
	}
}

// stepAllowance goes by the node's own requester, which knows at least the way to the host, unless a keeper has lately said more.
func (f *Front) stepAllowance(now time.Duration) {
	if f.Remote() && (f.sent.len() > 0 || now < f.allowance.toldAt+fresh.MaxAge) {
		return
	}
	own := f.Requester.Allowance(now)
	packed := uint64(own.Bytes/allowanceUnit) << 1
	if own.Overloaded {
		packed |= 1
	}
	f.allowance.packed.Store(packed)
}
