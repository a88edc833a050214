package record

// An Event is the kind of write that gave a key its value.
type Event uint8

// The events.
const (
	WasSet Event = iota
	WasDeleted
	WasIncremented
	WasExpired
	WasTimed // it got a deadline
	WasPersisted
	Events // their number
)

// Removes reports whether e leaves its key with no value.
func (e Event) Removes() bool { return e == WasDeleted || e == WasExpired }

// SetTimed reports whether the write that gave s its value also gave it a deadline, which is a second event.
func (s State) SetTimed() bool { return s.winner().life.did(wroteTimed) }

// Event tells how s came by its value.
func (s State) Event() Event {
	switch winner := s.winner(); {
	case winner.life.did(ended):
		return WasExpired
	case winner.life.did(retimed) && winner.deadline() != 0:
		return WasTimed
	case winner.life.did(retimed):
		return WasPersisted
	case len(winner.tallies) > 0:
		return WasIncremented
	case winner.base.exists:
		return WasSet
	}
	return WasDeleted
}

// Forked reports whether s has concurrent writes. If not, all its conflicts are archived.
func (s State) Forked() bool { return len(s.siblings) > 1 }
