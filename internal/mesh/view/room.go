package view

import (
	"atoll/internal/data/wire"
)

// Room says how large a store a node can keep. Sizes are bytes of the store in memory, and a limit of 0 is none.
type Room struct {
	Memory, Disk int64 // the largest store that each leaves room to work with; below 0 for a disk that is about to fill
	Stored       int64 // the size of its copy, roughly
	Keeps        bool  // it follows the feed, and means to go on
	Outgrown     bool  // its island's store is more than it could hold
}

// AnnounceRoom is Announce for the advert's Room.
func (m *Mesh) AnnounceRoom(r Room) {
	if min(r.Disk, 0) != min(m.own.next.Room.Disk, 0) {
		m.own.changedUrgently()
	}
	if r != m.own.next.Room {
		m.own.next.Room = r
		m.own.changed()
	}
}

func (r Room) append(b []byte) []byte {
	b = wire.AppendInt(wire.AppendInt(wire.AppendInt(b, r.Memory), r.Disk), r.Stored)
	return wire.AppendBool(wire.AppendBool(b, r.Keeps), r.Outgrown)
}

func readRoom(r *wire.Reader) Room { return Room{r.Int(), r.Int(), r.Int(), r.Bool(), r.Bool()} }
