package auditor

import (
	"fmt"
	"slices"
)

func (o *op) queueArgs() []string {
	switch o.Cmd {
	case "push":
		return []string{"RPUSH", o.Key, o.Arg}
	case "pop":
		return []string{"LPOP", o.Key}
	}
	return []string{"LRANGE", o.Key, "0", "-1"}
}

// useQueue shares lists with all nodes, which come and go as the other collections do. It pushes a little more often than it pops.
func (w *worker) useQueue() {
	if !w.connect() {
		return
	}
	key := fmt.Sprint("queue:", int(w.mesh.now()/collectionEvery)+w.rand.IntN(4))
	write := &op{Cmd: "push", Key: key, Arg: w.value()}
	if w.rand.IntN(100) < 45 {
		write = &op{Cmd: "pop", Key: key}
	}
	w.send(false, write, &op{Cmd: "items", Key: key})
}

// queue checks that no push is lost, that a pop holds, that no host gives an item twice, and that all agree on one order.
func (c *checker) queue(k *key) {
	pushes, pops := map[string]*op{}, map[string][]*op{}
	var unanswered []*op // pops, each of which may have taken any one item
	for _, o := range k.ops {
		switch {
		case o.Cmd == "push" && o.live():
			pushes[o.Arg] = o
		case o.Cmd == "pop" && o.saved():
			for _, other := range pops[o.Value] {
				c.expect("members", (o.Epoch == "" || o.Epoch != other.Epoch) && !c.mustSee(o, other) && !c.mustSee(other, o), "popped twice in one island:", other, o)
			}
			pops[o.Value] = append(pops[o.Value], o)
		case o.Cmd == "pop" && o.maybe():
			unanswered = append(unanswered, o)
		}
	}
	for item, all := range pops {
		c.expect("refused", pushes[item] != nil, "no write explains", all[0])
	}
	precedes := map[[2]string]*op{}
	for _, r := range c.withFinal(k, "items") {
		c.itemsInOrder(r, pushes, precedes)
		var missed []*op
		for item, push := range pushes {
			if slices.Contains(r.List, item) {
				for _, pop := range pops[item] {
					c.expect("members", !c.mustSee(r, pop), r, "still has", item, "after", pop)
				}
			} else if c.mustSee(r, push) && countBefore(pops[item], r) == 0 {
				missed = append(missed, push)
			}
		}
		c.expect("members", len(missed) <= countBefore(unanswered, r), r, "misses", missed)
	}
}

// countBefore counts the writes that were sent before a read had ended.
func countBefore(writes []*op, r *op) (count int) {
	for _, w := range writes {
		if w.Start < r.End {
			count++
		}
	}
	return count
}

// itemsInOrder compares a read with the earlier ones, and with the order in which each session has pushed.
func (c *checker) itemsInOrder(r *op, pushes map[string]*op, precedes map[[2]string]*op) {
	last := map[int]*op{} // by session
	for i, item := range r.List {
		push := pushes[item]
		c.expect("refused", push != nil, "no write explains", item, r)
		c.expect("members", !slices.Contains(r.List[:i], item), "one push shows twice:", item, r)
		if push != nil && push.saved() {
			c.expect("members", last[push.Session] == nil || last[push.Session].place < push.place, r, "has a session's pushes out of order:", push)
			last[push.Session] = push
		}
		if i > 0 {
			other := precedes[[2]string{item, r.List[i-1]}]
			c.expect("members", other == nil, "two orders of", item, "and", r.List[i-1], r, other)
			precedes[[2]string{r.List[i-1], item}] = r
		}
	}
}
