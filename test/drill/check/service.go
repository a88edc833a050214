package check

import (
	"fmt"
	"slices"
	"time"
)

// checkService checks that nodes refuse when they must, and save writes when they can.
func (a *audit) checkService(found *findings) {
	alone, able := make([][]Span, len(a.Nodes)), make([][]Span, len(a.Nodes))
	for n := range a.Nodes {
		alone[n], able[n] = a.aloneSpans(n), a.outside(a.ableSpans(n))
		if n < len(a.Slowed) {
			able[n] = newHindrances(a.Slowed[n]).outside(able[n])
		}
	}
	blindSets := a.findBlindSets()
	for i, s := range a.Sessions {
		var token token
		arrived := always
		for k := range s.Len() {
			op := s.at(k)
			if k > 0 && s.at(k-1).Node != op.Node {
				arrived = op.Start
			}
			a.checkAlone(found, op, uint32(i), alone[op.Node])
			if op.Kind != Get {
				a.checkWait(found, op, uint32(i), able[op.Node], max(arrived, a.tokenDue(&token, op)), blindSets)
			}
			if answered(op) {
				a.noteServed(&token, op)
			}
		}
	}
}

func extend(spans []Span, s Span, join bool) []Span {
	if n := len(spans); join && n > 0 && spans[n-1].To == s.From {
		spans[n-1].To = s.To
		return spans
	}
	return append(spans, s)
}

// aloneSpans has, of a solo node's time alone, only that before its split is real. A brief meeting may go unnoticed.
func (a *audit) aloneSpans(node int) (spans []Span) {
	metAt, leftAt := always, always
	for _, era := range a.eras {
		p := era.places[node]
		if p.size < 2 || era.turmoil {
			metAt = era.to
		}
		switch {
		case era.to-metAt >= staleLimit:
			leftAt = era.to
		case p.size > 1, era.turmoil:
		case !p.solo:
			spans = extend(spans, Span{era.from, era.to}, true)
		case era.from < leftAt+staleLimit:
			spans = extend(spans, Span{era.from, min(era.to, leftAt+staleLimit)}, true)
		}
	}
	return spans
}

func (a *audit) checkAlone(found *findings, op *Op, session uint32, alone []Span) {
	grace := a.limits.Lag
	if op.Kind == Get {
		grace = staleLimit + blur
	}
	for _, s := range alone {
		if op.Start <= s.From+grace || op.End+blur >= s.To {
			continue
		}
		found.constrain(LoneRefuses)
		if answered(op) {
			found.report(LoneRefuses, op.End, int(op.Key), func() string {
				return fmt.Sprintf("%s, though that node was alone from %s", a.describe(op, session), seconds(s.From))
			})
		}
	}
}

// ableSpans returns when a node was running, in company and caught up.
func (a *audit) ableSpans(node int) (spans []Span) {
	caughtUp := always
	for e, era := range a.eras {
		p := era.places[node]
		if p.started {
			caughtUp = a.caughtUp(node, e)
		}
		if from := max(era.from, caughtUp); !era.turmoil && (p.size >= 2 || p.solo && p.keeps && p.life == 0) && from < era.to {
			spans = extend(spans, Span{from, era.to}, !a.struckAgain(node, e))
		}
	}
	return spans
}

// struckAgain reports whether an era begins with a fault on a node's island, during
// the election that the last change may have caused. One node's return is no fault.
func (t *timeline) struckAgain(node, e int) bool {
	p := &t.eras[e].places[node]
	if e == 0 || p.since < t.eras[e].from {
		return false
	}
	gap := p.since - t.eras[e-1].places[node].since
	return 0 < gap && gap < outageLimit && p.newcomer == none
}

// caughtUp returns when a node that started in an era first answered, or else
// when it had had as long as a merge may take with a node that has the data.
func (t *timeline) caughtUp(node, started int) time.Duration {
	at := never
	for e := started; e < len(t.eras) && t.eras[e].from < at; e++ {
		era := &t.eras[e]
		p := era.places[node]
		at = min(at, p.firstAnswer)
		if p.size >= 2 && !era.turmoil && t.mergeDeadline(p.since) < era.to &&
			slices.ContainsFunc(era.places, func(q place) bool { return q.island == p.island && q.life == 0 }) {
			at = min(at, t.mergeDeadline(p.since))
		}
	}
	return at
}

func (a *audit) checkWait(found *findings, op *Op, session uint32, able []Span, notBefore time.Duration, blindSets map[droughtKey]time.Duration) {
	due := op.Due
	if due == 0 {
		due = op.Start
	}
	counted := false
	for _, s := range able {
		from, to := max(due, notBefore, s.From), min(op.End, s.To)
		counted = counted || from <= to
		if to-from <= outageLimit {
			continue
		}
		if owed := a.longestOwed(op, Span{from, to}, blindSets); owed.To-owed.From > outageLimit+a.limits.padding {
			found.report(ShortOutage, owed.From, int(op.Key), func() string {
				return fmt.Sprintf("%s was due at %s, and waited %s on a node that could serve", a.describe(op, session), seconds(due), seconds(owed.To-owed.From))
			})
			break
		}
	}
	if counted {
		found.constrain(ShortOutage)
	}
}
