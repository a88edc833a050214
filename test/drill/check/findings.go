package check

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"time"
)

// listed is how many violations of each promise a Result spells out.
const listed = 10

const noKey = -1

var promises = [...]Promise{
	WellFormed, NoPhantom, NoLoss, CountOnce, OneOrder, OneHost,
	SessionForward, Fresh, LoneRefuses, ShortOutage, Identical,
}

func (p Promise) index() int { return slices.Index(promises[:], p) }

// findings is one worker's share of a Result.
type findings struct {
	constrained, broken [len(promises)]int64
	earliest            [len(promises)][]finding
}

type finding struct {
	at     time.Duration
	key    int
	detail string
}

func (f finding) compare(other finding) int {
	return cmp.Or(cmp.Compare(f.at, other.at), cmp.Compare(f.key, other.key))
}

// constrain counts an answer that a check narrowed down.
func (f *findings) constrain(p Promise) { f.constrained[p.index()]++ }

// report counts a violation. It calls detail only if the violation may be
// listed, since a broken system can give millions.
func (f *findings) report(p Promise, at time.Duration, key int, detail func() string) {
	i := p.index()
	f.broken[i]++
	next := finding{at: at, key: key}
	if list := f.earliest[i]; len(list) < listed || next.compare(list[listed-1]) < 0 {
		next.detail = detail()
		f.keep(i, next)
	}
}

func (f *findings) keep(i int, more ...finding) {
	list := append(f.earliest[i], more...)
	slices.SortStableFunc(list, finding.compare)
	f.earliest[i] = list[:min(len(list), listed)]
}

func (f *findings) absorb(other *findings) {
	for i := range promises {
		f.constrained[i] += other.constrained[i]
		f.broken[i] += other.broken[i]
		f.keep(i, other.earliest[i]...)
	}
}

func (f *findings) result(run *Run, operations int64) Result {
	r := Result{Operations: operations, Violations: []Violation{}}
	for i, p := range promises {
		r.Tallies = append(r.Tallies, Tally{p, f.constrained[i], f.broken[i]})
		for _, v := range f.earliest[i] {
			r.Violations = append(r.Violations, Violation{p, run.nameOfKey(v.key), v.at, v.detail})
		}
	}
	return r
}

func (r *Run) nameOfKey(key int) string {
	switch {
	case key == noKey:
		return ""
	case r.KeyName == nil:
		return strconv.Itoa(key)
	}
	return r.KeyName(uint32(key))
}

// describe gives an operation as, for example,
// "{SET #7 saved, via base-1, 3.100s to 3.140s, session 4}".
func (r *Run) describe(op *Op, session uint32) string {
	var what string
	switch op.Kind {
	case Get:
		what = "GET gave " + r.show(op.Key, op.Value)
	case Set:
		what = "SET " + r.show(op.Key, op.Value)
	case SetIf:
		what = "SET " + r.show(op.Key, op.Value) + " IFEQ " + r.show(op.Key, op.Arg)
	case Del:
		what = "DEL"
	case Incr:
		what = fmt.Sprintf("INCRBY %d", op.Arg)
		if op.Outcome == OK {
			what += fmt.Sprintf(" = %d", op.Value)
		}
	}
	if op.Kind != Get {
		what += [...]string{OK: " saved", Skipped: " skipped", Refused: " refused", Uncertain: " uncertain"}[op.Outcome]
	}
	return fmt.Sprintf("{%s, via %s, %s to %s, session %d}", what, r.Nodes[op.Node], seconds(op.Start), seconds(op.End), session)
}

func (r *Run) show(key uint32, v Value) string {
	switch {
	case v == Garbled:
		return "garbled bytes"
	case v == Absent:
		return "nil"
	case r.Keys[key].Counter:
		return strconv.FormatInt(int64(v), 10)
	case v == Preload:
		return "the preloaded value"
	}
	return fmt.Sprintf("#%d", v)
}

func seconds(t time.Duration) string { return fmt.Sprintf("%.3fs", t.Seconds()) }
