package auditor

import (
	"slices"
	"strconv"
	"time"
)

// outcomes checks the answers of ATOLL.OUTCOME against each other and against the data.
func (c *checker) outcomes(keys map[string]*key) {
	asks := map[string][]*op{}
	for _, o := range slices.SortedFunc(slices.Values(c.Ops), byStart) {
		if o.Cmd == "outcome" {
			asks[o.ID] = append(asks[o.ID], o)
		}
	}
	for _, w := range c.Ops {
		all := asks[w.ID]
		if !w.write() || len(all) == 0 {
			continue
		}
		said := func(answer string) bool {
			return slices.ContainsFunc(all, func(a *op) bool { return a.Value == answer })
		}
		c.expect("outcome", !said(wasSaved) || !said(notSaved), "both saved and not saved:", w)
		k := keys[w.Key]
		if said(wasSaved) {
			c.fates[w] = wasSaved
		}
		if said(notSaved) {
			c.fates[w] = notSaved
			i := slices.IndexFunc(k.ops, func(o *op) bool { return o.Status == ok && k.shows(o, w) })
			c.expect("outcome", i < 0 && !c.lasts(k, w), "not saved, yet it ran:", w, k.ops[max(i, 0)], c.Final[w.Key])
		}
		// Only these writes cannot be overwritten, or fail a condition.
		if said(wasSaved) && slices.Contains([]string{"once", "count", "intent"}, family(w.Key)) {
			c.expect("outcome", c.Final == nil || c.lasts(k, w), "saved, yet missing at the end:", w)
			for _, a := range all {
				for _, r := range k.ops {
					if a.Value == wasSaved && r.served() && r.Session == a.Session && r.Start >= a.End {
						c.expect("outcome", k.shows(r, w), "saved, yet the session misses it:", a, r)
					}
				}
			}
		}
		// A write sent before a restarted node has heard from a host can stay unknown. So does one that it took for a resend.
		last := all[len(all)-1]
		if (w.Cmd == "take" || w.Cmd == "pop" || w.Cmd == "xreadgroup") && w.ID == "w:resent" && !c.ran(w.Node, w.Start-resendTime, w.End) { // no others are ever alike
			continue
		}
		if p := c.during(last, mergeTime); p != nil && p.To == never && (w.Cmd == "once" || c.ran(w.Node, w.Start-settle, w.End)) {
			c.expect("settles", last.Value == wasSaved || last.Value == notSaved, "still open in a mended mesh:", w, last)
		}
	}
}

// shows says whether o's answer holds what w wrote.
func (k *key) shows(o, w *op) bool {
	switch {
	case o.Cmd == "outcome", w.Cmd == "restore", w.Cmd == "remove":
		return false
	case w.Cmd == "once":
		return o.Value != ""
	case k.counter:
		return bits(o.Value)&bits(w.Arg) != 0
	}
	return w.Arg != "" && (o.Value == w.Arg || o.Prev == w.Arg || slices.Contains(o.List, w.Arg))
}

// lasts says whether the final copy holds what w wrote, as a winner or a loser.
func (c *checker) lasts(k *key, w *op) bool {
	e := c.Final[w.Key]
	if w.Cmd == "mset" {
		e = c.Final[members(w.Key)[0]]
	}
	end := &op{Value: e.Value, List: slices.Clone(e.Trios)}
	for _, l := range e.History {
		end.List = append(end.List, l.Value)
	}
	return k.shows(end, w)
}

// throughout says whether holds is true of every phase between two times, and of those next to a gap there.
func (c *checker) throughout(from, to time.Duration, holds func(*phase) bool) bool {
	return running(c.spans(holds), &op{Start: max(from, 0), End: to})
}

func (c *checker) ran(n int, from, to time.Duration) bool {
	return c.throughout(from, to, func(p *phase) bool { return !p.Off[n] })
}

// intent checks that a command under ATOLL.ONCE ran no more often than docs/retries.md allows, and ends as counted once.
func (c *checker) intent(k *key) {
	var live []*op
	most, least := 0, 0
	for _, o := range k.ops {
		if o.live() {
			live = append(live, o)
		}
		if o.saved() {
			least = 1
		}
	}
	slices.SortFunc(live, byStart)
	for i, retry := range live {
		if i == 0 || slices.ContainsFunc(live[:i], func(first *op) bool { return !c.covered(first, retry) }) {
			most++
		}
	}
	if c.Final != nil {
		runs, _ := strconv.Atoi(c.Final[k.name].Value)
		c.expect("saved", runs >= least, "the end lacks", live)
		if len(live) != 1 || runs > 1 {
			c.expect("retry", runs <= 1, "counts", runs, "times after the last merge:", k.ops)
		}
	}
	for _, o := range live {
		if o.saved() && most == 1 && len(live) > 1 {
			c.expect("retry", o.Value == "1", "not the first answer:", k.ops)
		}
	}
}

// covered says whether the retry is promised not to run beside the first attempt.
func (c *checker) covered(first, retry *op) bool {
	// An attempt that was left in doubt can start to run for as long as its node holds it.
	from, to := first.Start-mergeTime, max(retry.End, first.End)
	if retry.Status == lost || first.Status == lost {
		to += answerTime
	}
	with := func(n int, from time.Duration) bool {
		return c.throughout(from, to, func(p *phase) bool { return !p.Off[n] && p.Side[n] == p.Side[retry.Node] })
	}
	if first.Status == uncertain && c.ran(first.Node, first.Start, to) &&
		(first.Node == retry.Node || retry.Start > first.End+settle && with(first.Node, retry.Start-mergeTime)) {
		return true
	}
	if slices.ContainsFunc(c.holders(first), func(h int) bool { return with(h, from) }) {
		return true
	}
	// With no split and one node lost at most, the host or the standby has stayed, whichever they were.
	down := 0
	for n := range c.Nodes {
		if !c.ran(n, from, to) {
			down++
		}
	}
	return down <= 1 && c.throughout(from, to, func(p *phase) bool { return slices.Max(p.Side) == 0 })
}
