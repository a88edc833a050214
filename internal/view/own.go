package view

import (
	"fmt"
	"time"

	"atoll/internal/link"
)

const (
	// The time between adverts that bring nodes into the view doubles while they
	// keep coming, so a gateway that gains fifty links floods only a few.
	minHold = 10 * time.Millisecond
	maxHold = 160 * time.Millisecond
	// The time between adverts that change no one's members.
	lazyHold = 400 * time.Millisecond

	// Two processes whose ages are closer than this cannot tell which is older.
	// After tiedRounds of numbering past each other, the lower Boot gives way.
	tiedAges   = 2 * time.Second
	tiedRounds = 3
)

// ownAdvert is the state behind this node's next advert.
type ownAdvert struct {
	next    Advert // all but addresses and links
	started time.Duration

	issueAt    time.Duration // never while there is nothing new to say
	lastIssued time.Duration
	hold       time.Duration

	hasRival bool
	ties     int
	tiedSeq  uint64 // so that copies of one advert count once
}

func newOwnAdvert(cfg Config, now time.Duration) ownAdvert {
	return ownAdvert{
		next:    Advert{ID: cfg.ID, Site: cfg.Site, RAM: cfg.RAM, Boot: cfg.Boot},
		started: now, issueAt: longAgo, lastIssued: longAgo,
	}
}

// changed schedules an advert for a change that can wait.
func (o *ownAdvert) changed() { o.issueAt = min(o.issueAt, o.lastIssued+lazyHold) }

// hurry brings a waiting advert forward, since it may bring a node into the view.
func (o *ownAdvert) hurry() {
	if o.issueAt != never {
		o.issueAt = min(o.issueAt, o.lastIssued+o.hold)
	}
}

// changedUrgently schedules an advert for the next round.
func (o *ownAdvert) changedUrgently() { o.issueAt = longAgo }

func (o *ownAdvert) numberPast(seq uint64) {
	// No honest count gets so high, and following it would leave no room to go on.
	if seq < maxSeq/2 {
		o.next.Seq = max(o.next.Seq, seq)
		o.changedUrgently()
	}
}

func (m *Mesh) issue(now time.Duration) {
	o := &m.own
	if now-o.lastIssued > 2*maxHold {
		o.hold = minHold
	} else {
		o.hold = min(2*o.hold, maxHold)
	}
	o.issueAt, o.lastIssued = never, now
	o.next.Seq++

	a := o.next
	if o.hasRival {
		a.age = max(now-o.started, 1)
	}
	a.Addresses = m.addresses.list()
	for _, nb := range m.neighbours {
		if nb.open() {
			a.Links = append(a.Links, Link{Peer: nb.node.id, Session: uint32(nb.session), Cost: nb.cost.value})
			a.peers = append(a.peers, nb.node.slot)
		}
	}
	a.slot, a.data = m.self.slot, a.encode()
	m.store(now, m.self, &a, nil)
}

// meetNamesake handles an advert that has this node's ID and another boot.
// Usually that is an earlier boot, and numbering past it is enough. But an
// advert that names this boot as its rival comes from a process that has heard
// this one, so both are alive.
func (m *Mesh) meetNamesake(now time.Duration, a *Advert) {
	o := &m.own
	if a.age > 0 && a.rival == o.next.Boot {
		// The advert's age is from before it travelled, so a greater one is proof.
		lead := now - o.started - a.age
		if a.Seq > o.tiedSeq {
			o.ties, o.tiedSeq = o.ties+1, a.Seq
		}
		if lead < 0 || lead < tiedAges && o.ties > tiedRounds && o.next.Boot < a.Boot {
			m.err = fmt.Errorf("node %q, also running in site %q at %v: %w", a.ID, a.Site, a.Addresses, link.ErrDuplicateID)
			return
		}
	}
	o.hasRival, o.next.rival = true, a.Boot
	o.numberPast(a.Seq)
}
