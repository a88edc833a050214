package sim

import (
	"errors"
	"fmt"
	"hash/fnv"
	"slices"
	"time"

	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
	"atoll/internal/role/cache"
	"atoll/internal/storage/store"
	"atoll/test/drill/check"
)

// mergeLimit is how long after quiet all nodes must agree.
const mergeLimit = 30 * time.Second

// identical reports whether the running nodes of each island are fresh and hold the same.
func (w *World) identical() bool {
	islands, heldIn := w.network.islands(), map[int]frontier.Frontier{}
	for _, m := range w.machines {
		if !m.Running() {
			continue
		}
		alone := !slices.ContainsFunc(w.machines, func(other *Machine) bool { return other != m && islands[other.index] == islands[m.index] })
		if !alone && (!m.Fresh() || !m.Node.Status().Settled) {
			return false
		}
		if m.Node.Store() == nil {
			continue
		}
		if _, intact := m.Node.Intact(); !intact && !alone {
			return false
		}
		if held, met := heldIn[islands[m.index]]; met && !slices.Equal(held, m.Node.Held()) {
			return false
		}
		heldIn[islands[m.index]] = m.Node.Held()
	}
	return true
}

// islandHolds reports whether the nodes of m's true island have all of f between them.
func (w *World) islandHolds(m *Machine, f frontier.Frontier) bool {
	islands := w.network.islands()
	for _, other := range w.machines {
		if other.Running() && islands[other.index] == islands[m.index] && other.Node.Status().Joined {
			f = f.Minus(other.Node.Held())
		}
	}
	return len(f) == 0
}

// Quiet stops the writes, and waits for those under way.
func (w *World) Quiet() {
	w.quiet = true
	w.RunUntil(10*time.Second, func() bool {
		return !slices.ContainsFunc(w.clients, func(c *client) bool { return len(c.pipeline) > 0 && c.pipeline[0].Kind != check.Get })
	})
}

// Finish stops the writes, lets the mesh settle, and judges the whole run.
func (w *World) Finish() (check.Result, error) {
	began := w.now
	w.Quiet()
	// A tail may surface just after the nodes first agree, so they must agree for a while.
	since := w.now
	agreed := func() bool {
		if !w.identical() || w.expiring() {
			since = w.now
		}
		return w.now-since >= time.Second
	}
	// The time does not run while a link is full. That ends, since few records are made now.
	left := func() time.Duration { return min(w.lastFull(began), began+10*mergeLimit) + mergeLimit - w.now }
	converged := false
	for first := true; !converged && (first || left() > 0); first = false {
		converged = w.RunUntil(left(), agreed)
	}
	if !converged {
		w.failf("the nodes did not converge:%s", w.Describe())
	}
	// The dumps take time. A floor that rises meanwhile, or a marker that is freed, changes the versions of missing keys on one node after another.
	// Such a reading is judged without what freeing changes, and another is judged whole.
	var straddling [][]check.Dump
	for lastTry := w.now + mergeLimit; ; {
		before := w.freeing()
		whole, floorless := w.dumps(since)
		w.record.Dumps = whole
		if slices.Equal(before, w.freeing()) || w.now >= lastTry {
			break
		}
		if straddling = append(straddling, floorless); len(straddling) > 1 { // freeing takes a dozen rounds
			since = w.now
		}
		w.RunUntil(mergeLimit, agreed)
	}
	if i := slices.IndexFunc(w.machines, func(m *Machine) bool { return m.Running() && m.Node.Store() != nil }); i >= 0 {
		w.judgeLogins(w.machines[i].Node.Store())
	}
	w.record.Limits = w.limits()
	result := w.judge()
	for _, dumps := range straddling {
		result.Violations = append(result.Violations, w.judgeWith(dumps).Violations...)
	}
	var errs []error
	for _, fault := range w.faults {
		errs = append(errs, errors.New(fault))
	}
	for _, v := range result.Violations {
		errs = append(errs, errors.New(v.String()))
	}
	return result, errors.Join(errs...)
}

func (w *World) judge() check.Result { return w.judgeWith(w.record.Dumps) }

// judgeWith runs the checker. A detour leaves the islands undefined while it lasts, but
// gives writes no more time than any fault, so a second pass counts waits from its start.
func (w *World) judgeWith(dumps []check.Dump) check.Result {
	run, detours := w.record, w.excusedDetours()
	run.Dumps = dumps
	run.Hindered, run.Changes = slices.Concat(run.Hindered, w.full), slices.Clone(run.Changes)
	for i := range run.Changes {
		run.Changes[i].Found = w.foundAfter(run.Changes[i].At)
	}
	waits := run
	run.Turmoil = slices.Concat(run.Turmoil, detours)
	result := check.Check(&run)
	if len(detours) > 0 && len(result.Violations) == 0 {
		for _, d := range detours {
			waits.Hindered = append(waits.Hindered, check.Span{From: d.From, To: d.From + time.Nanosecond})
		}
		result.Violations = slices.DeleteFunc(check.Check(&waits).Violations, func(v check.Violation) bool { return v.Promise != check.ShortOutage })
	}
	return result
}

// excusedDetours lists those that a cut link caused, and those that grew into a real split.
func (w *World) excusedDetours() []check.Span {
	return slices.DeleteFunc(w.detourSpans(), func(s check.Span) bool { return s.To-s.From <= lease && !slices.Contains(w.detours, s.From) })
}

// Inspect reads keys with their histories. On a cache that takes a little time.
func (w *World) Inspect(m *Machine, keys ...[]byte) (answer cache.Answer) {
	if store := m.Node.Store(); store != nil {
		for _, key := range keys {
			answer.Infos = append(answer.Infos, store.Inspect(key))
		}
		return answer
	}
	for chunk := range slices.Chunk(keys, 100) {
		done := false
		m.Read(&cache.Read{Keys: chunk, Conflicts: true, Done: func(a cache.Answer) {
			answer.Infos, answer.Refusal, done = append(answer.Infos, a.Infos...), a.Refusal, true
		}})
		if w.RunUntil(2*commandLimit, func() bool { return done }); answer.Refusal.Given() {
			break
		}
	}
	return answer
}

// freeingStage is how far a keeper is with freeing deleted keys.
type freeingStage struct {
	floor   *record.Floor // immutable, so its address tells it apart
	markers int
}

func (w *World) freeing() (all []freeingStage) {
	for _, m := range w.machines {
		if m.Running() && m.Node.Store() != nil {
			all = append(all, freeingStage{m.Node.Store().Floor(), m.Node.Store().Stats().Tombstones})
		}
	}
	return all
}

// dumps reads every running node. The floorless ones leave out what a rising floor
// changes: the versions of missing keys, and the part of a fingerprint that freeing drops.
func (w *World) dumps(at time.Duration) (whole, floorless []check.Dump) {
	// A read lets time pass, in which a host may drop a life. So all the fingerprints come first, from the instant of agreement.
	for _, m := range w.machines {
		if !m.Running() {
			continue
		}
		all, part := check.Dump{Node: m.index, At: at}, check.Dump{Node: m.index, At: at}
		if store := m.Node.Store(); store != nil {
			all.Fingerprint, part.Fingerprint = fmt.Sprintf("%x", fingerprint(store)), fmt.Sprintf("%x", store.Stats().Fingerprint)
		}
		whole, floorless = append(whole, all), append(floorless, part)
	}
	for i := range whole {
		w.readEntries(w.machines[whole[i].Node], &whole[i], &floorless[i])
	}
	return whole, floorless
}

func (w *World) readEntries(m *Machine, whole, floorless *check.Dump) {
	var keys [][]byte
	for key := range uint32(w.Keys) {
		keys = append(keys, []byte(keyName(key)))
	}
	answer := w.Inspect(m, keys...)
	if answer.Refusal.Given() {
		w.failf("%s refused the last reads: %s", m.ID, answer.Refusal)
	}
	for i, info := range answer.Infos {
		whole.Entries = append(whole.Entries, w.entry(uint32(i), info))
		if !info.Exists {
			info.Version = ""
		}
		floorless.Entries = append(floorless.Entries, w.entry(uint32(i), info))
	}
}

func (w *World) entry(key uint32, info store.Info) check.Entry {
	digest := fnv.New64a()
	fmt.Fprint(digest, info)
	e := check.Entry{Key: key, Value: w.parse(key, info.Value, info.Exists), Digest: digest.Sum64()}
	for _, c := range info.Conflicts {
		e.History = append(e.History, w.parse(key, c.Value, !c.Deleted))
	}
	return e
}

// limits tells the checker how sharply a fault can be placed in time.
func (w *World) limits() check.Limits {
	var roundTrip time.Duration // no path is longer than all links together
	for _, l := range w.scenario.Links {
		roundTrip += l.RTT + l.Jitter
	}
	return check.Limits{Lag: roundTrip + 400*time.Millisecond, ClockError: max(2*time.Second, 4*roundTrip), Linearize: 200}
}
