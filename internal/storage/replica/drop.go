package replica

import (
	"bytes"
	"slices"
	"time"

	"atoll/internal/storage/store"
)

// Drop gives up the copy, and makes meta the latest blob. It returns false, and
// does nothing, while any batch, parcel or checkpoint is under way, the log is
// failing, or files are lost. The tail goes with the copy, as do parcels that
// cannot be written, so the caller decides if they are still needed.
// After Decline, so do the batches of a failing log, for which only this may make room.
//
// Store is then new and empty, and so are Held, Seen and Accepted. The old store
// stays readable. One write of the meta file both saves meta and disowns the old
// files, so a crash leaves the old blob with all the data, or the new blob with
// only what was added since.
//
// Store, Held and Seen do not change at one instant. Before Drop, the caller must
// keep readers on other goroutines from pairing one copy's with the other's.
func (r *Replica) Drop(now time.Duration, meta []byte) bool {
	if !r.idle() {
		return false
	}
	file := &r.log.file
	_ = file.close() // all that counts in it is synced
	file.next = max(file.next, file.number+1)

	f := &r.files
	f.ledger = ledger{firstLog: file.next, firstParcel: r.parcels.next}
	f.meta, f.sweep = bytes.Clone(meta), true
	f.metaVersion++
	f.guard = f.metaVersion
	r.parcels = parcelState{next: r.parcels.next}
	r.checkpoint = checkpointState{bad: r.checkpoint.bad}
	r.history = historyState{} // the old store reads the file until both are collected
	r.setLimit(file.next, 0)

	// Held shrinks first, so that it never claims more than the store has.
	r.held.set(nil)
	r.store.Store(store.New())
	r.seen.set(nil)
	r.accepted, r.tail, r.log.unlisted, r.log.unnoted = nil, tail{}, nil, unnoted{}
	r.log.queue, r.log.bytes = nil, 0
	r.stepFiles(now)
	return true
}

func (r *Replica) idle() bool {
	return !slices.ContainsFunc(r.lanes[:], func(l *lane) bool { return l.busy }) &&
		(len(r.log.queue) == 0 && !r.log.retry.failing() || r.declines && r.log.retry.failing()) && !r.loss.found &&
		(len(r.parcels.queue) == 0 || r.parcels.retry.failing()) && len(r.parcels.orders) == 0 && r.parcels.unpacked == nil
}
