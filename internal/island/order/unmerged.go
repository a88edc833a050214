package order

import (
	"slices"
	"time"

	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
	"atoll/internal/data/wire"
	"atoll/internal/storage/store"
)

// Coming is the records that a merge has yet to bring to both a requester and its host.
// A request names them, and the host asks what they have made of the keys that it depends on.
type Coming struct {
	All       frontier.Frontier
	Unexcused frontier.Frontier // the part that no read at the requester may miss
}

func (c Coming) equal(other Coming) bool {
	return slices.Equal(c.All, other.All) && slices.Equal(c.Unexcused, other.Unexcused)
}

// append takes nil for no records.
func (c *Coming) append(b []byte) []byte {
	if c == nil {
		return frontier.Frontier(nil).Append(b)
	}
	return c.Unexcused.Append(c.All.Append(b))
}

func readComing(r *wire.Reader) *Coming {
	if all := frontier.Read(r); len(all) > 0 {
		return &Coming{all, frontier.Read(r)}
	}
	return nil
}

// A Scout finds out about records that the host lacks.
type Scout interface {
	// State gives what records add to a key's state, or to record.Noted for an ID. Until it knows, it reports false, and asks; see Host.Learned.
	State(now time.Duration, key []byte, records frontier.Frontier) (_ record.State, ok bool)
	// MayChange reports whether those of the records that the host lacks may have changed a key.
	MayChange(key []byte, records frontier.Frontier) bool
	// Rows lists those under a key that records may change, if they have at most so many bytes, or else a few. It asks as State does.
	Rows(now time.Duration, key []byte, records frontier.Frontier, most int) (_ store.Roster, ok bool)
}

// complete adds to st what the coming records have made of its key, and reports false until that is known.
// A Blind op builds only on the records that its request follows.
func (st *step) complete(now time.Duration, scout Scout, coming *Coming, follows frontier.Frontier) bool {
	op, records := &st.op, coming.All
	switch {
	case st.completed != nil, op.Kind == record.Ask, op.Kind == record.Prune, op.Kind == record.Free, op.Kind == record.RaiseFloor,
		op.Kind == record.Guard && op.Delta == 0, op.Kind == record.Adopt && op.Rescued() != nil:
		return true
	case Blind(*op):
		records = follows
	case op.Kind == record.Guard: // behind a thin link, the requester may not be of its app's side
		return st.completeID(now, scout, coming, records.Union(follows))
	// A key's history comes only with the parcel, so it is excused for as long as a read is.
	case !op.Kind.Plain() && op.Kind != record.Fill && scout.MayChange(op.Key, coming.Unexcused):
		return false
	}
	state, known := scout.State(now, op.Key, records)
	if !state.IsZero() {
		st.carries, st.carried = true, record.Join(st.carried, state)
	}
	if known {
		st.completed = coming
	}
	return known
}

// completeID lets an ID go on once the host has every record that has a note of it. Most IDs are new, and wait only to hear that.
func (st *step) completeID(now time.Duration, scout Scout, coming *Coming, records frontier.Frontier) bool {
	noted, known := scout.State(now, st.op.Key, records)
	if !known || scout.MayChange(st.op.Key, noted.Past()) {
		return false
	}
	st.completed = coming
	return true
}

// needsHostsCopy reports whether st depends on more than it carries.
func (st step) needsHostsCopy() bool {
	return !st.op.Kind.Plain() && st.op.Kind != record.Fill && st.op.Kind != record.Guard
}
