package merge

import (
	"slices"
	"time"

	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
	"atoll/internal/data/wire"
	"atoll/internal/storage/store"
)

// A roster names the rows of a collection. It is asked for as a state is, under a key that no row has.
type roster struct {
	store.Roster
	at time.Duration
}

func rosterKey(key []byte, most int) []byte {
	return record.AppendRowKey(nil, record.TypeString, key, wire.AppendUint(nil, uint64(most)))
}

// subjectOf gives the key whose changes the answer for a key depends on.
func subjectOf(key []byte) (_ []byte, isRoster bool) {
	if record.IsRow(key) {
		if t, owner, _ := record.SplitRowKey(key); t == record.TypeString {
			return owner, true
		}
	}
	return key, false
}

// Rows lists those under a key whose states some records may change, if asking for them takes at most so many bytes, or else a few.
// Until it knows, it reports false, and asks.
func (s *Scout) Rows(now time.Duration, key []byte, records frontier.Frontier, most int) (r store.Roster, ok bool) {
	if r, ok = s.rosterAhead(now, rosterKey(key, most), records); !ok {
		return r, false
	}
	own := s.Replica.Store().Roster(key, nil, store.SmallCollectionBytes)
	listed, ofHolders := map[string]bool{}, len(r.Rows)
	r.Rows, r.All = slices.DeleteFunc(append(r.Rows, own.Rows...), func(row []byte) bool {
		again := listed[string(row)]
		if listed[string(row)], ofHolders = true, ofHolders-1; !again && ofHolders < 0 && s.MayChange(row, records) { // they may have removed it
			r.Bytes += len(row) + store.RowOverhead
		}
		return again
	}), r.All && own.All
	if r.All = r.All && r.Bytes <= most; !r.All {
		r.Rows, r.Bytes = r.Rows[:min(len(r.Rows), 2*store.SampleRows)], min(r.Bytes, most)
	}
	return r, true
}

// rosterAhead is what the holders of the records that this node lacks have answered.
func (s *Scout) rosterAhead(now time.Duration, name []byte, records frontier.Frontier) (r store.Roster, ok bool) {
	if g := s.known[string(name)]; g != nil && g.roster != nil && !g.roster.All && now >= g.roster.at+askAgain {
		delete(s.known, string(name)) // apps may have removed those few
	}
	_, ok = s.State(now, name, records)
	if g := s.known[string(name)]; ok && g != nil && g.roster != nil {
		r = g.roster.Roster
		r.Rows = slices.Clone(r.Rows)
		return r, true
	}
	return store.Roster{All: true}, ok
}

// appendRoster answers a neighbour, or reports that it cannot yet.
func (s *Scout) appendRoster(b []byte, now time.Duration, name []byte, records frontier.Frontier) (_ []byte, ok bool) {
	ahead, ok := s.rosterAhead(now, name, records)
	_, key, most := record.SplitRowKey(name)
	own := store.Roster{All: true}
	if held := records.Intersect(s.Replica.Held()); len(held) > 0 {
		own = s.Replica.Store().Roster(key, held, int(wire.NewReader(most).Uint()))
	}
	b = wire.AppendUint(wire.AppendBool(b, own.All && ahead.All), uint64(own.Bytes+ahead.Bytes))
	return wire.AppendList(b, append(own.Rows, ahead.Rows...), func(row, b []byte) []byte {
		t, _, member := record.SplitRowKey(row)
		return wire.AppendBytes(append(b, byte(t)), member)
	}), ok
}

// with adds one holder's roster of a key to o, which may be nil.
func (o *roster) with(now time.Duration, key []byte, r *wire.Reader) *roster {
	if o == nil {
		o = &roster{Roster: store.Roster{All: true}}
	}
	o.All, o.at = r.Bool() && o.All, now
	o.Bytes += int(min(r.Uint(), store.SmallCollectionBytes))
	o.Rows = append(o.Rows, wire.ReadList(r, func(r *wire.Reader) []byte {
		return record.AppendRowKey(nil, max(record.Type(r.Byte())%record.Types, record.TypeHash), key, r.Bytes())
	})...)
	return o
}
