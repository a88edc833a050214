package lives

import (
	"fmt"
	"math/rand/v2"
	"slices"
)

// This file searches histories of a job queue. Its oracle knows no rule of holds: it only follows what apps have been given and told.

// A Queue is one list or sorted set on some islands. Each job is a number, and is pushed once. A command that is refused gives nothing.
type Queue interface {
	Push(at, job, now int) (ok bool)
	Pop(at, now int) (jobs []int)
	// Drain reads the key and deletes it, in one transaction.
	Drain(at, now int) (jobs []int)
	Delete(at, now int) (ok bool)
	Expire(at, now, deadline int)
	// Try is a pop that blocks. id is 0 for none.
	Try(at, try, id, count, now int) (jobs []int)
	// Settle is the receipt or the release of a try, on any island.
	Settle(at, try int, handed bool, now int) (settled bool)
	// Look gives ok false if the island refuses to.
	Look(at, now int) (_ QueueView, ok bool)

	// CutJob brings the head and one job's row, and the notes of IDs if asked.
	CutJob(at, from, job int, notes bool, now int)
	Merge(at, from, now int)
	ChangeHost(at int)
	RunChores(at, now int)
	RaiseFloor(at, now int)
	// EndWeek has an island's host end all its holds.
	EndWeek(at, now int)
	// Leftovers describes all that an island keeps for a key with no member, or is "".
	Leftovers(at int) string
}

// A QueueView is what apps get of a Queue.
type QueueView struct {
	Shown, Held   []int
	Exists, Whole bool
	Conflicts     string
	Version       string
}

type queueStep struct {
	verb     string
	at, a, b int
}

type try struct {
	jobs             []int
	held             set // those of them that its island listed afterwards
	handed, released bool
	crashed, settled bool
}

type queueWorld struct {
	Queue
	islands, now, lastID int
	pushed               set
	jobs                 int
	tries                []try
	// had is what an app has been given, and done what must stay away for that. A DEL may have taken erasable, and must have taken erased.
	had, done, erasable, erased set
	timed                       bool
	known, gone                 []set // by island: the jobs that it may have, and those that it has itself removed for good
	versions                    []string
}

var queueVerbs = []string{"push", "push", "push", "push", "try", "try", "try", "once", "repeat", "receipt", "receipt", "release", "release", "release",
	"crash", "pop", "merge", "merge", "cut", "cut", "host", "tidy", "tidy", "floor", "drain", "del", "expire", "tick"}

// ExploreHolds runs a random history on a queue, and then a heal. It gives "", or a short history that goes wrong.
func ExploreHolds(seed int, build func(islands int) Queue) string {
	r, islands := rand.New(rand.NewPCG(uint64(seed), 3)), 1+seed%3
	verbs := queueVerbs[:len(queueVerbs)-[]int{0, 2, 3, 3}[seed/3%4]] // deletes and deadlines excuse losses, so most histories do without
	var steps []queueStep
	for range 10 + r.IntN(50) {
		steps = append(steps, queueStep{verbs[r.IntN(len(verbs))], r.IntN(islands), r.IntN(60), r.IntN(60)})
	}
	run := func(steps []queueStep) string {
		w := &queueWorld{Queue: build(islands), islands: islands, now: 1, known: make([]set, islands), gone: make([]set, islands), versions: make([]string, islands)}
		for _, s := range steps {
			if fault := w.take(s); fault != "" {
				return fault
			}
		}
		return w.finish()
	}
	if run(steps) == "" {
		return ""
	}
	steps = shortest(steps, func(less []queueStep) bool { return run(less) != "" })
	return fmt.Sprintf("%s, after %v (seed %d)", run(steps), steps, seed)
}

func setOf(jobs []int) (s set) {
	for _, job := range jobs {
		s |= 1 << job
	}
	return s
}

func (w *queueWorld) take(s queueStep) string {
	at, from := s.at, (s.at+1+s.a%max(w.islands-1, 1))%w.islands
	w.now++
	before, looked := w.Look(at, w.now)
	switch s.verb {
	case "push":
		if w.Push(at, w.jobs, w.now) {
			w.pushed, w.known[at] = w.pushed|1<<w.jobs, w.known[at]|1<<w.jobs
		}
		w.jobs++
	case "pop":
		w.remove(at, setOf(w.Pop(at, w.now)))
	case "drain":
		w.remove(at, setOf(w.Drain(at, w.now)))
	case "del":
		if w.Delete(at, w.now) {
			visible := setOf(before.Shown) | setOf(before.Held)
			w.erasable, w.erased, w.gone[at] = w.erasable|w.known[at], w.erased|visible, w.gone[at]|visible
		}
	case "expire":
		w.Expire(at, w.now, w.now+[]int{short, long}[s.a%2])
		w.timed = true
	case "tick":
		w.now += tick
	case "try", "once", "repeat":
		if fault := w.try(s, before); fault != "" {
			return fault
		}
	case "receipt", "release", "crash":
		if fault := w.decide(s, before); fault != "" {
			return fault
		}
	case "merge":
		w.merge(at, from)
	case "cut":
		if from != at {
			w.CutJob(at, from, s.b%max(w.jobs, 1), s.b < 30, w.now)
			w.known[at] |= w.known[from]
		}
	case "host":
		w.ChangeHost(at)
	case "tidy":
		w.RunChores(at, w.now)
		if after, ok := w.Look(at, w.now); ok && looked && !slices.Equal(slices.Concat(before.Shown, before.Held), slices.Concat(after.Shown, after.Held)) {
			return fmt.Sprintf("chores have made %v of %v", after, before)
		}
	case "floor":
		w.raiseFloor()
	}
	return w.check(at)
}

func (w *queueWorld) remove(at int, jobs set) {
	w.had, w.done, w.gone[at] = w.had|jobs, w.done|jobs, w.gone[at]|jobs
}

func (w *queueWorld) merge(at, from int) {
	if at != from {
		w.Merge(at, from, w.now)
		w.known[at], w.gone[at] = w.known[at]|w.known[from], w.gone[at]|w.gone[from]
	}
}

func (w *queueWorld) heal() {
	for round := range 2 * w.islands {
		w.merge(0, round%w.islands)
		w.merge(round%w.islands, 0)
	}
}

func (w *queueWorld) raiseFloor() {
	w.heal()
	w.now++
	w.RaiseFloor(0, w.now)
	w.RunChores(0, w.now)
	w.heal()
}

func (w *queueWorld) try(s queueStep, before QueueView) string {
	id := 0
	if s.verb == "once" {
		w.lastID++
	}
	if s.verb != "try" {
		id = max(w.lastID-s.a%2, 1)
	}
	t := try{jobs: w.Try(s.at, len(w.tries), id, 1+(id+s.b*(1-min(id, 1)))%2, w.now)}
	after, ok := w.Look(s.at, w.now)
	t.held = setOf(t.jobs) & setOf(after.Held)
	w.tries = append(w.tries, t)
	if taken := setOf(before.Shown) &^ setOf(after.Shown); ok && (taken&^t.held != 0 || id == 0 && taken != setOf(t.jobs)) {
		return fmt.Sprintf("a try got %v, and has made %v of %v", t.jobs, after, before)
	}
	return ""
}

// decide is what a node learns of a try's reply, and its first errand. It sends a later one again.
func (w *queueWorld) decide(s queueStep, before QueueView) string {
	if len(w.tries) == 0 {
		return ""
	}
	number := len(w.tries) - 1 - s.a%min(len(w.tries), 4)
	t := &w.tries[number]
	if !t.handed && !t.released && !t.crashed {
		t.handed, t.released, t.crashed = s.verb == "receipt", s.verb == "release", s.verb == "crash"
	}
	if t.handed {
		w.had, w.done = w.had|setOf(t.jobs), w.done|t.held
	}
	if t.crashed {
		return ""
	}
	t.settled = w.Settle(s.at, number, t.handed, w.now) || t.settled
	after, ok := w.Look(s.at, w.now)
	if moved := after.Version != before.Version; ok && before.Version != "" && (t.handed && !slices.Equal(before.Shown, after.Shown) ||
		w.islands == 1 && moved == slices.Equal(before.Shown, after.Shown)) {
		return fmt.Sprintf("an errand has made %v of %v", after, before)
	}
	return ""
}

func (w *queueWorld) check(at int) string {
	v, ok := w.Look(at, w.now)
	shown, held, last := setOf(v.Shown), setOf(v.Held), w.versions[at]
	switch w.versions[at] = max(last, v.Version); {
	case !ok:
	case shown&held != 0:
		return fmt.Sprintf("%v both show and are held", each(shown&held))
	case (shown|held)&w.gone[at] != 0:
		return fmt.Sprintf("%v are back on island %d", each((shown|held)&w.gone[at]), at)
	case v.Exists != (shown != 0) && (v.Whole || !v.Exists):
		return fmt.Sprintf("the key exists: %v, with %v", v.Exists, v.Shown)
	case v.Conflicts != "" && !w.timed:
		return "there are conflicts: " + v.Conflicts
	case v.Version != "" && v.Version < last:
		return fmt.Sprintf("the version has fallen from %s to %s", last, v.Version)
	}
	return ""
}

// finish heals the mesh, has each running node do its errands, and looks for every job.
func (w *queueWorld) finish() string {
	for at := range w.islands {
		w.ChangeHost(at)
	}
	w.heal()
	var inDoubt set
	for number, t := range w.tries {
		if t.crashed {
			inDoubt |= setOf(t.jobs)
		} else if !t.settled && !w.Settle(number%w.islands, number, t.handed, w.now) {
			return fmt.Sprint("try ", number, " is never settled")
		}
	}
	w.heal()
	for at := range w.islands {
		if fault := w.check(at); fault != "" {
			return fault
		}
		v, _ := w.Look(at, w.now)
		switch shown, held := setOf(v.Shown), setOf(v.Held); {
		case w.pushed&^(shown|held|w.had|w.erasable) != 0 && !w.timed:
			return fmt.Sprint("jobs are lost: ", each(w.pushed&^(shown|held|w.had|w.erasable)))
		case (shown|held)&(w.done|w.erased) != 0:
			return fmt.Sprint("jobs are back: ", each((shown|held)&(w.done|w.erased)))
		case held&^inDoubt != 0:
			return fmt.Sprint("jobs are held for nobody: ", each(held&^inDoubt))
		}
	}
	return w.clear()
}

// clear pops what is left, and lets a week pass. Nothing may stay then.
func (w *queueWorld) clear() string {
	for len(w.Pop(0, w.now)) > 0 {
	}
	w.EndWeek(0, w.now)
	w.now += 2 * tick
	for range 4 {
		w.raiseFloor()
	}
	if left := w.Leftovers(0); left != "" && !w.timed {
		return "the key leaves " + left
	}
	return ""
}
