// Package room decides how far an island's store may grow, so that writes are refused before memory or disks run out.
// Sizes are bytes of the store in memory.
package room

import (
	"cmp"
	"fmt"
	"math"

	"atoll/internal/data/phrase"
	"atoll/internal/mesh/view"
	"atoll/internal/storage/disk"
)

const (
	// workingMemory is for all but the store and its parcels.
	workingMemory = 48 << 20
	// diskMargin is for what is written between two measures.
	diskMargin = 32 << 20
	// ampleDisk is past any store, so the adverts of most nodes need not follow their free space.
	ampleDisk = 1 << 37
	grain     = 256 << 10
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
	return cmp.Or(m.Store, spare(m.Memory-min(m.Stacks, m.Memory/2))*2/9)
}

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

	machine Machine
	base    int64 // the store's size at the last checkpoint
	own     view.Room

	limit    int64
	node     string // whose limit that is
	resource string
	noteRoom int64
	largest  int64 // of the members' copies
	holders  int   // other members that have a whole copy, and room for the largest
}

// Measured takes new figures, at a store of this size.
func (g *Gauge) Measured(m Machine, size int64) {
	if d := m.Disk; d.Checkpoint != g.machine.Disk.Checkpoint { // any of the logs may be growth since
		g.base = max(d.Checkpoint, size-d.Logs)
	}
	g.machine = m
	g.own.Memory = settle(g.own.Memory, m.memoryLimit())
	if d := m.Disk; d.Total > 0 {
		// The last checkpoint, the next, and as much again in logs.
		spare := d.Usable() - min(diskMargin, d.Total/8) - 3*g.nextCheckpoint(size)
		g.own.Disk = settle(g.own.Disk, min(max(1, size-g.Notes+spare/3), ampleDisk))
	}
}

// nextCheckpoint assumes that nothing written since the last one compresses.
func (g *Gauge) nextCheckpoint(size int64) int64 {
	if g.machine.Disk.Checkpoint == 0 {
		return size
	}
	return min(size, g.machine.Disk.Checkpoint+max(0, size-g.base))
}

// WantsCheckpoint reports whether one may give a store of this size much more room: by moving history out of
// memory, or by showing how well its growth compresses. Refused writes fill no log, so nothing else would start it.
func (g *Gauge) WantsCheckpoint(size int64) bool {
	d, next := g.machine.Disk, g.nextCheckpoint(size)
	if d.Total > 0 && d.Free < next {
		return false
	}
	guessed := next - d.Checkpoint
	return g.Unsealed > max(g.own.Memory/8, grain) || d.Total > 0 && guessed > max(g.own.Disk-(size-g.Notes), size/16, grain)
}

// SmallDisk reports whether checkpoints that are not compressed would soon limit a store of this size.
func (g *Gauge) SmallDisk(size int64) bool {
	d := g.machine.Disk
	return d.Total > 0 && d.Usable()-diskMargin < 4*size
}

// RoomToSpool reports whether the disk could take a merge with the largest member's store, and a second copy of its parcels.
func (g *Gauge) RoomToSpool(size int64) bool { return !g.SmallDisk(size + g.largest) }

// LogRoom is how much logs and parcels may hold before they would crowd out the checkpoint that replaces them, and
// how much should start it. There are no such limits once that is too late, since each try would fill the disk.
func (g *Gauge) LogRoom(size int64) (soon, most int64) {
	d, next := g.machine.Disk, g.nextCheckpoint(size)
	if d.Total == 0 || d.Free < next {
		return math.MaxInt64, math.MaxInt64
	}
	most = max(d.Free+d.Logs-next-min(diskMargin, d.Total/8), next/2, grain)
	return most / 2, most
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
	g.limit, g.largest, g.holders = math.MaxInt64, 0, 0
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
	if second != nil && diskRoom(second) < g.limit {
		g.limit, g.node, g.resource = diskRoom(second), second.ID, "disk"
	}
	for _, m := range v.Core {
		if m.ID != v.Self.ID && !m.Cache && m.DiskOK && m.Standing >= view.Owing && holds(m.Room, g.largest) {
			g.holders++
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
		fits := holds(g.own, g.largest) && (!yields || g.largest < g.own.Memory)
		g.own.Stored, g.own.Keeps = settle(g.own.Stored, size/grain*grain), keeps && !yields
		g.own.Outgrown = !fits && (!whole || g.Relieved() || g.own.Outgrown && g.holders > 0)
	}
	return g.own
}

// Relieved reports whether two other members have a whole copy, and room for it.
func (g *Gauge) Relieved() bool { return g.holders >= 2 }

// NoteRoom is how much the IDs may take beside the keys: as much as those, on the smallest keeper.
func (g *Gauge) NoteRoom() int64 { return g.noteRoom }

// Refusal is why a store of this size may not grow, or "".
func (g *Gauge) Refusal(size int64) string {
	counted := size - g.Notes
	if g.resource == "memory" { // history that is on its way to the disk may borrow from the room for merges
		counted -= min(g.Unsealed, g.limit/2)
	}
	if counted < g.limit {
		return ""
	}
	refusal := fmt.Sprintf("%s: the %s of %s has room for %d MiB; delete keys, or give it more", phrase.StoreFull, g.resource, g.node, g.limit>>20)
	if g.resource == "disk" && g.Notes >= size/4 {
		refusal += fmt.Sprintf("; the IDs of recent requests take %d MiB more until they expire, and no delete frees that", g.Notes>>20)
	}
	return refusal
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
