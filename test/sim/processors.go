package sim

import (
	"cmp"
	"math"
	"slices"
	"time"

	"atoll/test/drill/cores"
	"atoll/test/drill/mesh"
)

// slice is how long a thread keeps a core before others may have it.
const slice = time.Millisecond

// Processors are the cores on which the nodes run. Without them, work takes no time.
type Processors struct {
	Cores int
	// Shared puts all nodes on one machine, with the cores and priorities that a drill gives them.
	// Otherwise each has Cores of its own.
	Shared bool
	// Bench is how many of a shared machine's cores the nodes do not get: a drill's emulator and load, and the kernel, take them.
	Bench float64
	// Factor multiplies the cost of each task. See Slower.
	Factor [tasks]float64
}

// Slower gives the factors of a machine that needs so many times as long for everything.
func Slower(times float64) (factor [tasks]float64) {
	for task := range factor {
		factor[task] = times
	}
	return factor
}

// Usage is what a machine has done since its work began to take time.
type Usage struct {
	Bill
	// Of its loop's thread: the time on a core, and the time from wanting one until done with it.
	Ran, Awake      time.Duration
	Passes, Packets int // packets both ways
	Views, Changes  int // see view.Work
}

// Charge makes all work take processor time from now on.
func (w *World) Charge(p Processors) {
	w.processors = &p
	nodes := w.scenario.Nodes()
	groups := []*pool{{w: w}}
	for len(nodes) > cores.Crowd && len(groups) < cores.Groups(p.Cores) {
		groups = append(groups, &pool{w: w})
	}
	for core := range p.Cores {
		group := groups[core%len(groups)]
		if group.idle++; p.Shared && p.Bench > 0 {
			w.runBench(group.thread(0), p.Bench/float64(p.Cores))
		}
	}
	for i, m := range w.machines {
		if m.pool = (&pool{w: w, idle: p.Cores}); p.Shared {
			turn, nice := mesh.Placement(nodes, i)
			m.pool, m.nice = groups[(turn%len(groups)+len(groups))%len(groups)], nice
		}
		if m.Node != nil {
			m.startLoop()
			m.planStep()
		}
	}
}

// runBench takes a share of one core, in each millisecond as the load does.
func (w *World) runBench(t *thread, share float64) {
	var tick func()
	due := w.now + w.upTo(time.Millisecond)
	tick = func() {
		due += time.Millisecond
		t.spend(time.Duration(share*float64(time.Millisecond)), func() { w.After(due-w.now, tick) })
	}
	w.After(due-w.now, tick)
}

// A pool is cores that share one queue. Threads get time in proportion to their weights, as from Linux.
type pool struct {
	w       *World
	idle    int
	waiting []*thread // by progress, the least last
	// progress is that of the thread that last got a core. One that wakes starts no lower, so sleep earns no credit.
	progress float64
}

// A thread does one piece of work at a time.
type thread struct {
	pool     *pool
	weight   float64
	progress float64 // its time on a core, over its weight

	begin   func() time.Duration // nil once it has run
	left    time.Duration
	then    func()
	release func() // endSlice, made once
}

func (p *pool) thread(nice int) *thread {
	t := &thread{pool: p, weight: math.Pow(1.25, -float64(nice))}
	t.release = t.endSlice
	return t
}

// run calls begin when the thread gets a core, and then once it has had the time that begin gives.
func (t *thread) run(begin func() time.Duration, then func()) {
	t.begin, t.then = begin, then
	t.queue()
	t.pool.dispatch()
}

// spend is run for a time that is known.
func (t *thread) spend(d time.Duration, then func()) {
	t.left = d
	t.run(nil, then)
}

func (t *thread) queue() {
	p := t.pool
	t.progress = max(t.progress, p.progress)
	at, _ := slices.BinarySearchFunc(p.waiting, t.progress, func(other *thread, own float64) int { return cmp.Compare(own, other.progress) })
	p.waiting = slices.Insert(p.waiting, at, t)
}

func (p *pool) dispatch() {
	for p.idle > 0 && len(p.waiting) > 0 {
		t := p.waiting[len(p.waiting)-1]
		p.idle, p.waiting, p.progress = p.idle-1, p.waiting[:len(p.waiting)-1], max(p.progress, t.progress)
		if t.begin != nil {
			t.left, t.begin = t.begin(), nil
		}
		d := min(t.left, slice)
		t.left -= d
		t.progress += float64(d) / t.weight
		p.w.After(d, t.release)
	}
}

func (t *thread) endSlice() {
	if t.left > 0 {
		t.queue()
	} else {
		t.then() // while it has the core, so that its next piece competes for it
	}
	t.pool.idle++
	t.pool.dispatch()
}
