package replica

import (
	"errors"
	"fmt"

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

// LimitLogs keeps room for a checkpoint on a small disk. One starts once logs and parcels
// hold soon, if it is not due before. Past most, the log waits for it.
func (r *Replica) LimitLogs(soon, most int64) {
	r.checkpoint.limit, r.log.most = min(r.checkpoint.limit, soon), most
}

// LimitTrim puts off the pruning of the history while its copy would be larger than this.
func (r *Replica) LimitTrim(most int64) { r.checkpoint.trimRoom = most }

// Files gives about the sizes of the folder's files, and that of the store at its last checkpoint in this run, without history.
func (r *Replica) Files() (_ disk.Space, saved int64) {
	c := &r.checkpoint
	return disk.Space{Checkpoint: c.size, Logs: c.pile.bytes, History: c.history}, c.saved
}

func (r *Replica) keyBytes() int64 {
	stats := r.Store().Stats()
	ids, names := r.Store().NoteBytes()
	return stats.Bytes - stats.Unsealed + ids + names
}

// Compress says whether the disk is so small that checkpoints must be compressed, whatever that costs.
func (r *Replica) Compress(on bool) { r.compresses.Store(on) }

// AskCheckpoint starts one soon, unless one is under way.
func (r *Replica) AskCheckpoint() { r.checkpoint.asked = r.checkpoint.phase == resting }

// awaitsRoom reports whether more logs would fill the disk before the checkpoint under way has replaced them.
func (r *Replica) awaitsRoom() bool {
	return r.log.most > 0 && r.checkpoint.phase >= rotated && r.checkpoint.pile.bytes > r.log.most && !r.loss.awaitsLog()
}

// Decline says whether the store is too large for this node, which then takes in no parcel.
func (r *Replica) Decline(declines bool) { r.declines = declines }

// Bypass says whether the copy takes in no batch either, so that the feed only passes through the node.
func (r *Replica) Bypass(bypassed bool) { r.bypassed = bypassed }

// FillsGaps is false if the copy will not get what it lacks, so that the node can only pass that on.
func (r *Replica) FillsGaps() bool { return r.Healthy() && !r.declines }
