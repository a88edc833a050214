package replica

import (
	"cmp"
	"math"
	"time"

	"atoll/internal/data/frontier"
	"atoll/internal/storage/disk"
)

// A folder is cramped if the most that its next checkpoint could take is more than is free. That checkpoint is then measured
// first, by a dry run. If it fits, it is written as any other. If it fits only in place of the files that it replaces, it is a rewrite:
//
//  1. The owner asks other keepers whether their disks have those files' records. The log goes on meanwhile.
//  2. The last checkpoint and the joined parcels go. On a full disk that makes room for the new log, which opens with the tail.
//  3. The earlier logs go, and the checkpoint is written. A crash before its end shows as damage.

// firstWithRoom is a format version. Earlier releases could fill a disk with their own files.
const firstWithRoom = 9

type crampedState struct {
	dryRun
	logs          int64 // as they were then
	measuredUntil time.Duration
	// covered is what other disks have vouched for, from step 2 until the checkpoint is durable.
	covered   frontier.Frontier
	rewriting bool
	// stuck says that the last measure did not fit, so that the log has nothing to wait for.
	stuck bool
	// inherited says that the files were written by an earlier release, and that no parcel has come since.
	inherited bool
}

// awaitsMeasure reports whether the checkpoint under way is not known to fit.
func (r *Replica) awaitsMeasure(now time.Duration) bool {
	c := &r.checkpoint.cramped
	return r.mustMeasure() && !c.rewriting && (now >= c.measuredUntil || r.spareBeside() < 0)
}

// spareBeside is the room that the measured checkpoint leaves. It may have grown by all that was logged since.
func (r *Replica) spareBeside() int64 {
	c := &r.checkpoint.cramped
	return r.budget.Free - c.beside - max(0, r.logBytes()-c.logs)
}

// spareInPlace is the same for a rewrite.
func (r *Replica) spareInPlace() int64 {
	c := &r.checkpoint.cramped
	return r.roomInPlace() - c.total - max(0, r.logBytes()-c.logs)
}

func (r *Replica) roomInPlace() int64 {
	c, replaced := &r.checkpoint, r.checkpoint.pile.bytes
	if c.phase == rotated {
		replaced = c.replaced.bytes
	}
	return r.budget.Free + r.folder.Inventory.Bytes(disk.Checkpoint, disk.Part) + replaced
}

// awaitsRewrite reports whether the checkpoint has come as far as it can without one.
func (r *Replica) awaitsRewrite() bool {
	c := &r.checkpoint
	return (c.phase == rotated || c.phase == wanted && r.log.retry.failing()) && !r.lanes[CheckpointLane].busy
}

func (r *Replica) stepCramped(now time.Duration) {
	c := &r.checkpoint
	switch {
	case !r.awaitsRewrite() || !r.awaitsMeasure(now) || now < c.cramped.measuredUntil:
	case r.canJoin() || r.awaitsJoin() && !r.awaitsRoom(): // a parcel may need the batches of a log that waits
	case c.phase == rotated && c.pile.bytes-c.replaced.bytes > max(c.replaced.bytes/8, r.budget.Soon): // it should replace these too
		c.phase = wanted
	default:
		r.measureCheckpoint()
	}
}

// NeedsCover reports whether a rewrite waits only for so many other disks to have some records.
// That is two, so that no saved write is ever on one disk alone. One may rescue a folder that an earlier release has filled.
func (r *Replica) NeedsCover() (records frontier.Frontier, disks int) {
	c := &r.checkpoint
	if !r.budget.MayRewrite || !r.awaitsRewrite() || !r.awaitsMeasure(r.now) || r.now >= c.cramped.measuredUntil ||
		r.spareInPlace() < r.budget.Reserve || r.awaitsJoin() || r.loss.found {
		return nil, 0
	}
	if records, disks = r.Held(), 2; c.phase == rotated {
		records = c.heldAtRotation
	}
	if c.cramped.inherited {
		disks = 1
	}
	return records, disks
}

// Vouches reports whether a start would find all of Held in the folder.
func (r *Replica) Vouches() bool {
	return !r.checkpoint.cramped.rewriting && !r.loss.found && !r.checkpoint.repair && !r.files.ledger.rotten
}

// Rewrite begins one, if covered has all that NeedsCover names.
func (r *Replica) Rewrite(covered frontier.Frontier) bool {
	records, disks := r.NeedsCover()
	if disks == 0 || !covered.Covers(records) {
		return false
	}
	c, firstParcel := &r.checkpoint, r.parcels.firstUnjoined()
	if c.phase == rotated {
		firstParcel = c.parcelAtRotation
	}
	r.cfg.Log.Warn("no checkpoint fits beside the folder's files, so they are written again from memory", "covered_by", disks)
	r.log.most = r.spareInPlace() / 2
	c.cramped.rewriting, c.cramped.covered, c.parts = true, covered, 0
	r.files.ledger.rewriting = true
	r.files.metaVersion++
	r.log.unnoted.orphans = append(r.log.unnoted.orphans, r.Store().AllOrphans()...) // no other disk need have them
	r.log.unnoted.joins++
	r.run(CheckpointLane, func() error {
		return cmp.Or(r.folder.RemoveBefore(disk.Checkpoint, math.MaxUint64), r.folder.RemoveParts(0), r.folder.RemoveBefore(disk.Parcel, firstParcel))
	}, func(time.Duration, error) { // what stays goes with the checkpoint's sweep
		c.retry, r.log.retry.until = backoff{}, 0
	})
	return true
}
