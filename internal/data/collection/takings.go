package collection

import (
	"atoll/internal/data/record"
	"atoll/internal/data/wire"
)

// A Taking is a note of disk format 8, with a copy of what a connection's last blocked pop had removed.
// It is open unless its node had passed the members on, or given them back. None is written any more.
type Taking struct {
	Type    record.Type
	Key     []byte
	Members []Member // none once it is closed
}

// ReadTaking points into its note.
func ReadTaking(note []byte) (t Taking) {
	r := wire.NewReader(note)
	if r.Uint(); r.Len() > 0 { // the call
		t.Type, t.Key = record.Type(r.Byte()), r.Bytes()
		r.Bytes() // the key of its ID
		if found := ReadFound(r); found != nil && r.Done() == nil {
			t.Members = found.Members
		}
	}
	return t
}

// RankOfTaking orders the notes under one key, of which only the last counts: by call, and the closed after the open.
func RankOfTaking(note *record.Sibling) uint64 {
	r := wire.NewReader(note.Held())
	rank := 2 * r.Uint()
	if r.Len() == 0 {
		rank++
	}
	return rank
}
