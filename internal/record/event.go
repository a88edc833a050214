package record

// An Event is the kind of write that gave a key its value.
type Event uint8

// The events.
const (
	WasSet Event = iota
	WasDeleted
	WasIncremented
)

// Event tells how s came by its value.
func (s State) Event() Event {
	switch winner := s.winner(); {
	case len(winner.tallies) > 0:
		return WasIncremented
	case winner.base.exists:
		return WasSet
	}
	return WasDeleted
}

// Forked reports whether s has concurrent writes. If not, all its conflicts are archived.
func (s State) Forked() bool { return len(s.siblings) > 1 }
