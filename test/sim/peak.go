package sim

import (
	"slices"
	"time"

	"atoll/internal/data/record"
	"atoll/internal/island/order"
	"atoll/internal/role/cache"
	"atoll/test/drill/check"
	"atoll/test/drill/load"
	"atoll/test/drill/scenario"
)

const (
	peakTick   = 250 * time.Microsecond
	retryAfter = 10 * time.Millisecond
	// Each node gets its reads as one pipeline this often, as in a drill.
	burstEvery = 10 * time.Millisecond
	// A drill gives a write up after so long.
	drillPatience = 10 * time.Second
)

// A Peak offers a scenario's own writes, open-loop, beside the clients whose
// answers are checked. It shows what the protocol and the network make of a
// load, and after Charge what the processors do.
type Peak struct {
	Rate               float64       // writes a second; it may be changed
	Waits              []Wait        // of the writes that have ended
	Spare              *Machine      // gets no new writes
	Connections        int           // the most to one node; with 0 each write has its own
	Patience           time.Duration // after which a write is not tried again
	Ports              bool          // nodes refuse writes in an overload, as their app ports would
	Saved              int
	Refused, Uncertain int // answers
	GivenUp            int // writes, for want of patience or as increments in doubt

	// See StartReads.
	ReadRate            float64
	Reads, ReadsRefused int        // keys
	ReadWaits           load.Waits // of pipelines that went through a loop

	w        *World
	keys     *load.Keys
	owed     float64
	sessions uint32
	pools    map[*process][]*connection
	ports    map[*process]*port
}

// StartPeak begins the load, which lasts until the World is quiet.
func (w *World) StartPeak() (*Peak, error) {
	keys, err := load.NewKeys(w.scenario.Load.Classes, len(w.scenario.Sites))
	p := &Peak{Rate: w.scenario.Load.WritesPerS, Patience: drillPatience, w: w, keys: keys, pools: map[*process][]*connection{}, ports: map[*process]*port{}}
	if err == nil {
		p.tick()
	}
	return p, err
}

func (p *Peak) tick() {
	w := p.w
	if w.quiet {
		return
	}
	w.After(peakTick, p.tick)
	for p.owed += p.Rate * peakTick.Seconds(); p.owed >= 1; p.owed-- {
		m := w.machines[w.rand.IntN(len(w.machines))]
		if m == p.Spare {
			continue
		}
		p.sessions++
		(&offered{p, m, p.draw(m.spec.Site), w.now, &connection{session: p.sessions}}).attempt()
	}
}

func (p *Peak) draw(site int) record.Op {
	kind, key, value := p.keys.DrawWrite(p.w.rand, site)
	op := record.Op{Key: key, Value: value}
	switch kind {
	case check.Incr:
		op = record.Op{Kind: record.Incr, Key: key, Delta: 1}
	case check.Del:
		op = record.Op{Kind: record.Del, Key: key}
	case check.SetIf:
		op.Cond = record.IfEqual
	}
	return op
}

// StartReads adds the scenario's reads, whose answers are not checked.
func (p *Peak) StartReads() {
	w := p.w
	p.ReadRate = w.scenario.Load.ReadsPerS
	for _, m := range w.machines {
		owed := w.rand.Float64()
		var burst func()
		burst = func() {
			if w.quiet {
				return
			}
			w.After(burstEvery, burst)
			owed += p.ReadRate * burstEvery.Seconds() / float64(len(w.machines))
			count := int(owed)
			if owed -= float64(count); count > 0 && m.Running() {
				p.read(m, count)
			}
		}
		w.After(time.Duration(m.index)*time.Millisecond%burstEvery, burst)
	}
}

func (p *Peak) read(m *Machine, count int) {
	if p.Reads += count; m.Node.Store() != nil && m.Fresh() {
		m.fromApp(appSend{keys: count, read: true}, nil)
		return
	}
	due, keys := p.w.now, make([][]byte, count)
	for i := range keys {
		keys[i] = p.keys.DrawRead(p.w.rand, m.spec.Site)
	}
	m.Read(&cache.Read{Keys: keys, Done: func(a cache.Answer) {
		if a.Refusal.Given() {
			p.ReadsRefused += count
		} else {
			p.ReadWaits.Add(p.w.now - due)
		}
	}})
}

// Hurry makes the writes of a stretch of time in a quarter of it, as long pipelines through each site's first node.
// They take no processor time, and the load rests meanwhile. That is a cheap way to the backlog of a long split.
func (p *Peak) Hurry(stretch time.Duration) {
	const speed = 4
	w, writes, reads, factor := p.w, p.Rate, p.ReadRate, p.w.processors.Factor
	p.Rate, p.ReadRate, w.processors.Factor = 0, 0, Slower(0)
	for range stretch / speed / burstEvery {
		ops := make([][]record.Op, len(w.scenario.Sites))
		for range int(speed * writes * burstEvery.Seconds()) {
			site := pick(w.rand, w.machines...).spec.Site
			op := p.draw(site)
			op.Cond = record.Always
			ops[site] = append(ops[site], op)
		}
		for site, s := range w.scenario.Sites {
			for some := range slices.Chunk(ops[site], 32) {
				w.Machine(scenario.NodeID(s.Name, 0)).Write(&order.Request{Ops: some, Done: func(order.Outcome) {}})
			}
		}
		w.Run(burstEvery)
	}
	p.Rate, p.ReadRate, w.processors.Factor = writes, reads, factor
}

// An offered write is retried on its node until it is saved.
type offered struct {
	*Peak
	at   *Machine
	op   record.Op
	due  time.Duration
	conn *connection
}

func (o *offered) attempt() {
	if o.Connections > 0 {
		o.conn = o.connection(o.at)
	}
	switch m := o.at; {
	case !m.Running() || m.Node.Hopeless() && m.loop == nil || o.w.quiet: // left out, as in a drill
	case o.w.now-o.due > o.Patience:
		o.GivenUp++
		o.end()
	case o.op.Cond == record.IfEqual:
		if len(o.conn.open) > 0 { // as the app server does
			m.Write(order.Hurry(o.op.Key, o.conn.session))
		}
		turn, ready := o.conn.expect(), o.conn.expect()
		turn(func() { o.compare(ready) })
	default:
		o.write(o.op)
	}
}

func (o *offered) compare(ready func(func())) {
	o.at.Read(&cache.Read{Keys: [][]byte{o.op.Key}, Done: func(a cache.Answer) {
		if a.Refusal.Given() {
			ready(o.retry)
			return
		}
		op := o.op
		if op.Match = slices.Clone(a.Infos[0].Value); !a.Infos[0].Exists {
			op.Cond = record.IfAbsent
		}
		ready(func() { o.w.After(0, func() { o.write(op) }) })
	}})
}

func (o *offered) write(op record.Op) {
	ready := o.conn.expect()
	r := &order.Request{Ops: []record.Op{op}, Session: o.conn.session, Done: func(outcome order.Outcome) {
		ready(func() { o.answered(outcome.Fate) })
	}}
	if o.Ports {
		o.throughPort(o.at, r)
	} else {
		o.at.Write(r)
	}
}

func (o *offered) answered(fate order.Fate) {
	switch fate {
	case order.Saved:
		o.Saved++
		o.end()
		return
	case order.Refused:
		o.Refused++
	case order.Uncertain:
		if o.Uncertain++; o.op.Kind == record.Incr {
			o.GivenUp++
			o.end()
			return
		}
	}
	o.retry()
}

// retry waits as a drill's client does, where attempts cost processor time.
func (o *offered) retry() {
	pause := retryAfter
	if o.w.processors != nil {
		pause = load.RetryPause(o.w.now - o.due)
	}
	o.w.After(pause, o.attempt)
}

func (o *offered) end() { o.Waits = append(o.Waits, Wait{Node: o.at.ID, Due: o.due, Saved: o.w.now}) }
