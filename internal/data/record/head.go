package record

import (
	"slices"
	"strings"

	"atoll/internal/data/frontier"
	"atoll/internal/data/wire"
)

// A collection's key has a head. Every command that changes a row also writes the head, so the key's version,
// deadline and ties stand for the whole collection. The head names the records whose rows count.
// So a DEL, an expiry or a SET takes one write, however many rows it hides. See journal/decisions/collections.md.

// headVersion is the ranks of all siblings, the greatest first, since any may add members or hide some.
// A write outranks all that it replaces, so this never falls.
func (s State) headVersion() string {
	ranks := make([]string, len(s.siblings))
	for i := range ranks {
		ranks[i] = s.siblings[i].rank()
	}
	slices.Sort(ranks)
	slices.Reverse(ranks)
	return strings.Join(ranks, "_")
}

// foldHead is fold for two writes of one head.
func (s *Sibling) foldHead(other *Sibling) {
	e, empty := s.base.extent(), s.base.empty && other.base.empty
	e.join(other.base.extent())
	s.foldLife(other)
	s.base.value, s.base.empty, s.ties = e.encode(), empty, s.ties.Union(other.ties)
}

// unite makes one collection of the first of some groups, which is a head, and the others of its type.
// It returns the heads that have lost: those of another type, and edits of a hash that has been deleted or of anything that has expired.
func (s State) unite(groups []Sibling) (beaten []baseID) {
	s.endLapsedGroups(groups)
	first := &groups[0]
	e, clashed := first.extent(), false // what has lost to another type stays lost
	e.join(s.pastRows())
	united := append(make([]extent, 0, 3), e.unlessGone(first))
	lives := append(make([]*life, 0, 3), first.life)
	var ofChores frontier.Frontier
	for i := 1; i < len(groups); i++ {
		other := &groups[i]
		own, deadline := other.extent(), other.deadline()
		if first.base.takeDelete(&e, &other.base, &own); own.outlives(e.deleted) {
			ofChores = ofChores.Union(own.chores) // the delete has named the rest, or spared it
			continue
		} else if e.hasEndedUnder(&own) {
			e.expired = e.expired.Union(own.live)
			continue
		}
		undone := first.base.kind == TypeStream && other.Stamp < min(e.deletedAt, first.base.pinned().rank) // by a DEL that followed a doubt
		clashed = clashed || other.base.kind != first.base.kind
		if clashed || first.base.kind == TypeHash && (s.deletedHash(&e, &first.base, &other.base) || other.base.rank() < e.deletedAt || e.deletedSince(&own)) || undone || Due(deadline, e.endedAt) {
			if beaten = append(beaten, other.base.id()); !Due(deadline, e.endedAt) {
				e.lapsed = e.lapsed.Union(e.keptBy(&own))
			}
			continue
		}
		e.setApart(first.exists(), &own, other.exists())
		if other.exists() && !e.empties(other, &own) && (!first.exists() || first.deadline() != 0 && (deadline == 0 || deadline > first.deadline())) {
			first.life, first.base.empty, e.event = other.life, false, own.event
		}
		e.join(own)
		first.restOn(other)
		united, lives = append(united, own.unlessGone(other)), append(lives, other.life)
	}
	if first.exists() {
		e.join(extent{live: ofChores.Union(revived(united))})
		e.renewal = e.renewal.with(renewalAmong(united, lives))
	} else {
		e.join(extent{deleted: ofChores})
	}
	first.base.value = e.encode()
	return beaten
}

// losesAsHead reports whether a head among the siblings of s is a loser.
func (s State) losesAsHead(a *Sibling) bool {
	groups := s.groups()
	return a.exists() && (groups[0].base.kind == TypeString || slices.Contains(s.unite(groups), a.base.id()))
}

// Type is TypeString for a key with no value.
func (s State) Type() Type {
	if s.HasHead() {
		if winner := s.winner(); winner.exists() {
			return winner.base.kind
		}
	}
	return TypeString
}

// HasHead reports whether any sibling is a head, even an empty one.
func (s State) HasHead() bool {
	for i := range s.siblings {
		if s.siblings[i].base.kind != TypeString {
			return true
		}
	}
	return false
}

// A Head judges the rows under a key. It shares no memory with the key's state.
type Head struct {
	Type   Type
	Exists bool              // the key is a collection that has members
	Live   frontier.Frontier // the records whose rows it shows
	// Contested says that a head or a row of the key may have lost a merge. The caller must also set it if the key may have a history.
	Contested bool
	// Vacated says that the key may have members though it does not exist; see vacated.go.
	Vacated bool
	// Leaves says that a chore may leave its own log's siblings; see chore.go. Only a host sets it.
	Leaves bool
	// MixesEnds says that a row's deleted and expired writes are rivals, as below feature level 2. A string does not show its level.
	MixesEnds bool

	seen, deleted, expired   frontier.Frontier
	predating, lapsed, apart frontier.Frontier
	deletedAt, retyped       int64
	revives                  bool // see extent
	renewal                  renewal
}

// Head is that of any key. A string's shows no row.
func (s State) Head() Head {
	winner := s.winner()
	e := s.extentOf(winner)
	h := Head{Type: winner.base.kind, Exists: winner.base.kind != TypeString && winner.exists(), Live: e.live, seen: s.Past(), deleted: e.deleted, expired: e.expired, deletedAt: e.deletedAt}
	h.revives, h.predating, h.lapsed, h.apart, h.retyped = e.revives, e.predating, e.lapsed, e.apart, winner.base.pinned().retyped
	h.renewal = e.renewal
	h.MixesEnds = h.Type != TypeString && !e.upgraded && !e.revives
	h.Vacated = !h.Exists && s.Vacated()
	h.Contested = h.LeastStamp(h.Type) != 0 || slices.ContainsFunc(s.Losing(), func(a Sibling) bool { return a.base.kind != TypeString })
	h.Contested = h.Contested || s.VacatedHasLost()
	return h
}

// Live is that of the Head of s.
func (s State) Live() frontier.Frontier { return s.extentOf(s.winner()).live }

// LeastStamp is the earliest of a row that h shows. A delete cannot name the record of an uncertain add, so it beats all that are as early.
func (h *Head) LeastStamp(t Type) int64 {
	if t.isSet() {
		return h.deletedAt
	}
	return 0
}

// Keeps reports whether h shows all the rows that an earlier head of its type did.
func (h *Head) Keeps(earlier *Head) bool {
	return h.Live.Covers(earlier.Live) && h.LeastStamp(h.Type) <= earlier.LeastStamp(h.Type)
}

// WithoutStrays is for an empty head, and has all its rows lose. It shows some if a merge has hidden the removals that beat them.
func (h Head) WithoutStrays() *Head {
	h.Live, h.Contested = nil, true
	return &h
}

// Strands reports whether h is empty, and shows such a write of a row.
func (h *Head) Strands(t Type, row State) bool {
	if h.Exists || h.Vacated || !row.Forked() || h.Lacks(row) {
		return false
	}
	_, shows := h.Shown(t, row).Value(nil)
	_, wins := row.Value(nil)
	return shows && !wins
}

// Revives reports whether h may show rows that an earlier head hid.
func (h *Head) Revives(earlier *Head) bool {
	return len(h.Live.Minus(earlier.Live).Intersect(earlier.seen)) > 0 || h.LeastStamp(h.Type) < earlier.LeastStamp(h.Type)
}

// MayUnlist reports whether a row that an earlier head hid may be a conflict under that, and none under h.
func (h *Head) MayUnlist(earlier *Head) bool {
	gainsHidden := func(is, was frontier.Frontier) bool {
		return !was.Covers(is) && len(is.Minus(was).Minus(earlier.Live).Intersect(earlier.seen)) > 0
	}
	return gainsHidden(h.deleted, earlier.deleted) || gainsHidden(h.expired, earlier.expired) ||
		h.deletedAt < earlier.deletedAt || !h.lapsed.Covers(earlier.lapsed) || !earlier.apart.Covers(h.apart) || earlier.MixesEnds && !h.MixesEnds
}

// Cleared reports whether the key is known to have been deleted, and to have expired.
func (h *Head) Cleared() (deleted, expired bool) { return len(h.deleted) > 0, len(h.expired) > 0 }

// Past is all the records that h has seen, also those whose rows it hides.
func (h *Head) Past() frontier.Frontier { return h.seen }

// Within reports whether f has all the writes that made h.
func (h *Head) Within(f frontier.Frontier) bool { return f.Covers(h.seen) }

// extended is e with the records of a log that follow its last write of s, up to dot.
func (s State) extended(e extent, dot frontier.Dot) extent {
	e.live, e.tends, e.chores, e.adds = e.live.Add(s.unnamedUpTo(dot)), nil, nil, nil
	return e
}

func (s State) unnamedUpTo(dot frontier.Dot) frontier.Range {
	return frontier.Range{Origin: dot.Origin, First: s.firstUnnamed(dot.Origin), Last: dot.Seq}
}

// touch puts the write of next, which only moves or reaches the deadline of a head, in its extent.
func (s State) touch(next *Sibling, namesAdds bool) {
	if next.base.kind != TypeString {
		e := s.extended(next.base.extent(), next.Dot)
		if namesAdds {
			e.adds, e.upgraded = s.lastAdds(), true
		}
		next.base.value = e.encode()
	}
}

// Rewritten is Stepped below feature level 2.
func (s State) Rewritten(dot frontier.Dot) (next State, hidden []Sibling) {
	same := s.winner().Clone()
	if !s.Written() || same.base.isStock() {
		return s.Clone(), nil
	}
	if same.Dot, same.Stamp, same.ties = dot, s.Stamp(), slices.Clone(s.TiesAt(dot, false)); same.base.kind == TypeString {
		same.life = same.life.stepped(dot.Origin)
	}
	s.touch(&same, false)
	s.passOn(&same, nil)
	kept := s.only(func(a *Sibling) bool { return a.base.compare(&same.base) == 0 && !a.life.did(ended) })
	if same.base.kind != TypeString || !kept.outlasts(dot) || kept.winner().increments() != same.increments() {
		return s.leaving(dot, same), s.Losing()
	}
	step := same.ending(timer{}) // it has no value, and so none to lose
	step.life = same.life.after(ended)
	return s.leaving(dot, append([]Sibling{step}, kept.siblings...)...), s.Losing()
}

// outlasts reports whether the record at dot can leave all the siblings of s as they are: below feature level 2 it must replace those of its own log.
// A chore does so if it can. A copy would be a conflict of any write that has replaced the original, and is still on its way.
func (s State) outlasts(dot frontier.Dot) bool {
	return s.Written() && !slices.ContainsFunc(s.siblings, func(a Sibling) bool { return a.Dot.Origin == dot.Origin })
}

// leaving is the record at dot that replaces all of s but some siblings. It shares no memory with them.
func (s State) leaving(dot frontier.Dot, siblings ...Sibling) State {
	next := State{mergeContexts(nil, s.context, []frontier.Dot{dot}), siblings}.Clone()
	slices.SortFunc(next.siblings, func(a, b Sibling) int { return CompareDots(a.Dot, b.Dot) })
	return next
}

// begin makes a head of a new base.
func (a *base) begin(t Type, e extent, empty bool) {
	e.deleted, e.expired = coarsened(slices.Clone(e.deleted)), coarsened(slices.Clone(e.expired))
	e.predating = coarsened(slices.Clone(e.predating))
	a.kind, a.value, a.exists, a.empty, a.author = t, e.encode(), true, empty, 0
}

// clear gives the records whose rows op deletes, by replacing a collection with next. A Del leaves a head that names them.
func (s State) clear(op *Op, winner, next *Sibling) frontier.Frontier {
	e := s.extended(winner.extent(), next.Dot)
	if op.Unseen != nil {
		e.live, e.expired = e.live.Minus(*op.Unseen), e.expired.Minus(*op.Unseen)
	}
	if e.deleted, e.live, e.vacated = e.deleted.Union(e.live), nil, false; op.Kind != Set {
		next.life = nil
		e.beatUpTo(min(op.Floor, next.base.stamp), op.Pins)
		if next.base.begin(winner.base.kind, e, true); op.Pins && winner.base.kind == TypeStream {
			next.base.raisePin(e.deletedAt, 0)
		}
	}
	if e.revives {
		return e.deleted
	}
	return e.deleted.Union(e.expired)
}

// maxExtentBytes leaves room for a merge to add as much again. It takes some 2,000 islands' writes to fill.
const maxExtentBytes = MaxValueBytes / 2

// Worn reports whether s is a head that can name no more origins. A DEL then leaves a plain marker, and so starts afresh.
func (s State) Worn() bool { return s.HasHead() && s.winner().base.worn() }

func (a *base) worn() bool { return a.kind != TypeString && len(a.value) > maxExtentBytes }

// WithRows is the write w of a head, after a command has changed its rows. op is the command's Open. The key must
// have the event's type, or no value. The result shares no memory with s.
func (s State) WithRows(op *Op, event Event, empty bool, w Write) (next State, hidden []Sibling) {
	winner, t := s.winner(), event.Type()
	e := s.extentOf(winner)
	if winner.base.worn() && !winner.exists() {
		e = extent{}
	} else if winner.base.kind != t && winner.base.kind.isSet() && e.deletedAt != 0 { // so that the new head beats the same adds
		e.expire(0)
	} else if winner.base.kind != t {
		e.live = nil
	} else if !winner.exists() { // its removals still count, but are no part of the new collection; see extent.isKeptBy
		e.expired, e.apart = e.expired.Union(e.live), e.apart.Minus(e.live)
	}
	e = s.extended(e, w.Dot)
	e.event, e.upgraded, w.Stamp = event, e.upgraded || op.Pins, max(w.Stamp, s.Stamp())
	if e.vacated = empty && winner.vacated(); op.OnlyRemoves && op.Pins && !empty {
		e.adds = s.lastAdds()
	}

	in := new(setRoom)
	head, by := &in.siblings[0], Op{Several: op.Several, Absent: op.Absent, RestsOn: op.RestsOn, Timing: op.Timing, Delta: op.Delta, setting: op.setting}
	if winner.exists() {
		by.Cond, by.Timing = Derived, KeepDeadline
	}
	// It must outrank a SET or DEL of the session that has ended uncertain. With no pins, that takes a new base.
	doubted := op.Floor > winner.base.rank()
	if !winner.exists() || doubted && !op.Pins || winner.base.pin != nil && e.deleted.Has(winner.base.dot) {
		*head = winner.overwritten(&by, w)
		if head.base.begin(t, e, empty); t == TypeStream {
			if head.base.raisePin(winner.base.pinned().rank, 0); op.Pins && winner.base.kind == TypeString {
				head.base.raisePin(e.deletedAt, 0)
			}
		} else if winner.exists() {
			head.base.joinPin(pin{retyped: winner.base.pinned().retyped})
		}
	} else {
		*head = Sibling{Write: w, base: winner.base, life: winner.life.after(wrote)}
		if head.base.value, head.base.empty = e.encode(), empty; doubted {
			head.pinEdit(op.Floor, winner)
		}
	}
	head.ties = s.tiesAfter(&by, w.Dot, winner)
	return State{mergeContexts(in.dots[:0], s.context, []frontier.Dot{w.Dot}), in.siblings[:]}, s.Losing()
}

// OpenOp comes before so many ops on the rows of a key.
func OpenOp(t Type, key []byte, rows int) Op {
	return Op{Kind: Open, Key: key, Value: typeBytes[t : t+1], Delta: int64(rows) + 1}
}

var typeBytes = []byte{0, 1, 2, 3, 4}

// Until has an Open give a deadline to its key, if that has no value.
func (op *Op) Until(rule Timing, time int64) {
	op.Value = wire.AppendInt([]byte{op.Value[0], byte(rule)}, time)
}

// Timed is op with that deadline in its own fields, for a host whose clock reads c.
func (op Op) Timed(c Clock) Op {
	r := wire.NewReader(op.Value)
	r.Byte()
	op.Timing, op.Delta = Timing(r.Byte()), r.Int()
	op.On(c)
	return op
}

// Opens is the type of an Open.
func (op *Op) Opens() Type { return max(Type(wire.NewReader(op.Value).Byte())%Types, TypeHash) }
