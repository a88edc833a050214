package merge

import (
	"cmp"
	"slices"
	"time"

	"atoll/internal/data/frontier"
	"atoll/internal/data/wire"
	"atoll/internal/mesh/link"
	"atoll/internal/storage/replica"
)

const (
	// retryAfter paces requests to a peer that had nothing to give yet.
	retryAfter = 100 * time.Millisecond
	// applyWithin is how long a whole parcel waits for the batches that it builds on.
	applyWithin = 3 * time.Second
	// These pace requests for a parcel that had no room. Deletes may shrink it, but each costs its builder an export.
	unfitAfter, mostUnfitAfter = 5 * time.Second, 15 * time.Second
	unfitBytesPerSecond        = 16 << 20
	// stallAfter is longer than building a parcel, or sending a chunk, should take.
	stallAfter = 10 * time.Second
)

// A fetch is a request to one peer, from the want to the end of its answer.
type fetch struct {
	lane
	parcel    *parcel // nil until the peer has named one
	from      int     // the chunk at which it resumed
	window    int     // of its want
	most      int64   // likewise
	until     int     // the peer sends no chunk from this one on, if there is a window
	own       bool    // the parcel is for this node's copy
	ended     bool
	cancelled bool
	unfit     int64 // the bytes of the peer's parcel, if that is more than its want allows
	heardAt   time.Duration
	retryAt   time.Duration
}

// A want asks for a parcel. One that lacks nothing cancels the one before it in its lane.
type want struct {
	lacks, has frontier.Frontier
	partial    []partial
	window     int   // how many chunks may come before the first credit; 0 for all
	most       int64 // bytes that the asker has room for; 0 for any
	unhurried  bool
	rest       *rest // may be nil
}

// A partial is a parcel of which the asker has the first chunks.
type partial struct{ id, chunks uint64 }

func (p partial) append(b []byte) []byte { return wire.AppendUint(wire.AppendFixed(b, p.id), p.chunks) }

func readPartial(r *wire.Reader) partial { return partial{r.Fixed(), r.Uint()} }

func (w want) encode(l lane) []byte {
	b := wire.AppendUint(w.has.Append(w.lacks.Append(l.message(wire.KindWant))), uint64(w.window))
	if b = wire.AppendList(wire.AppendBool(wire.AppendInt(b, w.most), w.unhurried), w.partial, partial.append); w.rest != nil {
		return w.rest.append(b)
	}
	return b
}

func (w want) allows(p *parcel) bool { return w.most == 0 || p.bytes <= w.most }

func readWant(r *wire.Reader) (want, error) {
	w := want{lacks: frontier.Read(r), has: frontier.Read(r), window: int(r.Uint()), most: r.Int(), unhurried: r.Bool()}
	if w.partial = wire.ReadList(r, readPartial); r.Len() > 0 {
		w.rest = readRest(r)
	}
	return w, r.Done()
}

func (m *Merger) fetchIn(l lane) *fetch {
	for _, f := range m.fetches {
		if f.lane == l && !f.ended {
			return f
		}
	}
	return nil
}

func (m *Merger) arriving(p *parcel) bool {
	return slices.ContainsFunc(m.fetches, func(f *fetch) bool { return f.parcel == p && !f.ended })
}

// Incoming is what the parcels on their way here, or to the store, will give.
func (m *Merger) Incoming() frontier.Frontier {
	var gives frontier.Frontier
	for _, p := range m.shelf {
		if m.arriving(p) || p.whole() && m.Replica.Accepted().Covers(p.Gives) {
			gives = gives.Union(p.Gives)
		}
	}
	// A whole parcel counts only if what it builds on is coming too. Two that
	// build on each other would otherwise be waited for, and asked for again, for ever.
	for _, p := range m.shelf {
		if p.whole() && p.unapplied && m.Replica.Accepted().Union(gives).Covers(p.Requires) {
			gives = gives.Union(p.Gives)
		}
	}
	return gives
}

// Fetch asks peer for what this node lacks, unless that is already asked for.
func (m *Merger) Fetch(now time.Duration, peer string, lacks frontier.Frontier) {
	// Until a peer has named its parcel, another's might hold the same keys.
	if slices.ContainsFunc(m.fetches, func(f *fetch) bool { return f.peer == peer || !f.ended && f.parcel == nil }) {
		return
	}
	has := m.Replica.Accepted().Union(m.Incoming())
	w := want{lacks: lacks, has: has, window: m.Replica.SpoolsPast(), unhurried: m.Unhurried, rest: m.restOf(lacks)}
	if m.Replica.FillsGaps() { // or else it is for the neighbours
		w.most = max(m.Replica.LargestParcel(), 1)
	}
	m.ask(now, peer, w).own = true
}

// ask sends a want, with the parcels of which this node has the start.
func (m *Merger) ask(now time.Duration, peer string, w want) *fetch {
	for _, p := range m.shelf {
		if !p.whole() && !m.arriving(p) && p.spent == 0 {
			w.partial = append(w.partial, partial{p.id, uint64(len(p.Chunks))})
		}
	}
	slices.SortStableFunc(w.partial, func(a, b partial) int { return cmp.Compare(b.chunks, a.chunks) })
	f := &fetch{lane: lane{peer: peer}, window: w.window, most: w.most, heardAt: now}
	for m.fetchIn(f.lane) != nil {
		f.number++
	}
	m.fetches = append(m.fetches, f)
	m.Links.Send(peer, link.Control, w.encode(f.lane))
	return f
}

// review cancels a transfer that has stalled, or a young one that has become
// a detour. While links come up after a split, the tree may cross a thin link
// twice for a moment.
func (m *Merger) review(now time.Duration, f *fetch) {
	detour := !m.InTree(f.peer) && (!m.BesideTree(f.peer) || m.beginsAgain(f)) &&
		(f.parcel == nil || 4*(len(f.parcel.Chunks)-f.from) < f.parcel.count)
	stalled := now-f.heardAt > stallAfter
	if !f.ended && !f.cancelled && (detour || stalled || m.untaken(f)) {
		if stalled {
			m.Log.Warn("a parcel has stalled, and is asked for again", "from", f.peer, "begun", f.parcel != nil)
		}
		f.cancelled = true
		m.Links.Send(f.peer, link.Control, want{}.encode(f.lane))
	}
}

// beginsAgain reports whether a cut transfer had come further than f. The tree's peer may be able to resume that one.
func (m *Merger) beginsAgain(f *fetch) bool {
	return slices.ContainsFunc(m.shelf, func(p *parcel) bool {
		return !p.whole() && !m.arriving(p) && (f.parcel == nil || len(p.Chunks) > len(f.parcel.Chunks))
	})
}

// header announces p, whose chunks follow from the given one on.
func (p *parcel) header(l lane, from int) []byte {
	b := p.Gives.Append(p.Requires.Append(wire.AppendFixed(l.message(wire.KindParcel), p.id)))
	return p.appendPast(wire.AppendUint(wire.AppendInt(wire.AppendUint(b, uint64(p.count)), p.bytes), uint64(from)))
}

func (m *Merger) onParcel(now time.Duration, f *fetch, r *wire.Reader) error {
	p := &parcel{id: r.Fixed(), Parcel: replica.Parcel{Requires: frontier.Read(r), Gives: frontier.Read(r)}, count: int(r.Uint()), bytes: r.Int(), unapplied: true}
	from := r.Uint()
	p.readPast(r)
	if err := r.Done(); err != nil {
		return err
	}
	if f.most > 0 && p.bytes > f.most { // no chunk follows
		f.unfit = p.bytes
		m.Replica.Fits(now, p.bytes, 0)
		return nil
	}
	// Unless the chunks continue what is here, they are ignored.
	switch known := m.shelved(p.id); {
	case known == nil && (from == 0 || m.takeOver(p, from)):
		m.shelf, f.parcel, f.from = append(m.shelf, p), p, int(from)
		if f.own && f.window > 0 && p.count > f.window && p.Spool == nil {
			p.Spool, p.spools = m.Replica.NewSpool(), true
		}
	case known != nil && !m.arriving(known) && uint64(len(known.Chunks)) == from:
		f.parcel, f.from = known, len(known.Chunks)
	case f.slides() && from < uint64(p.count): // a window of its own, for a neighbour
		m.shelf = slices.DeleteFunc(m.shelf, func(p *parcel) bool { return p == known && !m.inUse(p) })
		p.Chunks, p.spent, p.unapplied = make([][]byte, from), int(from), false
		m.shelf, f.parcel, f.from = append(m.shelf, p), p, int(from)
	case known != nil && known.whole():
		known.unapplied = true // the replica has dropped it, or it would not be wanted
	}
	f.until = int(from) + f.window
	m.Log.Debug("receiving a parcel", "from", f.peer, "records", p.Gives.Minus(p.Requires).Len(), "chunks", p.count, "resumes", from)
	return nil
}

func (f *fetch) onChunk(chunk []byte) {
	if p := f.parcel; p != nil && !p.whole() {
		p.Chunks = append(p.Chunks, chunk)
	}
}

func (m *Merger) endFetch(now time.Duration, f *fetch) {
	f.ended, f.retryAt = true, now
	if f.unfit > 0 {
		f.retryAt += min(unfitAfter+time.Duration(f.unfit/unfitBytesPerSecond)*time.Second, mostUnfitAfter)
	} else if f.parcel == nil || !f.parcel.whole() || len(f.parcel.Gives) == 0 {
		f.retryAt += retryAfter
	}
	if f.parcel != nil && !f.parcel.whole() {
		f.parcel.keep(now + keepCut)
	}
}

// apply hands a whole parcel to the replica.
func (m *Merger) apply(now time.Duration, p *parcel) {
	if !p.unapplied || !p.whole() {
		return
	}
	if p.applyBy == 0 || slices.ContainsFunc(m.shelf, m.arriving) { // it may build on that one
		p.applyBy = now + applyWithin
	}
	accepted := m.Replica.Accepted()
	switch {
	case accepted.Covers(p.Gives):
	case accepted.Covers(p.Requires) && m.awaitsRoom(now, p):
		return
	case accepted.Covers(p.Requires) && m.Replica.AddParcel(now, p.Parcel):
		m.Log.Info("merging a parcel", "records", p.Gives.Minus(accepted).Len(), "chunks", p.count)
	case now < p.applyBy:
		return
	}
	for _, other := range m.shelf {
		if !other.whole() && len(other.Gives.Intersect(p.Gives)) > 0 {
			other.keepUntil = now // the rest of it is mostly what has just come
		}
	}
	p.unapplied, p.applyBy, p.weighing, p.keepUntil = false, 0, nil, now+keepFinished
}
