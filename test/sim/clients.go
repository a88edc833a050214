package sim

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"time"

	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
	"atoll/internal/data/refusal"
	"atoll/internal/data/session"
	"atoll/internal/island/order"
	"atoll/internal/role/cache"
	"atoll/test/drill/check"
)

// Clients talk to a node as its app server does on their behalf.
const (
	commandLimit = 2500 * time.Millisecond
	tokenWait    = 250 * time.Millisecond
	pollEvery    = 20 * time.Millisecond

	outageWorthLogging = 4 * time.Second
)

type workload struct {
	clients []*client
	nextID  check.Value
	quiet   bool // no new writes
	waits   []Wait

	errands  []*errand // those that ended uncertain
	resolved []resolution
}

// A Wait is how long one write took from when it was due until it was saved.
type Wait struct {
	Node       string
	Due, Saved time.Duration
}

// Waits lists the saved writes so far.
func (w *World) Waits() []Wait { return w.waits }

// A client sends a read, or a pipeline of writes, and waits for the answers.
type client struct {
	w       *World
	at      *Machine
	home    *Machine // where it was last answered
	roams   bool
	session *check.Session
	token   session.Token
	// turn counts its pipelines. What was planned in an earlier one is dropped.
	turn     int
	pipeline []*attempt
	retries  []*attempt // writes to send again

	uncertain int // answers that said so
}

type attempt struct {
	check.Op
	op      record.Op
	match   []byte
	version string // of match, if the client names that instead
	errand  *errand
	// excused says that it was refused for want of records that no node of its
	// island had. To serve it would have been to go backwards, so it starts its wait anew.
	excused bool
	sent    bool
	done    bool
	outcome order.Outcome
}

func keyName(key uint32) string { return "key:" + strconv.Itoa(int(key)) }

func (w *World) value(key uint32, id check.Value) []byte {
	return check.AppendValue(nil, key, id, 1+int(id*7919)%w.ValueBytes)
}

func (w *World) parse(key uint32, value []byte, exists bool) check.Value {
	switch {
	case !exists:
		return check.Absent
	case w.record.Keys[key].Counter:
		return check.ParseCounter(value)
	}
	return check.ParseValue(key, value)
}

// preload sets up the keys: a third are counters, and half start with a value.
func (w *World) preload() error {
	w.nextID, w.record.KeyName = check.FirstID, keyName
	founder, unsaved := w.machines[w.scenario.Founder()], 0
	var send func(op record.Op)
	send = func(op record.Op) {
		founder.Write(&order.Request{Ops: []record.Op{op}, Done: func(o order.Outcome) {
			if o.Fate == order.Saved {
				unsaved--
			} else if o.Fate == order.Refused {
				w.After(pollEvery, func() { send(op) })
			}
		}})
	}
	for key := range uint32(w.Keys) {
		use := check.Key{Counter: key%3 == 0, Preloaded: key%2 == 1}
		w.record.Keys = append(w.record.Keys, use)
		value := w.value(key, check.Preload)
		if use.Counter {
			value = strconv.AppendInt(nil, int64(check.CounterStart(key)), 10)
		}
		if use.Preloaded {
			unsaved++
			send(record.Op{Kind: record.Set, Key: []byte(keyName(key)), Value: value})
		}
	}
	loaded := func() bool { return unsaved == 0 && w.identical() }
	ready := func() bool { return loaded() && w.allReady() }
	// A keeper that lagged behind the load is held down for up to a minute more, though it serves.
	if !w.RunUntil(30*time.Second, ready) && !(loaded() && w.RunUntil(time.Minute, ready)) {
		return fmt.Errorf("the keys were not loaded (%d unsaved):%s", unsaved, w.Describe())
	}
	return nil
}

func (w *World) startClients() {
	for _, m := range w.machines {
		for i := range 2 {
			c := &client{w: w, at: m, home: m, roams: i == 1 && w.oneIn(2)}
			c.newSession()
			w.clients = append(w.clients, c)
			c.later(w.around(w.Think), c.next)
		}
		if w.retrying() {
			w.runResolver(m)
		}
	}
}

func (c *client) newSession() {
	c.session, c.token, c.retries = &check.Session{}, session.Token{}, nil
	c.w.record.Sessions = append(c.w.record.Sessions, c.session)
	c.token.ID = uint64(len(c.w.record.Sessions))
}

func (c *client) later(d time.Duration, do func()) {
	turn := c.turn
	c.w.After(d, func() {
		if c.turn == turn {
			do()
		}
	})
}

// dropClients cuts the connections to a node that has died.
func (w *World) dropClients(m *Machine) {
	for _, c := range w.clients {
		if c.at != m {
			continue
		}
		for _, a := range c.pipeline {
			if !a.done && a.sent {
				c.end(a, check.Uncertain)
			} else if !a.done {
				c.end(a, check.Refused)
			}
		}
		c.finishTurn()
		if w.oneIn(2) { // most apps keep no token
			c.newSession()
		}
	}
}

func (c *client) next() {
	w := c.w
	if c.roams && len(c.retries) == 0 && w.oneIn(10) {
		c.at = pick(w.rand, w.machines...)
	}
	if c.at.Node == nil {
		c.at, c.retries = c.home, nil
		c.later(200*time.Millisecond, c.next)
		return
	}
	if w.quiet {
		c.retries = nil
	}
	switch key := w.pickKey(); {
	case len(c.retries) > 0:
		c.pipeline, c.retries = c.retries, nil
	case w.quiet || w.oneIn(2):
		c.pipeline = []*attempt{{Op: check.Op{Kind: check.Get, Key: w.anyShiftOf(key)}}}
	default:
		for range pick(w.rand, 1, 1, 1, 2, 5) {
			c.pipeline = append(c.pipeline, c.newWrite(key))
			key = pick(w.rand, key, w.pickKey())
		}
	}
	c.begin()
}

// need is what the client's node must hold for it.
func (c *client) need() frontier.Frontier { return c.token.Need(c.at.id) }

func (w *World) pickKey() uint32 {
	if w.Shift == 0 {
		return uint32(w.rand.IntN(1 + w.rand.IntN(w.Keys)))
	}
	size := w.Keys / shifts
	return uint32(int(w.now/w.Shift)%shifts*size + w.rand.IntN(1+w.rand.IntN(size)))
}

// shifts is how many groups of keys take turns at being written; see Options.Shift.
const shifts = 4

// anyShiftOf lets reads go to the keys that rest too.
func (w *World) anyShiftOf(key uint32) uint32 {
	if w.Shift == 0 {
		return key
	}
	return (key + uint32(w.rand.IntN(shifts)*(w.Keys/shifts))) % uint32(w.Keys)
}

func (c *client) newWrite(key uint32) *attempt {
	a := &attempt{Op: check.Op{Kind: pick(c.w.rand, check.Set, check.Set, check.Set, check.Del), Key: key}}
	if c.w.record.Keys[key].Counter {
		a.Kind = check.Incr
	} else if c.w.Shift > 0 && c.w.oneIn(2) {
		a.Kind = check.Del
	}
	return a
}

func (c *client) begin() {
	for _, a := range c.pipeline {
		a.Start, a.Node = c.w.now, uint16(c.at.index)
		if a.Kind != check.Get {
			a.op, a.Due = c.operation(a), cmp.Or(a.Due, a.Start)
		}
	}
	c.admit(-1)
}

// admit holds the pipeline until the node may serve it, or its time is up.
func (c *client) admit(arrived time.Duration) {
	m, first := c.at, c.pipeline[0]
	if m.Running() {
		if arrived < 0 {
			arrived = c.w.now
		}
		hasToken, waited := m.Node.Held().Covers(c.need()), c.w.now-arrived
		switch store := m.Node.Store(); {
		case first.Kind != check.Get:
			c.write()
			return
		case store == nil:
			c.readThrough(first)
			return
		case hasToken && m.Serves([]byte(keyName(first.Key))):
			m.checkCopy()
			key, version := []byte(keyName(first.Key)), ""
			if c.w.retrying() && c.w.oneIn(2) {
				version = store.Floor().Version(store.State(key))
			}
			value, exists := store.Get(nil, key)
			c.served(first, value, exists, version)
			return
		case m.Node.Hopeless() || waited >= commandLimit || !hasToken && waited >= tokenWait:
			c.end(first, check.Refused)
			c.finishTurn()
			return
		}
	}
	c.later(pollEvery, func() { c.admit(arrived) })
}

func (c *client) readThrough(a *attempt) {
	turn := c.turn
	c.at.Read(&cache.Read{Keys: [][]byte{[]byte(keyName(a.Key))}, Need: c.need(), Conflicts: c.w.retrying() && c.w.oneIn(2), Done: func(answer cache.Answer) {
		switch {
		case c.turn != turn:
		case !answer.Refusal.Given():
			c.served(a, answer.Infos[0].Value, answer.Infos[0].Exists, answer.Infos[0].Version)
		default:
			c.end(a, check.Refused)
			c.finishTurn()
		}
	}})
}

func (c *client) served(a *attempt, value []byte, exists bool, version string) {
	w := c.w
	a.Value = w.parse(a.Key, value, exists)
	c.end(a, check.OK)
	c.finishTurn()
	if !w.quiet && !w.record.Keys[a.Key].Counter && w.oneIn(4) {
		c.retries = []*attempt{{Op: check.Op{Kind: check.SetIf, Key: a.Key, Arg: a.Value}, match: value, version: version}}
	}
}

func (c *client) number() uint32 { return uint32(slices.Index(c.w.clients, c)) + 1 }

func (c *client) write() {
	turn := c.turn
	answered := func(a *attempt, o order.Outcome) {
		if c.turn == turn {
			c.answered(a, o)
		}
	}
	for _, a := range c.pipeline {
		if a.sent = true; !c.w.retrying() {
			c.submit(&order.Request{Ops: []record.Op{a.op}, Need: c.need(), Session: c.number(), Done: func(o order.Outcome) { answered(a, o) }})
		}
	}
	if c.w.retrying() {
		c.send(answered)
	}
}

// submit gives a request the session's turn, and the session its floor.
func (c *client) submit(r *order.Request) {
	done, turn := r.Done, c.turn
	r.Ops[0].Turn = order.TurnOf(c.token, r.Ops)
	r.Done = func(o order.Outcome) {
		if o.Fate == order.Uncertain && c.turn == turn {
			c.token = order.Doubted(c.token, r.Ops[0].Turn, r.Ops)
		}
		done(o)
	}
	c.at.Write(r)
}

// operation gives the attempt a value that no other has.
func (c *client) operation(a *attempt) record.Op {
	w := c.w
	w.nextID++
	op := record.Op{Kind: record.Set, Key: []byte(keyName(a.Key))}
	switch a.Kind {
	case check.Del:
		op.Kind = record.Del
		return op
	case check.Incr:
		a.Arg = check.Delta(w.rand.Uint64())
		op.Kind, op.Delta = record.Incr, int64(a.Arg)
		return op
	case check.SetIf:
		if op.Cond, op.Match = record.IfEqual, a.match; a.Arg == check.Absent {
			op.Cond = record.IfAbsent
		} else if a.version != "" {
			op.Cond, op.Match = record.IfVersion, []byte(a.version)
		}
	}
	a.Value = w.nextID
	op.Value = w.value(a.Key, a.Value)
	return op
}

func (c *client) answered(a *attempt, o order.Outcome) {
	a.outcome = o
	switch {
	case o.Fate == order.Refused:
		a.excused = c.excuses(a, o.Reason.Code)
		if waited := c.w.now - a.Due; waited > outageWorthLogging {
			c.w.logf("%s refuses a write that has waited %v: %s", c.at.ID, waited, o.Reason)
		}
		c.end(a, check.Refused)
	case o.Fate == order.Uncertain:
		c.uncertain++
		c.end(a, check.Uncertain)
	case o.Results[0].Status == record.Skipped, o.Results[0].Status == record.Outdated:
		c.end(a, check.Skipped)
	case o.Results[0].Status == record.Applied:
		if a.Kind == check.Incr {
			a.Value = check.Value(o.Results[0].Number)
		}
		if !c.w.Unjudged {
			c.checkSaved(a, o)
		}
		c.end(a, check.OK)
	default:
		c.w.failf("%s answered %+v to %+v", c.at.ID, o, a.Op)
		c.end(a, check.Refused)
	}
	if !slices.ContainsFunc(c.pipeline, func(a *attempt) bool { return !a.done }) {
		c.finishTurn()
	}
}

// excuses reports whether the guarantees allow a refusal for as long as a split lasts.
func (c *client) excuses(a *attempt, reason refusal.Code) bool {
	switch reason {
	case refusal.TokenAhead: // never on the process that last served the session
		return c.token.Process != c.at.id && !c.w.islandHolds(c.at, c.need())
	case refusal.BelowFloor: // a plain SET still works
		return a.Kind != check.Set && !c.w.islandHolds(c.at, c.at.Node.Seen())
	}
	return false
}

func (c *client) end(a *attempt, outcome check.Outcome) {
	a.Outcome, a.End, a.done = outcome, c.w.now, true
	if outcome == check.OK || outcome == check.Skipped {
		c.token, c.home = c.token.Join(session.Token{Process: c.at.id, There: c.at.Node.Seen()}), c.at
		if a.Kind != check.Get {
			c.w.waits = append(c.w.waits, Wait{c.at.ID, a.Due, c.w.now})
		}
	}
}

// finishTurn records the pipeline, whose replies come in order, and plans the next.
func (c *client) finishTurn() {
	var last time.Duration
	for _, a := range c.pipeline {
		last = max(last, a.End)
		a.End = last
		a.followUp(c.session)
		c.session.Add(a.Op)
		c.session.AddReceipt(a.outcome.Epoch, a.outcome.Host, a.outcome.Standby)
		if a.excused {
			a.Due = 0
		}
		blind := a.Kind == check.Set || a.Kind == check.Del
		if a.Kind != check.Get && a.Outcome == check.Refused || blind && a.Outcome == check.Uncertain {
			c.retries = append(c.retries, &attempt{Op: check.Op{Kind: a.Kind, Key: a.Key, Arg: a.Arg, Due: a.Due}, match: a.match, version: a.version})
		}
	}
	c.pipeline, c.at = nil, c.home // a client that was not served goes back
	c.turn++
	pause := c.w.around(c.w.Think)
	if len(c.retries) > 0 {
		pause = 50 * time.Millisecond
	}
	c.later(pause, c.next)
}
