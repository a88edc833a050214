package replica

import (
	"cmp"
	"time"

	"atoll/internal/storage/disk"
)

// The files bound the next checkpoint only if it compresses as they did. Parts may not: they separate keys that lay side by side
// in one file or in a parcel. So a dry run comes first, and chooses the shape, if the folder is cramped or such keys are to go into parts.
// Parts that fit may still be so swollen that they leave the store no room, so they are always compared with one file.

// measureEvery is how long a measure is good for.
const measureEvery = 5 * time.Second

// mostSwell is how many times larger a parcel's keys are taken to be in parts, until they have been measured.
const mostSwell = 32

// A dryRun is what a checkpoint of some shape would take.
type dryRun struct {
	shape  shape
	chunks int64
	total  int64 // of its files
	beside int64 // the most that they take beyond the present ones
}

func (r *Replica) mustMeasure() bool {
	c := &r.checkpoint
	return r.budget.Cramped || r.budget.Parts > 0 && (c.parts == 0 || c.parcelBytes > r.budget.Free/mostSwell)
}

// dry runs off the loop.
func (r *Replica) dry(shape shape) dryRun {
	found := dryRun{shape: shape}
	count := func(source disk.Source) (bytes int64) {
		_, _ = source(func(chunk []byte) error { bytes += int64(len(chunk)); return nil }) // only emit can fail it
		found.chunks, found.total = found.chunks+bytes, found.total+disk.FileBytes(bytes)
		return disk.FileBytes(bytes)
	}
	var largestPart int64
	own := count(r.export(shape, func(name disk.Name, source disk.Source) error {
		bytes, old := count(source), r.folder.Inventory.Size(name)
		found.beside, largestPart = found.beside+max(0, bytes-old), max(largestPart, min(bytes, old))
		return nil
	}))
	found.beside += own + largestPart
	return found
}

func (r *Replica) measureCheckpoint() {
	c, b := &r.checkpoint, r.budget
	logs, inPlace := r.logBytes(), r.roomInPlace()-b.Reserve
	oneFile, inParts := shape{compressed: true}, shape{parts: cmp.Or(c.parts, b.Parts, b.PartsAtNeed)}
	usual := inParts
	if b.Parts == 0 {
		usual = oneFile
	}
	var found dryRun
	r.run(CheckpointLane, func() error {
		if found = r.dry(usual); found.beside <= b.Free && usual == oneFile {
			return nil
		}
		if usual == oneFile {
			found = choose(found, r.dry(inParts), b.Free, inPlace)
		} else {
			found = choose(r.dry(oneFile), found, b.Free, inPlace)
		}
		return nil
	}, func(now time.Duration, _ error) {
		r.cfg.Log.Debug("measured a checkpoint", "parts", found.shape.parts, "bytes", found.total, "beside", found.beside, "free", b.Free)
		c.cramped.dryRun, c.cramped.logs, c.cramped.measuredUntil = found, logs, now+measureEvery
		c.cramped.stuck = r.spareBeside() < 0
		c.poorParts = found.shape.parts == 0 && (c.poorParts || usual != oneFile)
	})
}

// choose takes parts, unless they are over a quarter larger, or only one file fits. If neither fits beside the old files, it chooses for a rewrite.
func choose(oneFile, inParts dryRun, free, inPlace int64) dryRun {
	poor := inParts.chunks > oneFile.chunks/4*5+int64(inParts.shape.parts)<<12
	switch {
	case oneFile.beside <= free && (poor || inParts.beside > free):
		return oneFile
	case inParts.beside <= free, inParts.total <= inPlace && (!poor || inParts.total < 2*oneFile.total):
		return inParts
	}
	return oneFile
}
