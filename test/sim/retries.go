package sim

import (
	"fmt"
	"slices"
	"time"

	"atoll/internal/data/record"
	"atoll/internal/island/order"
	"atoll/internal/island/retry"
	"atoll/test/drill/check"
)

// FirstRetrySeed is the first seed whose clients also use MSET, ATOLL.SETIF, ATOLL.ONCE and
// ATOLL.OUTCOME, and whose conflicts are restored and dismissed. Lower seeds stand for what they always did.
const FirstRetrySeed = 1_000_000_000

func (w *World) retrying() bool { return w.scenario.Seed >= FirstRetrySeed }

// An errand is a write with an ID, which its app follows up.
type errand struct {
	w     *World
	write check.Op
	id    []byte
	once  []record.Op // nil for a plain write

	sent check.Resend  // names the first attempt
	open *check.Sequel // names the uncertain attempt
	// doubter is the process that answered UNCERTAIN, if one did. It was last seen
	// in doubterIn, the same as at doubterSince.
	doubter      *Machine
	process      *process
	doubterIn    string
	doubterSince time.Duration

	first   *order.Outcome // the answer of the attempt that ran
	settled bool
}

// send hands the node a client's writes: several sets as one MSET, and some others under an ID.
func (c *client) send(answered func(a *attempt, o order.Outcome)) {
	w, size := c.w, 1
	if w.oneIn(2) && !slices.ContainsFunc(c.pipeline, func(a *attempt) bool { return a.Kind != check.Set }) {
		size = len(c.pipeline)
	}
	for group := range slices.Chunk(c.pipeline, size) {
		r := &order.Request{Need: c.need(), Session: c.number()}
		for _, a := range group {
			a.errand, r.Ops = &errand{w: w}, append(r.Ops, a.op)
		}
		if a := group[0]; a.Kind == check.Incr && a.Key%2 == 0 || (a.Kind == check.Incr || a.Kind == check.Del) && w.oneIn(2) {
			w.nextID++
			a.errand.id = fmt.Append(nil, "id-", w.nextID)
			a.errand.once = record.Once(nil, a.errand.id, r.Ops)
			r.Ops = slices.Clone(a.errand.once)
		}
		c.at.Node.Name(r)
		name, at, process := r.Ops[0].Name, c.at, c.at.process
		for _, a := range group {
			if a.errand.once == nil {
				a.errand.id = []byte(retry.ID(name, "")) // as if the connection were lost with its ID
			}
		}
		r.Done = func(o order.Outcome) {
			for i, a := range group {
				e, own := a.errand, o
				switch {
				case o.Fate == order.Uncertain && e.once == nil:
					e.id = []byte(retry.ID(name, o.ID))
				case o.Fate == order.Uncertain:
					e.doubter, e.process = at, process
				case o.Fate == order.Saved && e.once == nil:
					own.Results = o.Results[i:]
				case o.Fate == order.Saved:
					own = e.firstAnswer(o)
				}
				answered(a, own)
			}
		}
		c.submit(r)
	}
}

// firstAnswer is what a plain write would have been told.
func (e *errand) firstAnswer(o order.Outcome) order.Outcome {
	switch v := o.Results[0].Verdict(); v {
	case record.Ran:
		o.Results = o.Results[1:]
		e.first = &o
		return o
	case record.Unknown: // its node sent it to two epochs, and the first one's host doubts it
		return order.Outcome{Fate: order.Uncertain}
	case record.TooSoon:
	default:
		e.w.failf("the first attempt of %s got verdict %d", e.id, v)
	}
	return order.Outcome{Fate: order.Refused}
}

// followUp comes just before a's attempt is added to session.
func (a *attempt) followUp(session *check.Session) {
	e := a.errand
	if e == nil {
		return
	}
	e.sent = check.Resend{Session: session, Index: session.Len()}
	if e.write = a.Op; a.Outcome == check.Uncertain {
		e.open = &check.Sequel{Session: session, Index: session.Len()}
		e.w.errands = append(e.w.errands, e)
		e.plan()
	} else if e.first != nil && e.w.oneIn(4) {
		e.plan()
	}
}

func (e *errand) plan() {
	w := e.w
	w.After(w.around(pick(w.rand, 10*time.Millisecond, 300*time.Millisecond, 2*time.Second)), func() {
		m := pick(w.rand, w.machines[e.write.Node], pick(w.rand, w.machines...))
		switch {
		case w.quiet:
		case !m.Running():
			e.plan()
		case e.once != nil && !e.settled && !w.oneIn(4):
			e.resend(m)
		case e.open != nil:
			e.ask(m, func() {
				if !e.settled || w.oneIn(2) { // a settled outcome must stay
					e.plan()
				}
			})
		}
	})
}

func (e *errand) note(m *Machine, start time.Duration, saved bool) {
	s := *e.open
	s.Start, s.End, s.Node, s.Saved = start, e.w.now, uint16(m.index), saved
	e.w.record.Sequels, e.settled = append(e.w.record.Sequels, s), true
	e.w.logf("%s settles %s: saved is %v", m.ID, e.id, saved)
}

func (e *errand) ask(m *Machine, then func()) {
	question, err := retry.Question(e.id, e.w.now-e.write.Start < record.Window)
	if err != nil {
		panic(err)
	}
	start := e.w.now
	m.Write(&order.Request{Ops: []record.Op{question}, Done: func(o order.Outcome) {
		if o.Fate == order.Saved {
			if v := o.Results[0].Verdict(); v != record.Unknown {
				e.note(m, start, v == record.Saved)
			}
		}
		then()
	}})
}

// toldEpoch is an epoch that has had a second or more to hear of the doubt, if there is one.
func (e *errand) toldEpoch() string {
	if e.doubter == nil || e.doubter.process != e.process || !e.doubter.Fresh() {
		return ""
	}
	if in := e.doubter.Node.Status().Epoch; in != e.doubterIn {
		e.doubterIn, e.doubterSince = in, e.w.now
	}
	if e.w.now-e.doubterSince < time.Second {
		return ""
	}
	return e.doubterIn
}

// resend records the attempt as a write of its own only if it may take effect beside an earlier one.
func (e *errand) resend(m *Machine) {
	w, told := e.w, e.toldEpoch()
	sameNode := m.process == e.process
	session := &check.Session{}
	op := e.write
	op.Start, op.Due, op.Node, op.Outcome, op.Value = w.now, 0, uint16(m.index), check.Uncertain, 0
	if op.End = w.now + commandLimit; !sameNode { // in case no answer comes
		session.Add(op)
	}
	e.sent.Again = session
	w.record.Sessions, w.record.Resends = append(w.record.Sessions, session), append(w.record.Resends, e.sent)
	unsure := e.open
	e.open = nil // an outcome would not say which attempt it is of
	m.Write(&order.Request{Ops: slices.Clone(e.once), Done: func(o order.Outcome) {
		if o.Fate == order.Uncertain && !sameNode {
			return
		}
		*session, e.open, op.End = check.Session{}, unsure, w.now
		var v record.Verdict
		if o.Fate == order.Saved {
			v = o.Results[0].Verdict()
		}
		switch {
		case v == record.Ran:
			if e.first != nil && e.first.Epoch == o.Epoch {
				w.failf("epoch %s ran %s twice", o.Epoch, e.id)
			} else if unsure != nil && (sameNode || told == o.Epoch) {
				e.note(m, op.Start, false)
			}
			if op.Outcome, op.Value = check.OK, check.Value(o.Results[1].Number); o.Results[1].Status == record.Skipped {
				op.Outcome = check.Skipped
			}
			session.Add(op)
			e.open = nil
			return
		case v == record.Repeated && e.first != nil:
			if fmt.Sprint(o.Results[1:]) != fmt.Sprint(e.first.Results) {
				w.failf("%s repeated %v for %s, not %v", m.ID, o.Results[1:], e.id, e.first.Results)
			}
			return
		case e.first != nil && v == record.NotSaved, v == record.OtherCommand:
			w.failf("%s got verdict %d", e.id, v)
		case v == record.Repeated, v == record.NotSaved:
			e.note(m, op.Start, v == record.Repeated)
		}
		e.plan()
	}})
}

// WriteOffLostDisks does in a mended mesh what the manual asks of an operator who has replaced disks.
func (w *World) WriteOffLostDisks() {
	at := w.machines[0]
	for _, s := range w.record.Starts {
		if s.DiskLost {
			_, _ = at.Node.Forget(at.Clock(), w.machines[s.Node].ID, true) // refused if there is nothing to write off
		}
	}
	w.Run(time.Second)
}

// Settle asks for every open outcome of a mended mesh, and judges the run again with the answers.
func (w *World) Settle() (check.Result, error) {
	w.WriteOffLostDisks()
	open := slices.DeleteFunc(slices.Clone(w.errands), func(e *errand) bool { return e.open == nil })
	waiting := len(open)
	for _, e := range open {
		e.settled = false
		tries := 0
		var ask func()
		ask = func() {
			if tries++; e.settled || tries > 3 {
				waiting--
			} else {
				e.ask(pick(w.rand, w.machines...), ask)
			}
		}
		ask()
	}
	w.RunUntil(10*time.Second, func() bool { return waiting == 0 })
	// If the mesh clock has leapt, it may be too late to tell. A name from before its node had that clock is never recent.
	start, probe := wallAtZero.UnixMilli(), &order.Request{Ops: make([]record.Op, 1)}
	w.machines[0].Node.Name(probe) // which bears the present hour
	meshTime := start + int64(probe.Ops[0].Name.Hour()-record.HourOf(start))*time.Hour.Milliseconds()
	w.logf("the mesh clock is in hour %x", probe.Ops[0].Name.Hour())
	for _, e := range open {
		question, _ := retry.Question(e.id, e.w.now-e.write.Start < record.Window)
		if name := record.NameIn(question.Key); !e.settled && (name.None() || name.Recent(meshTime)) {
			return check.Result{}, fmt.Errorf("%s is still unknown: %+v%s", e.id, e.write, w.Describe())
		}
	}
	return w.judge(), nil
}
