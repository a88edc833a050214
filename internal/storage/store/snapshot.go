package store

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"hash/maphash"
	"slices"
	"sync/atomic"
	"time"

	"atoll/internal/data/phrase"
	"atoll/internal/data/record"
)

const (
	maxSnapshots = 50 // one for each node of a large site
	// A snapshot that was read so lately is in use, and no new one may take its place.
	snapshotInUse = 5 * time.Second
	// snapshotMarks is how many marks, which come each second while writes do, a snapshot outlives its last read.
	snapshotMarks = 15
	// Several snapshots together may take as much memory as the states, or leastSnapshotRoom.
	leastSnapshotRoom = 64 << 20
	savedOverhead     = 64
)

// ErrNoSnapshot says that a Part names a snapshot which this store has dropped, or never had.
var ErrNoSnapshot = errors.New(phrase.NoSnapshot + ": it is another keeper's, or has gone unread too long")

// ErrTooManySnapshots refuses a Part that takes one.
var ErrTooManySnapshots = fmt.Errorf("this keeper is serving %d backups or exports, which is its limit", maxSnapshots)

// A snapshot is the store at one instant. A write saves the state that it replaces, and only in the newest
// snapshot. So a row's state is the first that this snapshot or a later one has saved, or else the present one.
type snapshot struct {
	id      uint64
	rows    int
	saved   map[int][]byte      // what followed the key in a row's cell; empty if the row was unused
	members map[string]*members // likewise, for each collection
	bytes   int64

	partial func(key []byte, s record.State) bool // see JudgeSnapshot

	history   *history // its pools may have grown since
	poolSizes []int

	readAt atomic.Uint64 // on the snapshots' clock
	usedAt atomic.Int64  // the same, as a Part's Now
	unread atomic.Int32  // marks since then
}

type snapshots struct {
	list  []*snapshot // oldest first
	clock atomic.Uint64
}

// save must come before a row's cell changes.
func (t *snapshots) save(row int, rest []byte) {
	if len(t.list) > 0 {
		if newest := t.list[len(t.list)-1]; newest.lacks(row) {
			newest.keep(row, bytes.Clone(rest))
		}
	}
}

// have reports whether some snapshot has an earlier state of a row.
func (t *snapshots) have(row int) bool {
	return slices.ContainsFunc(t.list, func(v *snapshot) bool { return len(v.saved[row]) > 0 })
}

func (v *snapshot) lacks(row int) bool { return row < v.rows && v.saved[row] == nil }

func (v *snapshot) keep(row int, rest []byte) {
	v.saved[row], v.bytes = rest, v.bytes+int64(len(rest)+savedOverhead)
}

// use needs only the read lock. It gives -1 for an unknown ID.
func (t *snapshots) use(id uint64) int {
	i := slices.IndexFunc(t.list, func(v *snapshot) bool { return v.id == id })
	if i >= 0 {
		t.list[i].readAt.Store(t.clock.Add(1))
		t.list[i].unread.Store(0)
	}
	return i
}

// full reports whether a new snapshot would push out one that is in use.
func (t *snapshots) full(now time.Duration) bool {
	return len(t.list) >= maxSnapshots && now-time.Duration(t.idlest().usedAt.Load()) < snapshotInUse
}

func (t *snapshots) idlest() *snapshot {
	return slices.MinFunc(t.list, func(a, b *snapshot) int { return cmp.Compare(a.readAt.Load(), b.readAt.Load()) })
}

// trim drops those that were read longest ago, until the rest are in use and fit.
func (t *snapshots) trim(room int64) {
	for len(t.list) > 0 {
		idlest := t.idlest()
		if idlest.unread.Load() <= snapshotMarks && (len(t.list) == 1 || len(t.list) <= maxSnapshots && t.bytes() <= max(room, leastSnapshotRoom)) {
			return
		}
		t.drop(slices.Index(t.list, idlest))
	}
}

// drop leaves what the i'th snapshot has saved to the one before it.
func (t *snapshots) drop(i int) {
	if i > 0 {
		for key, m := range t.list[i].members {
			t.list[i-1].members[key] = cmp.Or(t.list[i-1].members[key], m)
		}
		for row, rest := range t.list[i].saved {
			if t.list[i-1].lacks(row) {
				t.list[i-1].keep(row, rest)
			}
		}
	}
	t.list = slices.Delete(t.list, i, i+1)
}

func (t *snapshots) mark(room int64) {
	for _, v := range t.list {
		v.unread.Add(1)
	}
	t.trim(room)
}

func (t *snapshots) bytes() (sum int64) {
	for _, v := range t.list {
		sum += v.bytes
	}
	return sum
}

// takeSnapshot returns an ID that no other store gives.
func (s *Store) takeSnapshot(now time.Duration) (uint64, error) {
	s.mu.lock()
	defer s.mu.unlock()
	t, h := &s.states.snapshots, &s.history
	if t.full(now) {
		return 0, ErrTooManySnapshots
	}
	v := &snapshot{id: maphash.Comparable(s.states.seed, t.clock.Add(1)) | 1, rows: s.states.rows.len, saved: map[int][]byte{}, members: map[string]*members{},
		history: &history{archive: h.archive, pools: h.pools, horizon: h.horizon}}
	for _, p := range h.pools {
		v.poolSizes = append(v.poolSizes, p.entries.len)
	}
	v.history.orphans.byKey = make(map[string][]record.Sibling, len(h.orphans.byKey))
	for key, losers := range h.orphans.byKey {
		v.history.orphans.byKey[key] = slices.Clone(losers)
	}
	t.list = append(t.list, v)
	t.use(v.id)
	v.usedAt.Store(int64(now))
	t.trim(s.states.bytes())
	return v.id, nil
}

func (s *Store) releaseSnapshot(id uint64) {
	s.mu.lock()
	defer s.mu.unlock()
	if i := s.states.snapshots.use(id); i >= 0 {
		s.states.snapshots.drop(i)
	}
}

// JudgeSnapshot says which of a snapshot's states rest on a write that it has only in part. It must come before the ID is given out.
func (s *Store) JudgeSnapshot(id uint64, partial func(key []byte, s record.State) bool) {
	s.mu.lock()
	defer s.mu.unlock()
	if i := s.states.snapshots.use(id); i >= 0 {
		s.states.snapshots.list[i].partial = partial
	}
}

// stateIn is a copy of the state of key in the i'th snapshot.
func (t *states) stateIn(i int, key []byte) record.State {
	slot, rest := t.find(t.hash(key), key)
	if slot == nil || t.cell(*slot).row() >= t.snapshots.list[i].rows {
		return record.State{}
	}
	for _, v := range t.snapshots.list[i:] {
		if saved := v.saved[t.cell(*slot).row()]; saved != nil {
			rest = saved
			break
		}
	}
	if len(rest) == 0 {
		return record.State{}
	}
	state, _ := t.decode(new(record.Coder), bytes.Clone(rest))
	return state
}
