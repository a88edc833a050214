package record

import (
	"crypto/sha256"
	"time"

	"atoll/internal/data/wire"
)

// A note is a fact about writes, not about a key: that an ID has been used, for
// example. It is logged and merged as a hidden sibling of a reserved key that has
// no state. So it needs no format of its own, and leaves no tombstone when it goes.

const notePrefix = "\xff\x00\xfe\xa7\x01"

// Window is how long the notes of an ID last, at the least.
const Window = 10 * time.Minute

// KeepTime is Window with a margin for the time that a command spends on its way.
const KeepTime = Window + time.Minute

// InWindow is the Delta of an Ask whose app says that the ID was first sent less than Window ago.
const InWindow = 1

const (
	// maxAnswerBytes leaves room for the old value that a Set has returned. It bounds all of a note that is not ranked.
	maxAnswerBytes = MaxValueBytes + 2<<10
	// maxNoteBytes leaves room for the keys that a command has counted, too.
	maxNoteBytes = 1 << 20
)

// Fits reports whether a record can hold n.
func (n Note) Fits() bool {
	size := len(n.Append(nil))
	if size <= maxAnswerBytes {
		return true
	}
	n.Counts = nil
	return n.ranked && size <= maxNoteBytes && len(n.Append(nil)) <= maxAnswerBytes
}

// A Topic is what the notes under a key are about.
type Topic byte

// The topics.
const (
	NoTopic     Topic = 0   // an app's key
	OfRow       Topic = 'm' // no note, but a member of a collection; see row.go
	OfID        Topic = 'i' // an ID that an app chose
	OfName      Topic = 'n' // a request whose outcome was asked for
	OfReceipts  Topic = 'r' // the requests that a batch ran
	OfHorizon   Topic = 'h' // which history has been removed by age
	OfFloor     Topic = 'f' // the mesh's Floor
	OfSurvivors Topic = 's' // which writes in the floor are still siblings; only in a parcel
	OfFreed     Topic = 'g' // when the keys that have been freed were deleted, at the latest
	OfFreedKeys Topic = 'k' // the same, exactly, for the latest of them
	OfTrace     Topic = 't' // what a node has shown beside a key's state; never in a record
	OfAbsences  Topic = 'a' // the mesh's Absences
	OfOverdue   Topic = 'o' // which IDs are past their window; only in a parcel or a checkpoint
	OfTaking    Topic = 'p' // what a connection's last blocked pop has taken
	OfDropped   Topic = 'd' // which notes and receipts a store no longer has
)

// TopicOf is NoTopic for any key that an app may write.
func TopicOf(key []byte) Topic {
	if len(key) <= len(notePrefix) || string(key[:len(notePrefix)]) != notePrefix {
		return NoTopic
	}
	return Topic(key[len(notePrefix)])
}

// Key is the key of a topic that has only one, and starts the keys of the others.
func (t Topic) Key() []byte { return t.AppendKey(make([]byte, 0, 24)) }

// AppendKey appends that.
func (t Topic) AppendKey(b []byte) []byte { return append(append(b, notePrefix...), byte(t)) }

// KeyOfID is where the notes of an app's ID are.
func KeyOfID(id []byte) []byte {
	sum := sha256.Sum256(id)
	return append(OfID.Key(), sum[:16]...)
}

// Key is where the notes of n are.
func (n Name) Key() []byte { return n.Append(OfName.Key()) }

// NameIn is the reverse of Name.Key, or the zero Name.
func NameIn(key []byte) Name {
	if TopicOf(key) != OfName {
		return Name{}
	}
	return ReadName(wire.NewReader(key[len(notePrefix)+1:]))
}

// Holding is the sibling in which the record w carries a note's bytes.
func Holding(w Write, note []byte) Sibling {
	return Sibling{Write: w, base: base{dot: w.Dot, stamp: w.Stamp, value: note, exists: true}}
}

// Held is the reverse of Holding.
func (s *Sibling) Held() []byte { return s.base.value }

// A Fact is what a Note says.
type Fact byte

// The facts.
const (
	Done    Fact = iota + 1 // the command ran
	Doubt                   // an attempt ended uncertain, so it may have run elsewhere
	Asked                   // its outcome was asked for
	Fenced                  // no host that knows this runs it
	Closed                  // and no other host has run it
	Resent                  // a repeat of a blocked pop has been given its answer too
	Undone                  // a try's client has not had that. Once no client has, the ID may run again
	Suspect                 // it is that of a put, whose session may have sent it before
)

// Done is encoded with these bits if Counts follow.
const (
	hasCounts Fact = 0x80
	inList    Fact = 0x40 // see areShort
	isRanked  Fact = 0x20
)

// Any note has this bit if it is OfPop.
const ofPop Fact = 0x10

func (f Fact) counts() bool { return f&^(inList|isRanked|ofPop) == Done|hasCounts }

// Counts reports whether s holds a note with a Count.
func (s *Sibling) Counts() bool { return s.head().counts() }

// PoppedBytes is the size of the note that s holds, if that has the answer of a pop.
func (s *Sibling) PoppedBytes() int {
	if s.head() != Done|ofPop {
		return 0
	}
	return len(s.Held())
}

func (s *Sibling) head() Fact {
	if len(s.Held()) == 0 {
		return 0
	}
	return Fact(s.Held()[0])
}

// A Note is one fact about an ID or a Name.
type Note struct {
	Fact  Fact
	Time  int64 // on the mesh clock
	Write       // its record; not encoded

	Command []byte   // for Done: a digest of the command
	Results []Result // for Done
	Counts  []Count  // for Done: the increments that took effect
	ranked  bool     // it has those, and is not from a disk format before 7; see twins.go
	since   int64    // if so, the rank of the latest base that they are on

	// OfPop is false before disk format 9, whose Resent and Undone name a run by its Time.
	OfPop bool
	Try   TryName // zero unless the pop blocks, and holds what it takes
	Of    TryName // for Resent: that of the Done

	Epoch   uint64 // for Doubt: the tag of the epoch that the attempt was sent to
	Relayed bool   // for Doubt: a keeper had it, and may have sent it to a later epoch
}

// DoneBy is the note that a guard leaves, but for its counts, given its result and those after it. ran is false if it leaves none.
func DoneBy(guard Op, results []Result, time int64) (_ Note, ran bool) {
	if guard.Delta <= 0 || guard.Delta >= int64(len(results)) || results[guard.Delta].Status == Unreadable {
		return Note{}, false
	}
	done := Note{Fact: Done, Time: time, Command: guard.Value}
	if guard.Cond != Derived {
		done.Results = results[1 : guard.Delta+1]
	}
	return done, results[0].Verdict() == Ran || results[0].Verdict() == Repeated
}

// Append appends the encoding of n.
func (n Note) Append(b []byte) []byte {
	head := len(b)
	if b = wire.AppendInt(append(b, byte(n.Fact)), n.Time); n.OfPop {
		b[head] |= byte(ofPop)
		b = n.Try.Append(b)
	}
	switch n.Fact {
	case Done:
		var form Fact
		b, form = n.appendCounts(wire.AppendList(wire.AppendBytes(b, n.Command), n.Results, Result.Append))
		b[head] |= byte(form)
	case Doubt:
		b = wire.AppendBool(wire.AppendFixed(b, n.Epoch), n.Relayed)
	case Resent:
		if n.OfPop {
			b = n.Of.Append(b)
		}
	}
	return b
}

// AppendNotes appends the notes that data holds one after another, up to any fault.
func AppendNotes(notes []Note, data []byte, w Write) []Note {
	for r := wire.NewReader(data); r.Len() > 0; {
		n := Note{Fact: Fact(r.Byte()), Time: r.Int(), Write: w}
		if n.OfPop = n.Fact&ofPop != 0; n.OfPop {
			n.Fact, n.Try = n.Fact&^ofPop, ReadTryName(r)
		}
		switch {
		case n.Fact == Resent && n.OfPop:
			n.Of = ReadTryName(r)
		case n.Fact == Done, n.Fact.counts():
			if n.Command, n.Results = r.Bytes(), wire.ReadList(r, ReadResult); n.Fact != Done {
				n.readCounts(r, n.Fact)
			}
			n.Fact = Done
		case n.Fact == Doubt:
			n.Epoch, n.Relayed = r.Fixed(), r.Bool()
		}
		if r.Err() == nil {
			notes = append(notes, n)
		}
	}
	return notes
}

// NotesIn decodes the notes that siblings hold.
func NotesIn(siblings []Sibling) (notes []Note) {
	for i := range siblings {
		notes = AppendNotes(notes, siblings[i].Held(), siblings[i].Write)
	}
	return notes
}

// First is the earliest note of a fact, or nil. If several islands have run an ID, it is the run that counts.
func First(notes []Note, fact Fact) (first *Note) {
	for i := range notes {
		n := &notes[i]
		if n.Fact == fact && (first == nil || compareRuns(n, first) < 0) {
			first = n
		}
	}
	return first
}

// A Verdict is the Number in the Result of a Guard or an Ask.
type Verdict int64

// The verdicts.
const (
	Ran          Verdict = iota + 1 // the results that follow are new
	Repeated                        // they are the first attempt's
	OtherCommand                    // the ID was used for another command
	TooSoon                         // the host has yet to hear which IDs are in doubt
	TooMany                         // the island can remember no more IDs
	Saved                           // for Ask; the Result's Old is a frontier.Frontier that has the write
	NotSaved                        // and never will be
	Unknown                         // an attempt may have run where the host cannot see
	Soon                            // Unknown, but the host is finding out
	StoreFull                       // it would make a full store larger; the Result's Old says why
	Unanswered                      // it has run, but was put before a rival once its client had gone, and so has no results
	StillWaiting                    // it is a pop that blocks, and has found nothing. So its ID is free for the next try
	MayBeResent                     // it is a put that has not run, since its session may have sent it to another island
)

// RanBefore reports whether a Guard has found its command saved.
func (v Verdict) RanBefore() bool { return v == Repeated || v == Unanswered }

// Verdict is for the Result of a Guard or an Ask.
func (res Result) Verdict() Verdict { return Verdict(res.Number) }

// Once makes ops take effect only if id is new. It appends a guard, and then ops.
func Once(to []Op, id []byte, ops []Op) []Op {
	return append(append(to, Op{Kind: Guard, Key: KeyOfID(id), Value: digestOf(ops), Delta: int64(len(ops))}), ops...)
}
