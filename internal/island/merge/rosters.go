package merge

import (
	"bytes"
	"slices"
	"time"

	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
	"atoll/internal/data/wire"
)

// A roster names the rows of a collection; see store.Roster. It is asked for as a state is, under a key that no row has.
// An earlier release would answer with a state, so that waits for level.Rosters.
type roster struct {
	rows   [][]byte
	sample bool // they are not all
	at     time.Duration
}

func rosterKey(key []byte) []byte { return record.AppendRowKey(nil, record.TypeString, key, "") }

// subjectOf gives the key whose changes the answer for a key depends on.
func subjectOf(key []byte) (_ []byte, isRoster bool) {
	if record.IsRow(key) {
		if t, owner, _ := record.SplitRowKey(key); t == record.TypeString {
			return owner, true
		}
	}
	return key, false
}

// Rows lists those under a key, in this node's copy and in the holders of some records, or else a few of them.
// Until it knows, it reports false, and asks.
func (s *Scout) Rows(now time.Duration, key []byte, records frontier.Frontier) (rows [][]byte, all, ok bool) {
	name := rosterKey(key)
	if g := s.known[string(name)]; g != nil && g.roster != nil && g.roster.sample && now >= g.roster.at+askAgain {
		delete(s.known, string(name)) // apps may have removed those few
	}
	if _, ok = s.State(now, name, records); !ok {
		return nil, false, false
	}
	rows, all = s.Replica.Store().Roster(key)
	if g := s.known[string(name)]; g != nil && g.roster != nil {
		rows, all = append(rows, g.roster.rows...), all && !g.roster.sample
	}
	slices.SortFunc(rows, bytes.Compare)
	return slices.CompactFunc(rows, bytes.Equal), all, true
}

func appendRoster(b []byte, rows [][]byte, all bool) []byte {
	return wire.AppendList(wire.AppendBool(b, all), rows, func(row, b []byte) []byte {
		t, _, member := record.SplitRowKey(row)
		return wire.AppendBytes(append(b, byte(t)), member)
	})
}

// read adds one holder's roster of a key.
func (o *roster) read(now time.Duration, key []byte, r *wire.Reader) {
	o.sample, o.at = !r.Bool() || o.sample, now
	o.rows = append(o.rows, wire.ReadList(r, func(r *wire.Reader) []byte {
		return record.AppendRowKey(nil, max(record.Type(r.Byte())%record.Types, record.TypeHash), key, r.Bytes())
	})...)
}
