package merge

import (
	"slices"
	"time"

	"atoll/internal/link"
	"atoll/internal/wire"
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
	source := m.SourceFor(u.peer, u.lacks.Minus(m.Replica.Held()))
	if source == "" {
		return false
	}
	// A parcel that is coming from there may suit this peer too. One that is spent must first leave, since it may come again.
	if !slices.ContainsFunc(m.fetches, func(f *fetch) bool { return f.peer == source }) &&
		!slices.ContainsFunc(m.shelf, func(p *parcel) bool { return p.spent > 0 }) {
		w := want{lacks: u.lacks, has: u.has}
		if m.Room > 0 {
			w.window, w.partial = max(int(m.Room/chunkRoom), leastWindow), slices.Clone(u.partial)
		}
		u.passedOn = m.ask(now, source, w)
	}
	return true
}

// slide keeps only a window of a parcel that is passed on, and has no more sent than the slowest taker leaves room for.
func (m *Merger) slide(f *fetch) {
	p := f.parcel
	if f.window == 0 || p == nil || f.ended || p.whole() { // the replica may have taken a whole one
		return
	}
	slowest := len(p.Chunks)
	for _, u := range m.uploads {
		if u.parcel == p {
			slowest = min(slowest, u.next)
		}
	}
	for ; p.spent < min(slowest, len(p.Chunks)-f.window); p.spent++ {
		p.Chunks[p.spent], p.unapplied = nil, false
	}
	if until := slowest + f.window; m.uploading(p) && f.until < min(until, p.count) {
		f.until = until
		m.Links.Send(f.peer, link.Control, wire.AppendUint([]byte{wire.KindCredit}, uint64(until)))
	}
}

// untaken reports whether a transfer has filled its window, and will get no credit since nobody takes it.
func (m *Merger) untaken(f *fetch) bool {
	p := f.parcel
	return f.window > 0 && f.until > 0 && (p == nil || !p.whole() && len(p.Chunks) >= f.until && !m.uploading(p))
}

func (m *Merger) onCredit(peer string, r *wire.Reader) error {
	until := int(r.Uint())
	for _, u := range m.uploads {
		if u.peer == peer {
			u.until = max(u.until, until)
		}
	}
	return r.Done()
}
