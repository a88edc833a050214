package replica

import (
	"slices"
	"time"

	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
	"atoll/internal/storage/disk"
)

const (
	// lazyWait is how long a batch that is not urgent waits for company, unless Spacing says more.
	lazyWait = 20 * time.Millisecond
	// maxQueueBytes bounds the batches that wait for the log, each counted
	// with itemBytes on top. An empty queue takes a batch of any size.
	maxQueueBytes = 32 << 20
	itemBytes     = 128
	// maxGroupBytes ends a group, so that a backlog is not one long sync.
	maxGroupBytes = 2 << 20
)

// An item is a batch on its way to the log.
type item struct {
	batch  record.Batch
	tail   bool
	synced func(now time.Duration) // for a tail batch
}

func weight(b record.Batch) int { return len(b.Data) + itemBytes }

type logState struct {
	// queue keeps an item until it is synced. After a failure the same items
	// are written again, so none is confirmed or shown ahead of another.
	queue    []item
	bytes    int
	syncAt   time.Duration // when the items that are not being written are due
	auditAt  time.Duration
	spacing  Spacing
	urgentAt time.Duration // when the last urgent batch was or is due
	retry    backoff
	most     int64   // see Budget
	file     logFile // belongs to the running job, if there is one
	// unlisted is the synced records that the saved ledger does not name. See remind.
	unlisted frontier.Frontier
	unnoted  unnoted

	took     [3]time.Duration // the last syncs of batches
	syncedAt time.Duration

	proposed frontier.Frontier // the tail batches that are synced in the open file
	encoded  []byte            // memory for the running job's entries
}

// entryFor leaves out what no replay needs: answers, and a batch that the file has already.
func (l *logState) entryFor(it item, t *tail) disk.Entry {
	if it.tail {
		return disk.Entry{Tail: true, Data: it.batch.Data}
	}
	start := len(l.encoded)
	if l.proposed.HasRange(it.batch.Range) && t.has(it.batch.Range) {
		l.encoded = it.batch.Range.Append(l.encoded)
		return disk.Entry{Note: disk.Committed, Data: l.encoded[start:]}
	}
	l.encoded = it.batch.AppendUnanswered(l.encoded)
	return disk.Entry{Data: l.encoded[start:]}
}

func (l *logState) hasRoom(b record.Batch) bool {
	return len(l.queue) == 0 || l.bytes+weight(b) <= maxQueueBytes
}

// Add makes b durable and then shows it. An urgent batch is synced at once, or
// right after the sync under way; any other after lazyWait. SpaceSyncs can delay both. Add returns false if
// b is already accepted, the queue is full or the copy is bypassed.
func (r *Replica) Add(now time.Duration, b record.Batch, urgent bool) bool {
	if r.bypassed || r.accepted.HasRange(b.Range) || !r.log.hasRoom(b) {
		return false
	}
	if r.accepted = r.accepted.Add(b.Range); r.cfg.Accepted != nil {
		r.cfg.Accepted(b)
	}
	r.enqueue(now, item{batch: b}, urgent)
	return true
}

// Unsynced lists the batches that wait for the log.
func (r *Replica) Unsynced() (batches []record.Batch) {
	for _, it := range r.log.queue {
		batches = append(batches, it.batch)
	}
	return batches
}

// Hold syncs b at once as part of the tail, without showing it, and then calls
// synced. Calls come in the order of Hold, and only on success; on a failing
// disk they wait until it works. Hold returns false if the tail is full and b is
// not in it. The host's window bounds these batches, so a full queue takes them too.
func (r *Replica) Hold(now time.Duration, b record.Batch, synced func(now time.Duration)) bool {
	if r.tail.full() && !r.tail.has(b.Range) {
		return false
	}
	r.tail.add(b, r.Held())
	r.enqueue(now, item{b, true, synced}, true)
	return true
}

func (r *Replica) enqueue(now time.Duration, it item, urgent bool) {
	l := &r.log
	l.queue, l.bytes = append(l.queue, it), l.bytes+weight(it.batch)
	switch {
	case it.tail || l.bytes >= maxGroupBytes || urgent && l.spacing.Urgent == 0:
		l.syncAt = now
		r.stepLog(now)
	case urgent: // the next Step starts the sync, so that the rest of a train shares it
		if l.urgentAt < now {
			l.urgentAt = max(now, l.urgentAt+l.spacing.Urgent)
		}
		l.syncAt = min(l.syncAt, l.urgentAt)
	default:
		l.syncAt = min(l.syncAt, now+max(lazyWait, l.spacing.Lazy))
	}
}

// Spacing lets more batches share a sync, which takes processor time and writes several sectors however little it saves.
type Spacing struct {
	Urgent time.Duration // the least time between syncs for urgent batches
	Lazy   time.Duration // how long any other waits
}

// SpaceSyncs holds until the next call. The zero Spacing also ends the waits that an earlier one began.
func (r *Replica) SpaceSyncs(now time.Duration, s Spacing) {
	l := &r.log
	if s == (Spacing{}) && l.spacing != s && len(l.queue) > 0 {
		l.syncAt = now
	}
	l.spacing = s
}

// never is a time that does not come.
const never = time.Duration(1<<63 - 1)

func (r *Replica) stepLog(now time.Duration) (next time.Duration) {
	l := &r.log
	if r.lanes[LogLane].busy || r.awaitsRoom() {
		return never
	}
	due := min(l.syncAt, l.auditAt)
	if l.file.writer == nil || r.loss.awaitsLog() || r.checkpoint.phase == wanted || r.notesDue() || r.files.precedentDue() {
		due = now
	}
	if due = max(due, l.retry.until); now < due {
		return due
	}
	r.syncGroup(now)
	return never
}

// syncGroup writes the front of the queue, in a new log if a checkpoint or a loss wants one.
func (r *Replica) syncGroup(now time.Duration) {
	l := &r.log
	entries, noted := r.joinNotes()
	rotate, reclaim, audit := r.checkpoint.phase == wanted, r.loss.awaitsLog(), now >= l.auditAt
	newLog := rotate || reclaim || l.file.writer == nil
	entries, preceded := r.files.notePrecedent(entries, newLog)
	if newLog {
		l.proposed = nil
	}
	if rotate || reclaim { // the logs that hold the tail will go, or may have gone
		for _, b := range r.tail.batches {
			entries = append(entries, disk.Entry{Tail: true, Data: b.Data})
		}
	}
	count, bytes := l.nextGroup(), 0
	var records frontier.Frontier
	if l.encoded = l.encoded[:0]; cap(l.encoded) > maxGroupBytes {
		l.encoded = nil
	}
	for _, it := range l.queue[:count] {
		records = records.Add(it.batch.Range)
		entries = append(entries, l.entryFor(it, &r.tail))
		bytes += weight(it.batch)
	}
	entries = remind(entries, l.unlisted.Minus(fromFirst(records)))
	if count == len(l.queue) {
		l.syncAt = never
	}
	before, began := l.file.next, now
	l.file.unhurried = l.spacing.Lazy > 0
	r.run(LogLane, func() (err error) {
		if reclaim {
			err = l.file.reclaim(r.folder)
		} else if audit {
			err = l.file.audit(r.folder)
		}
		if err != nil {
			return err
		}
		return l.file.append(r.folder, entries, newLog)
	}, func(now time.Duration, err error) {
		r.note(&l.retry, now, "log", err)
		if l.file.next != before {
			r.checkpoint.pile.files++
		}
		if err != nil {
			l.syncAt = now
			return
		}
		noted()
		preceded()
		if count > 0 {
			l.took, l.syncedAt = [3]time.Duration{now - began, l.took[0], l.took[1]}, now
		}
		l.unlisted = l.unlisted.Union(records)
		r.files.sawLog(l.file.number, l.file.writer.Synced())
		if rotate {
			r.checkpoint.rotated(l.file.number, r.Held(), r.parcels.firstUnjoined())
			r.loss.mending = r.canMend()
		}
		if reclaim {
			r.reclaimed()
		}
		if audit {
			l.auditAt = now + auditEvery
		}
		for _, e := range entries {
			r.checkpoint.pile.bytes += int64(len(e.Data))
		}
		r.finishGroup(now, count, bytes)
	})
	r.lanes[LogLane].startClock(now, 0)
}

// nextGroup brings the items of the next sync to the front, and counts them.
// The whole island waits for those of the tail, so they pass a backlog.
func (l *logState) nextGroup() (count int) {
	for bytes := 0; count < len(l.queue) && bytes < maxGroupBytes; count++ {
		bytes += weight(l.queue[count].batch)
	}
	for i := count; i < len(l.queue); i++ {
		if it := l.queue[i]; it.tail {
			copy(l.queue[count+1:i+1], l.queue[count:i])
			l.queue[count] = it
			count++
		}
	}
	return count
}

// finishGroup shows or confirms the first count items, which are durable.
func (r *Replica) finishGroup(now time.Duration, count, bytes int) {
	l := &r.log
	for i := range count {
		it := l.queue[i] // callbacks may append to the queue
		if !it.tail {
			r.apply(now, it.batch)
		} else if l.proposed = l.proposed.Add(it.batch.Range); it.synced != nil {
			it.synced(now)
		}
	}
	l.queue, l.bytes = slices.Delete(l.queue, 0, count), l.bytes-bytes
}

func (r *Replica) apply(now time.Duration, b record.Batch) {
	records := frontier.Of(b.Range)
	r.willShow(records, true)
	r.Store().Apply(b)
	r.didShow(records)
	if r.parcels.exporting {
		r.parcels.meanwhile = append(r.parcels.meanwhile, b)
	}
	if r.cfg.Applied != nil {
		r.cfg.Applied(now, b)
	}
}

// A logFile is the log being written, across failures and rotations.
type logFile struct {
	writer *disk.LogWriter // nil before the first job and after a failure
	number uint64
	// next passes number only once that log holds something. An empty log is
	// replaced, so a failing disk does not fill up with them.
	next      uint64
	unhurried bool
}

func (f *logFile) append(folder disk.Folder, entries []disk.Entry, newLog bool) (err error) {
	if newLog {
		_ = f.close() // all that counts in it is synced
		f.number = f.next
		if f.writer, err = folder.CreateLog(f.number); err != nil {
			return err
		}
	}
	if len(entries) == 0 {
		return nil
	}
	f.writer.Unhurried = f.unhurried
	if err := f.writer.Append(entries); err != nil {
		_ = f.close()
		return err
	}
	f.next = f.number + 1
	return nil
}

func (f *logFile) close() error {
	writer := f.writer
	if f.writer = nil; writer == nil {
		return nil
	}
	return writer.Close()
}
