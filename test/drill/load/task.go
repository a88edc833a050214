package load

import (
	"fmt"
	"math"
	"time"

	"atoll/test/drill/check"
)

// task is a job that is under way. Its Fate is that of its latest attempt.
type task struct {
	Job
	key     uint32
	kind    check.Kind
	roamer  *roamer // who has it, if not the node's own clients
	retryAt time.Duration
	surge   bool
}

func (w *worker) newTask(due time.Duration, node int, shares chooser) task {
	w.open++
	t := task{key: w.g.Keys.draw(w.schedule, shares, w.g.Nodes[node].Site)}
	if w.schedule.Float64() < w.g.Roaming {
		if t.roamer = w.idleRoamer(node); t.roamer != nil {
			node = t.roamer.node
		}
	}
	t.Job = Job{Due: due, Node: uint16(node), LastNode: uint16(node)}
	return t
}

func (w *worker) read(c *conn, t *task) {
	if c == nil || c.waiting() >= maxPending {
		w.finishRead(t, Cut)
		return
	}
	if r := t.roamer; r == nil {
		w.nodes[c.node].readsOpen++
	} else if r.onTrial() {
		t.key = r.lastKey // the key most likely to go backwards
	}
	w.sendGet(c, t, forRead)
}

func (w *worker) sendGet(c *conn, t *task, why purpose) {
	c.out = w.g.Keys.appendCommand(c.out, 2, "GET", t.key)
	w.push(c, command{why, check.Op{Kind: check.Get, Key: t.key}, *t})
}

// attempt tries a write, from the beginning.
func (w *worker) attempt(t *task) {
	var c *conn
	if t.roamer != nil {
		c, t.LastNode = t.roamer.conn, uint16(t.roamer.node)
	} else if t.surge {
		c = w.surgerFor(int(t.Node))
	} else {
		c = w.writerFor(int(t.Node))
	}
	if c == nil || c.waiting() >= maxPending {
		w.finishWrite(t, Cut)
		return
	}
	if t.kind == check.SetIf {
		w.sendGet(c, t, forCompare)
	} else {
		w.sendWrite(c, t, reply{})
	}
}

// sendWrite sends a write's command. old is what a compare-and-set has read.
func (w *worker) sendWrite(c *conn, t *task, old reply) {
	keys := w.g.Keys
	op := check.Op{Kind: t.kind, Key: t.key, Due: t.Due}
	switch t.kind {
	case check.Del:
		c.out = keys.appendCommand(c.out, 2, "DEL", t.key)
	case check.Incr:
		op.Arg = check.Delta(uint64(w.newValue()))
		c.out = appendNumber(keys.appendCommand(c.out, 3, "INCRBY", t.key), int64(op.Arg))
	case check.Set:
		op.Value = w.newValue()
		c.out = keys.appendValue(keys.appendCommand(c.out, 3, "SET", t.key), t.key, op.Value)
	case check.SetIf:
		op.Value, op.Arg = w.newValue(), keys.parseValue(t.key, old)
		if old.kind == kindNil {
			c.out = appendArg(keys.appendValue(keys.appendCommand(c.out, 4, "SET", t.key), t.key, op.Value), "NX")
		} else {
			c.out = appendArg(keys.appendValue(keys.appendCommand(c.out, 5, "SET", t.key), t.key, op.Value), "IFEQ")
			c.out = appendArg(c.out, old.text)
		}
	}
	w.push(c, command{forWrite, op, *t})
	if n := &w.nodes[c.node]; t.roamer == nil && w.now >= n.receiptAt {
		n.receiptAt = w.now + receiptPause
		c.out = appendWords(c.out, "ATOLL.RECEIPT")
		w.push(c, command{purpose: forReceipt})
	}
}

// answered handles a command's reply.
func (w *worker) answered(c *conn, cmd *command, r reply) {
	switch cmd.purpose {
	case forReceipt:
		if r.kind == kindArray { // anything else: the session has saved no write yet
			c.session.AddReceipt(string(r.field("epoch").text), string(r.field("host").text), string(r.field("standby").text))
		}
	case forName:
	case forToken:
		w.move(c, r)
	case forAuth:
		if r.kind == kindError {
			w.fatal = fmt.Errorf("%s: %w", w.g.Nodes[c.node].ID, replyError("AUTH", r))
		}
	case forAdopt:
		if r.kind == kindError {
			w.oddity(c.node, "ATOLL.SESSION with a token", r)
			w.abandon(c)
		}
	default:
		cmd.op.Outcome = w.interpret(&cmd.op, r)
		if r.refused() && cmd.op.Kind != check.Set {
			cmd.task.NeedsKeeper = true
		}
		w.record(c, cmd)
		if c.roamer != nil {
			w.roamerHeard(c.roamer, cmd.op)
		}
		w.proceed(c, cmd, r)
	}
}

// interpret says what a reply means, and notes the value in it.
func (w *worker) interpret(op *check.Op, r reply) check.Outcome {
	isSet := op.Kind == check.Set || op.Kind == check.SetIf
	switch {
	case r.refused():
		return check.Refused
	case op.Kind == check.Get && (r.kind == kindBulk || r.kind == kindNil):
		op.Value = w.g.Keys.parseValue(op.Key, r)
		return check.OK
	case op.Kind == check.Incr && r.kind == kindNumber:
		op.Value = check.Value(r.number)
		return check.OK
	case isSet && r.kind == kindStatus, op.Kind == check.Del && r.kind == kindNumber && r.number == 1:
		return check.OK
	case op.Kind == check.SetIf && r.kind == kindNil, op.Kind == check.Del && r.kind == kindNumber && r.number == 0:
		return check.Skipped
	case op.Kind == check.Get || !r.isError("UNCERTAIN"):
		w.oddity(int(op.Node), "a command on "+w.g.Keys.Name(op.Key), r)
	}
	return check.Uncertain
}

// unanswered handles a command whose connection has gone.
func (w *worker) unanswered(c *conn, cmd *command) {
	if cmd.purpose > forWrite {
		return
	}
	if cmd.op.Outcome = check.Uncertain; !c.sent {
		cmd.op.Outcome = check.Refused
	}
	w.record(c, cmd)
	switch t := &cmd.task; {
	case cmd.purpose == forRead:
		w.finishRead(t, Cut)
	case cmd.purpose == forWrite && c.sent:
		w.retry(t, Uncertain)
	default:
		w.retry(t, Cut)
	}
}

func (w *worker) record(c *conn, cmd *command) {
	if c.session.Len() == 0 {
		w.log.Sessions = append(w.log.Sessions, c.session)
	}
	cmd.op.End = w.now
	c.session.Add(cmd.op)
	if cmd.purpose == forRead && cmd.task.roamer == nil {
		w.nodes[c.node].readsOpen--
	}
}

// proceed takes a job's next step, after an answer.
func (w *worker) proceed(c *conn, cmd *command, r reply) {
	t, n := &cmd.task, &w.nodes[c.node]
	answered := cmd.op.Outcome == check.OK || cmd.op.Outcome == check.Skipped
	if answered && !c.worked {
		c.worked, n.dropped = true, false
		w.log.Returns = append(w.log.Returns, Incident{At: w.now, Node: c.node})
	}
	switch {
	case cmd.purpose == forRead && answered:
		w.finishRead(t, Done)
	case cmd.purpose == forRead:
		w.finishRead(t, Refused)
	case cmd.purpose == forCompare && answered:
		w.sendWrite(c, t, r)
	case cmd.purpose == forCompare, cmd.op.Outcome == check.Refused:
		w.retry(t, Refused)
	case !answered:
		w.retry(t, Uncertain)
	default:
		if t.roamer == nil && !t.surge && w.chance.IntN(4) == 0 {
			n.lastWriter, n.lastWritten = c, t.key
		}
		w.finishWrite(t, Done)
	}
}

// retry schedules a write's next attempt, after one that ended as fate says.
func (w *worker) retry(t *task, fate Fate) {
	if fate == Refused && t.Refusals < math.MaxUint8 {
		t.Refusals++
	}
	if fate == Uncertain && t.Doubts < math.MaxUint8 {
		t.Doubts++
	}
	age := w.now - t.Due
	if age >= w.g.GiveUp || t.surge || fate == Uncertain && t.kind == check.Incr { // a second try could count twice
		w.finishWrite(t, fate)
		return
	}
	t.Fate, t.retryAt = fate, w.now+RetryPause(age)
	w.retries = append(w.retries, *t)
}

// RetryPause comes before the next attempt at a write of some age. It adds at most 5% to a long wait, and spares a node that refuses at once.
func RetryPause(age time.Duration) time.Duration {
	return min(max(age/20, 5*time.Millisecond), 100*time.Millisecond)
}

func (w *worker) sendRetries() {
	later := w.retries[:0]
	for _, t := range w.retries { // attempt only queues bytes, so it adds no retry
		if t.retryAt <= w.now {
			w.attempt(&t)
		} else {
			later = append(later, t)
		}
	}
	w.retries = later
}

func (w *worker) finishRead(t *task, fate Fate) {
	w.finish(t, fate)
	if fate == Done {
		w.served.Add(1)
	}
	if wait := t.End - t.Due; fate == Done && wait <= promptRead {
		w.log.PromptReads[w.g.Nodes[t.Node].Site].Add(wait)
		if w.g.caches[t.Node].Load() {
			w.log.CacheReads.Add(wait)
		} else {
			w.log.KeeperReads.Add(wait)
		}
	} else {
		w.log.OtherReads.Add(t.Job)
	}
}

func (w *worker) finishWrite(t *task, fate Fate) {
	w.finish(t, fate)
	if fate == Done {
		w.saved.Add(1)
	}
	if t.surge {
		w.log.Surge.Add(t.Job)
	} else {
		w.log.Writes.Add(t.Job)
	}
}

func (w *worker) finish(t *task, fate Fate) {
	w.open--
	t.End, t.Fate = w.now, fate
	if fate != Done {
		w.failed.Add(1)
	}
	if t.roamer != nil {
		w.release(t.roamer)
	}
}

func (w *worker) oddity(node int, what string, r reply) {
	if w.log.OddityCount++; len(w.log.Oddities) < 5 {
		w.log.Oddities = append(w.log.Oddities, Incident{At: w.now, Node: node, Detail: fmt.Sprintf("%s: got %s", what, r)})
	}
}
