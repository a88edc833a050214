package epoch

import (
	"slices"

	"atoll/internal/data/frontier"
	"atoll/internal/data/wire"
)

// A Holder is a process that has these records to hand on.
type Holder struct {
	Node     string
	Boot     uint64
	Position frontier.Frontier
	// Unsynced is the part of Position that it can hand on only if its disk works.
	Unsynced frontier.Frontier
}

// Available is what the holder can hand on, given the state of its disk.
func (h Holder) Available(diskOK bool) frontier.Frontier {
	if diskOK {
		return h.Position
	}
	return h.Position.Minus(h.Unsynced)
}

// HeldBy is all that the holders have.
func HeldBy(holders []Holder) (all frontier.Frontier) {
	for _, h := range holders {
		all = all.Union(h.Position)
	}
	return all
}

// AddHolders adds those that have something new, and drops those that they make needless.
func AddHolders(holders []Holder, more ...Holder) []Holder {
	for _, h := range more {
		if !HeldBy(holders).Covers(h.Position) {
			holders = slices.DeleteFunc(holders, func(old Holder) bool { return h.Position.Covers(old.Position) })
			holders = append(holders, h)
		}
	}
	return holders
}

// Append appends the encoding of h.
func (h Holder) Append(b []byte) []byte {
	return h.Unsynced.Append(h.Position.Append(wire.AppendFixed(wire.AppendBytes(b, h.Node), h.Boot)))
}

// ReadHolder reads what Holder.Append wrote.
func ReadHolder(r *wire.Reader) Holder {
	return Holder{r.Text(), r.Fixed(), frontier.Read(r), frontier.Read(r)}
}
