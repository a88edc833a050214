package auditor

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"
)

// Each increment of a counter adds its own power of four. So a total shows exactly which
// increments it holds, and a base-4 digit above one is an increment that counted twice.
const digits = 30

// A load runs the clients. Every value that it writes is unique.
type load struct {
	ctx     context.Context
	seed    uint64
	mesh    *mesh
	lanes   [32]atomic.Int64            // increments so far; each lane works through a row of counters
	fields  [8]atomic.Int64             // the same, for the fields of one hash
	mortal  [256]atomic.Pointer[string] // recent keys with deadlines
	probes  atomic.Int64
	group   atomic.Pointer[string] // the latest group of keys that got an MSET
	clients []*client
	drains  []func()
	done    sync.WaitGroup
}

// run starts a client of node n.
func (l *load) run(n int, every time.Duration, step func(*worker)) *worker {
	w := &worker{client: &client{mesh: l.mesh, node: n}, load: l, number: len(l.clients) + 1}
	w.rand = rand.New(rand.NewPCG(l.seed, uint64(w.number)))
	l.clients = append(l.clients, w.client)
	l.done.Go(func() {
		defer w.close()
		for tick := time.Tick(every); l.ctx.Err() == nil; <-tick {
			step(w)
		}
	})
	return w
}

// runToEnd starts a client that finish will run again, until it is done.
func (l *load) runToEnd(n int, every time.Duration, step func(*worker) (done bool)) {
	w := l.run(n, every, func(w *worker) { step(w) })
	l.drains = append(l.drains, func() {
		defer w.close()
		for deadline := time.Now().Add(patience); w.connect() && !step(w) && time.Now().Before(deadline); {
			time.Sleep(time.Millisecond)
		}
	})
}

// finish waits until the nodes agree, and then lets the logs' readers reach the end.
func (l *load) finish(r *record) {
	l.gather(r)
	r.converge()
	for _, drain := range l.drains {
		l.done.Go(drain)
	}
	l.done.Wait()
	l.gather(r)
}

// gather puts all that the clients have sent so far in the record.
func (l *load) gather(r *record) {
	r.Ops, r.Scans, r.Accounts = slices.Clone(l.mesh.scripted), nil, nil
	for _, c := range l.clients {
		r.Ops, r.Scans, r.Accounts = append(r.Ops, c.ops...), append(r.Scans, c.scans...), append(r.Accounts, c.accounts...)
	}
}

func startLoad(ctx context.Context, m *mesh, seed uint64) *load {
	l := &load{ctx: ctx, mesh: m, seed: seed}
	run := l.run
	for n := range m.nodes {
		run(n, 150*time.Millisecond, (*worker).probe)
		run(n, 100*time.Millisecond, (*worker).watch)
		run(n, 80*time.Millisecond, (*worker).work)
		run(n, 80*time.Millisecond, (*worker).roam)
		run(n, 150*time.Millisecond, (*worker).browse)
		run(n, 100*time.Millisecond, (*worker).retry)
		run(n, 100*time.Millisecond, (*worker).settle)
		run(n, 100*time.Millisecond, (*worker).writeGroup)
		run(n, 30*time.Millisecond, (*worker).readGroup)
		run(n, 200*time.Millisecond, (*worker).condition)
		run(n, 250*time.Millisecond, (*worker).duel)
		run(n, 100*time.Millisecond, (*worker).scan)
		run(n, 100*time.Millisecond, (*worker).persist)
		run(n, 200*time.Millisecond, (*worker).persistElsewhere)
		run(n, 200*time.Millisecond, (*worker).persistImpatiently)
	}
	l.runTypes()
	for n := range m.nodes {
		run(n, 300*time.Millisecond, (*worker).guard)
		if n%2 == 0 {
			run(n, time.Second, (*worker).administer)
		}
	}
	return l
}

// runTypes starts the clients of all but plain strings and counters.
func (l *load) runTypes() {
	for n := range l.mesh.nodes {
		l.run(n, 250*time.Millisecond, (*worker).transact)
		l.run(n, 100*time.Millisecond, (*worker).expire)
		l.run(n, 200*time.Millisecond, (*worker).trade)
		l.run(n, 200*time.Millisecond, (*worker).collect)
		l.run(n, 200*time.Millisecond, (*worker).countInHash)
	}
	for n := range l.mesh.nodes {
		l.run(n, 200*time.Millisecond, (*worker).balance)
		l.run(n, 500*time.Millisecond, (*worker).publish)
		l.run(n, 300*time.Millisecond, (*worker).addEntry)
		l.runToEnd(n, 200*time.Millisecond, (*worker).follow)
		l.runToEnd(n, 200*time.Millisecond, (*worker).followAnywhere)
		l.runToEnd(n, 700*time.Millisecond, (*worker).consume)
	}
	for n := range l.mesh.nodes {
		l.run(n, 300*time.Millisecond, (*worker).useQueue)
	}
}

type worker struct {
	*client
	load    *load
	number  int
	rand    *rand.Rand
	roams   bool
	own     string // a key that only this session writes
	owner   int
	doubted bool // a write to that key was left in doubt

	again  []*op // writes under ATOLL.ONCE that are to be repeated
	told   []*op // outcomes whose keys are yet to be read
	paging *op   // the scan under way
	cursor string
}

func (w *worker) value() string { return fmt.Sprint("v", w.mesh.serial.Add(1)) }
func get(key string) *op        { return &op{Cmd: "get", Key: key} }

// pick favours low numbers, so that some keys are fought over and others lie still.
func (w *worker) pick(n int) int { return w.rand.IntN(1 + w.rand.IntN(n)) }

func (w *worker) key(family string) string { return fmt.Sprint(family, ":", w.pick(48)) }

// probe only writes, so that its gaps measure outages. Its keys are written once.
func (w *worker) probe() {
	if w.connect() {
		w.send(false, &op{Cmd: "set", Key: fmt.Sprint("once:", w.load.probes.Add(1)), Arg: w.value()})
	}
}

// watch only reads, so that no write of its own keeps it fresh.
func (w *worker) watch() {
	if w.rand.IntN(20) == 0 {
		w.close()
	}
	if w.connect() {
		w.send(false, append(w.reads(), &op{Cmd: "peek", Key: w.key("reg")})...)
	}
}

func (w *worker) reads() []*op {
	lane := w.pick(len(w.load.lanes))
	probes := w.load.probes.Load()
	ops := []*op{
		get(w.key("reg")), get(w.key("swap")), get(w.key("cas")),
		get(fmt.Sprint("count:", lane, ":", max(0, w.load.lanes[lane].Load()/digits-w.rand.Int64N(2)))),
		get(fmt.Sprint("once:", w.rand.Int64N(probes+1))),
		get(fmt.Sprint("once:", max(0, probes-w.rand.Int64N(400)))),
	}
	if key := w.mesh.lastOwn[w.rand.IntN(len(w.mesh.lastOwn))].Load(); key != nil {
		ops = append(ops, get(*key))
	}
	if w.web {
		return ops[1:6]
	}
	return ops
}

func (w *worker) roam() {
	w.roams = true
	refused := len(w.ops) > 0 && w.ops[len(w.ops)-1].Status != ok
	if w.conn == nil || refused || w.rand.IntN(4) == 0 {
		w.close()
		w.node = w.rand.IntN(len(w.mesh.nodes))
	}
	w.work()
}

// browse roams over HTTP.
func (w *worker) browse() {
	w.web = true
	w.roam()
}

// work follows each write with a read, which is how the checks learn the write's version.
func (w *worker) work() {
	if !w.connect() {
		return
	}
	job := w.rand.IntN(6)
	if w.web { // HTTP has no SET GET, and gives no version for a deleted key
		job = []int{2, 3, 5}[job%3]
	}
	switch job {
	case 0:
		key := w.key("reg")
		write := &op{Cmd: "set", Key: key, Arg: w.value()}
		if w.rand.IntN(5) == 0 {
			write = &op{Cmd: "del", Key: key}
		}
		w.send(w.roams, write, get(key))
	case 1:
		key := w.key("swap")
		w.send(w.roams, &op{Cmd: "swap", Key: key, Arg: w.value()}, get(key))
	case 2:
		read := get(w.key("cas"))
		if w.send(w.roams, read); read.served() {
			write := &op{Cmd: "cas", Key: read.Key, Prev: read.Value, Arg: w.value()}
			if w.web || w.rand.IntN(2) == 0 {
				write.If = read.Version
			}
			w.send(w.roams, write, get(read.Key))
		}
	case 3:
		var ops []*op
		for range 1 + w.rand.IntN(3) {
			ops = append(ops, w.increment(w.load.lanes[:], "count:%d:%d")...)
		}
		w.send(w.roams, ops...)
	case 4:
		w.pipeline()
	case 5:
		w.send(w.roams, w.reads()...)
	}
}

// increment gives the next increment of some lane, and a read of its counter.
func (w *worker) increment(lanes []atomic.Int64, nameFormat string) []*op {
	lane := w.pick(len(lanes))
	n := lanes[lane].Add(1) - 1
	key := fmt.Sprintf(nameFormat, lane, n/digits)
	return []*op{{Cmd: "incr", Key: key, Arg: strconv.FormatInt(1<<(2*(n%digits)), 10)}, get(key)}
}

// countInHash uses fields as counters, so that all the checks of counters apply to them.
func (w *worker) countInHash() {
	const name = "count:hash:%d#%d"
	if w.connect() {
		lane := w.pick(len(w.load.fields))
		w.send(false, get(fmt.Sprintf(name, lane, max(0, w.load.fields[lane].Load()/digits-w.rand.Int64N(4)))))
		w.send(false, w.increment(w.load.fields[:], name)...)
	}
}

// pipeline mixes reads, sets and deletes of the session's own key, whose value is then known.
func (w *worker) pipeline() {
	if w.owner != w.session || w.rand.IntN(10) == 0 {
		key := "own:" + w.value()
		w.own, w.owner = key, w.session
		w.mesh.lastOwn[w.rand.IntN(len(w.mesh.lastOwn))].Store(&key)
	}
	ops := []*op{get(w.own)}
	for range 2 + w.rand.IntN(5) {
		switch w.rand.IntN(5) {
		case 0:
			ops = append(ops, &op{Cmd: "del", Key: w.own})
		case 1:
			ops = append(ops, get(w.own))
		default:
			ops = append(ops, &op{Cmd: "set", Key: w.own, Arg: w.value()})
		}
	}
	w.send(w.roams, append(ops, get(w.own))...)
	for _, o := range ops {
		if o.maybe() {
			w.owner = 0 // the value is no longer known, so take a new key
		}
	}
}
