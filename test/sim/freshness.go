package sim

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"time"

	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
	"atoll/internal/island/order"
	"atoll/internal/role/cache"
)

// A read must reflect every write that was saved over a lease before it began. The checker sees
// that only in the keys that clients happen to read. This looks at records: whenever a keeper
// would serve, and at each answer of a cache. The two excuses are in excuses.go.

const siftEvery = 100 * time.Millisecond

// A ledger lists the writes that were answered as saved.
type ledger struct {
	saved  []*savedWrite // oldest first
	due    int           // how many of them are older than a lease
	dueFor map[string]*keyDues
}

type savedWrite struct {
	ordered
	at                    time.Duration
	epoch                 string
	host, standby, writer *Machine
	merging               []bool   // by node: it has been found to be part of a merge there
	near                  [][]bool // by node and phase; see holderNear
}

func (s *savedWrite) savers() []*Machine { return []*Machine{s.host, s.writer, s.standby} }

func (s *savedWrite) mergingAt(m *Machine) bool { return s.merging != nil && s.merging[m.index] }

type keyDues struct {
	writes []*savedWrite // oldest first
	joined record.State  // of them all
}

// debts is what a keeper's process has been found to lack.
type debts struct {
	waivedIn map[*savedWrite]int // see waived
	held     frontier.Frontier   // at the last look
	checked  int                 // this many writes of the ledger are in held or in lacks
	lacks    []*savedWrite
	barred   map[*savedWrite]time.Duration // when it first served other keys without one of those
	siftAt   time.Duration                 // when to look for merges among them
	failed   bool                          // one report is enough
}

// noteSaved enters the records of a request that began at start, and has just been answered.
func (m *Machine) noteSaved(start time.Duration, ops []record.Op, o order.Outcome) {
	w := m.w
	for i, op := range ops {
		if op.Kind == record.Guard && o.Results[i].Verdict() != record.Ran {
			return
		}
		if op.Kind != record.Set && op.Kind != record.Del && op.Kind != record.Incr || o.Results[i].Status != record.Applied {
			continue
		}
		// Of two records that look alike, the earlier is at least in the log before the right one.
		var found ordered
		for _, r := range slices.Backward(w.records[string(op.Key)]) {
			if r.in.at < start {
				break
			}
			if r.answers(op, o.Results[i]) && m.Node.Seen().Has(r.Dot) {
				if found.in != nil && found.Dot.Origin != r.Dot.Origin {
					found.in = nil
					break
				}
				found = r
			}
		}
		if found.in != nil {
			s := &savedWrite{ordered: found, at: w.now, epoch: o.Epoch, host: w.Machine(o.Host), standby: w.Machine(w.pairs[o.Epoch].standby), writer: m}
			w.saved = append(w.saved, s)
			if w.checkOneHost(s, start); op.Kind != record.Set || op.Cond != record.Always {
				m.checkBuildsOn(start, found)
			}
		}
	}
}

func (w *World) noteDue() {
	for ; w.due < len(w.saved) && w.now-w.saved[w.due].at > lease; w.due++ {
		s := w.saved[w.due]
		d := w.dueFor[string(s.Key)]
		if d == nil {
			d = &keyDues{}
			w.dueFor[string(s.Key)] = d
		}
		d.writes, d.joined = append(d.writes, s), record.Join(d.joined, s.State)
	}
}

// checkCopy requires of a keeper that would serve a read now that it holds all that is due, or bars its key.
func (m *Machine) checkCopy() {
	w, d, store := m.w, &m.debts, m.Node.Store()
	if store == nil || d.failed || !m.Node.Fresh(m.Clock()) {
		return
	}
	w.noteDue()
	held := m.Node.Held()
	if d.barred == nil || !held.Covers(d.held) {
		*d = debts{barred: map[*savedWrite]time.Duration{}, waivedIn: map[*savedWrite]int{}}
	}
	d.held, d.lacks, d.checked = held, append(d.lacks, w.saved[d.checked:w.due]...), w.due
	// A long waiver would otherwise search the whole past for a merge, for each write at each step.
	sift := w.now >= d.siftAt
	if sift {
		d.siftAt = w.now + siftEvery
		m.checkGate()
	}
	d.lacks = slices.DeleteFunc(d.lacks, func(s *savedWrite) bool {
		return held.Has(s.Dot) || sift && w.merging(m, s) || has(store, s.Key, s.State)
	})
	var gated []string
	for _, s := range d.lacks {
		if s.mergingAt(m) || m.waived(s, sift) || w.merging(m, s) {
			continue
		}
		if m.Serves(s.Key) {
			m.failStale("would serve", s, w.now)
			return
		}
		if gated = append(gated, string(s.Key)); d.barred[s] == 0 {
			d.barred[s] = w.now
		}
	}
	m.noteGated(gated)
}

// waived is the World's, for now. A waiver with no holder near lasts for its phase, so only a sift works it out again.
func (m *Machine) waived(s *savedWrite, sift bool) bool {
	w, known := m.w, m.debts.waivedIn
	if !sift && known[s] == len(w.phases) {
		return true
	}
	waived := w.waived(m, s, w.now)
	if delete(known, s); waived && !w.holderNear(len(w.phases)-1, m, s) {
		known[s] = len(w.phases)
	}
	return waived
}

// checkBuildsOn requires that an increment, a delete or a condition builds on the writes for which its keeper had barred the key. Its answer is a read.
func (m *Machine) checkBuildsOn(start time.Duration, own ordered) {
	w, d := m.w, &m.debts
	for _, s := range d.lacks {
		if at := d.barred[s]; at != 0 && at < start && !d.failed && bytes.Equal(s.Key, own.Key) && !own.State.Covers(w.unfreed(m, s, own.State)) && !w.waived(m, s, start) && !w.merging(m, s) {
			m.failStale("saved a write", s, start)
		}
	}
}

// checkAnswer requires of a read that began earlier that no due write would have changed its answer.
func (m *Machine) checkAnswer(began time.Duration, r *cache.Read, a cache.Answer) {
	w := m.w
	if a.Refusal.Given() || r.Peek || m.debts.failed {
		return
	}
	w.noteDue()
	for _, key := range r.Keys {
		d := w.dueFor[string(key)]
		shown, known := m.Node.Shown(key)
		if known {
			m.checkShown(key, shown)
		}
		if d == nil || !known || shown.Covers(d.joined) {
			continue
		}
		for _, s := range d.writes {
			if began-s.at > lease && !reflects(shown, w.unfreed(m, s, shown)) && !w.merging(m, s) && !w.waived(m, s, began) {
				m.failStale("answered a read", s, began)
				return
			}
		}
	}
}

// noteReplaced takes each record that is ordered.
func (w *World) noteReplaced(e record.Entry) {
	if w.replaced == nil {
		w.replaced, w.standing = map[frontier.Dot]bool{}, map[string][]frontier.Dot{}
	}
	standing := slices.DeleteFunc(w.standing[string(e.Key)], func(d frontier.Dot) bool {
		w.replaced[d] = e.State.Past().Has(d)
		return w.replaced[d]
	})
	_, exists := e.State.Value(nil)
	if w.replaced[e.Dot] = !exists; exists {
		standing = append(standing, e.Dot)
	}
	w.standing[string(e.Key)] = standing
}

// unfreed is the part of a write that a node must show. Its floor stands for the rest, but only
// if the world has seen that write replaced, or it was a delete. So a wrong floor cannot pass a missing value off as a freed one.
func (w *World) unfreed(m *Machine, s *savedWrite, shown record.State) record.State {
	if w.replaced[s.Dot] {
		return m.Node.Floor().Above(s.State, shown)
	}
	return s.State
}

// reflects allows a later write that has not seen the earlier one, as in an island with no keeper.
func reflects(shown, write record.State) bool {
	if shown.Covers(write) {
		return true
	}
	value, exists := shown.Value(nil)
	right, shouldExist := record.Join(shown, write).Value(nil)
	return exists == shouldExist && bytes.Equal(value, right)
}

func (m *Machine) failStale(what string, s *savedWrite, began time.Duration) {
	w := m.w
	m.debts.failed = true
	var holders []string
	for _, h := range w.machines {
		if h.holds().Has(s.Dot) {
			holders = append(holders, fmt.Sprintf("%s (%s)", h.ID, w.describeBreak(m, h)))
		}
	}
	status := m.Node.Status()
	w.failf("stale: %s, a %s in epoch %q, %s without the %s record %x:%d of %s, %v after it was saved at %v through %s in epoch %q."+
		"\n\tNo waiver, since its holders are: %s.\n\tNo merge, since %s.",
		m.ID, status.Role, status.Epoch, what, m.Node.Explain(s.Dot), uint64(s.Dot.Origin), s.Dot.Seq, s.Key, (began - s.at).Round(time.Millisecond), s.at.Round(time.Millisecond),
		s.writer.ID, s.epoch, strings.Join(holders, ", "), w.whyNoMerge(m, s))
}
