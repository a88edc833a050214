package room

import (
	"fmt"

	"atoll/internal/storage/disk"
	"atoll/internal/storage/replica"
)

const (
	// diskMargin is for what no figure here counts, and for other programs' files between two measures.
	diskMargin = 32 << 20
	// ampleDisk is past any store, so the adverts of most nodes need not follow their free space.
	ampleDisk = 1 << 37
)

// A disk that cannot take all the writes of a full store advertises one of these for its limit.
const (
	takesNoValues    = -1
	takesOnlyDeletes = -2
)

func margin(d disk.Space) int64 {
	return min(max(diskMargin, d.Usable()/32), d.Total/8+disk.Redundancy)
}

// Wrote brings the last measure up to date with the folder's own count of its files, since a second's writes can fill a disk.
func (g *Gauge) Wrote(files replica.Files, size int64) {
	d, keys := g.machine.Disk, size-g.Unsealed
	free := d.Usable() - files.Checkpoint - files.Logs - max(0, files.History-d.History)
	d = disk.Space{Total: d.Total, Free: free, Checkpoint: files.Checkpoint, Logs: files.Logs, History: files.History}
	if d.Checkpoint != g.disk.Checkpoint { // any of the logs may be growth since
		g.base = max(d.Checkpoint-parities(files.Parts), keys-d.Logs)
	}
	g.disk, g.files, g.waitingFrom = d, files, max(g.waitingFrom, size)
	if files.Unfit == 0 {
		g.waitingFrom = size
	}
	next := g.plan(size)
	switch cramped := d.Free < next.need(); {
	case d.Total == 0:
	case cramped && d.Free < margin(d), next.parts > 0 && g.slack(g.nextCheckpoint(size)+g.Unsealed) < reserve(d)*3/2:
		g.own.Disk = takesOnlyDeletes
	case cramped, keys > g.checkpointLimit() && d.Checkpoint > g.checkpointLimit()/10*9:
		g.own.Disk = takesNoValues
	default:
		limit := g.diskLimit(size)
		if g.own.Disk = settle(g.own.Disk, limit); limit < grain { // history can fill a disk beside a store of less than that
			g.own.Disk = limit
		}
	}
}

// diskLimit leaves room for the store, for another as large that merges with it, and for that one's parcel. History is written once.
func (g *Gauge) diskLimit(size int64) int64 {
	spare := g.disk.Usable() - margin(g.disk) - g.Unsealed - 3*g.nextCheckpoint(size)
	return min(max(1, size-g.Notes+spare/3), ampleDisk)
}

// nextCheckpoint is a guess, without its parities. It assumes that no growth since the last one compresses.
func (g *Gauge) nextCheckpoint(size int64) int64 {
	if size -= g.Unsealed; g.disk.Checkpoint == 0 {
		return size
	}
	return min(size, g.lastCheckpoint()+min(max(0, size-g.base), g.disk.Logs))
}

func (g *Gauge) lastCheckpoint() int64 { return max(0, g.disk.Checkpoint-parities(g.files.Parts)) }

// checkpointLimit is the size past which values that compress worse may not replace others.
func (g *Gauge) checkpointLimit() int64 { return (g.disk.Usable() - margin(g.disk)/2) / 12 * 5 }

// shrunk reports whether deletes have made the store smaller since its last checkpoint.
func (g *Gauge) shrunk(size int64) bool { return size-g.Unsealed < g.files.Saved-g.files.Saved/32 }

// WantsCheckpoint reports whether one may give a store of this size more room: by moving history out of memory, by showing
// how well its growth compresses, or by leaving out what has been deleted. Refused writes fill no log, so nothing else would start it.
func (g *Gauge) WantsCheckpoint(size int64) bool {
	d, f := g.disk, g.files
	guessed, left := g.nextCheckpoint(size)-g.lastCheckpoint(), g.own.Disk-(size-g.Notes)
	switch {
	case d.Total == 0:
	case g.crowdedOut(size):
		return false
	case guessed > max(left, size/16, grain), g.shrunk(size) && left < size/16, g.own.Disk < 0 && f.Saved == 0:
		return true
	case f.Unfit > 0 && f.UnfitMemory <= g.spareMemory(size) && g.checkpointHelps(size) && (f.Unfit <= g.parcelRoom(size).AfterCheckpoint || g.shrunk(size) || d.Logs > d.Checkpoint/8):
		return true
	}
	return g.Unsealed > max(g.own.Memory/8, grain)
}

// diskIsTooSmall reports whether the node's own files have left no room to work in, on a disk that sets no limit for its island.
// The copy must then go. The node takes a new one once the store would fit.
func (g *Gauge) diskIsTooSmall(size int64) bool {
	d := g.disk
	filled := (g.own.Disk == takesOnlyDeletes || d.Free < g.plan(size).need()) && d.Checkpoint+d.Logs+d.History > d.Total/2
	relieved := g.Relieved() && g.roomier(g.holdersDisks[1], size)
	return d.Total > 0 && relieved && (filled || g.MergeWaits(size) != "") || g.noDisk && g.largest >= g.own.Disk
}

// roomier reports whether a disk with this limit is clearly larger. Equal disks fill together, though one is first, and adverts trail.
func (g *Gauge) roomier(limit, size int64) bool { return limit/5*4-4*grain > g.diskLimit(size) }

// Outdone reports whether another keeper would make the better host for a merge that waits here.
func (g *Gauge) Outdone(size int64) bool {
	return g.MergeWaits(size) != "" && (g.largest > g.waitingFrom+g.waitingFrom/4 || g.roomier(g.holdersDisks[0], size))
}

// MergeWaits is why a store of this size cannot take in a merge, or "".
func (g *Gauge) MergeWaits(size int64) string {
	if spare := g.spareMemory(size); g.files.UnfitMemory > spare {
		return fmt.Sprintf("a merge needs %d MiB of memory, and %d MiB are left beside the store's %d MiB", g.files.UnfitMemory>>20+1, spare>>20, size>>20)
	}
	if g.files.Unfit == 0 || g.disk.Total == 0 {
		return ""
	}
	room := g.parcelRoom(size)
	most := max(room.Now, room.AfterCheckpoint, room.ByRewrite, 0)
	if g.files.Unfit <= most {
		return ""
	}
	return fmt.Sprintf("a merge brings %d MiB, and the disk has room for %d MiB of it beside %d MiB of keys and %d MiB of history",
		g.files.Unfit>>20+1, most>>20, g.disk.Checkpoint>>20, g.disk.History>>20)
}
