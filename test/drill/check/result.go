package check

import (
	"fmt"
	"time"
)

// Promise names one check.
type Promise string

// The checks, in the order in which a Result lists them.
const (
	WellFormed     Promise = "record"            // the record itself follows this package's rules
	NoPhantom      Promise = "no-phantom"        // no refused write, and no value from nowhere
	NoLoss         Promise = "no-lost-write"     // saved writes and deletes last
	CountOnce      Promise = "count-once"        // counters end at the sum of their increments
	OneOrder       Promise = "one-order"         // one order of writes per key in a settled island
	OneHost        Promise = "one-host"          // per epoch, and per settled island
	SessionForward Promise = "session-forward"   // read your writes; never backwards
	Fresh          Promise = "fresh-reads"       // at most 2 s stale; merges visible in 30 s
	LoneRefuses    Promise = "lone-node-refuses" // a node alone serves nothing
	ShortOutage    Promise = "short-outage"      // no write waits over 5 s
	Identical      Promise = "identical"         // all nodes agree within 30 s of quiet
)

// Violation is one broken promise.
type Violation struct {
	Promise Promise       `json:"promise"`
	Key     string        `json:"key,omitempty"`
	At      time.Duration `json:"at_ns"`
	Detail  string        `json:"detail"` // names the nodes, times and operations
}

func (v Violation) String() string {
	if v.Key == "" {
		return fmt.Sprintf("%s: %s", v.Promise, v.Detail)
	}
	return fmt.Sprintf("%s: key %s: %s", v.Promise, v.Key, v.Detail)
}

// Tally says how much one check saw.
type Tally struct {
	Promise Promise `json:"promise"`
	// Constrained counts the answers for which this check ruled out some other
	// answer. A pass with few of them means little.
	Constrained int64 `json:"constrained"`
	Broken      int64 `json:"broken"` // all violations, listed or not
}

// Result is the verdict on a run. The same Run always gives the same Result.
type Result struct {
	Operations int64       `json:"operations"`
	Violations []Violation `json:"violations"` // the earliest few of each promise
	Tallies    []Tally     `json:"tallies"`    // one for each promise
	// Keeperless gives, by node, the spans in which its island had no keeper.
	Keeperless [][]Span `json:"-"`
}

// OK reports whether every promise held.
func (r Result) OK() bool { return len(r.Violations) == 0 }

// Tally returns the counts for one promise.
func (r Result) Tally(p Promise) Tally {
	for _, t := range r.Tallies {
		if t.Promise == p {
			return t
		}
	}
	return Tally{Promise: p}
}
