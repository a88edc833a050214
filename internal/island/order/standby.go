package order

import (
	"slices"
	"time"

	"atoll/internal/data/epoch"
	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
	"atoll/internal/data/wire"
	"atoll/internal/mesh/link"
	"atoll/internal/storage/replica"
)

const (
	// maxTailLoad leaves room for all that the host may have proposed.
	maxTailLoad = 0.25
	// stalledAfter is more than two syncs take on a disk that counts as working.
	stalledAfter = 3 * time.Second
)

// A Standby syncs one epoch's proposals into its replica's tail. It shows none
// of them: they come back through the feed once the host has synced them too.
// It confirms each proposal or seals the epoch, so its host never waits for good.
type Standby struct {
	epoch   epoch.Epoch
	links   Links
	replica *replica.Replica
	sealed  bool

	skipped frontier.Frontier
	marks   epoch.Marks
	next    frontier.Dot // where the epoch's log ends
	synced  uint64       // proposals
	told    uint64       // how many the host has heard of as synced

	untold    []frontier.Range  // the proposals after those
	waitsFrom time.Duration     // since when the host has been waiting to hear of them
	unshown   frontier.Frontier // confirmed, and yet to come back through the feed
}

// NewStandby takes up the duty for o.
func NewStandby(o *epoch.Opening, links Links, r *replica.Replica) *Standby {
	return &Standby{epoch: o.Epoch, next: o.Start, links: links, replica: r, marks: epoch.Marks{}}
}

// Seal stops the standby for good. No request outside its marks can take effect.
func (s *Standby) Seal() epoch.Marks {
	if !s.sealed {
		s.sealed = true
		s.tell(wire.KindSealed, 0, nil)
	}
	return s.marks
}

// Next is the dot after the last one that the host has proposed.
func (s *Standby) Next() frontier.Dot { return s.next }

// Skipped is its host's. It is empty until the host has said, and no write can be saved before that.
func (s *Standby) Skipped() frontier.Frontier { return s.skipped }

// Sealed reports whether the standby has stopped.
func (s *Standby) Sealed() bool { return s.sealed }

// Partner is the other node of the epoch.
func (s *Standby) Partner() string { return s.epoch.Host }

// Message handles a message from the host.
func (s *Standby) Message(now time.Duration, kind byte, r *wire.Reader) error {
	if s.sealed || kind != wire.KindPropose && kind != wire.KindConfirm || epoch.ReadTag(r) != s.epoch.Tag() {
		return r.Err()
	}
	if kind == wire.KindConfirm {
		s.tell(wire.KindConfirmed, r.Uint(), s.replica.Held())
		s.skipped = frontier.Read(r)
		return r.Done()
	}
	b, err := record.ParseBatch(r.Rest())
	if err != nil || !s.replica.Hold(now, b, func(time.Duration) { s.synced++ }) {
		s.Seal() // what follows would leave a hole
		return err
	}
	for a := range b.Answers {
		if a.Ticket&record.LateTicket == 0 {
			s.marks[a.Ticket] = s.marks[a.Ticket].With(a.Seq)
		}
	}
	if b.Range.Origin == s.next.Origin {
		s.next.Seq = max(s.next.Seq, b.Range.Last+1)
	}
	if s.untold = append(s.untold, b.Range); len(s.untold) == 1 {
		s.waitsFrom = now
	}
	return nil
}

// Step tells the host what has been synced.
func (s *Standby) Step(now time.Duration) {
	if s.sealed || len(s.untold) == 0 {
		return
	}
	// A standby that is slow to show what it has confirmed holds the host back, or its tail
	// would fill. The rest of a tail can go only once it is confirmed, so it holds nothing back.
	s.unshown = s.unshown.Minus(s.replica.Held())
	switch behind := len(s.unshown) > 0 && s.replica.TailLoad() >= maxTailLoad; {
	case s.synced > s.told && !behind:
		count := s.synced - s.told
		for _, span := range s.untold[:count] {
			s.unshown = s.unshown.Add(span)
		}
		s.untold, s.told, s.waitsFrom = slices.Delete(s.untold, 0, int(count)), s.synced, now
		s.tell(wire.KindSynced, s.synced, nil)
	case s.synced == s.told && s.replica.Healthy(): // a slow disk loses the duty only if another would do better
		s.waitsFrom = now
	case now-s.waitsFrom >= stalledAfter:
		s.Seal()
	}
}

// tell goes ahead of the requests that this node forwards. The host orders none of them until it hears.
func (s *Standby) tell(kind byte, n uint64, holds frontier.Frontier) {
	s.links.Send(s.epoch.Host, link.Control, holds.Append(wire.AppendUint(s.epoch.Tag().Message(kind), n)))
}
