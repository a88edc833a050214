package store

import (
	"bytes"
	"errors"
	"slices"
	"strings"
	"time"

	"atoll/internal/data/collection"
	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
)

// ErrTooLong says that a key's conflicts take more than a Part's Room.
var ErrTooLong = errors.New("the key's conflicts are too large for one reply")

// conflictOverhead is more than a conflict takes in a message, beside its value and version.
const conflictOverhead = 24

// A Part says how much of a key's conflicts to read. The zero Part is all.
type Part struct {
	Guards bool // the app may make a write depend on the version
	Count  bool // only how many there are
	any    bool // that count may stop once it is not 0
	// Paged asks for the least versions after After, as many as fit and at least one. A collection's go member by member.
	Paged bool
	After string
	Room  int // bytes; 0 for no limit

	Snapshot uint64        // if set, the key is read as it was in that one
	Take     bool          // also take a snapshot of the whole store
	Now      time.Duration // on this node's clock, for those two
	Release  bool          // drop Snapshot first
}

// Info is all that a client can learn of a key.
type Info struct {
	Value     []byte // nil unless Exists
	Exists    bool
	Type      record.Type       // unless it is a string, Value means nothing to an app
	Found     *collection.Found // by the key's query, if it had one
	Deadline  int64             // see record.State.Deadline
	Version   string            // see record.Floor.Version
	Conflicts []record.Conflict // the greatest version first
	Count     int               // in their place, for Part.Count
	More      bool              // there are greater versions than this page has
	Snapshot  uint64            // the one that Part.Take took
	Partial   bool              // the value rests on a write of several keys that Part.Snapshot may have only in part
	Shares    map[string]int64  // see record.State.UnitsBySite
	// Err is set if the key's conflicts cannot be given. The other fields are right.
	Err error
}

// Text is the value, if the key is a string.
func (i *Info) Text() (value []byte, ok bool) {
	return i.Value, i.Exists && i.Type == record.TypeString
}

// Size is what the conflicts take of a Part's Room.
func (i *Info) Size() (size int) {
	for _, c := range i.Conflicts {
		size += sizeOfConflict(c)
	}
	return size
}

func sizeOfConflict(c record.Conflict) int {
	return len(c.Value) + len(c.Version) + len(c.Node) + conflictOverhead
}

// Size is about the bytes in the state of key.
func (s *Store) Size(key []byte) int {
	defer s.mu.read().RUnlock()
	_, rest := s.states.find(s.states.hash(key), key)
	return len(rest)
}

// An Inspection reads a key's value, version and conflicts as they were when it began.
type Inspection struct {
	Info  // whole once Turn has reported true
	State record.State
	// Early says that it leaves out a loser whose island has yet to say where its log ends. That log may have come whole, and
	// the reader's token may have the loser. Word comes soon, so a reader should wait.
	Early bool

	listing record.State // without the losers that it holds back
	walk
	part Part
	// The entries are judged a pile at a time. Those of one base are in one pile.
	piles   [][]*outlined
	judged  int
	listed  []candidate    // so far
	size    int            // of those
	lacking map[string]int // the conflicts whose values are still on disk, by version

	counters *[]record.Sibling // if set, a count also lists these conflicts

	ownDone bool             // with the key's own history
	members *memberConflicts // nil unless rows are left to read
}

type candidate struct {
	loser   *record.Sibling
	version string
	size    int
	block   uint32 // that has its value, or 0
}

// BeginInspection takes a bounded time, and reads no disk.
func (s *Store) BeginInspection(key []byte, part Part) *Inspection {
	i := &Inspection{part: part}
	if part.Take {
		if i.Snapshot, i.Err = s.takeSnapshot(part.Now); i.Err != nil {
			i.sealed = true
			return i
		}
	}
	if part.Release {
		s.releaseSnapshot(part.Snapshot)
	}
	defer s.mu.read().RUnlock()
	h, n := &s.history, -1
	if part.Snapshot == 0 {
		i.State, i.walk = s.states.state(key), s.beginWalk(key, nil)
	} else if n = s.states.snapshots.use(part.Snapshot); n >= 0 {
		v := s.states.snapshots.list[n]
		v.usedAt.Store(int64(part.Now))
		h, i.State, i.walk = v.history, s.states.stateIn(n, key), s.beginWalkIn(v.history, v.poolSizes, key, nil)
		i.Partial = v.partial != nil && v.partial(key, i.State)
	} else {
		i.Err, i.sealed = ErrNoSnapshot, true
		return i
	}
	for _, orphan := range h.appendOrphans(nil, key) {
		i.found = append(i.found, &outlined{loser: orphan})
	}
	if record.IsRow(key) {
		i.underHead(key, n)
	} else if s.suspectFrom(n, key, "") != nil {
		i.beginMembers(key)
	}
	i.Shares = i.State.UnitsBySite()
	if i.listing = i.State; !part.Count { // a count shows no value, so one that only passes by in a merge need not stay
		i.listing = i.withoutPassing(i.State)
		s.history.orphans.noteListed(i.listing)
	}
	i.Type = i.State.Type()
	i.Version, i.Deadline = s.Floor().Version(i.State), i.State.Deadline()
	i.Value, i.Exists = i.State.Value(nil)
	return i
}

// Inspect is a whole Inspection, however long that takes.
func (s *Store) Inspect(key []byte) Info {
	i := s.BeginInspection(key, Part{})
	for !i.Turn() {
	}
	return i.Info
}

// Short reports whether one Turn will do, with little work and no disk.
func (i *Inspection) Short() bool {
	return i.members == nil && i.gathered() && i.head == 0 && len(i.found) <= 2*shortEntries
}

// Work is about the microseconds that the turns have taken, without the disk's waits.
func (i *Inspection) Work() int { return i.work }

// ownTurn is Turn for the key's own history.
func (i *Inspection) ownTurn() (done bool) {
	if i.Err != nil {
		return true
	}
	if i.piles == nil {
		if i.Err = i.gather(); i.Err != nil || !i.gathered() {
			return i.Err != nil
		}
		i.deal()
	}
	if i.judged < len(i.piles) {
		if i.judge(); i.judged < len(i.piles) && i.Err == nil {
			return false
		}
		i.list()
	}
	if i.Err == nil {
		i.Err = i.fetch(func(loser *record.Sibling) {
			if n, ok := i.lacking[loser.Version()]; ok {
				i.Conflicts[n].Value = bytes.Clone(loser.Held())
			}
		})
	}
	if i.Err != nil {
		i.Conflicts, i.blocks = nil, nil
	}
	return len(i.blocks) == 0
}

func (i *Inspection) pileOf(base frontier.Dot) int { return int(hashOfBase(base)) % len(i.piles) }

func (i *Inspection) deal() {
	i.piles = make([][]*outlined, 1+len(i.found)/turnEntries)
	for _, e := range i.found {
		n := i.pileOf(e.loser.Base())
		i.piles[n] = append(i.piles[n], e)
	}
	i.found = nil
}

// judge finds the conflicts in the next pile.
func (i *Inspection) judge() {
	n, pile := i.judged, i.piles[i.judged]
	entries, onDisk := make([]record.Sibling, len(pile)), map[string]*outlined{}
	for k, e := range pile {
		if entries[k] = e.loser; e.omitted > 0 && !i.part.Count {
			onDisk[e.loser.Version()] = e
		}
	}
	losers := i.listing.Without(i.horizon).LosersOf(entries, func(base frontier.Dot) bool { return i.pileOf(base) == n })
	if i.piles[n], i.judged, i.work = nil, n+1, i.work+len(pile); i.part.Count {
		if i.Count += len(losers); i.counters != nil {
			*i.counters = append(*i.counters, slices.DeleteFunc(losers, func(l record.Sibling) bool { return !l.IsCounter() })...)
		}
		return
	}
	for k := range losers {
		l := candidate{loser: &losers[k], version: losers[k].Version()}
		if l.version <= i.part.After {
			continue
		}
		l.size = l.loser.Size() + len(l.version) + conflictOverhead
		if e := onDisk[l.version]; e != nil && l.loser.Size() == 0 {
			l.size, l.block = l.size+int(e.omitted), e.block
		}
		i.listed, i.size = append(i.listed, l), i.size+l.size
	}
	if i.part.Room > 0 && i.size > i.part.Room {
		i.trim()
	}
}

// trim keeps the least versions that fit, and the next, which then stands for all that are greater.
func (i *Inspection) trim() {
	if !i.part.Paged {
		i.Err, i.listed = ErrTooLong, nil
		return
	}
	i.sort()
	i.size = 0
	for n, l := range i.listed {
		if i.size += l.size; n > 0 && i.size > i.part.Room {
			i.listed, i.More = i.listed[:n+1], true
			return
		}
	}
}

func (i *Inspection) sort() {
	slices.SortFunc(i.listed, func(a, b candidate) int { return strings.Compare(a.version, b.version) })
}

// list gives the conflicts, and notes the blocks that have their long values.
func (i *Inspection) list() {
	if i.sort(); i.More {
		i.listed = i.listed[:len(i.listed)-1]
	}
	for _, l := range slices.Backward(i.listed) {
		if l.block != 0 {
			if i.lacking == nil {
				i.lacking = map[string]int{}
			}
			i.lacking[l.version], i.blocks = len(i.Conflicts), append(i.blocks, l.block)
		}
		i.Conflicts = append(i.Conflicts, l.loser.Conflict())
	}
	i.listed = nil
}
