// Package room decides how far an island's store may grow, so that writes are refused before memory or disks run out.
// Sizes are bytes of the store in memory.
package room

import (
	"cmp"
	"fmt"
	"math"

	"atoll/internal/data/phrase"
	"atoll/internal/island/order"
	"atoll/internal/mesh/view"
	"atoll/internal/storage/disk"
	"atoll/internal/storage/replica"
)

const (
	// workingMemory is for all but the store and its parcels.
	workingMemory = 48 << 20
	grain         = 256 << 10
)

// A Machine is what a node has measured. What it does not know is 0.
type Machine struct {
	Memory int64 // that the process may use
	Store  int64 // the operator's limit, in place of one from Memory
	Stacks int64 // the part of Memory that more threads may take
	Disk   disk.Space
}

// memoryLimit leaves room for the merge of two islands that have each reached it. The store then
// doubles, and a node holds the parcels that it sends and takes beside it.
func (m Machine) memoryLimit() int64 {
	return cmp.Or(m.Store, m.spareMemory()*2/9)
}

// spareMemory is for the store and its parcels.
func (m Machine) spareMemory() int64 { return spare(m.Memory - min(m.Stacks, m.Memory/2)) }

// Capacity is the largest store that a node can load at all. An operator's limit can only raise it.
// An idle node needs little of the working memory, and a folder that has served must not be refused.
func (m Machine) Capacity() int64 { return max(m.Store, spare(m.Memory)/16*15+workingMemory/2) }

func spare(memory int64) int64 { return max(memory-workingMemory, memory/4) }

// holds reports whether a node could take a whole copy of this size, with its parcel.
func holds(r view.Room, size int64) bool { return r.Memory == 0 || size <= r.Memory*9/4 }

// A Gauge follows one node's room, and its island's.
type Gauge struct {
	// OnlyRelays says that the node has no use for a copy but to carry the feed. It then gives way at its limit, and sets none for others.
	OnlyRelays bool
	// Notes is the part of the store's size that IDs take. No delete frees that, so it has a limit of its own.
	Notes int64
	// Unsealed is the part that is history, which the next checkpoint moves to the disk.
	Unsealed int64

	machine     Machine
	disk        disk.Space // the machine's, with what has been written since
	files       replica.Files
	base        int64 // the least that the store's size can have been at the last checkpoint
	waitingFrom int64 // the largest that it has been since a parcel was refused. Adverts trail deletes
	lastRoom    int64 // for all the folder's files, by the last measure
	noDisk      bool  // see diskIsTooSmall
	own         view.Room

	limit        int64
	node         string // whose limit that is
	resource     string
	noteRoom     int64
	largest      int64    // of the members' copies
	keepers      int      // other members that have a whole copy
	holders      int      // those of them that have room for the largest
	holdersDisks [2]int64 // the two highest limits of their disks
}

// Measured takes new figures. Those of the disk count from the next Wrote.
func (g *Gauge) Measured(m Machine) {
	// A file that is being removed is neither listed nor free. So room is lost only once two measures lack it.
	room := m.Disk.Usable() + m.Disk.History
	m.Disk.Free += max(0, g.lastRoom-room)
	g.machine, g.lastRoom = m, room
	g.own.Memory = settle(g.own.Memory, m.memoryLimit())
}

// settle keeps a figure of the advert until the truth is a sixteenth away.
func settle(told, is int64) int64 {
	if told > 0 && max(told-is, is-told) < max(is/16, grain) {
		return told
	}
	return is
}

// limits reports whether a member's memory bounds the store. A standby with no whole copy holds
// just what has passed through it, so it counts only once that has filled its room.
func limits(m *view.Advert) bool {
	r := m.Room
	return r.Keeps && r.Memory > 0 && (m.Standing >= view.Owing && !r.Outgrown || r.Stored >= r.Memory)
}

// SetView finds the island's limit. Every keeper's memory counts, since one that runs out crashes. A full disk
// costs only its own node, so disks count only while fewer than two, a host's and a standby's, have more room.
func (g *Gauge) SetView(v *view.View) {
	g.limit, g.largest, g.keepers, g.holders, g.holdersDisks = math.MaxInt64, 0, 0, 0, [2]int64{}
	for _, m := range v.Core {
		g.largest = max(g.largest, m.Room.Stored)
		if r := m.Room; limits(m) && r.Memory < g.limit {
			g.limit, g.node, g.resource = r.Memory, m.ID, "memory"
		}
	}
	g.noteRoom = g.limit
	second := secondDisk(v.Core)
	if second == nil || diskRoom(second) < g.limit { // leaves may have more
		second = secondDisk(v.Members)
	}
	if second == nil && v.Self.DiskOK { // a solo node's writes need only its own disk
		second = v.Self
	}
	if second != nil && diskRoom(second) < g.limit {
		g.limit, g.node, g.resource = diskRoom(second), second.ID, "disk"
	}
	for _, m := range v.Core {
		if m.ID != v.Self.ID && !m.Cache && m.DiskOK && m.Standing >= view.Owing {
			if g.keepers++; m.Room.Disk >= 0 && holds(m.Room, g.largest) {
				best, room := g.holdersDisks, m.Room.Disk
				g.holders, g.holdersDisks = g.holders+1, [2]int64{max(best[0], room), max(best[1], min(best[0], room))}
			}
		}
	}
}

func diskRoom(m *view.Advert) int64 { return cmp.Or(m.Room.Disk, math.MaxInt64) }

// secondDisk is the one of some members whose disk has the second most room, or nil.
func secondDisk(members []*view.Advert) (second *view.Advert) {
	var first *view.Advert
	for _, m := range members {
		switch {
		case !m.DiskOK || m.Room.Outgrown:
		case first == nil || diskRoom(m) > diskRoom(first):
			first, second = m, first
		case second == nil || diskRoom(m) > diskRoom(second):
			second = m
		}
	}
	return second
}

// Own is what the node should advertise. One that has a whole copy gives way only to two that have room.
func (g *Gauge) Own(size int64, keeps, whole bool) view.Room {
	if g.own.Memory > 0 {
		yields := g.OnlyRelays && g.Relieved()
		g.noDisk = g.diskIsTooSmall(size)
		fits := !g.noDisk && holds(g.own, g.largest) && (!yields || g.largest < g.own.Memory)
		g.own.Stored, g.own.Keeps = settle(g.own.Stored, size/grain*grain), keeps && !yields
		g.own.Outgrown = !fits && (!whole || g.Relieved() || g.own.Outgrown && g.holders > 0)
	}
	return g.own
}

// Relieved reports whether two other members have a whole copy, and room for it.
func (g *Gauge) Relieved() bool { return g.holders >= 2 }

// NoteRoom is how much the IDs may take beside the keys: as much as those, on the smallest keeper.
func (g *Gauge) NoteRoom() int64 { return g.noteRoom }

// OnlyDeletes reports whether the island's disks have room for nothing else.
func (g *Gauge) OnlyDeletes() bool { return g.limit <= takesOnlyDeletes }

// RoomForNewIDs is NoteRoom, or next to none if the disks have room only for deletes. A delete under an ID can add more than it frees.
func (g *Gauge) RoomForNewIDs() int64 {
	if g.OnlyDeletes() {
		return min(g.noteRoom, 4*grain)
	}
	return g.noteRoom
}

// Refusal is why a store of this size may not grow, or "".
func (g *Gauge) Refusal(size int64) string {
	counted := size - g.Notes
	if g.resource == "memory" { // history that is on its way to the disk may borrow from the room for merges
		counted -= min(g.Unsealed, g.limit/2)
	}
	if counted < g.limit {
		return ""
	}
	refusal := fmt.Sprintf("%s: the %s of %s has room for %d MiB; delete keys, or give it more", phrase.StoreFull, g.resource, g.node, max(g.limit, 0)>>20)
	if g.resource == "disk" && g.Notes >= size/4 {
		refusal += fmt.Sprintf("; the IDs of recent requests take %d MiB more until they expire, and no delete frees that", g.Notes>>20)
	}
	return refusal
}

// Left is about how much the island's store may grow. size is this node's, which a cache need not give.
func (g *Gauge) Left(size int64) int64 {
	return max(g.limit, 0) - min(max(size-g.Notes, g.largest), max(g.limit, 0))
}

// Shortage is how far a store of this size is past its limit, if it has a Refusal.
func (g *Gauge) Shortage(size int64) order.Shortage {
	switch {
	case g.OnlyDeletes():
		return order.OnlyDeletes
	case g.limit == takesNoValues:
		return order.NoValues
	case size-g.Notes-g.Unsealed-g.limit > g.limit/4:
		return order.Overfull
	}
	return order.Full
}

// MayTakeIn refuses a file that would grow a store past what the smallest keeper can hold. A link's merge cannot be refused.
func (g *Gauge) MayTakeIn(size, growth int64) error {
	if growth == 0 || g.noteRoom == math.MaxInt64 || holds(view.Room{Memory: g.noteRoom}, size+growth) {
		return nil
	}
	return fmt.Errorf("the store could grow to %d MiB, and this island's smallest keeper has room for %d MiB", (size+growth)>>20, g.noteRoom>>20)
}

// Tight reports whether the host may be refusing writes, as far as a node with a store of this size can tell.
func (g *Gauge) Tight(size int64) bool { return max(size, g.largest) >= g.limit-g.limit/4-16<<20 }
