package auditor

import "slices"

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
