package check

import "time"

// AllowSkew makes a run sound whose sessions and dumps were timed by clocks up
// to skew away from the faults' clock. Call it once, before Check.
//
// An operation need only lie somewhere within its span, so each span grows by
// skew at both ends. Two operations are then in order only if all such clocks
// agree that they are. A session keeps its order, which needs no clock.
func (r *Run) AllowSkew(skew time.Duration) {
	for _, s := range r.Sessions {
		for op := range s.All() {
			op.Start, op.End = op.Start-skew, op.End+skew
		}
	}
	for i := range r.Dumps {
		r.Dumps[i].At -= skew
	}
	r.Limits.padding = 2 * skew
}
