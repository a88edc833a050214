package auditor

import "time"

const channel = "alerts"

// publish sends a few messages in one pipeline.
func (w *worker) publish() {
	if w.connect() {
		w.send(false, &op{Cmd: "publish", Key: channel, Arg: w.value()}, &op{Cmd: "publish", Key: channel, Arg: w.value()})
	}
}

// hear subscribes by name on most nodes, and by pattern on the rest.
func (l *listeners) hear(c *conn, s *stream) {
	command := []string{"SUBSCRIBE", channel}
	if s.Node%3 == 0 {
		command = []string{"PSUBSCRIBE", channel + "*"}
	}
	pushes(c, s, func(f []string) {
		it := item{At: l.mesh.now(), Kind: "message", Value: f[2]}
		switch f[0] {
		case "pmessage":
			it.Value = f[3]
		case "subscribe", "psubscribe":
			it.Kind, it.Value = "synced", ""
		}
		s.Items = append(s.Items, it)
	}, command...)
}

// messages checks that each subscriber gets its own island's messages at most once and in each publisher's order, and all of them at rest.
func (c *checker) messages(k *key) {
	sent := map[string]*op{}
	for _, o := range k.ops {
		if o.Status != tryAgain {
			sent[o.Arg] = o
		}
	}
	for _, s := range c.Subscribers {
		if c.ran(s.Node, s.Start, s.End) && !c.Blind {
			c.expect("publish", s.Ending == "", s, "ended with", s.Ending)
		}
		synced, heard, last := never, map[*op]bool{}, map[int]*op{}
		for _, it := range s.Items {
			if it.Kind == "synced" {
				synced = it.At
				continue
			}
			o := sent[it.Value]
			if c.expect("publish", o != nil, s, "gave what was refused or never sent:", it); o == nil {
				continue
			}
			before := last[o.Session]
			c.expect("publish", before == nil || before.place < o.place, s, "gave", o, "after", before)
			p := c.during(&op{Start: o.Start, End: it.At}, 0)
			c.expect("publish", p == nil || p.Side[o.Node] == p.Side[s.Node], s, "heard across a split:", o)
			heard[o], last[o.Session] = true, o
		}
		for _, o := range sent {
			by := o.End + 2*time.Second
			if p := c.during(&op{Start: o.Start, End: by}, mergeTime); p != nil && p.whole() && !p.Strained && o.Status == ok && o.Start-freshness > synced && by < s.End {
				c.expect("publish", heard[o] || c.metElection(o), s, "missed, with no fault,", o)
			}
		}
	}
}

// metElection says whether o's node changed its host within a poll of o. The best host returns with no fault, and that may lose messages.
func (c *checker) metElection(o *op) bool {
	hosts := map[string]bool{}
	for _, s := range c.Statuses[o.Node] {
		if s.End >= o.Start-pollEvery && s.Start <= o.End+pollEvery {
			hosts[s.Host] = true
		}
	}
	return len(hosts) > 1
}
