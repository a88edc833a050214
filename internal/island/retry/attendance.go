package retry

import (
	"slices"

	"atoll/internal/data/record"
)

// flight is how long before or after a moment a write can have been on its way, with room for a slow link.
const flight = 10_000 // milliseconds

// Attendance has, for each known node, when it was in this node's island. That tells whether
// a write from some time may still turn up from another. Times are on the mesh clock.
type Attendance struct {
	nodes map[record.Writer]stay
	now   int64
	away  []int64 // the until of each node for which that is not now
}

// A stay is a node's last in the island.
type stay struct {
	since int64 // 0 once it has ended
	until int64 // this node has all that it held then; 0 if that is not known of this run
}

// Take is called about once a second. merged says that this node has all that its island has.
func (a *Attendance) Take(now int64, known []string, inView func(id string) bool, merged bool) {
	nodes := make(map[record.Writer]stay, len(known))
	a.away = a.away[:0]
	for _, id := range known {
		writer := record.WriterOf(id)
		s, here := a.nodes[writer], inView(id)
		if !here {
			s.since = 0
		} else if s.since == 0 || s.since > now {
			s.since = now
		}
		if here && merged {
			s.until = now
		} else {
			s.until = min(s.until, now) // the clock may have been set back
			a.away = append(a.away, s.until)
		}
		nodes[writer] = s
	}
	a.nodes, a.now = nodes, now
}

// Settled is the time before which this node has every write, from any island.
func (a *Attendance) Settled() int64 {
	until := a.now
	for _, t := range a.away {
		until = min(until, t)
	}
	return until - flight
}

// Partings has when each absent node was last here, or 0. It is valid until the next Take.
func (a *Attendance) Partings() []int64 { return a.away }

// Here reports whether a node is in the island.
func (a *Attendance) Here(node record.Writer) bool { return a.nodes[node].since != 0 }

// MayTurnUp reports whether another island may yet bring a write that a node took shortly before a time.
// Nodes that have been away since long before then cannot have it, if that node was here all the while.
func (a *Attendance) MayTurnUp(node record.Writer, before int64) bool {
	if before <= a.Settled() {
		return false
	}
	s := a.nodes[node]
	stayed := s.since != 0 && s.since < before-flight && s.until >= before+flight
	return !stayed || slices.ContainsFunc(a.away, func(until int64) bool { return before-flight < until && until < before+flight })
}
