// Package fresh keeps one promise: a read reflects every write that was saved over
// MaxAge before it, or is refused. It compares no clocks.
//
// Ten times a second the standby confirms that the epoch is still unsealed, and the
// host sends a Proof down the tree: at that moment the island had these records. A
// Relay restates the moment on each child's own clock, erring early. Every node,
// keeper or cache, gathers proofs, openings and the members' Accounts in a Barrier, which
// says how fresh any copy is. A Lease holds that verdict on the node's own copy, for other goroutines.
//
// Only a real split excuses anything: one that has kept nodes out of the view for
// MaxAge while this node ran. It does so in two ways.
//
//   - Records that no node in view holds are waived, until one does again.
//   - Records that the other side saved meanwhile are exempt, until they have come. No write or election
//     waits for them. A read may miss them only while their merge can be expected to finish.
//     After that, a Gate bars the keys that they have changed.
package fresh

import (
	"math"
	"time"

	"atoll/internal/data/timers"
)

const (
	// MaxAge is the promise: no read is staler than this.
	MaxAge = timers.MaxAge
	// driftMargin covers boot clocks that run up to 1% apart.
	driftMargin = 70 * time.Millisecond

	// splitAfter is MaxAge on the fastest of those clocks.
	splitAfter = MaxAge + MaxAge/100

	never, forever = math.MinInt64, math.MaxInt64
)

// current reports whether a copy that has all that was saved before asOf may serve a read.
func current(now, asOf time.Duration) bool { return asOf > now-(MaxAge-driftMargin) }
