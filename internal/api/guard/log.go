package guard

import (
	"bytes"
	"encoding/binary"
	"io"
	"math"
	"time"

	"atoll/internal/data/wire"
	"atoll/internal/storage/disk"
)

// A process that is killed abandons all its trails, and stock clients resend to the next. So the trails are also in a log.
// It is not synced: the kernel keeps it through a kill, and peaks stand in for it after a power cut.
// A goroutine of its own writes it, since a disk can hang. A failing disk costs only this protection.
//
//	logTag | boot | records | 0
//	record: trail's ID | digests to add (8 bytes each) | digests to keep | owed | overlaps

const (
	logName = "unanswered"
	logTag  = "trails1"
	// logSlack is how far the log grows, beyond twice its first size, before it starts again.
	logSlack = 256 << 10
	// LogWait is how long an increment waits for the log. None waits again until that write has ended.
	LogWait = 100 * time.Millisecond
)

// An entry is what the log says of a trail, beside its digests.
type entry struct {
	keep, owed int
	overlaps   bool
}

// inDoubt reports whether a resend could claim the trail.
func (e entry) inDoubt() bool { return e.owed > 0 || e.keep > 1 || e.keep == 1 && e.overlaps }

// A log is under the lock of its Resends.
type log struct {
	pending []byte
	room    int           // for more records; if there is none, the next write starts the log again
	written chan struct{} // closed once all so far is in the files
	wakes   []func()      // called then
	due     chan struct{} // nil with no folder
	stuck   bool
	closing bool

	// A record from a sweep that only ends a doubt waits until the next sweep, so that it can share an increment's write.
	sweeping, relieved bool
}

// readLog reports whether the log is sure to be whole, since the machine has not started again.
func readLog(folder disk.FS, boot string) (left []*Trail, whole bool) {
	data, ok := bytes.CutPrefix(readFile(folder, logName), []byte(logTag))
	if !ok {
		return nil, false
	}
	in := wire.NewReader(data)
	whole = string(in.Bytes()) == boot
	byID := map[uint64]*Trail{}
	for id := in.Uint(); id != 0; id = in.Uint() {
		added, keep, owed, overlaps := in.Bytes(), in.Uint(), in.Uint(), in.Uint()
		if in.Err() != nil {
			break
		}
		if byID[id] == nil {
			byID[id] = new(Trail)
		}
		t := byID[id]
		for ; len(added) >= 8; added = added[8:] {
			t.digests = append(t.digests, binary.LittleEndian.Uint64(added))
		}
		keep = min(keep, uint64(len(t.digests)))
		t.digests = t.digests[len(t.digests)-int(keep):]
		t.started, t.taken, t.overlaps = int64(keep), int64(keep-min(owed, keep)), overlaps != 0
	}
	for _, t := range byID {
		if t.logged = t.entry(); t.logged.inDoubt() {
			left = append(left, t)
		}
	}
	return left, whole
}

// readFile gives what can be read.
func readFile(folder disk.FS, name string) []byte {
	file, err := folder.Open(name)
	if err != nil {
		return nil
	}
	defer file.Close()
	data, _ := io.ReadAll(io.NewSectionReader(file, 0, math.MaxInt64))
	return data
}

func (t *Trail) entry() entry {
	return entry{len(t.digests), min(t.owed(), len(t.digests)), t.overlaps}
}

func (t *Trail) appendRecord(b []byte, added int) []byte {
	b = wire.AppendUint(wire.AppendUint(b, uint64(t.id)), uint64(8*added))
	for _, digest := range t.digests[len(t.digests)-added:] {
		b = binary.LittleEndian.AppendUint64(b, digest)
	}
	e := t.entry()
	return wire.AppendBool(wire.AppendUint(wire.AppendUint(b, uint64(e.keep)), uint64(e.owed)), e.overlaps)
}

// note logs a trail whose last so many digests are new.
func (r *Resends) note(t *Trail, added int) {
	r.peaks.count(t)
	l, was := &r.log, t.logged
	if t.logged = t.entry(); l.due == nil || added == 0 && t.logged == was {
		return
	}
	if l.room > 0 {
		before := len(l.pending)
		l.pending = t.appendRecord(l.pending, added)
		l.room -= len(l.pending) - before
	}
	switch e := t.logged; {
	case !was.inDoubt() && !e.inDoubt():
	case added == 0 && l.sweeping && e.owed <= was.owed:
		l.relieved = true
	default:
		l.signal()
	}
}

func (l *log) signal() {
	select {
	case l.due <- struct{}{}:
	default:
	}
}

func (l *log) rewrite() {
	l.room = 0
	l.signal()
}

// await has wake called once the result is closed. It gives nil if there is no use in waiting.
func (l *log) await(wake func()) <-chan struct{} {
	if l.stuck || l.written == nil {
		return nil
	}
	l.wakes = append(l.wakes, wake)
	return l.written
}

func (r *Resends) noteStuck() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.log.stuck = true
}

// startLog makes the files only once there is something to put in them.
func (r *Resends) startLog(folder disk.FS, boot string, now bool) {
	r.log = log{written: make(chan struct{}), due: make(chan struct{}, 1)}
	if now {
		r.log.signal()
	}
	go r.write(r.log.due, &lazyFile{folder: folder, name: logName}, &lazyFile{folder: folder, name: peaksName}, boot)
}

// Close comes after every trail's End. It syncs the log, so that no peaks need stand in for it.
func (r *Resends) Close() {
	r.mu.Lock()
	r.log.closing = true
	r.log.signal()
	written := r.log.written
	r.mu.Unlock()
	if written != nil {
		select {
		case <-written:
		case <-time.After(LogWait):
		}
	}
}

func (r *Resends) write(due <-chan struct{}, logFile, peaksFile *lazyFile, boot string) {
	defer logFile.close()
	defer peaksFile.close()
	var data []byte
	var wakes []func()
	var offset int64
	for closing := false; !closing; {
		<-due
		r.mu.Lock()
		l := &r.log
		data, l.pending, l.relieved = l.pending, data[:0], false
		wakes, l.wakes = l.wakes, wakes[:0]
		if l.room <= 0 {
			data, offset = wire.AppendBytes([]byte(logTag), []byte(boot)), 0
			for t := range r.trails {
				data = t.appendRecord(data, len(t.digests))
			}
			l.room = len(data) + logSlack
		}
		written, most, changed := l.written, r.peaks.saved, r.peaks.changed
		if closing, r.peaks.changed, l.stuck = l.closing, false, false; closing {
			l.written, l.due = nil, nil
		} else {
			l.written = make(chan struct{})
		}
		unused := closing && most == counts{} && logFile.file == nil
		r.mu.Unlock()

		if !unused && !logFile.write(append(data, 0), offset) {
			r.mu.Lock()
			l.room = 0
			r.mu.Unlock()
		} else if closing && !unused && logFile.sync() {
			most, changed = counts{}, true
		}
		if offset += int64(len(data)); changed && peaksFile.write(most.encode(), 0) {
			peaksFile.sync()
		}
		close(written)
		for _, wake := range wakes {
			wake()
		}
		clear(wakes)
	}
}

// A lazyFile is opened or made at its first write. Its methods report whether they worked.
type lazyFile struct {
	folder disk.FS
	name   string
	file   disk.File
	listed bool // its name is synced
}

func (f *lazyFile) write(data []byte, offset int64) bool {
	if f.file == nil {
		file, err := f.folder.Reopen(f.name)
		if err != nil {
			file, err = f.folder.Create(f.name)
		}
		if err != nil {
			return false
		}
		f.file = file
	}
	_, err := f.file.WriteAt(data, offset)
	return err == nil
}

func (f *lazyFile) sync() bool {
	f.listed = f.listed || f.folder.SyncDir() == nil
	return f.file.Sync() == nil && f.listed
}

func (f *lazyFile) close() {
	if f.file != nil {
		_ = f.file.Close() // what matters was synced
	}
}
