package main

import (
	"slices"
	"strings"
)

// transact sends what stock clients send for a transaction, and then an echo that shows whether the replies are in step.
func (w *worker) transact() {
	if !w.connect() {
		return
	}
	o := &op{Session: w.session, Node: w.node, Cmd: "multi", Key: "multi:" + w.value(), Arg: w.value(), Start: w.mesh.now(), Dialed: w.dialed, Status: ok}
	commands := [][]string{{"MULTI"}, {"SET", o.Key, o.Arg}, {"GET", o.Key}, {"EXEC"}, {"ECHO", o.Arg}}
	for _, args := range commands {
		w.conn.queue(args...)
	}
	w.conn.flush()
	for range commands {
		r, err := w.conn.read()
		if err != nil {
			o.Status, o.Error = lost, err.Error()
			w.close()
			break
		}
		if r.failed {
			r.text, _, _ = strings.Cut("-"+r.text, " ")
		}
		o.List = append(o.List, r.text)
	}
	o.End = w.mesh.now()
	w.ops = append(w.ops, o)
}

// transaction checks that a transaction is refused from inside, and that its write never runs.
func (c *checker) transaction(k *key) {
	for _, o := range k.ops {
		if o.Status == ok {
			c.expect("refused", slices.Equal(o.List, []string{ok, "-ERR", "-ERR", "-EXECABORT", o.Arg}), "a transaction was not refused in step:", o)
		}
	}
	c.expect("refused", c.Final[k.name].Value == "", "a transaction's write ran:", k.name, c.Final[k.name])
}
