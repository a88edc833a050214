package room

import (
	"math"

	"atoll/internal/storage/disk"
)

// Only a checkpoint gives a disk's room back, so the next one must always fit. The store's limit goes by a guess
// of its size. The logs' limit goes by the most that it can be, and holds whatever is written.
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

func margin(d disk.Space) int64 { return min(diskMargin, d.Total/8+disk.Redundancy) }

// Wrote brings the last measure up to date with the folder's own count of its files, since a second's writes can fill a disk.
// saved is the store's size at its last checkpoint, without history, or 0 if that is not known.
func (g *Gauge) Wrote(files disk.Space, saved, size int64) {
	d := g.machine.Disk
	if files.Checkpoint == d.Checkpoint {
		files.Logs = max(files.Logs, d.Logs)
	}
	files.Total, files.Free = d.Total, d.Usable()-files.Checkpoint-files.Logs-max(0, files.History-d.History)
	g.saved = saved
	g.judgeDisk(files, size)
}

func (g *Gauge) judgeDisk(d disk.Space, size int64) {
	keys := size - g.Unsealed
	if d.Checkpoint != g.disk.Checkpoint { // any of the logs may be growth since
		g.base = max(d.Checkpoint, keys-d.Logs)
	}
	g.disk = d
	switch cramped := d.Free < g.largestCheckpoint(size); {
	case d.Total == 0:
	case cramped && d.Free < margin(d):
		g.own.Disk = takesOnlyDeletes
	case cramped, keys > g.checkpointLimit() && d.Checkpoint > g.checkpointLimit()/10*9:
		g.own.Disk = takesNoValues
	default:
		// The last checkpoint, the next, and as much again in logs. History is written once.
		spare := d.Usable() - margin(d) - g.Unsealed - 3*g.nextCheckpoint(size)
		g.own.Disk = settle(g.own.Disk, min(max(1, size-g.Notes+spare/3), ampleDisk))
	}
}

// nextCheckpoint assumes that no growth since the last one compresses.
func (g *Gauge) nextCheckpoint(size int64) int64 {
	if size -= g.Unsealed; g.disk.Checkpoint == 0 {
		return size
	}
	return min(size, g.disk.Checkpoint+max(0, size-g.base))
}

// largestCheckpoint assumes that of overwrites too, and includes the history that it seals.
func (g *Gauge) largestCheckpoint(size int64) int64 { return min(size, g.disk.Checkpoint+g.disk.Logs) }

// checkpointLimit is the size at which two checkpoints still leave room for the writes that are under way.
func (g *Gauge) checkpointLimit() int64 { return (g.disk.Usable() - margin(g.disk)/2) / 12 * 5 }

// WantsCheckpoint reports whether one may give a store of this size more room: by moving history out of memory, by showing
// how well its growth compresses, or by leaving out what has been deleted. Refused writes fill no log, so nothing else would start it.
func (g *Gauge) WantsCheckpoint(size int64) bool {
	d, next, keys := g.disk, g.nextCheckpoint(size), size-g.Unsealed
	guessed, left, shrunk := next-d.Checkpoint, g.own.Disk-(size-g.Notes), keys < g.saved-g.saved/32
	if shrunk {
		next = min(next, int64(float64(d.Checkpoint)*float64(keys)/float64(g.saved)))
	}
	switch {
	case d.Total == 0:
	case d.Free < next:
		return false
	case guessed > max(left, size/16, grain), shrunk && left < size/16, g.own.Disk < 0 && (g.saved == 0 || d.Free < g.largestCheckpoint(size)):
		return true
	}
	return g.Unsealed > max(g.own.Memory/8, grain)
}

// SmallDisk reports whether checkpoints that are not compressed would soon limit a store of this size.
func (g *Gauge) SmallDisk(size int64) bool {
	return g.disk.Total > 0 && g.disk.Usable()-diskMargin < 4*size
}

// RoomToSpool reports whether the disk could take a merge with the largest member's store, and a second copy of its parcels.
func (g *Gauge) RoomToSpool(size int64) bool { return !g.SmallDisk(size + g.largest) }

// RoomToTrim is how large a copy of the history fits beside the next checkpoint.
func (g *Gauge) RoomToTrim(size int64) int64 {
	if g.disk.Total == 0 {
		return math.MaxInt64
	}
	return max(1, g.disk.Free-g.largestCheckpoint(size)-margin(g.disk)/2)
}

// LogRoom is how much logs and parcels may hold before they would crowd out the checkpoint that replaces them, or
// make it too large, and how much should start it. There are no such limits once that is too late, since each try may fill the disk.
func (g *Gauge) LogRoom(size int64) (soon, most int64) {
	d := g.disk
	if d.Total == 0 || d.Free < g.largestCheckpoint(size) {
		return math.MaxInt64, math.MaxInt64
	}
	fit := func(usable int64) int64 { return max(usable-d.Checkpoint-size, usable/2-d.Checkpoint) }
	most = max(fit(d.Usable()-margin(d)), fit(d.Usable())/2)
	if limit := g.checkpointLimit(); size-g.Unsealed > limit {
		most = min(most, max(limit-d.Checkpoint, limit/16))
	}
	most = max(most, grain)
	return most / 2, most
}

// diskIsTooSmall reports whether the node's own files have left no room for a checkpoint, on a disk that sets no limit for its island. Soon the copy
// could not even log the deletes that would make room, so it must go. The node takes a new one once the store would fit.
func (g *Gauge) diskIsTooSmall(size int64) bool {
	d := g.disk
	filled := d.Total > 0 && d.Free < g.largestCheckpoint(size) && d.Checkpoint+d.Logs+d.History > d.Total/2
	return filled && g.Relieved() || g.noDisk && g.largest >= g.own.Disk
}
