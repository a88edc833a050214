package disk

import (
	"bytes"
	"cmp"
	"io"

	"atoll/internal/data/wire"
)

// maxKeptBytes is the largest buffer that a log keeps between appends.
const maxKeptBytes = 1 << 20

var zeros [sectorBytes]byte

// An Entry is one encoded batch in a log, or a note.
type Entry struct {
	Tail  bool // held for the host, not to be shown
	Note  Note
	Data  []byte
	Opens bool // ReadLog sets it on the first entry of each frame
	Old   bool // and this on a batch from a format before 8
}

// A Note says what an entry is, if it is no batch.
type Note byte

// The notes. Each stands where a batch has its tail flag.
const (
	Reminder  Note = 2 + iota // a frontier of records in earlier frames
	Orphans                   // a chunk of losers that joins have dropped
	Joined                    // the first parcel that is not yet joined, and all that is held
	Committed                 // the range of a tail batch earlier in this log, which is now shown
	Precedent                 // a part of the small state that the meta file may lack
)

// The flags of a batch. They tell its format even if its log's header is lost.
const oldBatch, oldTail, batch, tail = 0, 1, 16, 17

func (e Entry) append(b []byte) []byte {
	flag := byte(e.Note)
	if e.Note == 0 && e.Tail {
		flag = tail
	} else if e.Note == 0 {
		flag = batch
	}
	return wire.AppendBytes(append(b, flag), e.Data)
}

func readEntry(r *wire.Reader) Entry {
	switch flag := r.Byte(); flag {
	case batch, tail, oldBatch, oldTail:
		return Entry{Tail: flag == tail || flag == oldTail, Old: flag < batch, Data: r.Bytes()}
	default:
		return Entry{Note: Note(flag), Data: r.Bytes()}
	}
}

// A LogWriter appends to one log.
//
// Each sync covers exactly one frame, so a crash can tear only the last, and a
// bad frame before a good one is damage. To extend that proof to the last
// frame, an empty one follows it once it is synced. That seal gets no sync of
// its own, and the next frame overwrites it. Without it, the filler tells.
// Large frames have no filler, so one of their seals is synced; see room.
//
// A sync says nothing of whether a start would find the file, or the frames before.
// So each is followed by a look at the name, and at the ends of the last two frames.
type LogWriter struct {
	// Unhurried says that a second sync for each frame would hold nobody up.
	Unhurried bool

	folder Folder
	name   Name
	text   string // of the name
	info   Info
	last   witness // of the last frame
	found  witness // memory to read one into
	file   File
	salt   uint32
	guards *guardWriter
	room   room
	end    int64
	synced int64
	frame  []byte
	failed error
}

// A witness is the last bytes of a frame before its closing zeros. The next write
// can give a file that was cut short its size again, but not these.
type witness struct {
	at    int64
	bytes [8]byte
}

func witnessOf(frame []byte, at int64) (w witness) {
	from := max(0, len(bytes.TrimRight(frame, "\x00"))-len(w.bytes))
	w.at = at + int64(from)
	copy(w.bytes[:], frame[from:])
	return w
}

// CreateLog makes a durable, empty log, in place of any of that number.
func (f Folder) CreateLog(number uint64) (*LogWriter, error) {
	name := Name{Log, number}
	w := &LogWriter{folder: f, name: name, text: name.String(), salt: f.salt(name.String())}
	var err error
	w.file, w.info, err = f.publish(name, w.begin)
	if err != nil {
		return nil, err
	}
	w.seal(true)
	return w, nil
}

// begin writes the header, and room for the guards and the first frames.
func (w *LogWriter) begin(file File) error {
	w.guards = &guardWriter{file: file, salt: guardSalt(w.salt)}
	w.end, w.room = GuardsEnd, room{file: file, size: GuardsEnd + minAheadBytes}
	header := w.folder.header(w.text, wire.AppendUint(nil, w.folder.FS.Born(Log.draft())), w.room.size)
	w.last = witnessOf(header, 0)
	for at := int64(0); at < GuardsEnd; at += sectorBytes {
		if err := writeAt(file, zeros[:], at); err != nil {
			return err
		}
	}
	return cmp.Or(writeAt(file, header, 0), w.guards.begin(), w.room.grow(w.end, w.room.size))
}

// Synced is where the last frame ends that Append has made durable, or 0.
func (w *LogWriter) Synced() int64 { return w.synced }

// Append makes entries durable, all or none. After an error they may or may
// not be, and the log takes no more: a later sync would prove nothing.
func (w *LogWriter) Append(entries []Entry) error {
	if w.failed == nil {
		w.failed = w.append(entries)
	}
	if cap(w.frame) > maxKeptBytes {
		w.frame = nil
	}
	return w.failed
}

func (w *LogWriter) append(entries []Entry) error {
	w.frame = wire.AppendList(beginFrame(w.frame[:0]), entries, Entry.append)
	pad := padding(int64(len(w.frame)))
	if err := w.room.reserve(w.end, w.end+int64(len(w.frame))+pad+pieceBytes); err != nil {
		return err
	}
	finishFrame(w.frame, w.salt, w.end, w.room.size)
	w.frame = append(w.frame, zeros[:pad]...)
	if err := writeAt(w.file, w.frame, w.end); err != nil {
		return err
	}
	sealFirst := w.room.bare || looksTorn(w.frame)
	w.room.choose(len(w.frame), w.Unhurried)
	if err := w.guards.cover(w.frame, w.end, w.room.bare); err != nil {
		return err
	}
	this := witnessOf(w.frame, w.end)
	w.end += int64(len(w.frame))
	if err := w.room.extend(w.end); err != nil {
		return err
	}
	if err := w.file.Sync(); err != nil {
		return err
	}
	if sealFirst {
		if err := cmp.Or(w.guards.seal(w.end), w.file.Sync()); err != nil {
			return err
		}
	}
	if err := cmp.Or(w.Check(), w.read(this)); err != nil {
		return err
	}
	w.last, w.synced = this, w.end
	w.folder.Inventory.grow(w.name, w.room.size)
	w.seal(!sealFirst)
	return nil
}

// Check returns ErrLost if a start would not find the log with all that was appended.
func (w *LogWriter) Check() error {
	w.info.Size = w.room.size
	return cmp.Or(w.folder.check(w.text, w.info), w.read(w.last))
}

func (w *LogWriter) read(want witness) error {
	w.found = witness{at: want.at}
	if _, err := w.file.ReadAt(w.found.bytes[:], want.at); err != nil && err != io.EOF {
		return err
	} else if w.found != want {
		return lost(w.text)
	}
	return nil
}

// seal writes the seal after the frames, and the one among the guards if that is still owed. The entries are durable without them.
func (w *LogWriter) seal(guard bool) {
	w.frame = beginFrame(w.frame[:0])
	finishFrame(w.frame, w.salt, w.end, w.room.size)
	_ = writeAt(w.file, w.frame, w.end)
	if guard {
		_ = w.guards.seal(w.end)
	}
}

// Close releases the file.
func (w *LogWriter) Close() error { return w.file.Close() }
