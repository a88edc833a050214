package replica

import (
	"errors"
	"fmt"
	"time"

	"atoll/internal/data/frontier"
	"atoll/internal/data/wire"
	"atoll/internal/storage/disk"
	"atoll/internal/storage/store"
)

// maxUnsealedBytes of history in memory start a checkpoint, which seals them.
const maxUnsealedBytes = 32 << 20

// checkedHistoryBytes is about how much of the newest history a start checks,
// unless a read has failed. Every block is checked whenever it is read.
const checkedHistoryBytes = 32 << 20

// hasParity opens a checkpoint's note from format 5 on. Earlier ones open with a file's number, which is never 0.
const hasParity = 0

// A block that cannot be read gets mendTries, mendGap apart, in case the fault passes.
const mendTries, mendGap = 5, time.Second

// ErrRotten is what Err returns once the history file has damage that cannot be mended.
var ErrRotten = errors.New("the history file cannot be read; restart the node, and it will fetch a new copy from its peers")

// historyState is the history file. A checkpoint's job writes to it.
type historyState struct {
	file *disk.HistoryFile // nil until a checkpoint starts
	// marks are ends that the file has had, about checkedHistoryBytes apart.
	// A start checks from the older.
	marks [2]int64

	failedMends int // in a row
	mendAt      time.Duration
}

// A watchedFile tells the lane's watch that a job is moving.
type watchedFile struct {
	*disk.HistoryFile
	lane *lane
}

func (f watchedFile) Add(block []byte) (int64, error) {
	defer f.lane.moved()
	return f.HistoryFile.Add(block)
}

// seal moves the history of held to the file. It returns what a checkpoint of
// held must say of that file, which is nothing while it has no entries.
// To prune, the file must be a new one. Reads may still be using the last, which is closed when it is collected.
func (h *historyState) seal(s *store.Store, held frontier.Frontier, prune bool, on *lane) (_ []byte, err error) {
	var index []byte
	if file := (watchedFile{h.file, on}); prune {
		index, err = s.Prune(held, file, on.moved)
	} else {
		index, err = s.Seal(held, file)
	}
	if index == nil {
		return nil, err
	}
	end := h.file.End()
	if end-h.marks[1] >= checkedHistoryBytes/2 {
		h.marks = [2]int64{h.marks[1], end}
	}
	note := wire.AppendUint(wire.AppendBytes([]byte{hasParity}, h.file.Parity()), h.file.Number())
	for _, offset := range []int64{end, h.marks[0], h.marks[1]} {
		note = wire.AppendInt(note, offset)
	}
	return append(note, index...), nil
}

// restore is the reverse of seal.
func (h *historyState) restore(folder disk.Folder, s *store.Store, note []byte, checkAll bool) (err error) {
	if len(note) == 0 {
		return nil
	}
	r := wire.NewReader(note)
	var parity []byte
	if note[0] == hasParity {
		_, parity = r.Byte(), r.Bytes()
	}
	number, end := r.Uint(), r.Int()
	h.marks = [2]int64{r.Int(), r.Int()}
	checkFrom := h.marks[0]
	if checkAll {
		checkFrom = 0
	}
	if h.file, err = folder.OpenHistory(number, end, checkFrom, parity); err != nil {
		h.file = nil
		return err
	}
	if err := s.Restore(r.Rest(), h.file); err != nil {
		return fmt.Errorf("%w: %v", disk.ErrDamaged, err)
	}
	return nil
}

// first is the number below which history files are of no use to checkpoint n.
func (h *historyState) first(n uint64) uint64 {
	if h.file == nil {
		return n
	}
	return h.file.Number()
}

// next is the number of a new file for checkpoint n. It must not replace one that an earlier checkpoint needs.
func (h *historyState) next(n uint64) uint64 {
	if h.file == nil {
		return n
	}
	return max(n, h.file.Number()+uint64(min(h.file.End(), 1)))
}

func (h *historyState) close() error {
	if h.file == nil {
		return nil
	}
	return h.file.Close()
}

// watchHistory mends the file after a failed read. If it cannot, it notes that in the ledger, so that the next start checks the whole file.
func (r *Replica) watchHistory() {
	h, f := &r.history, &r.files
	if h.file == nil || !h.file.Failed() || f.ledger.rotten || r.now < h.mendAt || r.lanes[CheckpointLane].busy {
		return
	}
	r.run(CheckpointLane, h.file.Mend, func(now time.Duration, err error) {
		if err == nil {
			r.cfg.Log.Warn("a read of the history file failed, and works again")
			h.failedMends = 0
			return
		}
		if h.failedMends, h.mendAt = h.failedMends+1, now+mendGap; h.failedMends == mendTries {
			r.cfg.Log.Error("the data folder is damaged", "cause", ErrRotten, "err", err)
			f.ledger.rotten = true
			f.metaVersion++
		}
	})
}

// Rotten reports whether the history file is past mending, and Drop would end that.
func (r *Replica) Rotten() bool { return r.files.ledger.rotten && !r.loss.found }

// Err is ErrRotten once the history file is past mending and the meta file says
// so. Nothing wrong is served or exported meanwhile, but only Open or Drop mends it.
func (r *Replica) Err() error {
	if f := &r.files; f.ledger.rotten && f.metaSaved == f.metaVersion {
		return ErrRotten
	}
	return nil
}
