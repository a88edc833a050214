package view

import "time"

const (
	// The time between adverts that bring nodes into the view doubles while they
	// keep coming, so a gateway that gains fifty links floods only a few.
	minHold = 10 * time.Millisecond
	maxHold = 160 * time.Millisecond
	// The time between adverts that change no one's members.
	lazyHold = 400 * time.Millisecond
)

// ownAdvert is the state behind this node's next advert.
type ownAdvert struct {
	next    Advert // all but addresses and links
	started time.Duration

	issueAt    time.Duration // never while there is nothing new to say
	lastIssued time.Duration
	hold       time.Duration
}

func newOwnAdvert(cfg Config, now time.Duration) ownAdvert {
	return ownAdvert{
		next:    Advert{ID: cfg.ID, Site: cfg.Site, RAM: cfg.RAM, Pinned: cfg.Pinned, Boot: cfg.Boot},
		started: now, issueAt: longAgo, lastIssued: longAgo,
	}
}

// AnnounceClockError is Announce for the advert's ClockError.
func (m *Mesh) AnnounceClockError(seconds int64) {
	m.own.next.ClockError = seconds
	m.own.changed()
}

// AnnounceHistoryAge is Announce for the advert's HistoryAge.
func (m *Mesh) AnnounceHistoryAge(age time.Duration) {
	if age != m.own.next.HistoryAge {
		m.own.next.HistoryAge = age
		m.own.changed()
	}
}

// AnnounceUnjoined is Announce for the advert's Unjoined.
func (m *Mesh) AnnounceUnjoined(has bool) {
	if has != m.own.next.Unjoined {
		m.own.next.Unjoined = has
		m.own.changed()
		m.own.hurry()
	}
}

// AnnounceAccount is Announce for the advert's Account, which it keeps.
func (m *Mesh) AnnounceAccount(account []byte) {
	m.own.next.Account = account
	m.own.changed()
	m.own.hurry()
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

	m.declareLeaf(now)
	a := o.next
	a.Addresses, a.silence = m.addresses.list(), min(now-m.search.workedAt, maxSilence)
	for _, nb := range m.neighbours {
		if nb.open() && !nb.unlisted {
			a.Links = append(a.Links, Link{Peer: nb.node.id, Session: uint32(nb.session), Cost: nb.cost.value, Failing: nb.failing, thin: nb.thin})
			a.peers = append(a.peers, nb.node.slot)
		}
	}
	a.slot, a.data = m.self.slot, a.encode()
	m.store(now, m.self, &a, nil)
}
