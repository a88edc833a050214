package auditor

import (
	"fmt"
	"slices"
)

// Every transaction moves 1 between these counters.
const debited, credited = "ledger:from", "ledger:to"

// Half of them are this script, which does the same.
const transferScript = `local call = redis.call
return {call('SET', KEYS[1], ARGV[1]), call('DECR', KEYS[2]), call('INCR', KEYS[3]), call('GET', KEYS[1]), call('GET', KEYS[2]), call('GET', KEYS[3])}`

// transact sends a transaction that also sets a key of its own, and then an echo that shows whether the replies are in step.
func (w *worker) transact() {
	if !w.connect() {
		return
	}
	o := &op{Session: w.session, Node: w.node, Cmd: "multi", Key: "multi:" + w.value(), Arg: w.value(), Start: w.mesh.now(), Dialed: w.dialed}
	commands := [][]string{{"MULTI"}, {"SET", o.Key, o.Arg}, {"DECR", debited}, {"INCR", credited},
		{"GET", o.Key}, {"GET", debited}, {"GET", credited}, {"EXEC"}, {"ECHO", o.Arg}}
	if len(w.ops)%2 == 0 {
		commands = [][]string{{"EVAL", transferScript, "3", o.Key, debited, credited, o.Arg}, {"ECHO", o.Arg}}
	}
	for _, args := range commands {
		w.conn.queue(args...)
	}
	w.conn.flush()
	for _, args := range commands {
		r, err := w.conn.read()
		if err != nil {
			o.Status, o.Error = lost, err.Error()
			w.close()
			break
		}
		if o.Value = r.text; args[0] == "EXEC" || args[0] == "EVAL" {
			o.take(r)
			o.List = r.texts()
		}
	}
	o.End = w.mesh.now()
	w.ops = append(w.ops, o)
	w.mesh.doubts.note([]*op{o})
}

// transaction checks the one that wrote k, and what was said of its outcome.
func (c *checker) transaction(k *key) {
	ran := c.Final[k.name].Value != ""
	for _, o := range k.ops {
		if o.Cmd == "multi" && o.Status != lost {
			c.expect("transaction", o.Value == o.Arg, "replies out of step:", o)
		}
		switch {
		case o.Cmd == "outcome":
			c.expect("outcome", c.Final == nil || (o.Value != wasSaved || ran) && (o.Value != notSaved || !ran), "a transaction ended otherwise:", o)
		case o.Cmd != "multi", o.Status == lost, o.Status == uncertain:
		case o.Status != ok:
			c.expect("refused", !ran, "a refused transaction ran:", o)
		default:
			total := slices.Concat([]string{""}, o.List)[len(o.List)]
			c.expect("transaction", slices.Equal(o.List, []string{ok, "-" + total, total, o.Arg, "-" + total, total}), "wrong replies:", o)
			c.expect("saved", c.Final == nil || ran, "a saved transaction is missing:", o)
		}
	}
}

// transfers checks that the counters have moved once for each transaction that ran.
func (c *checker) transfers() {
	var ran int64
	for name, e := range c.Final {
		if family(name) == "multi" && e.Value != "" {
			ran++
		}
	}
	from, to := c.Final[debited], c.Final[credited]
	c.expect("transaction", bits(from.Value) == -ran && bits(to.Value) == ran, ran, "transactions ran, and left", from, to)
}

const (
	balanceScript = `return redis.call('MGET', KEYS[1], KEYS[2])`
	casScript     = `if (redis.call('GET', KEYS[1]) or '') == ARGV[1] then return redis.call('SET', KEYS[1], ARGV[2]) end`
	// It passes the limit of a script's work, which must undo its writes.
	runawayScript = `redis.call('SET', KEYS[1], 'ran') redis.call('DECR', KEYS[2]) while true do end`
)

// commands gives what to send for o. The last one's reply is o's answer.
func (o *op) commands() [][]string {
	switch o.Cmd + " " + o.Via {
	case "cas multi":
		return [][]string{{"MULTI"}, {"SET", o.Key, o.Arg}, {"EXEC"}}
	case "cas script":
		return [][]string{{"EVAL", casScript, "1", o.Key, o.Prev, o.Arg}}
	case "balance multi":
		return [][]string{{"MULTI"}, {"GET", debited}, {"GET", credited}, {"EXEC"}}
	case "balance script":
		return [][]string{{"EVAL_RO", balanceScript, "2", debited, credited}}
	case "balance mget":
		return [][]string{{"MGET", debited, credited}}
	case "runaway script":
		return [][]string{{"EVAL", runawayScript, "2", o.Key, debited}}
	}
	return [][]string{o.args()}
}

// guard sets a key if it is unchanged, by WATCH or by a script. Its keys get all the checks of conditions.
func (w *worker) guard() {
	read, via := get(fmt.Sprint("cas:guarded:", w.pick(24))), []string{"multi", "script"}[w.rand.IntN(2)]
	w.connect()
	if w.send(false, read); !read.served() {
		return
	}
	if via == "multi" { // one version before and after it shows which the WATCH saw
		watch, _ := w.ask("peek", "WATCH", read.Key)
		again := get(read.Key)
		if w.send(false, again); watch.Status != ok || !again.served() || again.Version != read.Version {
			w.close()
			return
		}
	}
	w.send(false, &op{Cmd: "cas", Via: via, Key: read.Key, Prev: read.Value, Arg: w.value()}, get(read.Key))
}

// balance reads both counters at once. Now and then it sends a script that never ends.
func (w *worker) balance() {
	o := &op{Cmd: "balance", Key: "ledger", Via: []string{"multi", "script", "mget"}[w.rand.IntN(3)]}
	if w.rand.IntN(100) == 0 {
		o = &op{Cmd: "runaway", Key: "ledger:" + w.value(), Via: "script"}
	}
	if w.connect() {
		w.send(false, o)
	}
}

// balanced checks that no read shows half of a transfer, and that a script which was stopped left nothing.
func (c *checker) balanced(k *key) {
	for _, o := range k.ops {
		if o.Cmd == "runaway" {
			c.expect("transaction", o.Status != ok && c.Final[k.name].Value == "", "a script kept its writes past its limit:", o)
		} else if o.Cmd == "balance" && o.Status == ok {
			c.expect("transaction", len(o.List) == 2 && bits(o.List[0]) == -bits(o.List[1]), "half of a transfer shows in", o)
		}
	}
}
