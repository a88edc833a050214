package merge

import (
	"bytes"
	"slices"
	"time"

	"atoll/internal/data/wire"
	"atoll/internal/mesh/link"
	"atoll/internal/storage/replica"
)

// sendAhead keeps a link busy between two steps, while batches that fill a gap,
// which share the queue, wait for little.
const sendAhead = 128 << 10

// A node that is short of time spaces the chunks for an unhurried peer by chunkGap, but takes at most slowestUpload for all.
const chunkGap, slowestUpload = 40 * time.Millisecond, 10 * time.Second

// An upload answers one peer's want.
type upload struct {
	lane
	want
	parcel          *parcel // nil until one is chosen
	next            int     // chunk to send
	until           int     // the first that the peer has no room for
	askedAt, sentAt time.Duration

	passedOn *fetch // see passOn
	reading  *move  // its next chunks
}

func (m *Merger) onWant(now time.Duration, l lane, r *wire.Reader) error {
	w, err := readWant(r)
	if err != nil {
		return err
	}
	cut := m.cutUpload(now, l)
	if len(w.lacks) > 0 {
		m.uploads = append(m.uploads, &upload{lane: l, want: w, askedAt: now})
	} else if cut { // the peer now gets the chunks by another link, which may share a radio with this one
		chunk := l.message(wire.KindChunk)
		m.Links.Discard(l.peer, link.Backlog, func(msg []byte) bool { return bytes.HasPrefix(msg, chunk) })
		m.Links.Send(l.peer, link.Backlog, l.message(wire.KindParcelEnd))
	}
	return nil
}

// cutUpload stops the upload in a lane, if there is one, so that it can resume later.
func (m *Merger) cutUpload(now time.Duration, l lane) bool {
	i := slices.IndexFunc(m.uploads, func(u *upload) bool { return u.lane == l })
	if i < 0 {
		return false
	}
	if p := m.uploads[i].parcel; p != nil {
		p.keep(now + keepCut)
	}
	m.uploads = slices.Delete(m.uploads, i, i+1)
	return true
}

// serve moves an upload along, and reports whether it has ended.
func (m *Merger) serve(now time.Duration, u *upload) (ended bool) {
	if u.parcel == nil && !m.choose(u) {
		if m.building || !m.canFinish(u.rest) && m.passOn(now, u) {
			return false
		}
		if len(u.lacks.Intersect(m.Replica.Held())) > 0 {
			m.build(u)
			return false
		}
	}
	if p := u.parcel; p != nil && u.next >= p.spent && u.allows(p) { // a peer that the window has left behind asks again
		for ; u.next < min(len(p.Chunks), u.until) && m.Links.Queued(u.peer, link.Backlog) < sendAhead && !m.yields(now, u); u.next++ {
			chunk, ok := m.nextChunk(u)
			if !ok {
				break
			}
			m.Links.Send(u.peer, link.Backlog, append(u.message(wire.KindChunk), chunk...))
			u.sentAt = now
		}
		if u.next < len(p.Chunks) || !p.whole() && m.arriving(p) {
			return false
		}
		// Chunks may still be in the queue, and the link may yet drop.
		p.keep(now + keepFinished)
	}
	m.Links.Send(u.peer, link.Backlog, u.message(wire.KindParcelEnd))
	return true
}

// yields reports whether u's next chunk waits for live work.
func (m *Merger) yields(now time.Duration, u *upload) bool {
	gap := min(chunkGap, slowestUpload/time.Duration(u.parcel.count))
	return u.unhurried && m.Replica.Strained() && now-u.askedAt < gap*time.Duration(u.next)
}

// choose starts u on a parcel from the shelf: one that the peer has begun, or
// else one that suits it.
func (m *Merger) choose(u *upload) bool {
	for _, part := range u.partial {
		// A node with no more chunks than the asker may be getting them from it,
		// and then each would wait for the other.
		for _, p := range m.shelf {
			if p.continues(part) && part.chunks >= uint64(p.spent) && part.chunks < uint64(len(p.Chunks)) && m.helps(p, u.want) {
				m.start(u, p, int(part.chunks))
				return true
			}
		}
	}
	if m.canFinish(u.rest) {
		return false
	}
	for _, p := range slices.Backward(m.shelf) {
		// A parcel made for a node that lacked far more would waste the link.
		thrifty := p.Gives.Minus(p.Requires).Len() <= 2*p.Gives.Minus(u.has).Len()+1000
		begun := slices.ContainsFunc(u.partial, p.continues)
		if thrifty && !begun && p.spent == 0 && m.helps(p, u.want) {
			m.start(u, p, 0)
			return true
		}
	}
	return false
}

// helps reports whether p can be served, and would give the asker something that it lacks.
func (m *Merger) helps(p *parcel, w want) bool {
	// It will get recent batches by the feed, except those that it expects in the parcel.
	willHave := w.has.Union(m.Recent().Minus(w.lacks))
	return (p.whole() || m.arriving(p)) && w.allows(p) && len(p.Gives.Intersect(w.lacks)) > 0 && willHave.Covers(p.Requires)
}

func (m *Merger) start(u *upload, p *parcel, from int) {
	if u.parcel, u.next, u.until = p, from, p.count; u.window > 0 {
		u.until = from + u.window
	}
	m.Links.Send(u.peer, link.Backlog, p.header(u.lane, from))
}

func (m *Merger) build(u *upload) {
	m.building = true
	var begun rest
	if m.canFinish(u.rest) {
		begun = *u.rest
	}
	m.Log.Info("building a parcel", "for", u.peer, "records", m.Replica.Held().Minus(u.has).Len(), "resumes", begun.chunks)
	m.Replica.BuildRest(u.has, begun.starts, func(now time.Duration, built replica.Parcel) {
		m.building = false
		p := &parcel{Parcel: built, id: m.Rand.Uint64(), count: len(built.Chunks), bytes: built.Bytes(), keepUntil: now + keepFinished}
		if begun.chunks > 0 && len(built.Gives) > 0 {
			p.follow(begun)
		}
		m.shelf = append(m.shelf, p)
		if u.parcel == nil && slices.Contains(m.uploads, u) {
			m.start(u, p, p.lent)
		}
	})
}
