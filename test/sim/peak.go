package sim

import (
	"slices"
	"time"

	"atoll/internal/data/record"
	"atoll/internal/island/order"
	"atoll/internal/role/cache"
	"atoll/test/drill/check"
	"atoll/test/drill/load"
)

const (
	peakTick   = 250 * time.Microsecond
	retryAfter = 10 * time.Millisecond
	// A write is given up after patience, as in a drill.
	patience = 10 * time.Second
)

// A Peak offers a scenario's own writes, open-loop, beside the clients whose
// answers are checked. It shows what the protocol and the network make of a
// load when processors cost nothing.
type Peak struct {
	Rate               float64  // writes a second; it may be changed
	Waits              []Wait   // of the writes that have ended
	Spare              *Machine // gets no new writes
	Saved              int
	Refused, Uncertain int // answers

	w        *World
	keys     *load.Keys
	owed     float64
	sessions uint32
}

// StartPeak begins the load, which lasts until the World is quiet.
func (w *World) StartPeak() (*Peak, error) {
	keys, err := load.NewKeys(w.scenario.Load.Classes, len(w.scenario.Sites))
	p := &Peak{Rate: w.scenario.Load.WritesPerS, w: w, keys: keys}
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
		kind, key, value := p.keys.DrawWrite(w.rand, m.spec.Site)
		op := record.Op{Key: key, Value: value}
		switch kind {
		case check.Incr:
			op = record.Op{Kind: record.Incr, Key: key, Delta: 1}
		case check.Del:
			op = record.Op{Kind: record.Del, Key: key}
		case check.SetIf:
			op.Cond = record.IfEqual
		}
		p.sessions++
		(&offered{p, m, op, w.now, p.sessions}).attempt()
	}
}

// An offered write is retried on its node until it is saved.
type offered struct {
	*Peak
	at      *Machine
	op      record.Op
	due     time.Duration
	session uint32 // its own
}

func (o *offered) attempt() {
	switch m := o.at; {
	case !m.Running() || m.Node.Hopeless() || o.w.quiet: // left out, as in a drill
	case o.w.now-o.due > patience:
		o.end()
	case o.op.Cond == record.IfEqual:
		m.Read(&cache.Read{Keys: [][]byte{o.op.Key}, Done: func(a cache.Answer) {
			if a.Refusal != "" {
				o.w.After(retryAfter, o.attempt)
				return
			}
			op := o.op
			if op.Match = slices.Clone(a.Infos[0].Value); !a.Infos[0].Exists {
				op.Cond = record.IfAbsent
			}
			o.w.After(0, func() { o.write(op) })
		}})
	default:
		o.write(o.op)
	}
}

func (o *offered) write(op record.Op) {
	o.at.Write(&order.Request{Ops: []record.Op{op}, Session: o.session, Done: func(outcome order.Outcome) {
		switch outcome.Fate {
		case order.Saved:
			o.Saved++
			o.end()
			return
		case order.Refused:
			o.Refused++
		case order.Uncertain:
			if o.Uncertain++; op.Kind == record.Incr {
				o.end()
				return
			}
		}
		o.w.After(retryAfter, o.attempt)
	}})
}

func (o *offered) end() { o.Waits = append(o.Waits, Wait{Node: o.at.ID, Due: o.due, Saved: o.w.now}) }
