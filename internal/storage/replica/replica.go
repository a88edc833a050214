// Package replica is a node's durable copy of the store. One goroutine, the
// loop, drives it; whatever blocks or takes long goes through a Runner.
//
// A record moves through three frontiers. It is Accepted once it is on its way
// to disk, Seen once it is durable and about to be shown, and Held once it is
// joined into the store. The store always lies between the joins of Held and
// Seen, which differ only during a join.
package replica

import (
	"errors"
	"log/slog"
	"sync/atomic"
	"time"

	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
	"atoll/internal/storage/disk"
	"atoll/internal/storage/store"
)

// A Lane is a queue of jobs. A replica gives each lane one job at a time.
type Lane int

const (
	// LogLane appends to the log. Writes wait for it.
	LogLane Lane = iota
	// FileLane writes the meta file and parcels.
	FileLane
	// BulkLane builds, checks and joins parcels.
	BulkLane
	// CheckpointLane writes checkpoints and history, so no merge waits for them.
	CheckpointLane
	// ReadLane reads histories for commands.
	ReadLane
	// Lanes is the number of lanes.
	Lanes = 5
)

// A Runner runs job off the loop, and afterwards done on the loop, though
// never from inside Run.
type Runner interface {
	Run(lane Lane, job func(), done func(now time.Duration))
}

// Config is what Open needs.
type Config struct {
	FS         disk.FS
	Mesh, Node string
	Runner     Runner
	Log        *slog.Logger // may be nil
	Pacer      Pacer        // may be nil
	// CheckpointBytes is the least that logs and parcels hold before a
	// checkpoint replaces them. 0 means DefaultCheckpointBytes.
	CheckpointBytes int64
	// MaxBytes is the largest store that Open may load. 0 means any.
	MaxBytes int64
	// KeepsOrphans says that the owner reviews the store and archives its orphans. Open then finds those that a crash left unsaved.
	KeepsOrphans bool
	// CheckMeta, which may be nil, can refuse the folder by its saved state, before any other file is read.
	CheckMeta func(meta []byte) error
	// Copied, which may be nil, gives the saved state for a folder that proves to be a copy. The write that ends the evidence saves it.
	Copied func(meta []byte) []byte
	// Accepted, which may be nil, is called as Add takes b.
	Accepted func(b record.Batch)
	// Showing, which may be nil, is called before the store takes in records: a batch at once, or a parcel key by key.
	Showing func(records frontier.Frontier, atOnce bool)
	// Applied is called once b is synced, joined and in Held, in the order of
	// Add. It may be nil, and may call the replica.
	Applied func(now time.Duration, b record.Batch)
}

const (
	markEvery = time.Second
	// marksPerNote spaces out the ledger's notes of Held, which bound what can be lost unnoticed.
	marksPerNote = 10
	idleWait     = time.Minute
)

// A Replica is the store and its files. Store, Held and Seen may be called
// from any goroutine, and all else only on the loop.
type Replica struct {
	cfg    Config
	folder disk.Folder
	store  atomic.Pointer[store.Store]

	held, seen sharedFrontier
	accepted   frontier.Frontier

	lanes      [Lanes]*lane
	errands    errands
	log        logState
	tail       tail
	last       lastBatches
	files      fileState
	parcels    parcelState
	schedule   schedule
	spoolPast  int
	checkpoint checkpointState
	history    historyState
	loss       loss
	budget     Budget
	unfit      unfit

	hung           bool // see SetHung
	wroteAt        time.Duration
	declines       bool // see Decline
	bypassed       bool // see Bypass
	unmarked       bool // the store has changed since its last mark
	marks          int
	markAt, reapAt time.Duration
	now            time.Duration // of the last Step
}

type sharedFrontier struct {
	value atomic.Pointer[frontier.Frontier]
}

func (s *sharedFrontier) get() frontier.Frontier  { return *s.value.Load() }
func (s *sharedFrontier) set(f frontier.Frontier) { s.value.Store(&f) }

// Store is the data. Only the replica may change it, and Drop replaces it.
func (r *Replica) Store() *store.Store { return r.store.Load() }

// Held is what is durable and joined into the store.
func (r *Replica) Held() frontier.Frontier { return r.held.get() }

// Seen is an upper bound of what the store shows. It grows before the store
// does, and only by records that are durable.
func (r *Replica) Seen() frontier.Frontier { return r.seen.get() }

// Accepted is Held, and the batches and parcels on their way to it. Peers wait for what
// it covers, so all of that reaches Held once the disk works, unless a parcel is malformed.
func (r *Replica) Accepted() frontier.Frontier { return r.accepted }

// Healthy is false while writes fail, one has hung, files are lost or the history
// cannot be read. The replica retries each write by itself, and only that write clears its failure.
// A checkpoint that fails does not count: nothing waits for it.
func (r *Replica) Healthy() bool {
	return !r.log.retry.failing() && !r.files.retry.failing() && !r.parcels.retry.failing() &&
		!r.loss.found && !r.files.ledger.rotten && !r.hung
}

// Step starts the work that is due. Call it after every burst of events, and
// again by the time that it returns.
func (r *Replica) Step(now time.Duration) (next time.Duration) {
	r.now = now
	r.watchHistory()
	next = min(r.stepMark(now), r.planCheckpoint(now), r.stepLog(now), r.stepFiles(now))
	r.stepBulk(now)
	r.stepErrands(now)
	r.stepCramped(now)
	r.stepCheckpoint(now)
	for _, l := range r.lanes {
		next = min(next, l.watch(now))
	}
	return next
}

func (r *Replica) stepMark(now time.Duration) (next time.Duration) {
	if r.unmarked && now >= r.markAt {
		r.Store().Mark(r.Seen())
		r.checkpoint.unsealed = r.Store().Stats().Unsealed
		r.reviewHistory()
		if r.marks++; r.marks%marksPerNote == 0 {
			r.files.metaVersion++
		}
		r.unmarked, r.markAt = false, now+markEvery
	}
	if r.unmarked {
		return r.markAt
	}
	return now + idleWait
}

// stepBulk gives the bulk lane its next job.
func (r *Replica) stepBulk(now time.Duration) {
	switch {
	case r.lanes[BulkLane].busy:
	case r.parcels.unpacked != nil:
		r.finishParcel()
	case r.parcels.unchecked() >= 0:
		r.checkParcel(r.parcels.queue[r.parcels.unchecked()])
	case r.canJoin():
		r.joinParcel()
	case len(r.parcels.orders) > 0:
		r.buildParcel()
	case now >= r.reapAt && r.checkpoint.phase != writing: // a checkpoint must have the floor of all that it lacks
		if r.reapAt = now + markEvery; r.Store().ReapDue(now) {
			own := r.Store()
			r.run(BulkLane, func() error { own.Reap(); return nil }, func(time.Duration, error) {})
		}
	}
}

// willShow must come before the store takes in the durable records of f.
func (r *Replica) willShow(f frontier.Frontier, atOnce bool) {
	if r.seen.set(r.Seen().Union(f)); r.cfg.Showing != nil {
		r.cfg.Showing(f, atOnce)
	}
}

// didShow must follow.
func (r *Replica) didShow(f frontier.Frontier) {
	held := r.Held().Union(f)
	r.Store().Holds(held)
	r.held.set(held)
	r.tail.forget(r.Held())
	r.unmarked = true
}

// Close saves the latest meta and releases the open files. The Runner must have
// stopped, with no job running. Closing the FS is left to its owner.
func (r *Replica) Close() error {
	var err error
	if r.files.metaSaved != r.files.metaVersion || !r.files.ledger.held.Covers(r.Held()) {
		err = r.folder.WriteMeta(r.encodeMeta())
	}
	return errors.Join(err, r.log.file.close(), r.history.close())
}
