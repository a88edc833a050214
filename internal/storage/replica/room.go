package replica

import (
	"errors"
	"fmt"
	"math"

	"atoll/internal/storage/disk"
)

// ErrTooLarge is returned by Open for a folder that passes Config.MaxBytes.
var ErrTooLarge = errors.New("its store is too large for this node's memory")

// overflows fails a replay before it runs out of memory.
func (p *replay) overflows() bool {
	tooLarge := func() bool { return p.failed == nil && p.maxBytes > 0 && p.store.Footprint() > p.maxBytes }
	if tooLarge() {
		p.store.ReapNow()
	}
	if tooLarge() {
		p.failed = fmt.Errorf("%w, which has room for %d MiB. The folder is unchanged: give the node more memory, "+
			"or raise --max-store-mib at the risk of a crash, and empty the folder only if other nodes have all its writes", ErrTooLarge, p.maxBytes>>20)
	}
	return p.failed != nil
}

// A Budget is how the folder may use its disk. Sizes are bytes of files.
type Budget struct {
	// A checkpoint starts once Files.Logs passes Soon, if it is not due before. Past Most, the log waits for it.
	Soon, Most int64
	// Trim puts off the pruning of the history while its copy would be larger.
	Trim int64
	// Compress says that checkpoints must be compressed, whatever that costs. Parts is how many a new one has, or 0 for one file.
	Compress bool
	Parts    int
	// PartsAtNeed is for one that does not fit in one file.
	PartsAtNeed int
	// Cramped says that the next checkpoint may not fit in Free. With MayRewrite it may take the place of the old files, if it leaves Reserve.
	Cramped, MayRewrite bool
	Free, Reserve       int64
	Parcel              ParcelRoom
	// Memory is how much more of that the store and its parcels may take.
	Memory int64
}

// ParcelRoom is the largest parcel that leaves room for the checkpoint that replaces it.
type ParcelRoom struct {
	Now, AfterCheckpoint int64
	ByRewrite            int64 // the last resort
}

// Unlimited is the Budget until another is set.
var Unlimited = Budget{Free: math.MaxInt64 / 2, Soon: math.MaxInt64, Most: math.MaxInt64, Trim: math.MaxInt64, Parcel: ParcelRoom{Now: math.MaxInt64}, Memory: math.MaxInt64}

// SetBudget holds until the next call.
func (r *Replica) SetBudget(b Budget) {
	if r.budget = b; r.checkpoint.cramped.rewriting {
		r.budget.Parcel = ParcelRoom{AfterCheckpoint: math.MaxInt64}
	} else if r.checkpoint.phase == writing { // its room is spoken for
		r.log.most = min(r.log.most, b.Most)
	} else {
		r.log.most = b.Most
	}
}

// Files is what the folder holds. A checkpoint that is being written counts once it is whole.
type Files struct {
	Checkpoint, History int64
	Logs                int64 // with the parcels, written or not
	Parts               int
	InParts             int64 // of Checkpoint
	Unjoined            int64 // of Logs: parcels that the store does not show yet
	// PoorParts says that a measure has found one file to be better.
	PoorParts bool
	// Saved is the store's size at its last checkpoint in this run, without history.
	Saved int64
	// Unfit is the size of a parcel that has just been refused for lack of room, or 0. UnfitMemory is what it would have taken of that.
	Unfit, UnfitMemory int64
}

// Files takes no system call.
func (r *Replica) Files() Files {
	c, inventory := &r.checkpoint, r.folder.Inventory
	f := &c.files
	if c.phase == writing {
		f.Logs = max(f.Logs, r.logBytes())
	} else {
		*f = Files{Checkpoint: inventory.Bytes(disk.Checkpoint, disk.Part), History: inventory.Bytes(disk.History),
			Logs: r.logBytes(), Parts: c.parts, PoorParts: c.poorParts, Saved: c.saved}
		if c.parts > 0 {
			f.InParts = inventory.Bytes(disk.Part)
		}
	}
	if f.Unjoined, f.Unfit, f.UnfitMemory = r.parcels.bytes(), 0, 0; r.now < r.unfit.until {
		f.Unfit, f.UnfitMemory = r.unfit.bytes, int64(float64(r.unfit.bytes)*r.memoryPerByte())
	}
	return *f
}

func (r *Replica) logBytes() int64 {
	bytes := r.folder.Inventory.Bytes(disk.Log, disk.Parcel)
	for _, p := range r.parcels.queue {
		if !p.written {
			bytes += p.size
		}
	}
	return bytes
}

func (r *Replica) keyBytes() int64 { return r.Store().Footprint() - r.Store().Stats().Unsealed }

// AskCheckpoint starts one soon, unless one is under way.
func (r *Replica) AskCheckpoint() { r.checkpoint.asked = r.checkpoint.phase == resting }

// needsRoom reports whether the budget calls for a checkpoint.
func (r *Replica) needsRoom() bool {
	return r.checkpoint.pile.bytes > 0 && r.logBytes()-r.parcels.bytes() > r.budget.Soon
}

// awaitsRoom reports whether more logs would fill the disk before the checkpoint under way has replaced them.
func (r *Replica) awaitsRoom() bool {
	c := &r.checkpoint
	return (c.phase == writing || c.phase == rotated && !c.cramped.rewriting && !c.cramped.stuck) && r.logBytes() > r.log.most && !r.loss.awaitsLog()
}

// Decline says whether the store is too large for this node, which then takes in no parcel.
func (r *Replica) Decline(declines bool) { r.declines = declines }

// Bypass says whether the copy takes in no batch either, so that the feed only passes through the node.
func (r *Replica) Bypass(bypassed bool) { r.bypassed = bypassed }

// FillsGaps is false if the copy will not get what it lacks, so that the node can only pass that on.
func (r *Replica) FillsGaps() bool { return r.Healthy() && !r.declines }
