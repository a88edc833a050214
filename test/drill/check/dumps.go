package check

import (
	"fmt"
	"slices"
	"time"
)

// findSafeTimes returns, for each final island, the time after which at most one
// disk was lost or ended up outside it. The island holds every write saved
// since, on that write's host or on its standby.
func (a *audit) findSafeTimes() []time.Duration {
	places := a.last().places
	safe := make([]time.Duration, len(places))
	for n, p := range places {
		if p.island != int32(n) {
			continue
		}
		var losses []time.Duration
		for _, s := range a.Starts {
			if s.DiskLost && places[s.Node].island == p.island {
				losses = append(losses, s.At)
			}
		}
		for range min(2, len(places)-int(p.size)) {
			losses = append(losses, never)
		}
		slices.Sort(losses)
		safe[n] = always
		if len(losses) >= 2 {
			safe[n] = losses[len(losses)-2]
		}
	}
	return safe
}

// survives reports whether what a cohort held, of writes sent from a time on,
// must be on the final island of the witness cohort.
func (a *audit) survives(holder int32, sent time.Duration, witness int32) bool {
	island := a.last().island(&a.cohorts[witness])
	return a.last().island(&a.cohorts[holder]) == island || sent >= a.safeFrom[island]
}

// mustLast reports whether the witness cohort's final island must account for a write.
func (j *judge) mustLast(w, witness int32) bool {
	write := &j.writes[w]
	if write.heldFrom == never {
		return false
	}
	if j.survives(write.holder, write.start, witness) {
		return true
	}
	for c := range j.cohorts {
		if j.due[int(w)*len(j.cohorts)+c] != never && j.survives(int32(c), always-1, witness) {
			return true
		}
	}
	return false
}

// final is a key's state on one island at the end.
type final struct {
	*Entry
	dump   *Dump
	cohort int32
}

// eachFinal compares the nodes' entries for the key, and visits one for each island.
func (j *judge) eachFinal(visit func(final)) {
	places, refs := j.last().places, j.entries.of(j.key)
	for n := range places {
		if p := &places[n]; p.island != int32(n) || p.size < 2 || j.endsDry(n) {
			continue
		}
		var first final
		for _, r := range refs {
			d := &j.Dumps[r.owner]
			if places[d.Node].island != int32(n) {
				continue
			}
			e := &d.Entries[r.index]
			if first.Entry == nil {
				first = final{e, d, places[d.Node].cohort}
				continue
			}
			j.found.constrain(Identical)
			if e.Value != first.Value || e.Digest != first.Digest || !slices.Equal(e.History, first.History) {
				j.violate(Identical, d.At, "%v, but %v", j.tellFinal(first), j.tellFinal(final{Entry: e, dump: d}))
			}
		}
		if first.Entry != nil {
			visit(first)
		} else if len(j.writes) > 1 {
			j.violate(WellFormed, j.writes[1].start, "it was written, but no dump from the island of %s holds it", j.Nodes[n])
		}
	}
}

// toldFinal is a final state that describes itself only if it is printed.
type toldFinal struct {
	run *Run
	final
}

func (j *judge) tellFinal(f final) toldFinal { return toldFinal{j.Run, f} }

func (t toldFinal) String() string {
	var history []string
	for _, v := range t.History {
		history = append(history, t.run.show(t.Key, v))
	}
	return fmt.Sprintf("%s ends with %s (history %v, digest %x)", t.run.Nodes[t.dump.Node], t.run.show(t.Key, t.Value), history, t.Digest)
}

// checkDumps checks that each island's nodes agreed as a whole, and in time.
func (a *audit) checkDumps(found *findings) {
	quiet := a.lastChange
	for _, s := range slices.Concat(a.Slowed...) {
		quiet = max(quiet, s.To)
	}
	for _, s := range a.Sessions {
		for k := range s.Len() {
			if op := s.at(k); op.Kind != Get && op.Outcome != Refused {
				quiet = max(quiet, op.End)
			}
		}
	}
	places := a.last().places
	dumped := make([]bool, len(places))
	first := make([]*Dump, len(places)) // by island
	for i := range a.Dumps {
		d := &a.Dumps[i]
		p := places[d.Node]
		if p.size < 2 || a.endsDry(d.Node) {
			continue
		}
		dumped[d.Node] = true
		found.constrain(Identical)
		if d.At > a.mergeDeadline(quiet) {
			found.report(Identical, d.At, noKey, func() string {
				return fmt.Sprintf("%s reached its final state at %s, though all was quiet from %s", a.Nodes[d.Node], seconds(d.At), seconds(quiet))
			})
		}
		switch other := first[p.island]; {
		case d.Fingerprint == "":
		case other == nil:
			first[p.island] = d
		case other.Fingerprint != d.Fingerprint:
			found.report(Identical, d.At, noKey, func() string {
				return fmt.Sprintf("%s ends with fingerprint %s, but %s with %s", a.Nodes[other.Node], other.Fingerprint, a.Nodes[d.Node], d.Fingerprint)
			})
		}
	}
	for n, p := range places {
		if p.size >= 2 && !dumped[n] && !a.endsDry(n) {
			found.report(Identical, max(quiet, 0), noKey, func() string { return a.Nodes[n] + " runs at the end, but gave no dump" })
		}
	}
}
