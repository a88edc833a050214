package store

import (
	"slices"
	"strings"

	"atoll/internal/data/record"
)

// A collection's conflicts are those of its own key, and those of its rows. An Inspection reads the rows' one after another.
// Pages go in that order too, so each reads only its own rows.
type memberConflicts struct {
	next    string // the least key of a row that it has yet to read
	after   string // the version in that row at which the last page has ended
	row     []byte
	current *Inspection // of that row
	size    int
}

// A count or a whole list ends with ErrTooLong after so much Work on members, or else it would outlast its command. Pages have no such limit.
const maxCountWork, maxListWork = 100_000, 400_000

// beginMembers finds the row at which a page goes on.
func (i *Inspection) beginMembers(key []byte) {
	i.members = new(memberConflicts)
	if version, t, name := record.SplitMemberVersion(i.part.After); t != record.TypeString {
		i.members.next, i.members.after, i.ownDone = string(record.AppendRowKey(nil, t, key, name)), version, true
	}
}

// Turn does some of the work, and reports whether none is left. It may read the disk.
func (i *Inspection) Turn() (done bool) {
	m := i.members
	if !i.ownDone {
		if i.ownDone = i.ownTurn(); !i.ownDone || m == nil {
			return i.ownDone
		}
		m.size = i.Size()
		slices.Reverse(i.Conflicts)
	}
	for until := i.work + turnBlocks*blockWork; i.members != nil && i.Err == nil; m.current = nil {
		if m.current == nil && (i.More || i.part.any && i.Count > 0 || !i.beginMember()) {
			if slices.Reverse(i.Conflicts); !i.part.Paged {
				slices.SortFunc(i.Conflicts, func(a, b record.Conflict) int { return strings.Compare(b.Version, a.Version) })
			}
			i.members = nil
			break
		}
		if i.work >= until || !m.current.Turn() {
			return false
		}
		i.addMember(m.current)
	}
	if i.Err != nil {
		i.Conflicts = nil
	}
	return true
}

// beginMember starts on the next row that may have conflicts, if there is one.
func (i *Inspection) beginMember() bool {
	m, s, snapshot := i.members, i.store, -1
	stripe := s.mu.read()
	if i.part.Snapshot != 0 {
		if snapshot = s.states.snapshots.use(i.part.Snapshot); snapshot < 0 {
			i.Err = ErrNoSnapshot
		}
	}
	m.row = s.suspectFrom(snapshot, i.key, m.next)
	if stripe.RUnlock(); m.row != nil {
		if string(m.row) != m.next {
			m.after = ""
		}
		m.next = string(m.row) + "\x00"
		m.current = s.BeginInspection(m.row, Part{Count: i.part.Count, After: m.after, Snapshot: i.part.Snapshot, Now: i.part.Now})
	}
	return m.row != nil
}

// suspectFrom is the least row of a key that may have conflicts, from one on, or else nil.
func (s *Store) suspectFrom(snapshot int, key []byte, from string) (least []byte) {
	m := s.membersIn(snapshot, key)
	if m == nil || m.extras == nil {
		return nil
	}
	for row := range m.suspects.From(from) {
		least = []byte(row)
		break
	}
	if !m.head.MayHaveLosers() {
		return least
	}
	// Its hidden rows may have lost with their head, and wait to be archived.
	t, name := record.TypeString, []byte(nil)
	if from != "" {
		t, _, name = record.SplitRowKey([]byte(from))
	}
	for ; t < record.Types; t, name = t+1, nil {
		for name := range m.hidden[t].From(string(name)) {
			if row := record.AppendRowKey(nil, t, key, name); least == nil || string(row) < string(least) {
				return row
			}
			return least
		}
	}
	return least
}

func (i *Inspection) addMember(row *Inspection) {
	m := i.members
	i.Err, i.Count, i.work, m.after = row.Err, i.Count+row.Count, i.work+row.work+1, ""
	i.Early = i.Early || row.Early
	t, _, name := record.SplitRowKey(m.row)
	for _, c := range slices.Backward(row.Conflicts) {
		c.Version = record.MemberVersion(c.Version, t, name)
		if m.size += sizeOfConflict(c); i.part.Room > 0 && m.size > i.part.Room && len(i.Conflicts) > 0 {
			i.More = true
			break
		}
		i.Conflicts = append(i.Conflicts, c)
	}
	tooLong := i.More || i.part.Room > 0 && i.work > maxListWork
	if i.part.Count {
		tooLong = i.work > maxCountWork
	}
	if tooLong && !i.part.Paged && !i.part.any {
		i.Err, i.More = ErrTooLong, false
	}
}

// underHead readies the inspection of a row. What its head hides is listed just as it will be once a host has archived it.
func (i *Inspection) underHead(row []byte, snapshot int) {
	t, key, _ := record.SplitRowKey(row)
	state := i.store.states.state(key)
	if snapshot >= 0 {
		state = i.store.states.stateIn(snapshot, key)
	}
	head := i.store.collections.judging(new(state.Head()))
	for _, loser := range head.Lost(t, head.Unaged(t, i.State, i.horizon)) {
		orphans := &i.store.history.orphans
		if i.holdsBack(loser.Dot) {
			continue
		}
		if i.found = append(i.found, &outlined{loser: loser}); !i.part.Count && orphans.review > 0 && !head.Within(orphans.merged) {
			orphans.list(loser.Dot)
		}
	}
	i.State = head.Shown(t, i.State)
}
