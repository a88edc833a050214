package disk

import (
	"cmp"
	"errors"
	"fmt"
	"io"

	"atoll/internal/data/wire"
)

// One of these comes with ErrDamaged for a log that may have had more after its last good frame.
var (
	ErrEndLost = errors.New("its end is lost")
	// ErrEndUnsealed is what a power cut can leave of a frame that was never synced, but so can damage to one that was.
	ErrEndUnsealed = errors.New("its last frame is bad, and has no seal")
)

// ReadLog passes each readable entry to each, which copies what it keeps, and says
// if it is malformed. It reads on past damage, and then returns ErrDamaged. A last
// frame with no seal is no error if it may be torn, and so never synced. Nor is it
// if it can be mended: it may have been synced, so it is read.
func (f Folder) ReadLog(number uint64, each func(Entry) error) error {
	return f.ReadLogTo(number, 0, each)
}

// ReadLogTo is ReadLog for a log whose writer once gave synced as its Synced.
func (f Folder) ReadLogTo(number uint64, synced int64, each func(Entry) error) error {
	name := Name{Log, number}.String()
	return f.readLog(name, name, synced, each)
}

// SetAsideLog gives the number and format version of the last log that was set aside, or zeros.
func (f Folder) SetAsideLog() (number, version uint64) {
	if _, err := f.FS.Stat(Log.setAside()); err != nil {
		return 0, 0
	}
	_ = f.read(Log.setAside(), func(r *frameReader) error { // a bad header names no log
		payload, err := r.need()
		if id, ok := readIdentity(wire.NewReader(payload)); err == nil && ok {
			name, _ := parseName(id.name)
			number, version = name.Number, id.version
		}
		return nil
	})
	return number, version
}

// ReadSetAsideLog is ReadLog for that one.
func (f Folder) ReadSetAsideLog(number uint64, each func(Entry) error) error {
	return f.readLog(Log.setAside(), Name{Log, number}.String(), 0, each)
}

// readLog reads the file at path, which was written under name.
func (f Folder) readLog(path, name string, synced int64, each func(Entry) error) error {
	l := logReading{endFault: ErrEndLost}
	err := f.read(path, func(r *frameReader) error {
		guards := readGuards(r.file, r.size, f.salt(name))
		guarded := applyGuards(r.file, r.size, guards)
		l.readable = &patched{file: guarded} // a bad sector costs only its own frames
		r.file = l.readable
		r.seek(0)
		_, err := f.readHeader(r, name)
		if err != nil && !errors.Is(err, ErrDamaged) {
			return err
		}
		if r.version >= firstWithGuards || len(guards) > 0 {
			r.seek(min(GuardsEnd, r.size))
			l.readable.gaps = false
		}
		r.filled = r.version >= firstWithFiller || len(guards) > 0 && guards[0].filled
		l.limit = guarded.limit
		if err = l.readFrames(r, err, each); l.end < max(synced, guarded.synced) {
			l.endKnown, l.endFault = false, ErrEndLost
			err = cmp.Or(err, damaged("frames that were synced are gone"))
		} else if guarded.harmed {
			err = cmp.Or(err, damaged("a bad sector, which is mended"))
		}
		return err
	})
	if errors.Is(err, ErrDamaged) && !l.endKnown {
		return fmt.Errorf("%w, and %w", err, l.endFault)
	}
	return err
}

// LogCopied reports whether a log is known not to be the file that the node wrote, so that it may be an earlier state of it.
func (f Folder) LogCopied(number uint64) (copied bool) {
	name := Name{Log, number}.String()
	_ = f.read(name, func(r *frameReader) error { // ReadLog reports any fault
		body, err := f.readHeader(r, name)
		copied = len(body) > 0 && f.copied(name, wire.NewReader(body).Uint())
		return err
	})
	return copied
}

// A logReading is what has been found of a log's end.
type logReading struct {
	readable *patched
	end      int64 // follows the last good frame
	limit    int64 // no frame past here was confirmed
	endKnown bool
	endFault error // why not
}

// readFrames reads all that follows the header, whose fault is damage.
func (l *logReading) readFrames(r *frameReader, damage error, each func(Entry) error) error {
	l.end = r.at
	skipped := false
	lastGood := damage == nil // of the frames that are known to have been synced
	for {
		payload, err := r.next()
		if err == io.EOF && l.readable.gaps { // its zeros would pass for a tear
			return damaged("a read failed")
		}
		if err == io.EOF && skipped {
			if r.lastHead > l.end { // a later frame was begun, so the bad one was synced
				damage, lastGood = errBadFrame, false
			}
			if payload, err = l.readBadEnd(r); errors.Is(err, ErrDamaged) {
				if lastGood && err == errBadFrame && r.size >= r.syncedSize {
					l.endFault = ErrEndUnsealed
				}
				return err
			}
			skipped = false
		}
		switch {
		case err == errBadFrame:
			skipped = true
			continue
		case err == io.EOF && r.size < r.syncedSize:
			return damaged("cut short")
		case err == io.EOF:
			l.endKnown = lastGood
			return damage
		case err != nil:
			return err
		case skipped:
			damage, lastGood = errBadFrame, false
		}
		if len(payload) == 0 { // the seal: nothing after it was synced
			l.endKnown = lastGood
			return damage
		}
		skipped, l.end = false, r.at
		err = readEntries(payload, each)
		if lastGood = err == nil; !lastGood {
			damage = damaged(err)
		}
	}
}

// readBadEnd judges what follows the last good frame, and answers as mend does.
func (l *logReading) readBadEnd(r *frameReader) ([]byte, error) {
	switch {
	case !r.filled:
		return r.mend(l.end)
	case l.end >= l.limit || r.torn(l.end):
		return nil, io.EOF
	}
	return nil, errBadFrame
}

func readEntries(payload []byte, each func(Entry) error) (failed error) {
	in := wire.NewReader(payload)
	for i, n := 0, in.Count(); i < n && in.Err() == nil; i++ {
		if entry := readEntry(in); in.Err() == nil {
			entry.Opens = i == 0
			if err := each(entry); err != nil {
				failed = err
			}
		}
	}
	return errors.Join(failed, in.Done())
}
