package disk

import (
	"bytes"
	"cmp"
	"crypto/subtle"
	"io"
	"math"
	"slices"

	"github.com/cespare/xxhash/v2"
)

// A disk writes whole sectors, so an append rewrites the end of frames that are saved, and a power cut can
// ruin those. And a log whose last sector is zeroed looks like one that ended before it.
//
// So since format 7 each sync also writes a guard, far from the log's end: a frame that says how much was
// synced before, with a parity of the sectors that this sync touches. Guards take turns in two places,
// so the one that can mend the last sector is never being written along with it.
const (
	guardBytes = 2 * sectorBytes
	// guardFields is the size of a guard's payload, less the parity.
	guardFields = 24
	// bareFlag is set beside a guard's version if the room after its frame is bare.
	bareFlag = 1 << 32
	// GuardsStart and GuardsEnd bound the guards, which lie between a log's header and its other frames.
	GuardsStart, GuardsEnd = sectorBytes, sectorBytes + 2*guardBytes
)

// A guard covers the frame from synced to end, and what precedes it in its first sector.
// One that is empty is a second seal.
type guard struct {
	synced, end int64
	sum         uint64 // the XOR of each sector's sectorSum, so that one can be tried by itself
	parity      []byte
	filled      bool // its log has filler, which counts if the header is lost
	bareAfter   bool // see room
}

func sectorStart(at int64) int64 { return at - at%sectorBytes }

func sectorSum(b []byte, at int64) uint64 { return xxhash.Sum64(b) * (uint64(at) | 1) }

// add takes in the covered part of the sector at an offset. A second call takes it out again.
func (g *guard) add(b []byte, at int64) {
	g.sum ^= sectorSum(b, at)
	subtle.XORBytes(g.parity, g.parity, b)
}

func guardPlace(turn int64) int64 { return GuardsStart + turn%2*guardBytes }

// A guardWriter writes one log's guards.
type guardWriter struct {
	file   File
	salt   uint32
	turn   int64
	bare   bool   // the room after the last frame
	sector []byte // what the log's last sector holds
	parity [sectorBytes]byte
	frame  []byte
}

// cover writes the guard of a frame that is being appended at an offset.
func (w *guardWriter) cover(frame []byte, at int64, bareAfter bool) error {
	w.bare = bareAfter
	g := guard{synced: at, end: at + int64(len(frame)), parity: w.parity[:min(len(w.sector)+len(frame), sectorBytes)]}
	clear(g.parity)
	for at = sectorStart(at); len(frame) > 0; at += sectorBytes {
		n := min(len(frame), sectorBytes-len(w.sector))
		w.sector, frame = append(w.sector, frame[:n]...), frame[n:]
		g.add(w.sector, at)
		w.sector = w.sector[:len(w.sector)%sectorBytes]
	}
	return w.write(g)
}

// seal notes that the log is synced up to end, where the next guard will go.
func (w *guardWriter) seal(end int64) error {
	w.turn++
	return w.write(guard{synced: end, end: end})
}

// begin puts a seal in both places, so that a place without a whole guard shows a sync or damage.
func (w *guardWriter) begin() error {
	empty := guard{synced: GuardsEnd, end: GuardsEnd}
	first := w.write(empty)
	w.turn++
	second := w.write(empty)
	w.turn++
	return cmp.Or(first, second)
}

func (w *guardWriter) write(g guard) error {
	w.frame = le.AppendUint64(le.AppendUint64(beginFrame(w.frame[:0]), uint64(g.synced)), uint64(g.end))
	w.frame = append(le.AppendUint64(w.frame, g.sum), g.parity...)
	invert(w.frame[headBytes+guardFields:])
	kind := int64(Version) // in place of a synced size
	if w.bare {
		kind |= bareFlag
	}
	finishFrame(w.frame, w.salt, guardPlace(w.turn), kind)
	return writeAt(w.file, w.frame, guardPlace(w.turn))
}

var ones = bytes.Repeat([]byte{0xff}, sectorBytes)

// invert turns a parity to or from its stored form. That of one sector is a copy of it,
// which a search of the file for a value would otherwise find ahead of the frame.
func invert(parity []byte) { subtle.XORBytes(parity, parity, ones) }

// guardSalt keeps an ordinary frame of an earlier format from passing for a guard.
func guardSalt(salt uint32) uint32 { return ^salt }

// readGuards returns a log's whole guards, the older first.
func readGuards(file io.ReaderAt, size int64, salt uint32) (guards []guard) {
	for turn := range int64(2) {
		r, at := readFrames(file, size), guardPlace(turn)
		if at < size && r.check(at, guardSalt(salt)) == nil && r.at-at >= headBytes+guardFields {
			b := r.payload[:r.at-at-headBytes]
			g := guard{int64(le.Uint64(b)), int64(le.Uint64(b[8:])), le.Uint64(b[16:]), b[guardFields:], r.syncedSize >= firstWithFiller, r.syncedSize&bareFlag != 0}
			if invert(g.parity); GuardsEnd <= g.synced && g.synced <= g.end {
				guards = append(guards, g)
			}
		}
	}
	slices.SortFunc(guards, func(a, b guard) int { return cmp.Or(cmp.Compare(a.synced, b.synced), cmp.Compare(a.end, b.end)) })
	return guards
}

// A guardedLog is a log as its guards have mended it.
type guardedLog struct {
	file    io.ReaderAt
	sectors []patch
	synced  int64 // the frames are known to have been synced up to here
	limit   int64 // and none was confirmed past here
	// harmed says that synced bytes were wrong. Otherwise a mend may only have finished a torn frame.
	harmed bool
}

func applyGuards(file io.ReaderAt, size int64, guards []guard) *guardedLog {
	l := &guardedLog{file: file, limit: math.MaxInt64}
	if len(guards) == 2 && guards[1].filled { // a later sync would have replaced the older
		l.limit = guards[1].end
	}
	for _, g := range guards {
		if g.bareAfter {
			l.limit = min(l.limit, g.end)
		}
		newest := guards[len(guards)-1]
		if l.synced = newest.synced; g.synced < g.end && g.end <= size && int64(len(g.parity)) == min(g.end-sectorStart(g.synced), sectorBytes) {
			l.mend(g, g.end == newest.end && !g.filled)
		}
	}
	return l
}

// mend works out any one bad sector of those that g covers.
func (l *guardedLog) mend(g guard, last bool) {
	sector := make([]byte, sectorBytes)
	read := func(at int64) (covered []byte) {
		readOrZeros(l, sector, at)
		return sector[:min(g.end-at, sectorBytes)]
	}
	for at := sectorStart(g.synced); at < g.end; at += sectorBytes {
		g.add(read(at), at)
	}
	for at := sectorStart(g.synced); at < g.end && g.sum != 0; at += sectorBytes {
		covered := read(at)
		bad := sectorSum(covered, at)
		if subtle.XORBytes(covered, covered, g.parity); bad^sectorSum(covered, at) != g.sum {
			continue
		}
		if last { // in format 7, only zeros say that nothing after it was synced
			clear(sector[len(covered):])
		}
		firstWrong := at + int64(len(g.parity)-len(bytes.TrimLeft(g.parity, "\x00")))
		l.sectors, l.harmed = append(l.sectors, patch{at, sector}), l.harmed || firstWrong < l.synced
		return
	}
}

// ReadAt fails as the file does, unless it stays within a mended sector.
func (l *guardedLog) ReadAt(b []byte, at int64) (int, error) {
	n, err := l.file.ReadAt(b, at)
	for _, p := range l.sectors {
		if p.onto(b, at); p.at <= at && at+int64(len(b)) <= p.at+sectorBytes {
			n, err = len(b), nil
		}
	}
	return n, err
}
