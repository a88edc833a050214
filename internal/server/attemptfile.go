package server

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"
	"sync"
	"time"

	"atoll/internal/disk"
)

// A process that is killed abandons all its unanswered increments, and stock clients resend those to the next.
// So the attempts, and those that a kill would leave, are also in a file. It is never synced: the kernel
// keeps it through a kill, though not through a power cut. A failing disk costs only this protection.

const (
	attemptFileName = "unanswered"

	// The file is a row of slots, each with some of an attempt's starts. Above a start's bytes is the
	// attempt's first slot, or none if the attempt has no other.
	bytesBits     = 48
	bytesMask     = 1<<bytesBits - 1
	startsPerSlot = 4
	startBytes    = 32
	slotBytes     = startsPerSlot * startBytes
	maxSlots      = 1 << 15

	// slotWait is how long an increment waits for the file. None waits again until that write has ended.
	slotWait = 100 * time.Millisecond
)

// A slot is a place in the file, from 1. The zero slot is none.
type slot int

// An attemptFile is written by a goroutine of its own, since a disk can hang.
type attemptFile struct {
	mu       sync.Mutex
	table    []byte
	free     []slot
	from, to int           // the bytes that have changed
	written  chan struct{} // closed once those are in the file
	latest   chan struct{} // the same for the last change
	stuck    bool
	due      chan struct{} // nil with no folder
}

// open gives the last process's attempts, which must be put again.
func (f *attemptFile) open(folder disk.FS, stop <-chan struct{}) (left []*attempt) {
	if folder == nil {
		return nil
	}
	f.written, f.due = make(chan struct{}), make(chan struct{}, 1)
	file, err := folder.Reopen(attemptFileName)
	if err != nil {
		go f.write(folder, nil, stop)
		return nil
	}
	size, _ := file.Size() // what cannot be read stays empty
	f.table = make([]byte, min(size/slotBytes, maxSlots)*slotBytes)
	_, _ = file.ReadAt(f.table, 0)
	byFirst := map[slot]*attempt{}
	for s := slot(len(f.table) / slotBytes); s > 0; s-- {
		first := cmp.Or(slot(binary.LittleEndian.Uint64(f.bytesOf(s))>>bytesBits), s)
		if byFirst[first] == nil {
			byFirst[first] = new(attempt)
			left = append(left, byFirst[first])
		}
		byFirst[first].starts = append(readStarts(f.bytesOf(s)), byFirst[first].starts...)
		f.put(&[]slot{s}, nil)
	}
	go f.write(folder, file, stop)
	return left
}

func (f *attemptFile) bytesOf(s slot) []byte { return f.table[(s-1)*slotBytes:][:slotBytes] }

func readStarts(b []byte) (starts []outset) {
	for b := range slices.Chunk(b, startBytes) {
		word := func(i int) uint64 { return binary.LittleEndian.Uint64(b[8*i:]) }
		if s := (outset{extent: extent{int64(word(0) & bytesMask), int64(word(1)), word(2)}, key: word(3)}); s.increments > 0 {
			starts = append(starts, s)
		}
	}
	return starts
}

// put fills an attempt's slots, and takes or frees some to fit its starts. It gives what await needs.
func (f *attemptFile) put(slots *[]slot, starts []outset) (written <-chan struct{}) {
	f.mu.Lock()
	defer f.mu.Unlock()
	needed := (len(starts) + startsPerSlot - 1) / startsPerSlot
	for len(*slots) < needed && f.due != nil && (len(f.free) > 0 || len(f.table) < maxSlots*slotBytes) {
		*slots = append(*slots, f.take())
	}
	for i, s := range *slots {
		var content [slotBytes]byte
		b := content[:0]
		for _, start := range starts[min(i*startsPerSlot, len(starts)):min((i+1)*startsPerSlot, len(starts))] {
			for _, word := range [...]uint64{uint64(start.bytes)&bytesMask | uint64((*slots)[0])<<bytesBits, uint64(start.increments), start.sum, start.key} {
				b = binary.LittleEndian.AppendUint64(b, word)
			}
		}
		if f.fill(s, content[:]) && needed > 0 && !f.stuck {
			written = f.written
		}
	}
	kept := min(needed, len(*slots))
	f.free, *slots = append(f.free, (*slots)[kept:]...), (*slots)[:kept]
	return written
}

func (f *attemptFile) fill(s slot, content []byte) (changed bool) {
	if bytes.Equal(f.bytesOf(s), content) {
		return false
	}
	copy(f.bytesOf(s), content)
	if end := int(s) * slotBytes; f.to == 0 {
		f.from, f.to = end-slotBytes, end
		f.due <- struct{}{}
	} else {
		f.from, f.to = min(f.from, end-slotBytes), max(f.to, end)
	}
	f.latest = f.written
	return true
}

func (f *attemptFile) take() (s slot) {
	if last := len(f.free) - 1; last >= 0 {
		s, f.free = f.free[last], f.free[:last]
	} else {
		f.table = append(f.table, make([]byte, slotBytes)...)
		s = slot(len(f.table) / slotBytes)
	}
	return s
}

func (f *attemptFile) await(written <-chan struct{}) {
	if written == nil {
		return
	}
	select {
	case <-written:
	case <-time.After(slotWait):
		f.mu.Lock()
		defer f.mu.Unlock()
		f.stuck = true
	}
}

// flush keeps a polite stop from leaving answered increments in the file.
func (f *attemptFile) flush() {
	f.mu.Lock()
	latest := f.latest
	f.mu.Unlock()
	f.await(latest)
}

// write makes the file only once there is something to put in it.
func (f *attemptFile) write(folder disk.FS, file disk.File, stop <-chan struct{}) {
	var changed []byte
	for {
		select {
		case <-f.due:
		case <-stop:
			if file != nil {
				_ = file.Close()
			}
			return
		}
		f.mu.Lock()
		from, written := f.from, f.written
		changed = append(changed[:0], f.table[from:f.to]...)
		f.to, f.written, f.stuck = 0, make(chan struct{}), false
		f.mu.Unlock()
		if file == nil {
			file, _ = folder.Create(attemptFileName)
		}
		if file != nil {
			_, _ = file.WriteAt(changed, int64(from))
		}
		close(written)
	}
}
