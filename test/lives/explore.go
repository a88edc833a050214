// This file runs the design beside the oracle, and searches histories.

package lives

import (
	"fmt"
	"math/rand/v2"
	"slices"
)

var bug = map[string]bool{} // a test plants faults in design.go by name

const short, long, tick = 50, 150, 100 // so a short deadline passes at the next tick, and a long one at the second
const cmd, wait, merge, cut, newHost, tidy, rise = 0, 1, 2, 3, 4, 5, 6

type step struct {
	is, at, from int
	command
}

func (s step) String() string {
	return [7]string{fmt.Sprintf("%c:%s/%d/%d", 'a'+s.at, []string{"put", "add", "rem", "del", "expire"}[s.do], s.row, s.ttl%forever), "tick",
		fmt.Sprintf("%c<%c", 'a'+s.at, 'a'+s.from), fmt.Sprintf("%c<%c/%d", 'a'+s.at, 'a'+s.from, s.row), fmt.Sprintf("%c:host", 'a'+s.at), fmt.Sprintf("%c:tidy", 'a'+s.at), fmt.Sprintf("%c:rise", 'a'+s.at)}[s.is]
}

type shownAs struct {
	version
	view
}
type world struct {
	named        []shownAs
	isles        []island
	knows        []known
	log          []*fact
	took         []set // by each command: the writes that its app could see, and that it removed or overwrote
	now, off     int   // off is an island that was written off, or -1
	seq, lastLog int16
	everLost     set
	owed         set  // what the last whole merge had to show or list
	eager, wrote bool // eager runs the chores after every step
}

func newWorld(n int, eager bool) *world {
	w := &world{knows: make([]known, n), now: 1, off: -1, lastLog: int16(n - 1), eager: eager}
	for i := range n {
		w.isles = append(w.isles, island{log: int16(i), told: make([]vv, n), heard: make([]vv, n)})
	}
	return w
}
func (w world) clone() *world {
	w.isles, w.knows, w.log, w.took = slices.Clone(w.isles), slices.Clone(w.knows), slices.Clip(w.log), slices.Clip(w.took)
	return &w
}
func union(all ...set) (s set) {
	for _, x := range all {
		s |= x
	}
	return s
}
func (w *world) seen(i int) (v detail, shown, listed set) {
	v = w.isles[i].look(w.now)
	return v, union(v.value[:]...), union(slices.Concat(append(v.lost[:], w.isles[i].history)...)...)
}

// whole is false after a cut. A key's history comes only with the rest of the merge.
func (k *island) whole() bool {
	return k.held.covers(k.head.ctx) && !slices.ContainsFunc(k.rows[:], func(r reg) bool { return !k.held.covers(r.ctx) })
}
func (w *world) note(at int, f *fact, took set) {
	me, k := set(1)<<len(w.log), &w.knows[at]
	w.log, w.took = append(w.log, f), append(w.took, took)
	k.whole, k.head, k.row[0], k.row[f.row] = k.whole|me, k.head|me, k.row[0]|me, k.row[f.row]|me
	for _, i := range each(f.replaced) {
		k.row[w.log[i].row] |= me
	}
}

// do takes a step, and gives what is wrong after it, or "".
func (w *world) do(s step) string {
	k, kn := &w.isles[s.at], &w.knows[s.at]
	next := func() dot { w.seq++; k.held[k.log] = w.seq; return dot{k.log, w.seq} }
	v, shown, listed := w.seen(s.at)
	was := k.version()
	switch w.wrote = true; s.is {
	case wait:
		w.now += tick
	case newHost:
		if w.lastLog < logs-1 {
			w.lastLog++
			k.log = w.lastLog
		}
	case tidy:
		k.chores(w.now, next, func(q int) bool { return q != s.at && q != w.off })
		k.free()
	case rise:
		if w.wrote = w.mayRise(s.at); w.wrote {
			k.floor = k.floor.raised(w.now)
		}
	case cmd:
		if s.do == put && s.row == 0 && v.typ != str { // a SET of a collection deletes it first
			if fault := w.do(step{at: s.at, command: command{do: del}}); fault != "" {
				return fault
			}
		}
		w.now++
		want := plain(v.view, s.command, 1<<len(w.log), w.now) // on what an island shows, a command acts as in Redis
		if s.do == put && s.row == 0 {
			want = plain(view{}, s.command, 1<<len(w.log), w.now)
		}
		if w.wrote = k.run(s.command, len(w.log), w.now, next); w.wrote {
			f, took := w.record(*kn, s.command), map[int]set{put: v.value[s.row], rem: v.value[s.row], del: shown}[s.do]
			if f.clears { // it replaces every string write that its island has, expired or not
				took |= w.facts(kn.head, func(f *fact) bool { return f.row == 0 })
			}
			if w.note(s.at, f, took); s.do != expire {
				k.claimed = 0
			}
		}
		if v, shown, still := w.seen(s.at); listed&^still&^shown != 0 {
			return "a command has unlisted a conflict"
		} else if v.view != want {
			return fmt.Sprintf("the command left %v, and Redis %v", v.view, want)
		}
		k.claimed, kn.claimed = 0, 0
	case merge, cut:
		_, theirs, _ := w.seen(s.from)
		mine, other := *kn, w.knows[s.from]
		k.take(&w.isles[s.from], s.at, s.from, map[int]int{merge: -1, cut: s.row}[s.is], w.now, next)
		for r := range kn.row {
			if s.is == merge || r == s.row || r == 0 {
				kn.row[r] |= other.row[r]
			}
		}
		kn.head |= other.head
		unwiped := *kn
		unwiped.keepsWiped = true
		w.everLost |= w.facts(w.oracle(unwiped).lost&(shown|theirs), func(f *fact) bool { return f.row == 0 })
		if s.is == cut {
			break
		}
		kn.whole |= other.whole
		w.wrote = *kn != mine
		// This needs no rule of the design: what a side showed is shown, listed, removed by an app that saw it, or retimed.
		due := w.facts(kn.head, func(f *fact) bool { return f.do == expire && f.deadline <= w.now })
		owed := map[bool]set{true: shown}[due&^mine.head == 0] | map[bool]set{true: theirs}[due&^other.head == 0]
		for _, i := range each(kn.head) {
			owed &^= w.took[i]
		}
		w.owed = owed
		if _, shown, listed := w.seen(s.at); owed&^shown&^listed != 0 && k.whole() && w.off < 0 {
			return fmt.Sprint("a merge has lost ", each(owed&^shown&^listed))
		}
	}
	if is := k.version(); is != was && slices.Compare(is.order[:], was.order[:]) <= 0 {
		return "the version has not risen"
	} else if after, _, _ := w.seen(s.at); s.is == tidy && w.off < 0 && k.whole() { // once the ends are logged, a version names one value
		if i := slices.IndexFunc(w.named, func(n shownAs) bool { return n.version == is }); i < 0 {
			w.named = append(slices.Clip(w.named), shownAs{is, after.view})
		} else if w.named[i].view != after.view {
			return "a version names two values"
		}
	}
	for i := range w.isles {
		if i != s.at && s.is != wait {
			continue
		} else if fault := w.check(i); fault != "" {
			return fault
		}
		if wrote := w.wrote; w.eager && s.is != tidy {
			if fault := w.do(step{is: tidy, at: i}); fault != "" {
				return fault
			}
			w.wrote = wrote
		}
	}
	return ""
}
func (w *world) check(i int) string {
	v, shown, listed := w.seen(i)
	want := w.oracle(w.knows[i])
	switch w.everLost |= want.lost; {
	case w.off >= 0:
	case v.view != want.view:
		return fmt.Sprintf("%c shows %v, and the oracle %v", 'a'+i, v.view, want.view)
	case want.lost&^shown&^listed != 0 && w.isles[i].whole():
		return fmt.Sprintf("%c does not list %v", 'a'+i, each(want.lost&^shown&^listed))
	case listed&^w.everLost != 0:
		return fmt.Sprintf("%c lists %v, which never lost", 'a'+i, each(listed&^w.everLost))
	}
	return ""
}
func (w *world) all(steps ...step) string {
	for _, s := range steps {
		if fault := w.do(s); fault != "" {
			return fault
		}
	}
	return ""
}
func meet(a, b int) []step { return []step{{is: merge, at: a, from: b}, {is: merge, at: b, from: a}} }

// heal merges three islands in all six orders. All must end alike, and the join must obey its laws.
func (w *world) heal() string {
	for r := -1; r < rows; r++ {
		of := func(i int) reg { return append([]reg{w.isles[i].head}, w.isles[i].rows[:]...)[r+1] }
		same := func(x, y reg) bool { return x.ctx == y.ctx && slices.Equal(x.sibs, y.sibs) }
		if ab, c := join(of(0), of(1)), of(2); !same(ab, join(of(1), of(0))) || !same(ab, join(ab, of(0))) || !same(join(ab, c), join(of(0), join(of(1), c))) {
			return "the join breaks a law"
		}
	}
	var first view
	for n, p := range [][3]int{{0, 1, 2}, {0, 2, 1}, {1, 0, 2}, {1, 2, 0}, {2, 0, 1}, {2, 1, 0}} {
		x, steps := w.clone(), meet(p[0], p[1])
		for i := 3; i < len(w.isles); i++ {
			steps = append(steps, meet(p[n%2+1], i)...)
		}
		if fault := x.all(slices.Concat(steps, meet(p[1], p[2]), meet(p[0], p[1]))...); fault != "" {
			return fmt.Sprint(fault, " in the heal ", p)
		}
		for i := range 3 {
			if v, _, _ := x.seen(i); n+i == 0 {
				first = v.view
			} else if v.view != first {
				return fmt.Sprint("the order of merging decides the value ", p)
			}
		}
	}
	return ""
}

// alphabet has the steps on some rows. Row 0 has no cut, since a string comes whole.
func alphabet(many int, ttls []int, of ...int) (all []step) {
	for at := range many {
		all = append(all, step{at: at, command: command{do: del}})
		for _, ttl := range []int{short, long, forever} {
			all = append(all, step{at: at, command: command{expire, 0, ttl}})
		}
		all = append(all, step{is: merge, at: at, from: (at + 1) % many}, step{is: merge, at: at, from: (at + many - 1) % many})
		for _, r := range of {
			for _, ttl := range ttls {
				all = append(all, step{at: at, command: command{put, r, ttl}}, step{at: at, command: command{add, r, ttl}})
			}
			if r > 0 {
				all = append(all, step{at: at, command: command{rem, r, 0}}, step{cut, at, (at + 1) % many, command{row: r}}, step{cut, at, (at + many - 1) % many, command{row: r}})
			}
		}
	}
	return append(all, step{is: wait})
}

// randomSteps gives a history of 10 to 40 steps, and whether chores run after each.
func randomSteps(seed, many int) (steps []step, eager bool) {
	r := rand.New(rand.NewPCG(uint64(seed), 1))
	from := alphabet(many, []int{short, forever}, [][]int{{0}, {1, 2}, {3, 4}, {1}, {3}, {0, 1, 3}}[seed%6]...)
	for range 10 + r.IntN(31) {
		s := from[r.IntN(len(from))]
		steps = append(steps, []step{s, s, s, s, s, s, s, {is: wait}, {is: merge, at: s.at, from: (s.at + 1 + r.IntN(many-1)) % many}, {is: tidy + r.IntN(4)/3*(newHost-tidy), at: s.at}}[r.IntN(10)])
	}
	for at := len(steps); seed%5 == 4 && at > 5; { // so that keys are freed
		at = r.IntN(at)
		steps = slices.Insert(steps, at, rounds(r.IntN(many), many, []int{1, 3, 7, 8}[r.IntN(4)])...)
	}
	return steps, seed/6%2 == 0
}

// shortest leaves out all the steps that a history fails without.
func shortest[S any](steps []S, fails func([]S) bool) []S {
	for i, tries := 0, 0; i < len(steps) && tries < mostTries; i, tries = i+1, tries+1 {
		if less := slices.Delete(slices.Clone(steps), i, i+1); fails(less) {
			steps, i = less, i-1
		}
	}
	return steps
}

// mostTries bounds shortest. A history with rounds of freeing has hundreds of steps, and each try runs them all.
const mostTries = 300
