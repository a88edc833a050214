package sim

import (
	"atoll/internal/data/refusal"
	"atoll/internal/island/credit"
	"atoll/internal/island/order"
)

// A port stands in for the part of a node's app port that refuses writes in an overload. It decides by the same code.
type port struct {
	intake credit.Intake
	open   int // bytes of admitted writes
}

// throughPort is Machine.Write for one of many light connections, whose writes share a send while they wait together.
func (p *Peak) throughPort(m *Machine, r *order.Request) {
	at := p.ports[m.process]
	if at == nil {
		at = &port{intake: credit.Intake{Life: commandLimit}}
		p.ports[m.process] = at
	}
	m.fromApp(appSend{keys: len(r.Ops), connection: r.Session}, func() {
		began, size, allowed := m.Clock(), order.Cost(r.Ops), m.Node.Allowance()
		if at.intake.Overloaded(began, allowed.Overloaded) {
			refused := at.open > at.intake.Window(allowed.Bytes)
			if pause := at.intake.Count(began, refused); refused {
				p.w.After(pause, func() { r.Done(order.Outcome{Fate: order.Refused, Reason: refusal.Of(refusal.TooFast)}) })
				return
			}
		}
		at.open += size
		admitted := *r
		admitted.Done = func(o order.Outcome) {
			var ended credit.Endings
			ended.Add(size, o.Fate == order.Saved, o.Fate == order.Refused, m.Clock()-began, commandLimit)
			at.open -= size
			at.intake.Note(m.Clock(), ended, m.Node.Status().Epoch)
			r.Done(o)
		}
		m.submit(&admitted)
	})
}
