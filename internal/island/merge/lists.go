package merge

import (
	"slices"
	"time"

	"atoll/internal/data/frontier"
	"atoll/internal/data/wire"
	"atoll/internal/island/fresh"
	"atoll/internal/mesh/link"
)

const (
	// listAfter spares the making of a list to merges of few records, most of which are over at once.
	// Only the host asks sooner for a large one. The others would also ask for each batch that was on its way as the epoch changed.
	listAfter, fewRecords = time.Second, 10_000
	// A list goes with live traffic, since a full link carries no parcel. So it is fetched one piece at a time.
	// Each is what the link has lately carried in pieceTime, within these bounds.
	leastPieceBytes, mostPieceBytes = 20 << 10, 320 << 10
	pieceTime                       = 250 * time.Millisecond
	maxLists                        = 32
)

// lists is a Scout's part in finding out which keys some records have changed.
type lists struct {
	shelf  []*list
	shared fresh.KeyLists // the same, for the read gate
	pulls  []*pull        // at most one for each peer
	orders []*order       // likewise
	making bool
	pieces map[string]piece // the last that each peer was sent

	wantedSince time.Duration // or 0
	listsAt     time.Duration // when they are next looked at, unless a piece or a question comes first
}

// A piece notes how much live traffic a link had carried when it went.
type piece struct {
	at      time.Duration
	carried uint64
}

type list struct {
	*fresh.KeyList
	id     uint64
	usedAt time.Duration
}

// A pull fetches a list from a peer.
type pull struct {
	peer    string
	list    *list // as far as it has come, or nil
	askedAt time.Duration
}

// An order is a peer's request for the next piece of a list. If this node has none of that name, any for some of the records will do.
type order struct {
	peer     string
	class    link.Class
	records  frontier.Frontier
	id, from uint64
	until    time.Duration
	filled   bool
}

// Lists is what the node knows of the keys in records that it lacks, or lacked until lately.
func (s *Scout) Lists() fresh.KeyLists { return s.shared }

func (s *Scout) stepLists(now time.Duration, wanted frontier.Frontier, hosting bool) {
	if len(wanted)+len(s.shelf)+len(s.pulls)+len(s.orders) == 0 {
		s.wantedSince, s.pieces = 0, nil
		return
	}
	if now < s.listsAt {
		return
	}
	s.listsAt = now + lookEvery
	held := s.Replica.Held()
	if len(wanted) == 0 {
		s.wantedSince = 0
	} else if s.wantedSince == 0 {
		s.wantedSince = now
	}
	if now-s.wantedSince < listAfter && (!hosting || wanted.Len() < fewRecords) {
		wanted = nil
	}
	s.orders = slices.DeleteFunc(s.orders, func(o *order) bool {
		o.filled = o.filled || s.fill(now, o)
		return now >= o.until
	})
	for _, o := range s.orders { // a filled one too, so that its next list is here when the peer has this one
		wanted = wanted.Union(o.records)
	}
	var legs []Leg
	if wanted = wanted.Minus(held).Minus(s.shared.Records()); len(wanted) > 0 {
		legs = s.towards(wanted)
	}
	s.pulls = slices.DeleteFunc(s.pulls, func(p *pull) bool {
		return !slices.ContainsFunc(legs, func(leg Leg) bool { return leg.Peer == p.peer })
	})
	for _, leg := range legs {
		s.pull(now, leg)
	}
	if i := slices.IndexFunc(s.shelf, func(l *list) bool { return now-l.usedAt > questionLife && held.Covers(l.Records) }); i >= 0 {
		s.setShelf(slices.Delete(s.shelf, i, i+1))
	}
}

func (s *Scout) setShelf(shelf []*list) {
	s.shelf, s.shared, s.listsAt = shelf[max(0, len(shelf)-maxLists):], nil, 0
	for _, l := range s.shelf {
		s.shared = append(s.shared, l.KeyList)
	}
}

func (s *Scout) pullFrom(peer string) int {
	return slices.IndexFunc(s.pulls, func(p *pull) bool { return p.peer == peer })
}

// pull asks for the next piece, unless that is on its way.
func (s *Scout) pull(now time.Duration, leg Leg) {
	i := s.pullFrom(leg.Peer)
	if i < 0 {
		i, s.pulls = len(s.pulls), append(s.pulls, &pull{peer: leg.Peer})
	}
	p := s.pulls[i]
	if p.askedAt != 0 && now-p.askedAt < 2*askAgain {
		return
	}
	var id, from uint64
	if p.askedAt = now; p.list != nil {
		id, from = p.list.id, uint64(len(p.list.Hashes))
	}
	msg := leg.Records.Append(leg.head(wire.KindWhichKeys))
	s.Links.Send(leg.Peer, link.Control, wire.AppendUint(wire.AppendFixed(msg, id), from))
}

func (s *Scout) onWhichKeys(now time.Duration, peer string, r *wire.Reader) {
	o := &order{peer, readClass(r), frontier.Read(r), r.Fixed(), r.Uint(), now + questionLife, false}
	s.orders = append(slices.DeleteFunc(s.orders, func(o *order) bool { return o.peer == peer }), o)
}

// fill sends the piece that o asks for, or reports that there is none yet.
func (s *Scout) fill(now time.Duration, o *order) bool {
	from := o.from
	i := slices.IndexFunc(s.shelf, func(l *list) bool { return l.id == o.id && from <= uint64(len(l.Hashes)) })
	if i < 0 {
		from, i = 0, slices.IndexFunc(s.shelf, func(l *list) bool { return len(l.Records.Intersect(o.records)) > 0 })
	}
	if i < 0 {
		s.makeList(o.records.Intersect(s.Replica.Held()))
		return false
	}
	l := s.shelf[i]
	l.usedAt = now
	msg := l.Records.Append(wire.AppendFixed([]byte{wire.KindKeys}, l.id))
	msg = wire.AppendUint(wire.AppendUint(msg, uint64(len(l.Hashes))), from)
	var last uint32
	size := len(msg) + s.pieceBytes(now, o.peer)
	for _, hash := range l.Hashes[from:] {
		if msg, last = wire.AppendUint(msg, uint64(hash-last)), hash; len(msg) >= size {
			break
		}
	}
	s.Links.Send(o.peer, s.classFor(o.peer, o.class), msg)
	return true
}

// pieceBytes goes by the link's traffic, and not by how soon the peer asks again. On a busy node that says nothing of the link.
func (s *Scout) pieceBytes(now time.Duration, peer string) int {
	next := piece{at: now}
	for _, class := range []link.Class{link.Control, link.Write, link.Feed} {
		next.carried += s.Progress(now, peer, class).Sent
	}
	if s.pieces == nil {
		s.pieces = map[string]piece{}
	}
	last, ok := s.pieces[peer]
	if s.pieces[peer] = next; !ok || next.carried < last.carried {
		return leastPieceBytes
	}
	size := float64(next.carried-last.carried) * float64(pieceTime) / float64(max(now-last.at, 1))
	return int(min(max(size, leastPieceBytes), mostPieceBytes))
}

func (s *Scout) makeList(records frontier.Frontier) {
	if s.making || len(records) == 0 {
		return
	}
	s.making = s.Replica.Touched(records, func(now time.Duration, hashes []uint32, err error) {
		if s.making = false; err != nil {
			s.orders = nil // they come again, but not at once
			return
		}
		s.setShelf(append(s.shelf, &list{&fresh.KeyList{Records: records, Hashes: hashes}, s.Rand.Uint64(), now}))
	})
}

func (s *Scout) onKeys(now time.Duration, peer string, r *wire.Reader) {
	id, records, count, from := r.Fixed(), frontier.Read(r), r.Uint(), r.Uint()
	var hashes []uint32
	for hash := uint32(0); r.Len() > 0; hashes = append(hashes, hash) {
		hash += uint32(r.Uint())
	}
	i := s.pullFrom(peer)
	if i < 0 || r.Err() != nil {
		return
	}
	p := s.pulls[i]
	if from == 0 && (p.list == nil || p.list.id != id) {
		p.list = &list{KeyList: &fresh.KeyList{Records: records}, id: id}
	}
	if p.list == nil || p.list.id != id || uint64(len(p.list.Hashes)) != from {
		return // it was asked for twice
	}
	if p.list.Hashes, p.askedAt = append(p.list.Hashes, hashes...), 0; uint64(len(p.list.Hashes)) < count {
		return
	}
	if p.list.usedAt = now; !s.shared.Records().Covers(records) {
		s.setShelf(append(s.shelf, p.list))
	}
	p.list = nil
}
