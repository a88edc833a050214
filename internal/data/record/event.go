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
	FieldSet
	FieldRemoved
	FieldIncremented
	MemberAdded
	MemberRemoved
	ScoreSet
	ScoreRemoved
	ScoreIncremented
	EntryAdded
	EntryRemoved
	StreamTended // by the host, after a merge. Apps get no notice of this or the next
	GroupUsed    // which gives no reader anything new
	StreamTrimmed
	GroupAdded
	GroupMoved
	GroupRemoved
	ConsumerAdded
	ConsumerRemoved
	RightPushed
	ItemRemoved
	LeftPushed
	ItemInserted
	ItemSet
	LeftPopped // these three remove items too
	RightPopped
	ListTrimmed
	Events // their number
)

// firstEvents has the event that adds to each type. Those that remove and increment follow it.
var firstEvents = [Types]Event{WasSet, FieldSet, MemberAdded, ScoreSet, EntryAdded, RightPushed}

// In is the event of a collection in which a row has had e.
func (e Event) In(t Type) Event { return firstEvents[t] + e }

// Type is the reverse of In.
func (e Event) Type() (t Type) {
	for t+1 < Types && e >= firstEvents[t+1] {
		t++
	}
	return t
}

// Removes reports whether e leaves its key with no value.
func (e Event) Removes() bool { return e == WasDeleted || e == WasExpired }

// SetTimed reports whether the write that gave s its value also gave it a deadline, which is a second event.
func (s State) SetTimed() bool {
	if s.showsHead() {
		return s.headView().timed
	}
	winner := s.winner()
	return winner.exists() && winner.life.did(wroteTimed)
}

// EmptiedBy is the event that comes before that of s, if its write has removed a collection's last member.
func (s State) EmptiedBy() (_ Event, ok bool) {
	if !s.showsHead() {
		return 0, false
	}
	by := s.headView().emptiedBy
	return by, by != WasSet
}

// Event tells how s came by its value.
func (s State) Event() Event {
	if s.showsHead() {
		return s.headView().event
	}
	switch winner := s.winner(); {
	case winner.life.isMarked(), winner.life.did(expired):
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

// Trims reports whether e takes a part of a stream away.
func (e Event) Trims() bool {
	return e == EntryRemoved || e == StreamTrimmed || e == GroupRemoved || e == ConsumerRemoved
}

// adds reports whether e is sure to leave a member.
func (e Event) adds() bool { return e >= FieldSet && e != WasDeleted.In(e.Type()) && e < LeftPopped }
