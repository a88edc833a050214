package users

import (
	"slices"
	"sync/atomic"
	"time"

	"atoll/internal/data/wire"
)

// Patience is how long a change waits for stragglers. They still get it afterwards.
const Patience = time.Second

// FirstPatience takes its place for a mesh's first change, since a node that knows no user does not wait for news
// after a brief stall. It is as long as a break must last to be a split.
const FirstPatience = 2 * time.Second

// A Spreader keeps a node's table, and passes each change to its neighbours. A neighbour confirms a change once it
// has saved it, and its own neighbours have confirmed. So when an edit is answered, its island has it.
//
// Send must use the stream of adverts. A node then has the users, or knows which to wait for, before it learns of its island.
type Spreader struct {
	Boot           uint64 // names this run of the node
	Send, SendBulk func(peer string, msg []byte)
	Peer           func(id string) Peer
	Changed        func() // may be nil; follows each change of Table or Awaited

	table   atomic.Pointer[Table]
	awaited atomic.Uint32
	peers   []string
	passing []*passage
	lastID  uint64
	fetching
}

// A Peer is what a Spreader needs to know of a neighbour.
type Peer struct {
	Open bool // the link is part of the view
	Near bool // it is a member in this site
}

// A passage is one change on its way through this node.
type passage struct {
	id        uint64
	awaited   []string
	until     time.Duration
	confirmed bool // by any neighbour

	from   string // with fromID, who waits for it; "" for an edit made here
	fromID uint64
	done   func(saved bool)
}

// Start takes the table that the node had saved.
func (s *Spreader) Start(saved *Table) {
	s.table.Store(saved)
	s.digest.update(new(Table), saved)
	s.covered.add(s.digest.marks()...)
	s.wants, s.summaries = map[mark]*want{}, map[string][]mark{}
}

// Table may be called from any goroutine.
func (s *Spreader) Table() *Table { return s.table.Load() }

// LinkUp must come before anything else is sent on the link.
func (s *Spreader) LinkUp(peer string) {
	if !slices.Contains(s.peers, peer) {
		s.peers = append(s.peers, peer)
	}
	s.silent = append(without(s.silent, peer), peer)
	if !s.Table().Empty() {
		s.Send(peer, note(noteSummary, 0, s.digest.marks()))
	}
}

// LinkDown stops waiting for a peer, and forgets that it waits.
func (s *Spreader) LinkDown(peer string) {
	s.peers, s.silent = without(s.peers, peer), without(s.silent, peer)
	delete(s.summaries, peer)
	s.passing = slices.DeleteFunc(s.passing, func(p *passage) bool { return p.from == peer })
	for _, p := range s.passing {
		p.awaited = without(p.awaited, peer)
	}
	s.offers = slices.DeleteFunc(s.offers, func(o offer) bool { return o.peer == peer })
	for _, w := range s.wants {
		if w.asked == peer {
			w.asked = ""
		}
	}
}

// Edit changes users at a time on the mesh clock, and counts those changed. done says whether another node has saved that too.
func (s *Spreader) Edit(now time.Duration, meshTime int64, edits []Edit, done func(saved bool)) (int, error) {
	changes, count, err := s.Table().edited(edits, stamp{uint32(s.Boot), uint64(meshTime) * MaxRules})
	if err != nil {
		return 0, err
	}
	if changes.Empty() {
		done(true)
	} else {
		s.pass(now, changes, &passage{done: done})
	}
	return count, nil
}

// Take joins a table that has come by no link. done follows as for an Edit.
func (s *Spreader) Take(now time.Duration, offered *Table, done func()) {
	s.pass(now, offered, &passage{done: func(bool) { done() }})
}

// Message takes some users, or the confirmation of a passage. Number 0 needs none.
func (s *Spreader) Message(now time.Duration, peer string, r *wire.Reader) error {
	id := r.Uint()
	if r.Len() == 0 {
		for _, p := range s.passing {
			if p.id == id {
				p.awaited, p.confirmed = without(p.awaited, peer), true
			}
		}
		return r.Done()
	}
	offered := ReadTable(r)
	if err := r.Done(); err != nil {
		return err
	}
	s.pass(now, offered, &passage{from: peer, fromID: id})
	return nil
}

func (s *Spreader) pass(now time.Duration, offered *Table, p *passage) {
	if p.until = now + Patience; s.Table().Empty() {
		p.until = now + FirstPatience
	}
	joined, changes := s.Table().join(offered)
	before := s.digest.marks()
	s.digest.update(s.Table(), changes)
	s.covered.add(s.digest.marks()...)
	s.table.Store(joined)
	s.lastID++
	p.id = s.lastID
	s.passing = append(s.passing, p)
	if !changes.Empty() {
		p.awaited = without(slices.Clone(s.peers), p.from)
		s.tell(slices.Clone(p.awaited), p.id, changes, minus(s.digest.marks(), before))
	}
	s.lastOutlined = nil // a later link has not had it
	s.endWants()
	s.endOffers(p)
	s.publish()
}

// Busy reports whether Saved has work to come.
func (s *Spreader) Busy() bool { return len(s.passing) > 0 }

// Saved ends the passages that are complete. Call it often, while the present table is on disk.
func (s *Spreader) Saved(now time.Duration) {
	s.passing = slices.DeleteFunc(s.passing, func(p *passage) bool {
		switch own := p.done != nil; {
		case len(p.awaited) > 0 && (now < p.until || own && !p.confirmed):
			return false
		case own:
			p.done(p.confirmed)
		case p.fromID != 0:
			s.Send(p.from, header(p.fromID))
		}
		return true
	})
}

func header(id uint64) []byte { return wire.AppendUint([]byte{wire.KindUsers}, id) }

func without(peers []string, peer string) []string {
	return slices.DeleteFunc(peers, func(other string) bool { return other == peer })
}
