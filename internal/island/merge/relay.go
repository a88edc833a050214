package merge

import (
	"slices"
	"time"

	"atoll/internal/data/frontier"
	"atoll/internal/data/wire"
	"atoll/internal/mesh/link"
)

const (
	// chunkRoom is more than nearly any chunk takes.
	chunkRoom   = 128 << 10
	leastWindow = 32
)

// passOn makes a peer's want this node's own, if its disk has failed and so its copy will never
// have those records. The parcel is then served from the shelf. It reports whether u is to wait for that.
func (m *Merger) passOn(now time.Duration, u *upload) bool {
	if u.passedOn != nil {
		return !u.passedOn.ended
	}
	source := m.SourceFor(func(peer string) frontier.Frontier { return m.sought(u, peer) })
	if source == "" {
		return false
	}
	// A parcel that is coming from there may suit this peer too. One that waits for its takers may take hours.
	if !slices.ContainsFunc(m.fetches, func(f *fetch) bool { return f.peer == source && !f.paced() }) {
		w := want{lacks: u.lacks, has: u.has}
		if m.Room > 0 {
			w.window, w.partial = m.freeWindow(), slices.Clone(u.partial)
		}
		u.passedOn = m.ask(now, source, w)
	}
	return true
}

// sought is what a peer could give for u. A peer also offers what it is still taking from here, which would come back at its pace.
func (m *Merger) sought(u *upload, peer string) frontier.Frontier {
	if peer == u.peer {
		return nil
	}
	sought := u.lacks.Minus(m.Replica.Held())
	for _, other := range m.uploads {
		if other.peer == peer && other.parcel != nil {
			sought = sought.Minus(other.parcel.Gives.Minus(other.has))
		}
	}
	return sought
}

// slides reports whether the node keeps only a window of the parcel, which is for a neighbour.
func (f *fetch) slides() bool { return f.window > 0 && !f.own }

// paced reports whether the transfer needs more credit to end.
func (f *fetch) paced() bool {
	return f.slides() && !f.ended && f.parcel != nil && f.until < f.parcel.count
}

// freeWindow gives all the room to one large parcel at a time.
func (m *Merger) freeWindow() int {
	if slices.ContainsFunc(m.fetches, (*fetch).paced) || slices.ContainsFunc(m.shelf, func(p *parcel) bool { return p.spent > p.lent }) {
		return leastWindow
	}
	return max(int(m.Room/chunkRoom), leastWindow)
}

// slide keeps only a window of a parcel that is passed on, and has no more sent than its takers leave room for.
// A taker that falls half a window behind the fastest is not waited for.
func (m *Merger) slide(f *fetch) {
	p := f.parcel
	for ; p.spent < len(p.Chunks)-f.window; p.spent++ {
		p.Chunks[p.spent], p.unapplied = nil, false
	}
	slowest, fastest := len(p.Chunks), 0
	for _, u := range m.uploads {
		if u.parcel == p {
			slowest, fastest = min(slowest, u.next), max(fastest, u.next)
		}
	}
	if m.uploading(p) {
		m.credit(f, max(slowest, fastest-f.window/2)+f.window)
	}
}

// credit lets the peer send the chunks before until.
func (m *Merger) credit(f *fetch, until int) {
	if f.until < min(until, f.parcel.count) {
		f.until = until
		m.Links.Send(f.peer, link.Control, wire.AppendUint(f.message(wire.KindCredit), uint64(until)))
	}
}

// untaken reports whether a transfer has filled its window, and will get no credit since nobody takes it.
func (m *Merger) untaken(f *fetch) bool {
	p := f.parcel
	return f.window > 0 && f.until > 0 && (p == nil || f.slides() && !p.whole() && len(p.Chunks) >= f.until && !m.uploading(p))
}

func (m *Merger) onCredit(l lane, r *wire.Reader) error {
	until := int(r.Uint())
	for _, u := range m.uploads {
		if u.lane == l {
			u.until = max(u.until, until)
		}
	}
	return r.Done()
}
