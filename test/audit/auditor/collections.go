package auditor

import (
	"fmt"
	"slices"
	"strings"
	"time"
)

// A new hash, set and sorted set begin this often, and the last four of each are in use.
const collectionEvery = 3 * time.Second

var collectionCommands = map[string]map[string]string{
	"hash": {"add": "HSET", "remove": "HDEL", "members": "HKEYS"},
	"set":  {"add": "SADD", "remove": "SREM", "members": "SMEMBERS"},
	"zset": {"add": "ZADD", "remove": "ZREM", "members": "ZRANGE"},
}

func (o *op) collectionArgs() []string {
	command := collectionCommands[family(o.Key)][o.Cmd]
	args := []string{command, o.Key}
	switch {
	case command == "ZRANGE":
		return append(args, "0", "-1")
	case o.Cmd == "members":
		return args
	}
	for _, member := range members(o.Arg) {
		switch command {
		case "HSET":
			args = append(args, member, o.Arg)
		case "ZADD":
			args = append(args, "1", member)
		default:
			args = append(args, member)
		}
	}
	return args
}

// trios gives the name of each trio that is whole, and the members of any that is not.
func trios(all []string) (names []string) {
	slices.Sort(all)
	for len(all) > 0 {
		name, count := all[0], 1
		if whole := members(family(name)); slices.Equal(all[:min(len(whole), len(all))], whole) {
			name, count = family(name), len(whole)
		}
		names, all = append(names, name), all[count:]
	}
	return names
}

// collect shares collections with all nodes. It adds three new members at once, removes a trio that it has read, or deletes the key.
func (w *worker) collect() {
	if !w.connect() {
		return
	}
	key := fmt.Sprint([]string{"hash:", "set:", "zset:"}[w.rand.IntN(3)], int(w.mesh.now()/collectionEvery)+w.rand.IntN(4))
	read, write := &op{Cmd: "members", Key: key}, &op{Cmd: "add", Key: key, Arg: w.value()}
	w.send(false, read)
	if draw := w.rand.IntN(200); len(read.List) > 0 && draw == 0 {
		write = &op{Cmd: "del", Key: key, List: read.List}
	} else if len(read.List) > 0 && draw < 70 {
		write.Cmd, write.Arg = "remove", read.List[w.rand.IntN(len(read.List))]
	}
	w.send(false, write, &op{Cmd: "members", Key: key})
}

// collection checks that each trio shows whole, from when its add is owed until something can have removed it, and not once its removal is owed.
func (c *checker) collection(k *key) {
	reads := c.withFinal(k, "members")
	adds := map[string]*op{}
	for _, o := range k.ops {
		if o.Cmd == "add" && o.live() {
			adds[o.Arg] = o
		}
	}
	for _, r := range reads {
		for _, name := range r.List {
			c.expect("members", !strings.Contains(name, ":"), "half of a command:", name, r)
			c.expect("refused", adds[family(name)] != nil, "no write explains", name, r)
		}
	}
	for _, add := range adds {
		c.trio(k, add, reads)
	}
}

func (c *checker) trio(k *key, add *op, reads []*op) {
	var removals []*op
	goneFrom := never // when something can first have removed it
	beaten := true    // only a DEL that had not seen it can have
	for _, o := range k.ops {
		seen := o.Cmd == "remove" && o.Arg == add.Arg || o.Cmd == "del" && slices.Contains(o.List, add.Arg)
		mayFollow := seen || o.Cmd == "del" && (o.maybe() || o.End > add.Start)
		if o.live() && (mayFollow || o.Cmd == "del" && k.beatsUnseen(o, add) && !c.mustSee(add, o)) {
			goneFrom, beaten = min(goneFrom, o.Start), beaten && !mayFollow
		}
		if seen && o.saved() {
			removals = append(removals, o)
		}
	}
	shown := map[int]bool{} // by session
	for _, r := range reads {
		if slices.Contains(r.List, add.Arg) {
			shown[r.Session] = true
			for _, o := range removals {
				c.expect("members", !c.mustSee(r, o), r, "still has", add.Arg, "after", o)
			}
		} else if r.End > add.Start && r.End <= goneFrom {
			c.expect("members", !shown[r.Session] && !c.mustSee(r, add), r, "misses", add)
		} else if r.End == never && beaten && add.saved() {
			c.expect("history", c.lasts(k, add), "lost to an earlier DEL, and is no conflict:", add)
		}
	}
}

// beatsUnseen says whether a DEL may beat an add that it has not seen. That of a hash may. That of a set must
// follow an uncertain add on its node, and beats only the adds that are as early as that one.
func (k *key) beatsUnseen(del, add *op) bool {
	const lead = 1800 * time.Millisecond // the guarantees let an uncertain write count as this much later
	return family(k.name) == "hash" || slices.ContainsFunc(k.ops, func(o *op) bool {
		return o.Cmd == "add" && o.maybe() && o.Node == del.Node && o.Start < del.Start && add.Start <= o.End+lead
	})
}

// fieldOf splits the name of a counter that is a field of a hash.
func fieldOf(name string) (key, field string, is bool) {
	return strings.Cut(name, "#")
}
