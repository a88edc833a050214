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
	history     int64 // that file's size at the last checkpoint
	trimRoom    int64 // see LimitTrim
	size, saved int64 // of the last checkpoint, and of the store in it; see Files
	pruneRetry  backoff
	asked       bool // see AskCheckpoint
	retry       backoff

	repair bool        // Open found damage, which a checkpoint clears away
	bad    []disk.Name // files to set aside then
}

func (c *checkpointState) due(now time.Duration) bool {
	return c.repair || c.asked || c.prunes(now) || c.pile.bytes > c.limit || c.pile.files > maxFiles || c.unsealed > maxUnsealedBytes
}

// prunes reports whether the history has entries to remove, and the disk has room for a copy of the rest.
func (c *checkpointState) prunes(now time.Duration) bool {
	return c.prune && now >= c.pruneRetry.until && (c.trimRoom == 0 || c.kept <= c.trimRoom)
}

func (r *Replica) reviewHistory() {
	c := &r.checkpoint
	if c.prune = r.Store().PruneDue(); c.prune {
		c.kept = r.Store().KeptByPrune(r.checkpoint.history)
	}
}

func (c *checkpointState) overdue() bool {
	return c.pile.bytes/2 > c.limit || c.pile.files/2 > maxFiles
}

func (c *checkpointState) rotated(log uint64) { c.phase, c.number, c.replaced = rotated, log, c.pile }

// setLimit lets the pile grow to one and a half times the last checkpoint. More would
// save disk writes, but a start must replay it all. Up to half as much again, by node
// and checkpoint, keeps nodes with the same feed from all writing at once.
func (r *Replica) setLimit(number uint64, size int64) {
	r.checkpoint.size, r.checkpoint.history = size, r.history.bytes()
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
	case c.phase != resting || !c.due(now) && !r.canMend():
	case now < c.retry.until:
		return c.retry.until
	default:
		c.phase, c.asked = wanted, false
	}
	return never
}

// stepCheckpoint lets merges go first, unless they have starved the checkpoint.
func (r *Replica) stepCheckpoint(now time.Duration) {
	if c := &r.checkpoint; c.phase == rotated && !r.lanes[CheckpointLane].busy && (!r.lanes[BulkLane].busy || c.overdue() || r.loss.mending) {
		r.writeCheckpoint(now)
	}
}

func (r *Replica) writeCheckpoint(now time.Duration) {
	c, on := &r.checkpoint, r.lanes[CheckpointLane]
	c.phase = writing
	number, firstParcel, bad := c.number, r.parcels.firstUnjoined(), c.bad
	// Pruning copies the history to a new file, which also saves one that is lost but still open.
	r.reviewHistory()
	before, prune := r.history, c.prunes(now) || r.history.file != nil && r.history.file.Lost()
	if prune || r.history.file == nil || r.history.file.End() == 0 {
		r.history = historyState{file: r.folder.NewHistory(r.history.next(number))}
	}
	claim := disk.Claim{Gives: r.Held()}
	var size int64
	var sealed bool
	saved := r.keyBytes()
	r.run(CheckpointLane, func() (err error) {
		if claim.History, err = r.history.seal(r.Store(), claim.Gives, prune, on); err != nil {
			if prune { // the store never took up the new file
				_ = r.history.close()
				r.folder.RemoveHistories(r.history.file.Number())
			}
			return err
		}
		sealed = true
		if size, err = r.folder.WriteParcel(disk.Name{Kind: disk.Checkpoint, Number: number}, claim, r.export); err != nil {
			return err
		}
		on.moved()
		// The sync keeps a power cut from bringing back a bad file.
		return cmp.Or(r.folder.Sweep(number, firstParcel, r.history.first(number), bad), r.cfg.FS.SyncDir())
	}, func(now time.Duration, err error) {
		c.phase = resting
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
		r.setLimit(number, size)
		r.reviewHistory()
		if r.loss.mending {
			r.cfg.Log.Info("the data folder is whole again")
			r.loss = loss{}
		}
	})
	on.startClock(now, bulkSlack)
}

// export runs off the loop. Seen is read last, so it bounds all that was exported.
func (r *Replica) export(emit func(chunk []byte) error) (frontier.Frontier, error) {
	emit = r.lanes[CheckpointLane].noting(emit)
	err := r.Store().ExportNotes(nil, emit)
	if err == nil && r.compresses.Load() {
		err = r.Store().ExportUnsealed(emit)
	} else if err == nil {
		err = r.Store().ExportImage(emit)
	}
	if err == nil {
		err = r.Store().ExportFreedTimes(emit)
	}
	for _, chunk := range r.Store().AllOrphans() { // after the states, which may have dropped some meanwhile
		if err == nil {
			err = emit(chunk)
		}
	}
	return r.Seen(), err
}
