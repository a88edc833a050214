package order

import (
	"time"

	"atoll/internal/epoch"
	"atoll/internal/frontier"
	"atoll/internal/link"
	"atoll/internal/record"
	"atoll/internal/replica"
	"atoll/internal/wire"
)

// maxTailLoad leaves room for all that the host may have proposed.
const maxTailLoad = 0.25

// A Standby syncs one epoch's proposals into its replica's tail. It shows none
// of them: they come back through the feed once the host has synced them too.
type Standby struct {
	epoch   epoch.Epoch
	links   Links
	replica *replica.Replica
	sealed  bool

	marks    epoch.Marks
	next     frontier.Dot // where the epoch's log ends
	received uint64       // proposals
	synced   uint64
	told     uint64 // how many the host has heard of as synced
}

// NewStandby takes up the duty for o.
func NewStandby(o *epoch.Opening, links Links, r *replica.Replica) *Standby {
	return &Standby{epoch: o.Epoch, next: o.Start, links: links, replica: r, marks: epoch.Marks{}}
}

// Seal stops the standby for good. No request past its marks can take effect.
func (s *Standby) Seal() epoch.Marks {
	if !s.sealed {
		s.sealed = true
		s.tell(wire.KindSealed, 0, nil)
	}
	return s.marks
}

// Next is the dot after the last one that the host has proposed.
func (s *Standby) Next() frontier.Dot { return s.next }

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
		return r.Done()
	}
	b, err := record.ParseBatch(r.Rest())
	if err != nil {
		s.Seal() // what follows would leave a hole
		return err
	}
	for a := range b.Answers {
		s.marks[a.Ticket] = max(s.marks[a.Ticket], a.Seq)
	}
	if b.Range.Origin == s.next.Origin {
		s.next.Seq = max(s.next.Seq, b.Range.Last+1)
	}
	s.received++
	n := s.received
	s.replica.Hold(now, b, func(time.Duration) {
		if s.synced == n-1 { // else the replica has dropped an earlier one
			s.synced = n
		}
	})
	return nil
}

// Step tells the host what has been synced.
func (s *Standby) Step() {
	// A standby that is slow to show what it has synced holds the host back, or
	// its tail would fill and it would have to give up its duty.
	if !s.sealed && s.synced > s.told && s.replica.TailLoad() < maxTailLoad {
		s.told = s.synced
		s.tell(wire.KindSynced, s.synced, nil)
	}
}

// tell goes ahead of the requests that this node forwards. The host orders none of them until it hears.
func (s *Standby) tell(kind byte, n uint64, holds frontier.Frontier) {
	s.links.Send(s.epoch.Host, link.Control, holds.Append(wire.AppendUint(s.epoch.Tag().Message(kind), n)))
}
