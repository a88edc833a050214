package view

import (
	"time"

	"atoll/internal/data/wire"
)

// Room says how large a store a node can keep. Sizes are bytes of the store in memory, and a limit of 0 is none.
type Room struct {
	Memory, Disk int64 // the largest store that each leaves room to work with; below 0 for a disk that is about to fill
	Stored       int64 // the size of its copy, roughly
	Keeps        bool  // it follows the feed, and means to go on
	Outgrown     bool  // its island's store is more than it could hold
}

// All copies grow together, so their sizes would come as one wave. Past fewKeepers, an island tells one in sizeGap on average.
const (
	fewKeepers = 40
	sizeGap    = 100 * time.Millisecond
)

// AnnounceRoom is Announce for the advert's Room.
func (m *Mesh) AnnounceRoom(now time.Duration, r Room) {
	was := m.own.next.Room
	m.own.next.Room = r
	switch wait := time.Duration(len(m.view.Whole)-fewKeepers) * sizeGap; {
	case r == was:
	case min(r.Disk, 0) != min(was.Disk, 0):
		m.own.changedUrgently()
	case wait > 0 && r == Room{was.Memory, r.Disk, r.Stored, was.Keeps, was.Outgrown} && len(m.own.next.Notice) == 0:
		m.own.issueAt = min(m.own.issueAt, now+time.Duration(m.rand.Int64N(int64(wait))))
	default:
		m.own.changed()
	}
}

func (r Room) append(b []byte) []byte {
	b = wire.AppendInt(wire.AppendInt(wire.AppendInt(b, r.Memory), r.Disk), r.Stored)
	return wire.AppendBool(wire.AppendBool(b, r.Keeps), r.Outgrown)
}

func readRoom(r *wire.Reader) Room { return Room{r.Int(), r.Int(), r.Int(), r.Bool(), r.Bool()} }
