package server

import (
	"cmp"
	"slices"

	"atoll/internal/data/record"
	"atoll/internal/data/wire"
	"atoll/internal/island/order"
	"atoll/internal/island/pubsub"
)

// A transaction's messages go once it is saved, ahead of its turn as a bare PUBLISH does. Its reply waits for them.

// A message is a transaction's question to the broker, or why that was not put.
type message struct {
	question *question
	refusal  string
}

// parts are the commands of a transaction that publishes, or else nil.
func (k *call) parts() []queued {
	cmd := k.cmd
	if cmd.name == "atoll.once" && k.isTransaction() {
		cmd, _ = lookup(k.args[2:])
	}
	switch {
	case !cmd.asksInside:
		return nil
	case k.tx != nil:
		return k.tx.commands
	}
	return cmd.parts
}

// askInside puts the questions of a write whose request has ended, if it has run just now.
func (c *conn) askInside(k *call) {
	if k.inside != nil || !k.isTransaction() {
		return
	}
	f, parts := k.flight, k.parts()
	if k.inside = []message{}; parts == nil || f.outcome.Fate != order.Saved {
		return
	}
	ops, results, refusal := f.request.Ops[k.first:k.end], f.outcome.Results[k.first:k.end], ""
	repeated := ops[0].Kind == record.Guard && results[0].Verdict() != record.Ran
	switch {
	case k.tx != nil && k.tx.outdated(results):
		return
	case c.withholds(k, ops):
		refusal = errNoChannel
	}
	c.putMessages(k, parts, refusal, repeated)
}

// putMessages sends none for the repeat of an ID, since a message goes at most once. So each reaches no subscriber.
func (c *conn) putMessages(k *call, parts []queued, refusal string, repeated bool) {
	for _, q := range askers(parts) {
		what, own := q.cmd.asks(q.args)
		m := message{refusal: cmp.Or(own, refusal)}
		switch {
		case m.refusal != "":
		case repeated && what.Verb == pubsub.Publish:
			m.question = unheard(what)
		default:
			m.question = c.server.put(what, k.arrived+c.server.hold, c.sock.wake)
		}
		k.inside = append(k.inside, m)
	}
}

// unheard is a message that has reached no subscriber.
func unheard(what pubsub.Question) *question {
	q := &question{Question: what, answer: &pubsub.Answer{Counts: []uint64{0}}}
	q.ended.Store(true)
	return q
}

// ofSavedWrite leaves no TRYAGAIN among the answers, since a client would take that for the whole transaction's, and send it again.
func ofSavedWrite(inside []message) []message {
	for i, m := range inside {
		switch {
		case m.question == nil || m.question.answer != nil:
		case m.question.Verb == pubsub.Publish:
			inside[i].question = unheard(m.question.Question)
		default:
			inside[i] = message{refusal: "ERR the transaction is saved, but no host has answered this command"}
		}
	}
	return inside
}

// askers lists the commands that put a question, with those in an ATOLL.EXEC among them.
func askers(parts []queued) (all []*queued) {
	for i := range parts {
		if q := &parts[i]; q.cmd.asks != nil {
			all = append(all, q)
		} else {
			all = append(all, askers(q.cmd.parts)...)
		}
	}
	return all
}

// messagesIn encodes what some commands publish.
func messagesIn(parts []queued) (b []byte) {
	for _, q := range askers(parts) {
		if what, _ := q.cmd.asks(q.args); what.Verb == pubsub.Publish && len(what.Topics) > 0 {
			b = wire.AppendBytes(wire.AppendBytes(append(b, byte(what.Topics[0].Kind)), what.Topics[0].Name), what.Payload)
		}
	}
	return b
}

// startMessages is startQuestion for a transaction that has no keys.
func (c *conn) startMessages(k *call) bool {
	if k.inside == nil && c.mayAsk(k) {
		c.putMessages(k, k.parts(), "", false)
	}
	return k.inside != nil || k.refusal != ""
}

// answerMessages is answerQuestion for such a transaction.
func (c *conn) answerMessages(k *call) bool {
	if !c.startMessages(k) || !k.toldInside() {
		return false
	} else if k.refusal != "" {
		c.refuse(k, k.refusal)
	} else {
		c.inside = k.inside
		k.cmd.run(c, k.args)
	}
	return true
}

func (k *call) toldInside() bool {
	return !slices.ContainsFunc(k.inside, func(m message) bool { return m.question != nil && !m.question.ended.Load() })
}

// takeMessages gives a transaction's commands what has become of their questions.
func (c *conn) takeMessages(tx *transaction) {
	if len(c.inside) > 0 { // else it has none, or is part of one that has done this
		for i, q := range askers(tx.commands) {
			q.question, q.refusal = c.inside[i].question, c.inside[i].refusal
		}
	}
	c.inside = nil
}
