package collection

import (
	"encoding/binary"
	"time"

	"atoll/internal/data/record"
	"atoll/internal/data/wire"
)

// TakingKept is how long the mesh remembers a Taking, and how long a node tries to give one back.
const TakingKept = 7 * 24 * time.Hour

// A Taking is what a connection's last blocked pop has removed. It is a note in the pop's own batch, so no fault
// leaves a removal without it. It is open until the app's node has passed the members on, or given them back.
type Taking struct {
	Call uint64 // see Waiter
	// The rest is empty once it is closed.
	Members []Member
	Type    record.Type
	Key     []byte
	ID      []byte // the key of the pop's ATOLL.ONCE, if it had one
}

// KeyOfTaking is where the notes of a Waiter's ID are.
func KeyOfTaking(waiter uint64) []byte {
	return binary.BigEndian.AppendUint64(record.OfTaking.Key(), waiter)
}

// IsOpen reports whether the members may have reached nobody.
func (t *Taking) IsOpen() bool { return len(t.Members) > 0 }

// Append appends the encoding of t.
func (t *Taking) Append(b []byte) []byte {
	if b = wire.AppendUint(b, t.Call); !t.IsOpen() {
		return b
	}
	b = wire.AppendBytes(wire.AppendBytes(append(b, byte(t.Type)), t.Key), t.ID)
	return (&Found{Members: t.Members}).Append(b)
}

// ReadTaking reads what Append wrote, and points into it.
func ReadTaking(note []byte) Taking {
	r := wire.NewReader(note)
	t := Taking{Call: r.Uint()}
	if r.Len() > 0 {
		t.Type, t.Key, t.ID = record.Type(r.Byte()), r.Bytes(), r.Bytes()
		if found := ReadFound(r); found != nil && r.Done() == nil {
			t.Members = found.Members
		}
	}
	return t
}

// A TakingRank orders the notes under one key, of which only the last counts: by call, and the closed after the open.
type TakingRank uint64

// RankOfTaking takes a sibling that holds nothing for call 0, which is closed.
func RankOfTaking(note *record.Sibling) TakingRank {
	r := wire.NewReader(note.Held())
	rank := TakingRank(2 * r.Uint())
	if r.Len() == 0 {
		rank++
	}
	return rank
}

// IsOpen is that of its Taking.
func (r TakingRank) IsOpen() bool { return r%2 == 0 }

// Closes reports whether a call is over.
func (r TakingRank) Closes(call uint64) bool { return uint64(r) > 2*call }
