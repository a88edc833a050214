package replica

import (
	"time"

	"atoll/internal/storage/disk"
)

// auditEvery is how often the log lane looks for files that have gone. The log
// being written is also checked at each sync.
const auditEvery = time.Second

// A loss is files that something else took from the running node. Memory still has
// all that was in them, so the replica is unhealthy only until it has done this:
//
//  1. The log lane reclaims the folder, and starts a new log that opens with the tail.
//     From then on, what it confirms is durable.
//  2. The meta file is written, so that a crash from here on shows as damage.
//  3. Once the earlier parcels are joined, a checkpoint replaces all earlier files.
//     It copies the history too if that file is among the lost.
type loss struct {
	found, reclaimed bool
	firstParcel      uint64 // once reclaimed: earlier ones may have lost their files
	mending          bool   // the checkpoint under way is that of step 3
}

func (l *loss) awaitsLog() bool { return l.found && !l.reclaimed }

// noteLoss starts over, even if an earlier loss is half mended.
func (r *Replica) noteLoss(err error) {
	if !r.loss.awaitsLog() {
		r.cfg.Log.Error("the data folder has lost files; writing them again from memory", "cause", err)
	}
	r.loss = loss{found: true}
}

// reclaim runs off the loop. Other files may have been put in the folder, and none may outrank the next checkpoint.
func (f *logFile) reclaim(folder disk.Folder) error {
	_ = f.close() // it may be among the lost
	files, err := folder.Reclaim()
	if err == nil {
		f.next = max(f.next, after(files[disk.Log])-1, after(files[disk.Checkpoint]))
	}
	return err
}

// audit runs off the loop.
func (f *logFile) audit(folder disk.Folder) error {
	if err := folder.Audit(); err != nil || f.writer == nil {
		return err
	}
	return f.writer.Check()
}

func (r *Replica) reclaimed() {
	r.loss = loss{found: true, reclaimed: true, firstParcel: r.parcels.next}
	r.files.metaVersion++
	r.files.guard = r.files.metaVersion
	r.checkpoint.retry = backoff{}
}

// canMend reports whether a checkpoint would now end the loss.
func (r *Replica) canMend() bool {
	return r.loss.reclaimed && r.parcels.firstUnjoined() >= r.loss.firstParcel
}
