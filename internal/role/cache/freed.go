package cache

import (
	"cmp"
	"time"

	"atoll/internal/data/record"
	"atoll/internal/data/wire"
)

// noteMeshFloor takes the floor of the copy that has served j. A key that is missing there may have been freed, and
// nothing would be left to keep it from going back. So every later source must hold the floor, as all known nodes do.
func (f *Front) noteMeshFloor(now time.Duration, j *job, res *result) {
	if j.under != nil && j.under != f.lastUnder {
		f.meshFloor = f.meshFloor.Join(j.under)
	}
	if j.under != nil && j.under != f.served.under && !f.Direct() && !f.served.floor.Covers(j.under.Records) {
		f.served.raiseFloor(j.under.Records, f.MeshTime(now))
	}
	f.lastUnder, f.served.under = j.under, j.under
	if res.under = f.meshFloor; res.page != nil {
		res.page.Floor = f.meshFloor
	}
}

// MeshFloor is that of the last answer.
func (f *Front) MeshFloor() *record.Floor { return f.meshFloor }

// appendFloorChange tells a floor to a peer that knows the one before it.
func appendFloorChange(b []byte, before, after *record.Floor) []byte {
	if b = wire.AppendBool(b, before != after); before == after {
		return b
	}
	times := record.Floor{Era: after.Era, Times: after.Times, Late: after.Late, Partial: after.Partial}
	return appendChange(wire.AppendInt(times.Append(b), after.Lag), cmp.Or(before, record.NoFloor).Records, after.Records)
}

func readFloorChange(r *wire.Reader, before *record.Floor) *record.Floor {
	if !r.Bool() {
		return before
	}
	after := record.ReadFloor(r)
	after.Lag = r.Int()
	after.Records = readChange(r, cmp.Or(before, record.NoFloor).Records)
	return after
}
