package room

import (
	"math"

	"atoll/internal/storage/disk"
	"atoll/internal/storage/replica"
	"atoll/internal/storage/store"
)

// Only a checkpoint gives a disk's room back, so the next one must always fit. Logs, parcels and copies of the history
// get what it leaves. These figures go by the most that it can take, and hold whatever is written.

// reserve is what logs leave free on a small disk, for the writes that are under way.
func reserve(d disk.Space) int64 { return margin(d) / 3 }

// Budget shares out the memory and the disk, beside a store of this size.
func (g *Gauge) Budget(size int64) replica.Budget {
	b := g.diskBudget(size)
	b.Memory = g.spareMemory(size)
	return b
}

// spareMemory is for merges, which may take a store far past its limit. A small one always has room, since it may bring deletes.
func (g *Gauge) spareMemory(size int64) int64 {
	if m := g.machine; m.Memory > 0 {
		return max(max(m.Store, m.spareMemory())-size, 4*grain)
	}
	return math.MaxInt64
}

func (g *Gauge) diskBudget(size int64) replica.Budget {
	d := g.disk
	if d.Total == 0 {
		return replica.Unlimited
	}
	next := g.plan(size)
	b := replica.Budget{Parts: next.parts, PartsAtNeed: g.partCount(), Compress: g.tight(size), Cramped: d.Free < next.need(), MayRewrite: g.ownsDisk(),
		Free: d.Free - reserve(d)/4, Reserve: reserve(d) / 2, Trim: max(1, d.Free-next.need()-margin(d)/2), Parcel: g.parcelRoom(size)}
	switch {
	case b.Cramped && g.crowdedOut(size):
		b.Soon, b.Most = math.MaxInt64, math.MaxInt64
		return b
	case b.Cramped: // it is measured first, so to start one costs no room
		b.Soon, b.Most = max(reserve(d)/4, grain), math.MaxInt64
		return b
	case next.parts > 0:
		b.Most = d.Logs + next.logRoom(d.Free-reserve(d))
	default:
		b.Most = max(d.Logs+next.logRoom(d.Free-margin(d)), (d.Logs+next.logRoom(d.Free))/2)
	}
	b.Most = max(b.Most, grain)
	b.Soon = max((b.Most-g.files.Unjoined)/2, grain/2)
	return b
}

// A plan is the most room that the next checkpoint takes beside the present files, by two bounds.
type plan struct {
	parts             int
	byFiles, byMemory int64
}

func (p plan) need() int64 { return min(p.byFiles, p.byMemory) }

// logRoom is how much more may be logged. Each byte may make the checkpoint larger too.
func (p plan) logRoom(free int64) int64 { return max((free-p.byFiles)/2, free-p.byMemory) }

func (g *Gauge) plan(size int64) plan {
	parts := g.partCount()
	if !g.tight(size) || g.files.PoorParts || g.files.Parts == 0 && g.largestCheckpoint(size) < 2*parities(parts) {
		parts = 0
	}
	return g.planIn(parts, size)
}

func (g *Gauge) planIn(parts int, size int64) plan {
	d, f := g.disk, g.files
	p := plan{parts, d.Checkpoint + d.Logs, size + f.Unjoined}
	if parts > 0 { // only their growth takes room, and one of them twice
		beside := onePart(g.largestCheckpoint(size), parts) + max(0, parities(parts)-f.InParts)
		p.byFiles += beside - f.InParts
		p.byMemory += beside - min(size-g.Notes-g.Unsealed, max(0, f.InParts-parities(parts)))
	}
	return p
}

// partCount makes the room for one part about that for the parities of all.
func (g *Gauge) partCount() int {
	if g.files.Parts > 0 {
		return g.files.Parts
	}
	return min(max(int(math.Sqrt(float64(max(g.disk.Usable(), 0)/2/disk.ParityRoom))), 4), store.MaxParts)
}

func parities(parts int) int64 { return int64(parts) * disk.ParityRoom }

// onePart allows for keys that spread unevenly.
func onePart(checkpoint int64, parts int) int64 { return checkpoint / int64(parts) * 5 / 4 }

// largestCheckpoint assumes that nothing since the last one compresses, and includes the history that it seals.
func (g *Gauge) largestCheckpoint(size int64) int64 {
	return min(size+g.files.Unjoined, g.disk.Checkpoint+g.disk.Logs)
}

// tight reports whether checkpoints must save room, whatever that costs.
func (g *Gauge) tight(size int64) bool {
	size += g.files.Unjoined
	return g.smallDisk(size) || g.files.Unfit > 0 && g.files.UnfitMemory <= g.spareMemory(size) || g.disk.Free-margin(g.disk) < size
}

// smallDisk reports whether checkpoints that are not compressed would soon limit a store of this size.
func (g *Gauge) smallDisk(size int64) bool {
	return g.disk.Total > 0 && g.disk.Usable()-diskMargin < 4*size
}

// RoomToSpool reports whether the disk could take a merge with the largest member's store, and a second copy of its parcels.
func (g *Gauge) RoomToSpool(size int64) bool { return !g.smallDisk(size + g.largest) }

// ownsDisk reports whether most of the disk is the folder's to use. On any other, room that a rewrite frees may go to another program.
func (g *Gauge) ownsDisk() bool { return g.disk.Usable()+g.disk.History > g.disk.Total/2 }

// crowdedOut reports whether other programs have left no room for a checkpoint. None is hurried then, since its new log
// could fail while the old one still has room set aside.
func (g *Gauge) crowdedOut(size int64) bool {
	return !g.ownsDisk() && g.disk.Free < max(g.nextCheckpoint(size)-g.files.InParts, grain)
}

// slack is the room that a checkpoint in parts, of this size, leaves for logs and for its successor's growth.
func (g *Gauge) slack(checkpoint int64) int64 {
	parts := g.partCount()
	files := int64(parts) * disk.FileBytes(checkpoint/int64(parts))
	return g.disk.Usable() - files - onePart(checkpoint, parts) - min(g.Notes, checkpoint)
}

// parcelRoom charges a parcel twice, since its file stays until the checkpoint has all that it brings. One that is to be rewritten counts once.
func (g *Gauge) parcelRoom(size int64) (room replica.ParcelRoom) {
	d, parts := g.disk, g.partCount()
	times := func(copies, free int64) int64 { return free * int64(4*parts) / (copies*int64(4*parts) + 5) } // and one part of it
	inOneFile := (d.Free - g.planIn(0, size).need() - reserve(d)) / 2
	room.Now = max(inOneFile, times(2, d.Free-g.planIn(parts, size).need()-reserve(d)))
	if room.Now = max(room.Now, min(d.Free/4, grain)); g.checkpointHelps(size) { // a small one is no more than a log takes
		next := g.nextCheckpoint(size) + g.Unsealed
		if room.AfterCheckpoint = times(2, g.slack(next)-reserve(d)*5/4); g.files.PoorParts {
			room.AfterCheckpoint = (d.Usable() - 2*next - reserve(d)*5/4) / 2
		}
	}
	if g.ownsDisk() && g.keepers >= 2 {
		room.ByRewrite = min(d.Free-reserve(d), times(1, g.slack(g.largestCheckpoint(size))-reserve(d)))
	}
	return room
}

// checkpointHelps reports whether one would leave more room for a parcel.
func (g *Gauge) checkpointHelps(size int64) bool {
	return g.disk.Logs > max(reserve(g.disk)/8, grain) || g.shrunk(size) || g.files.Parts == 0 && g.plan(size).parts > 0
}
