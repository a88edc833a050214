package auditor

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
)

// A log is a Redis stream; "stream" here means a watch or subscription. Every node adds to both logs.
var logs = []string{"log:0", "log:1"}

const (
	logPage  = 300
	logGroup = "crew"
)

// detour finds the ID in a refusal that lets a reader go on after a cut merge.
var detour = regexp.MustCompile(`follow some that are across a split.* go on from (\S+)`)

func (o *op) logArgs() []string {
	count := strconv.FormatInt(o.Units, 10)
	switch o.Cmd {
	case "xadd":
		return []string{"XADD", o.Key, "*", "value", o.Arg}
	case "xread":
		return []string{"XREAD", "COUNT", count, "BLOCK", "50", "STREAMS", o.Key, o.If}
	case "xgroup":
		return []string{"XGROUP", "CREATE", o.Key, logGroup, "0", "MKSTREAM"}
	case "xreadgroup":
		return []string{"XREADGROUP", "GROUP", logGroup, strconv.Itoa(o.Node), "COUNT", count, "STREAMS", o.Key, o.If}
	case "xack":
		return append([]string{"XACK", o.Key, logGroup}, o.IDs...)
	}
	return []string{"XRANGE", o.Key, "-", "+"}
}

func (o *op) takeLog(r reply) {
	if o.Value = r.text; o.Cmd != "xrange" && len(r.list) > 0 {
		r = r.at(0).at(1)
	}
	for _, e := range r.list {
		o.IDs, o.List = append(o.IDs, e.at(0).text), append(o.List, e.at(1).field("value"))
	}
}

func compareIDs(a, b string) int {
	return slices.CompareFunc(strings.Split(a, "-"), strings.Split(b, "-"), func(a, b string) int {
		return cmp.Or(len(a)-len(b), strings.Compare(a, b))
	})
}

func (w *worker) addEntry() {
	if w.connect() {
		w.send(false, &op{Cmd: "xadd", Key: logs[w.rand.IntN(len(logs))], Arg: w.value()})
	}
}

// follow reads on from the last ID that it got, and says whether it has reached the end.
func (w *worker) follow() (done bool) {
	if w.own == "" {
		w.own, w.cursor = logs[w.node%len(logs)], "0"
	}
	if !w.connect() {
		return false
	}
	read := &op{Cmd: "xread", Key: w.own, If: w.cursor, Units: []int64{1, 7, logPage}[w.rand.IntN(3)]}
	if w.send(false, read); len(read.IDs) > 0 {
		w.cursor = read.IDs[len(read.IDs)-1]
	} else if way := detour.FindStringSubmatch(read.Error); way != nil && way[1] != "0" && w.node/len(logs)%2 == 0 { // the others wait
		w.cursor = way[1]
	}
	read.Reader = w.number
	return read.Status == ok && len(read.IDs) == 0
}

// followAnywhere takes only its last ID from node to node.
func (w *worker) followAnywhere() (done bool) {
	if w.conn == nil || w.rand.IntN(20) == 0 {
		w.close()
		w.node = w.rand.IntN(len(w.mesh.nodes))
	}
	return w.follow()
}

// consume takes its group's new entries or its own pending ones, and acknowledges them. It is done when there are neither.
func (w *worker) consume() (done bool) {
	key := logs[w.node%len(logs)]
	for _, from := range []string{">", "0"} {
		if !w.connect() {
			return false
		}
		read := &op{Cmd: "xreadgroup", Key: key, If: from, Units: logPage}
		switch w.send(false, read); {
		case read.Status == unmet:
			w.send(false, &op{Cmd: "xgroup", Key: key})
		case len(read.IDs) > 0:
			w.send(false, &op{Cmd: "xack", Key: key, IDs: read.IDs})
		case read.Status == ok:
			continue
		}
		return false
	}
	return true
}

// log checks the final copy, and then each reader and the group against it.
func (c *checker) log(k *key) {
	adds, readers := map[string]*op{}, map[int][]*op{}
	for _, o := range k.ops {
		if o.Cmd == "xadd" && o.live() {
			adds[o.Arg] = o
		} else if o.Cmd == "xread" && (o.Status == ok || o.Status == unmet) {
			readers[o.Reader] = append(readers[o.Reader], o)
		}
	}
	if c.Final == nil {
		return
	}
	end, ids := c.Final[k.name], map[string]string{}
	for i, value := range end.Trios {
		c.expect("refused", adds[value] != nil, "no write explains", value, "in", k.name)
		c.expect("log", ids[value] == "" && (i == 0 || compareIDs(end.IDs[i-1], end.IDs[i]) < 0), k.name, "has", value, "twice or out of order")
		ids[value] = end.IDs[i]
	}
	for _, w := range adds {
		c.expect("log", !w.saved() || ids[w.Arg] == w.Value, "the end lacks", w)
	}
	for _, reads := range readers {
		c.follower(reads, adds, ids)
	}
	c.consumers(k, ids)
}

// follower checks that a reader gets each entry in time, once, and in its epoch's and its writer's order. Only a detour excuses it from that order.
// ids has the final entries' IDs.
func (c *checker) follower(reads []*op, adds map[string]*op, ids map[string]string) {
	got := map[string]int{}                                 // the read of each value
	ofEpoch, ofWriter := map[string]string{}, map[int]*op{} // the last
	var source *op                                          // the read that gave the last ID
	var answered []*op
	offered, wentAhead := "", false
	for _, r := range reads {
		if way := detour.FindStringSubmatch(r.Error); way != nil && way[1] != "0" {
			c.expect("follow", c.mayBeCut(r), r, "is offered a detour, though no merge was cut")
			c.expect("follow", r.If != way[1], r, "is sent round in a circle")
			offered = way[1]
			continue
		} else if r.Status == unmet {
			c.expect("follow", c.mayNotKnow(r, source), r, "does not know the ID of", source)
			continue
		}
		wentAhead = wentAhead || r.If == offered
		last := r.If
		for j, value := range r.List {
			_, again := got[value]
			c.expect("follow", ids[value] != "" && !again && compareIDs(r.IDs[j], last) > 0, value, "is lost, repeated or under a lower ID in", r, "after", source)
			got[value], last = len(answered), r.IDs[j]
			if w := adds[value]; w != nil && w.Epoch != "" && !wentAhead {
				c.expect("follow", ofWriter[w.Session] == nil || ofWriter[w.Session].Start < w.Start, w, "comes after", ofWriter[w.Session], "in", r)
				c.expect("follow", compareIDs(w.Value, ofEpoch[w.Epoch]) > 0, w, "comes after", ofEpoch[w.Epoch], "in", r)
				ofEpoch[w.Epoch], ofWriter[w.Session] = w.Value, w
			}
		}
		if answered = append(answered, r); len(r.IDs) > 0 {
			source = r
		}
	}
	if reads = answered; len(reads) == 0 {
		return
	}
	for value := range ids {
		i, found := got[value]
		if last := reads[len(reads)-1]; c.drained(last) {
			c.expect("follow", found, "never got", value, ids[value], "by", last)
		}
		i-- // to the last read before it that was not full
		for i >= 0 && len(reads[i].IDs) == int(reads[i].Units) {
			i--
		}
		if w := adds[value]; i >= 0 && w != nil && w.saved() && !c.parts(reads[i].Start, reads[i].End, findTime) {
			c.timely("follow", reads[i].Node, reads[i].Start-mergeTime, reads[i].End, !c.owes(reads[i], w), reads[i], "misses", w)
		}
	}
}

// mayBeCut says whether a read's island can lack records that a merge was bringing. The mesh has then not been whole
// since a fault that came in a merge, or since one that followed a split.
func (c *checker) mayBeCut(r *op) bool {
	if c.Blind {
		return true
	}
	last := slices.IndexFunc(c.Phases, func(p phase) bool { return p.To > r.Start-findTime })
	for last >= 0 && last+1 < len(c.Phases) && c.Phases[last].whole() && c.Phases[last+1].From < r.End {
		last++
	}
	for i := last; i > 0 && !c.Phases[i].whole(); i-- {
		if before := c.Phases[i].From - time.Millisecond; c.unmerged(before, before) || before < c.rested[c.Phases[i-1].From] && c.parts(0, before, 0) {
			return true
		}
	}
	return false
}

// drained says whether a client had the chance to read to the end. The audit's own runs always give it that.
func (c *checker) drained(last *op) bool { return !c.Blind || last.Start > c.Stopped+c.Agreed }

// mayNotKnow says whether r's node can know nothing of the ID that an earlier read gave: that takes a split
// since, and a node other than the keeper that gave it.
func (c *checker) mayNotKnow(r, source *op) bool {
	if source == nil || c.Blind {
		return source != nil
	}
	sameKeeper := r.Node == source.Node && running(c.tenures[r.Node], &op{Start: source.Start, End: r.End})
	return !sameKeeper && c.unmerged(source.Start, r.End)
}

// unmerged says whether two islands can have been at work between two times, or have been merging.
func (c *checker) unmerged(from, to time.Duration) bool {
	for _, p := range slices.Backward(c.Phases) { // strain holds a merge up
		if p.Strained && p.From < from && p.To > from-mergeTime {
			from = p.From
		}
	}
	return c.Blind || c.parts(from, to, mergeTime)
}

// consumers checks that the group delivers each entry under its own ID, and as new or after its acknowledgement only across a split.
func (c *checker) consumers(k *key, ids map[string]string) {
	delivered, acknowledged := map[string]*op{}, map[string]*op{}
	last := map[int]*op{} // by consumer
	for _, o := range slices.SortedFunc(slices.Values(k.ops), byStart) {
		if o.Cmd == "xreadgroup" && o.live() {
			last[o.Node] = o
		}
		for i, id := range o.IDs {
			if o.Cmd == "xack" && o.saved() && acknowledged[id] == nil {
				acknowledged[id] = o
			}
			if o.Cmd != "xreadgroup" {
				continue
			}
			c.expect("group", ids[o.List[i]] == id, o.List[i], "is not under its own ID in", o)
			if first := delivered[id]; first != nil && o.If == ">" {
				c.expect("group", c.unmerged(first.Start, first.End) || c.unmerged(o.Start, o.End), id, "was new twice:", first, o)
			}
			if ack := acknowledged[id]; ack != nil && ack.End < o.Start && ack.Value == fmt.Sprint(len(ack.IDs)) {
				c.expect("group", c.unmerged(o.Start, o.End), id, "came again after", ack, "in", o)
			}
			delivered[id] = o
		}
	}
	for _, o := range last {
		if !c.drained(o) {
			return
		}
	}
	for value, id := range ids {
		c.expect("group", delivered[id] != nil, "the group never got", value, id, "of", k.name)
	}
}
