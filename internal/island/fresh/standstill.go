package fresh

import (
	"slices"
	"time"

	"atoll/internal/data/epoch"
	"atoll/internal/data/frontier"
	"atoll/internal/data/wire"
	"atoll/internal/mesh/link"
	"atoll/internal/mesh/view"
)

const (
	tallyPause = 100 * time.Millisecond
	// keptEpochs is about how many a mesh goes through as its disks fail one by one.
	keptEpochs = 16
)

// A Standstill stands in for proofs in a mesh that has too few working disks for an epoch. The best-ranked
// node adds up, round after round, what every node shows. Its host shows a write before it is acknowledged,
// so the sum has all that was acknowledged before the round began. That rests on no disk staying failed.
//
// A round counts only if every member has answered, and has the same view. While nodes are absent, a member answers only once
// those are across a real split. It then adds what was due, since its disk may have kept it behind for any time. A node dates a round by its own answer to the one before, so no clocks are compared.
type Standstill struct {
	Links interface {
		Send(peer string, class link.Class, msg []byte)
	}
	Barrier *Barrier

	view  *view.View
	boots uint64 // everyone(view)
	// older is what the node could hand on when boots last changed. Its tail of then may be all
	// that is left of a saved write, if that write's host has come back with less on its disk.
	older    frontier.Frontier
	followed []*epoch.Opening // the last few

	round    uint64
	parent   string // "" at the root
	awaited  []string
	open     bool // the node has yet to answer round
	sum      tally
	answered [2]answer // the latest last

	complete int // rounds in a row, at the root
	nextAt   time.Duration

	keeper string
	losers bool
}

type answer struct {
	round uint64
	at    time.Duration
}

// A tally is the answer of part of the tree.
type tally struct {
	boots  uint64 // their sum, which stands for those who answered
	shown  frontier.Frontier
	keeper string // the one whose whole copy holds the most
	kept   uint64 // records
	losers bool   // see losers.go
}

func (t *tally) add(u tally) {
	t.boots, t.shown, t.losers = t.boots+u.boots, t.shown.Union(u.shown), t.losers || u.losers
	if u.keeper != "" && (t.keeper == "" || u.kept > t.kept) {
		t.keeper, t.kept = u.keeper, u.kept
	}
}

func (t tally) append(b []byte) []byte {
	return wire.AppendBool(wire.AppendUint(wire.AppendBytes(t.shown.Append(wire.AppendFixed(b, t.boots)), t.keeper), t.kept), t.losers)
}

func readTally(r *wire.Reader) tally {
	return tally{r.Fixed(), frontier.Read(r), r.Text(), r.Uint(), r.Bool()}
}

// everyone is the boots of a tally from all members.
func everyone(v *view.View) (boots uint64) {
	for _, m := range v.Members {
		boots += m.Boot
	}
	return boots
}

// A Share is what one node adds to a round.
type Share struct {
	Shown, Held frontier.Frontier
	Available   frontier.Frontier // Held and the tail
	Whole       bool
	Losers      bool
}

// Step begins a round at the root, and answers one once the node's children have.
func (s *Standstill) Step(now time.Duration, own func() Share) {
	b := s.Barrier
	v := b.absent.view
	if len(s.followed) == 0 || s.followed[len(s.followed)-1] != b.opening {
		s.followed = append(s.followed[max(len(s.followed)-keptEpochs, 0):], b.opening)
	}
	if v != s.view {
		was := s.boots
		if s.view, s.boots = v, everyone(v); s.boots != was {
			s.older = own().Available
		}
	}
	if v.Members[0].ID == b.self && now >= s.nextAt && tooFewDisks(v) {
		if s.open || s.parent != "" || s.round == 0 {
			s.complete, s.round = 0, s.round+v.Self.Boot // far from the numbers of earlier rounds
		}
		last := s.sum
		if s.complete < 2 {
			last = tally{}
		}
		s.nextAt = now + MaxAge
		s.begin(now, "", s.round+1, last)
	}
	if !s.open || len(s.awaited) > 0 || v.Absent > 0 && !b.splitIsReal(now) {
		return
	}
	share := own()
	owed := s.older.Intersect(share.Available)
	if v.Absent > 0 {
		owed = owed.Union(b.Required())
	}
	mine := tally{boots: v.Self.Boot, shown: share.Shown.Union(owed.Minus(s.ofPresentHosts())), losers: share.Losers}
	if share.Whole {
		mine.keeper, mine.kept = b.self, share.Held.Len()
	}
	s.sum.add(mine)
	s.open, s.answered = false, [2]answer{s.answered[1], {s.round, now}}
	if s.parent != "" {
		msg := wire.AppendFixed(wire.AppendFixed([]byte{wire.KindTally}, s.round), s.boots)
		s.Links.Send(s.parent, link.Control, s.sum.append(msg))
	} else if s.nextAt, s.complete = now+tallyPause, s.complete+1; s.sum.boots != s.boots {
		s.complete = 0
	}
}

// ofPresentHosts is the records of the last epochs, while their hosts are members and have not restarted. Each shows all of those that it has acknowledged.
func (s *Standstill) ofPresentHosts() (records frontier.Frontier) {
	for _, o := range slices.Backward(s.followed) {
		if m := s.view.Member(o.Epoch.Host); m == nil || m.Boot != o.Epoch.Boot {
			break // it may have taken over the earlier ones' records
		}
		records = records.Union(o.Own())
	}
	return records
}

// splitIsReal reports whether all absent nodes are across a real split, and none is on its way back.
func (b *Barrier) splitIsReal(now time.Duration) bool {
	return now >= max(b.absent.lastLeft, b.absent.countFrom)+splitAfter && !b.absent.linksAcross(now)
}

func tooFewDisks(v *view.View) bool {
	works := func(m *view.Advert) bool { return m.DiskOK }
	first := slices.IndexFunc(v.Members, works)
	return len(v.Members) > 1 && !slices.ContainsFunc(v.Members[first+1:], works)
}

// begin takes the sum of the round before, if it and the one before it were complete, and passes the call on.
func (s *Standstill) begin(now time.Duration, parent string, round uint64, last tally) {
	b := s.Barrier
	v := b.absent.view
	knowsWhatIsDue := v.Absent == 0 || b.vouched // a failed disk saves no debt
	if last.boots != 0 && last.boots == s.boots && s.answered[0].round == round-2 && s.answered[1].round == round-1 && knowsWhatIsDue {
		b.still, b.changes, s.keeper, s.losers = dated{s.answered[0].at, last.shown}, b.changes+1, "", last.losers
		if last.kept == last.shown.Len() {
			s.keeper = last.keeper
		}
	}
	s.round, s.parent, s.open, s.sum, s.awaited = round, parent, true, tally{}, nil
	tree := v.Tree(v.Members[0].ID)
	for _, l := range v.Self.Links {
		if tree.Parent(l.Peer) == b.self {
			s.awaited = append(s.awaited, l.Peer)
			s.Links.Send(l.Peer, link.Control, last.append(wire.AppendFixed([]byte{wire.KindCount}, round)))
		}
	}
}

// OnCount handles a parent's call.
func (s *Standstill) OnCount(now time.Duration, peer string, r *wire.Reader) error {
	round, last := r.Fixed(), readTally(r)
	if r.Done() == nil && round != s.round { // while views differ, a call may circle
		s.begin(now, peer, round, last)
	}
	return r.Done()
}

// OnTally handles a child's answer.
func (s *Standstill) OnTally(peer string, r *wire.Reader) error {
	round, knows, t := r.Fixed(), r.Fixed(), readTally(r)
	if i := slices.Index(s.awaited, peer); r.Done() == nil && i >= 0 && round == s.round {
		if s.awaited = slices.Delete(s.awaited, i, i+1); knows == s.boots {
			s.sum.add(t)
		}
	}
	return r.Done()
}

// Keeper names a node whose copy has all that a current tally calls for, or is "".
func (s *Standstill) Keeper(now time.Duration) string {
	if !current(now, s.Barrier.StillAt(s.Barrier.still.records)) {
		return ""
	}
	return s.keeper
}

// Tallied reports whether a copy has all that the last tally found.
func (b *Barrier) Tallied(held frontier.Frontier) bool { return b.StillAt(held) != never }

// StillAt is AsOf by the last tally.
func (b *Barrier) StillAt(held frontier.Frontier) time.Duration {
	if b.still.at == 0 || !held.Covers(b.still.records) {
		return never
	}
	return b.still.at
}

// atStandstill reports whether a copy is just what the whole island had at the last tally, with no gap that absent nodes may fill.
func (b *Barrier) atStandstill(held frontier.Frontier) bool {
	return b.still.at != 0 && slices.Equal(held, b.still.records) && (b.absent.view.Absent == 0 || b.waived.Union(b.exempt).Covers(gapsIn(held)))
}

// Tally judges a copy by the last tally, which holds whatever epoch the node follows.
func (l *Lease) Tally(b *Barrier, held frontier.Frontier, whole bool) {
	at := b.StillAt(held)
	if !whole || at <= l.begunAt {
		at = never
	} else if b.atStandstill(held) && held.Covers(l.joining) {
		l.setTorn(false)
	}
	if l.stillAt.Load() != int64(at) {
		l.stillAt.Store(int64(at))
	}
}
