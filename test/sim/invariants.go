package sim

import (
	"hash/crc32"
	"slices"
	"time"

	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
)

// These are the invariants of the election, the feed and the caches that show from outside a node.

// electionLimit is how long two hosts may go on after the break that made them has ended.
const electionLimit = 5 * time.Second

// A logWatch knows every batch that a standby was ever given.
type logWatch struct {
	proposed frontier.Frontier
	sums     map[frontier.Range]uint32
	saving   []saver // by their first saved write
}

// A saver is an epoch that has saved a write.
type saver struct {
	reign
	firstSaved, lastSaved time.Duration
	rivalled              bool // one report is enough
}

// shown is what a process had at its last step, and has answered as a cache.
type shown struct {
	copy     frontier.Frontier
	served   frontier.Frontier // all that apps could read straight from its store
	versions map[string]string // by key
}

// checkFollow requires that a process's epoch only rises, and that an epoch has one standby, which is not its host unless that is solo.
func (m *Machine) checkFollow(next pair) {
	if !next.After(m.follows.Epoch) {
		m.w.failf("invariant: %s went from epoch %v to %v", m.ID, m.follows.Epoch, next.Epoch)
	}
	if first, known := m.w.pairs[next.String()]; next.standby == next.Host && !m.w.Machine(next.Host).spec.Solo || known && first.standby != next.standby {
		m.w.failf("invariant: %s follows epoch %v with the standby %s, and others with %q", m.ID, next.Epoch, next.standby, first.standby)
	}
}

// checkLog requires that no origin's log forks.
func (w *World) checkLog(b record.Batch) {
	sum := crc32.ChecksumIEEE(b.Unanswered().Data)
	if first, known := w.sums[b.Range]; known && first != sum || !known && len(w.proposed.Intersect(frontier.Of(b.Range))) > 0 {
		w.failf("invariant: a log forks at %v", b.Range)
	}
	w.sums[b.Range], w.proposed = sum, w.proposed.Add(b.Range)
}

// checkGrowth requires that a copy only grows until it is given up, and only by
// records that a standby has had.
func (m *Machine) checkGrowth() {
	w, was := m.w, &m.shown
	own := m.Node.Copy()
	if slices.Equal(own, was.copy) {
		return
	}
	if !own.Covers(was.copy) {
		w.failf("invariant: %s's copy has lost %v", m.ID, was.copy.Minus(own))
	}
	if m.Node.Store() != nil {
		was.served = was.served.Union(own)
	}
	if !w.proposed.Covers(own) && w.proposed.Covers(was.copy) {
		w.failf("invariant: %s shows %v, which no standby has had", m.ID, own.Minus(w.proposed))
	}
	was.copy = own
}

// checkRestart requires that a start on a sound disk finds all that the last process showed from it.
func (m *Machine) checkRestart() {
	if lost := m.copyAtDeath.Minus(m.Node.Copy()); len(lost) > 0 {
		m.w.failf("invariant: %s has lost %v in a restart", m.ID, lost)
	}
}

// checkShown requires that a process's answers for a key never go back,
// and that its token covers all that its own store once offered.
func (m *Machine) checkShown(key []byte, state record.State) {
	version := m.Node.Floor().Version(state)
	if before := m.shown.versions[string(key)]; version < before {
		m.w.failf("invariant: %s answered version %q of %s after %q", m.ID, version, key, before)
	}
	if seen := m.Node.Seen(); !seen.Covers(m.shown.served) {
		m.w.failf("invariant: %s's token lacks %v", m.ID, m.shown.served.Minus(seen))
	}
	m.shown.versions[string(key)] = version
}

// checkOneHost takes a saved write that began at start. No later epoch may have saved
// a write by then, unless a break or a freeze has lately parted the two hosts.
func (w *World) checkOneHost(s *savedWrite, start time.Duration) {
	own := w.pairs[s.epoch]
	i := slices.IndexFunc(w.saving, func(other saver) bool { return other.Epoch == own.Epoch })
	if i < 0 {
		w.saving = append(w.saving, saver{reign: own, firstSaved: w.now, lastSaved: w.now})
		return
	}
	w.saving[i].lastSaved = w.now
	for _, later := range w.saving[i+1:] {
		if later.from <= own.from || later.firstSaved >= start || w.saving[i].rivalled || w.copied(own.Host) || w.copied(later.Host) {
			continue
		}
		gaps := w.gaps[s.host.index][w.Machine(later.Host).index]
		if len(gaps) == 0 || gaps[len(gaps)-1].to+electionLimit < min(start, later.lastSaved) {
			w.saving[i].rivalled = true
			w.failf("two-hosts: epoch %s saved a write that began at %v, though epoch %v had saved one at %v. %s is %s",
				s.epoch, start, later.Epoch, later.firstSaved, later.Host, w.describeBreak(s.host, w.Machine(later.Host)))
		}
	}
}

// copied reports whether a second machine runs under a node's ID, so that the ID does not say where a host is.
func (w *World) copied(id string) bool {
	return slices.ContainsFunc(w.machines, func(m *Machine) bool { return m.ID == id && m != w.Machine(id) })
}
