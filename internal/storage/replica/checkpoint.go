package replica

import (
	"cmp"
	"time"

	"atoll/internal/data/frontier"
	"atoll/internal/storage/disk"

	"github.com/cespare/xxhash/v2"
)

// DefaultCheckpointBytes is the default of Config.CheckpointBytes.
const DefaultCheckpointBytes = 32 << 20

const (
	// maxFiles starts a checkpoint however small the logs and parcels are.
	// Each boot adds a log, and each costs the next boot a sync.
	maxFiles = 128
	// A checkpoint that fails has often just filled the disk, so its tries
	// are far apart.
	firstCheckpointRetry = 2 * time.Second
	lastCheckpointRetry  = time.Minute
)

// A checkpoint goes through these phases:
//
//  1. The log lane starts a new log that opens with the tail. All else in the
//     earlier logs is in Held by then.
//  2. The checkpoint lane seals the history of Held, and exports the rest of the
//     store beside live writes and joins. The file claims Held as it was at the
//     start. It also shows some of later batches and parcels, whose own files
//     stay, so replay ends exact.
//  3. The earlier logs and checkpoints go, and the parcels joined before 2.
type phase int

const (
	resting phase = iota
	wanted
	rotated
	writing
)

// A pile is the logs and parcels that a restart would replay.
type pile struct {
	bytes int64
	files int
}

type checkpointState struct {
	phase       phase
	number      uint64 // of the checkpoint under way, and of its first log
	pile        pile
	replaced    pile  // the part of pile that the checkpoint under way replaces
	limit       int64 // of pile.bytes
	unsealed    int64 // bytes of history in memory, at the last mark
	prune       bool  // the history had entries to remove then
	kept        int64 // of its file, about the most that a pruned copy would have
	saved       int64 // see Files
	files       Files
	parts       int   // of the last checkpoint
	poorParts   bool  // see Files
	parcelBytes int64 // joined since it began
	cramped     crampedState
	pruneRetry  backoff
	asked       bool // see AskCheckpoint
	retry       backoff

	// The files before its first log and this parcel have no other records than these.
	heldAtRotation   frontier.Frontier
	parcelAtRotation uint64

	repair bool        // Open found damage, which a checkpoint clears away
	bad    []disk.Name // files to set aside then
}

func (r *Replica) checkpointDue(now time.Duration) bool {
	c := &r.checkpoint
	return c.repair || c.asked || r.prunes(now) || c.pile.bytes > c.limit || c.pile.files > maxFiles || c.unsealed > maxUnsealedBytes ||
		c.cramped.rewriting || r.needsRoom()
}

// prunes reports whether the history has entries to remove, and the disk has room for a copy of the rest.
func (r *Replica) prunes(now time.Duration) bool {
	c := &r.checkpoint
	return c.prune && now >= c.pruneRetry.until && c.kept <= r.budget.Trim
}

func (r *Replica) reviewHistory() {
	c := &r.checkpoint
	if c.prune = r.Store().PruneDue(); c.prune {
		c.kept = r.Store().KeptByPrune(r.Files().History)
	}
}

func (c *checkpointState) overdue() bool {
	return c.pile.bytes/2 > c.limit || c.pile.files/2 > maxFiles
}

func (c *checkpointState) rotated(log uint64, held frontier.Frontier, firstUnjoined uint64) {
	c.phase, c.number, c.replaced, c.heldAtRotation, c.parcelAtRotation = rotated, log, c.pile, held, firstUnjoined
}

// setLimit lets the pile grow to one and a half times the last checkpoint. More would
// save disk writes, but a start must replay it all. Up to half as much again, by node
// and checkpoint, keeps nodes with the same feed from all writing at once.
func (r *Replica) setLimit(number uint64, size int64) {
	hash := xxhash.NewWithSeed(number)
	_, _ = hash.WriteString(r.cfg.Node)
	if r.history.file != nil { // its parity is nothing to replay
		size -= int64(len(r.history.file.Parity()))
	}
	limit := min(max(r.cfg.CheckpointBytes, size+size/2), 1<<60)
	r.checkpoint.limit = limit + int64(hash.Sum64()%uint64(limit/2+1))
}

func (r *Replica) planCheckpoint(now time.Duration) (next time.Duration) {
	c := &r.checkpoint
	switch {
	case r.files.metaSaved < r.files.guard:
	case c.phase != resting || !r.checkpointDue(now) && !r.canMend():
	case now < c.retry.until:
		return c.retry.until
	default:
		c.phase, c.asked = wanted, false
	}
	return never
}

// stepCheckpoint lets merges go first, unless they have starved the checkpoint. Parts would grow by a parcel that they cannot replace yet.
func (r *Replica) stepCheckpoint(now time.Duration) {
	c := &r.checkpoint
	if c.phase != rotated || r.lanes[CheckpointLane].busy || r.awaitsMeasure(now) {
		return
	}
	merging := r.lanes[BulkLane].busy || r.budget.Parts > 0 && r.awaitsJoin()
	if !merging || c.overdue() || r.awaitsRoom() || r.loss.mending || c.cramped.rewriting {
		r.writeCheckpoint(now)
	}
}

// A shape is how a checkpoint holds the keys.
type shape struct {
	compressed bool
	parts      int
}

// nextShape keeps the number of parts, since each must replace one with the same keys.
func (r *Replica) nextShape() shape {
	if c := &r.checkpoint.cramped; c.rewriting || r.mustMeasure() {
		return c.shape
	}
	if r.budget.Parts == 0 {
		return shape{compressed: r.budget.Compress}
	}
	return shape{parts: cmp.Or(r.checkpoint.parts, r.budget.Parts)}
}

func (r *Replica) writeCheckpoint(now time.Duration) {
	c, on := &r.checkpoint, r.lanes[CheckpointLane]
	if r.Files(); r.mustMeasure() && !c.cramped.rewriting {
		r.log.most = min(r.log.most, r.logBytes()+r.spareBeside()/2)
	}
	c.phase = writing
	shape, hadParts, parcelBytes := r.nextShape(), c.parts > 0, c.parcelBytes
	logsGoFirst := c.cramped.rewriting && c.cramped.covered.Covers(c.heldAtRotation)
	number, firstParcel, bad := c.number, r.parcels.firstUnjoined(), c.bad
	// Pruning copies the history to a new file, which also saves one that is lost but still open.
	r.reviewHistory()
	before, prune := r.history, r.prunes(now) || r.history.file != nil && r.history.file.Lost()
	if prune || r.history.file == nil || r.history.file.End() == 0 {
		r.history = historyState{file: r.folder.NewHistory(r.history.next(number))}
	}
	claim := disk.Claim{Gives: r.Held()}
	var size int64
	var sealed, written bool
	saved := r.keyBytes()
	r.run(CheckpointLane, func() (err error) {
		if logsGoFirst {
			_ = r.folder.RemoveBefore(disk.Log, number) // failing that, it may still fit
		}
		if claim.History, err = r.history.seal(r.Store(), claim.Gives, prune, on); err != nil {
			if prune { // the store never took up the new file
				_ = r.history.close()
				r.folder.RemoveHistories(r.history.file.Number())
			}
			return err
		}
		sealed = true
		size, err = r.writeFiles(number, claim, shape)
		if written = err == nil; !written {
			if !hadParts {
				r.removeUnclaimedParts(number)
			}
			return err
		}
		on.moved()
		// The sync keeps a power cut from bringing back a bad file.
		return cmp.Or(r.folder.Sweep(number, firstParcel, r.history.first(number), bad), r.folder.RemoveParts(shape.parts), r.cfg.FS.SyncDir())
	}, func(now time.Duration, err error) {
		if c.phase, c.cramped.measuredUntil = resting, 0; written {
			c.parts, c.parcelBytes = shape.parts, c.parcelBytes-parcelBytes
		}
		if prune && !sealed {
			r.history = before
			c.pruneRetry.fail(now, 2*firstCheckpointRetry, 2*lastCheckpointRetry) // so the next try only clears the logs
		} else if prune {
			c.pruneRetry = backoff{}
		}
		if err != nil {
			r.failed(&c.retry, "checkpoint", err)
			c.retry.fail(now, firstCheckpointRetry, lastCheckpointRetry)
			return
		}
		r.cfg.Log.Debug("wrote a checkpoint", "number", number, "bytes", size)
		c.pile = pile{c.pile.bytes - c.replaced.bytes, c.pile.files - c.replaced.files}
		c.retry, c.repair, c.bad, c.unsealed, c.saved = backoff{}, false, nil, 0, max(saved, r.keyBytes())
		c.cramped = crampedState{}
		if f := &r.files; f.ledger.rewriting {
			f.ledger.rewriting = false
			f.metaVersion++
		}
		r.setLimit(number, size)
		r.reviewHistory()
		if r.loss.mending {
			r.cfg.Log.Info("the data folder is whole again")
			r.loss = loss{}
		}
	})
	on.startClock(now, bulkSlack)
}

// writeFiles runs off the loop. It gives the size of the checkpoint with its parts.
func (r *Replica) writeFiles(number uint64, claim disk.Claim, shape shape) (int64, error) {
	var inParts int64
	size, err := r.folder.WriteParcel(disk.Name{Kind: disk.Checkpoint, Number: number}, claim, r.export(shape, func(name disk.Name, source disk.Source) error {
		size, err := r.folder.WriteParcel(name, disk.Claim{Gives: claim.Gives, History: countChunk(shape.parts)}, source)
		inParts += size
		return err
	}))
	return size + inParts, err
}

// export runs off the loop. Seen is read last, so it bounds all that was exported.
func (r *Replica) export(shape shape, writePart partWriter) disk.Source {
	return func(emit func(chunk []byte) error) (frontier.Frontier, error) {
		emit = r.lanes[CheckpointLane].noting(emit)
		err := r.Store().ExportNotes(nil, emit)
		switch {
		case err != nil:
		case shape.parts > 0:
			err = r.exportInParts(shape.parts, writePart, emit)
		case shape.compressed:
			err = r.Store().ExportUnsealed(emit)
		default:
			err = r.Store().ExportImage(emit)
		}
		if err == nil {
			err = r.Store().ExportFreedTimes(emit)
		}
		if shape.parts == 0 { // each part has its own
			for _, chunk := range r.Store().AllOrphans() { // after the states, which may have dropped some meanwhile
				if err == nil {
					err = emit(chunk)
				}
			}
		}
		return r.Seen(), err
	}
}
