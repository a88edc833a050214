package merge

import (
	"math"
	"slices"

	"atoll/internal/storage/replica"
)

// A parcel that is large beside the node's memory lies in a temporary file. Its chunks go there as they come, and the
// peer sends only a window more. So a merge needs little more memory than the store that it makes.

// readAhead is how many chunks an upload takes from that file at a time.
const readAhead = 8

// InMemory is how many chunks a parcel may have in memory, on a node whose store may grow to room bytes. Several may be there at once.
func InMemory(room int64) int {
	if room == 0 {
		return 0
	}
	return max(int(room/16/chunkRoom), leastWindow)
}

// A move takes chunks to or from the file, off the loop.
type move struct {
	replica.Errand
	chunks [][]byte
	err    error
}

func (m *Merger) beginMove(chunks [][]byte, do func(chunks [][]byte) error) *move {
	v := &move{chunks: chunks}
	v.Errand = replica.Errand{Deadline: math.MaxInt64, Turn: func() bool { v.err = do(chunks); return true }}
	m.Replica.Begin(&v.Errand)
	return v
}

// spooling is how far a parcel from a peer has gone to its file.
type spooling struct {
	spools  bool
	spooled int
	writing *move
}

// spool moves on the chunks that have come. Those that the disk will not take stay in memory.
func (m *Merger) spool(p *parcel) {
	if v := p.writing; v != nil && v.Done() {
		if p.writing, p.spools = nil, v.err == nil; p.spools {
			clear(p.Chunks[p.spooled:][:len(v.chunks)])
			p.spooled += len(v.chunks)
		}
	}
	if spool := p.Spool; p.spools && p.writing == nil && p.spooled < len(p.Chunks) {
		p.writing = m.beginMove(slices.Clone(p.Chunks[p.spooled:]), func(chunks [][]byte) error { return spool.Add(chunks...) })
	}
}

// makeRoom has the peer send as much of this node's own parcel as has left its memory.
func (m *Merger) makeRoom(f *fetch) {
	if p := f.parcel; p.spools && m.Replica.FillsGaps() {
		m.credit(f, p.spooled+f.window)
	} else { // others may be waiting for it
		m.credit(f, len(p.Chunks)+f.window)
	}
}

// nextChunk gives the chunk that u sends next, unless that has yet to be read.
func (m *Merger) nextChunk(u *upload) (chunk []byte, ok bool) {
	p := u.parcel
	switch v := u.reading; {
	case v == nil && (p.Spool == nil || p.Chunks[u.next] != nil):
		return p.Chunks[u.next], true
	case v == nil:
		u.reading = m.beginRead(p, u.next)
	case !v.Done():
	case v.err != nil:
		m.Log.Error("cannot read a parcel's temporary file", "err", v.err)
		p.spent = p.count // its takers ask for another
	default:
		if chunk, v.chunks = v.chunks[0], v.chunks[1:]; len(v.chunks) == 0 {
			u.reading = nil
		}
		return chunk, true
	}
	return nil, false
}

func (m *Merger) beginRead(p *parcel, from int) *move {
	spool, lent, count := p.Spool, p.lent, 0
	for count < min(readAhead, len(p.Chunks)-from) && p.Chunks[from+count] == nil {
		count++
	}
	return m.beginMove(make([][]byte, count), func(chunks [][]byte) (err error) {
		for i := 0; i < len(chunks) && err == nil; i++ {
			chunks[i], err = spool.Read(from + i - lent)
		}
		return err
	})
}
