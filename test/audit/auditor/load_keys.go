package auditor

import (
	"fmt"
	"slices"
	"time"
)

// members gives the keys that each MSET of a group sets to one value.
func members(group string) []string { return []string{group + ":a", group + ":m", group + ":z"} }

// writeGroup is its group's only writer, and leaves the group after a write in doubt.
func (w *worker) writeGroup() {
	if !w.connect() {
		return
	}
	if w.owner != w.session || w.rand.IntN(8) == 0 {
		w.own, w.owner = "group:"+w.value(), w.session
	}
	write := &op{Cmd: "mset", Key: w.own, Arg: w.value()}
	w.load.group.Store(&write.Key)
	if w.send(false, write, &op{Cmd: "mget", Key: w.own}); write.maybe() {
		w.owner = 0
	}
}

// readGroup keeps reading a group for a while, so that it sees its writes arrive.
func (w *worker) readGroup() {
	if latest := w.load.group.Load(); latest != nil && (w.own == "" || w.rand.IntN(10) == 0) {
		w.own = *latest
	}
	if w.own != "" && w.connect() {
		w.send(false, &op{Cmd: "mget", Key: w.own})
	}
}

// condition makes conditional writes to a key of its own, with its present version or an older one.
func (w *worker) condition() {
	if !w.connect() {
		return
	}
	key, versions := "cond:"+w.value(), []string{""}
	for range 4 {
		write, read := &op{Cmd: "delif", Key: key, If: versions[len(versions)-1-w.pick(len(versions))]}, get(key)
		if w.rand.IntN(3) > 0 {
			write.Cmd, write.Arg = "setif", w.value()
		}
		if w.send(false, write, read); write.maybe() || !read.served() {
			return
		}
		versions = append(slices.DeleteFunc(versions, func(v string) bool { return v == read.Version }), read.Version)
	}
}

// Each duel's key is written for one second, by every node, so a split gives it a conflict.
const duelsPerSecond = 3

func duelKey(n int) string { return fmt.Sprint("duel:", n) }

// duel makes conflicts, and now and then settles one on a key that is no longer written.
func (w *worker) duel() {
	if !w.connect() {
		return
	}
	now := int(w.mesh.now()/time.Second) * duelsPerSecond
	w.send(false, &op{Cmd: "set", Key: duelKey(now + w.rand.IntN(duelsPerSecond)), Arg: w.value()})
	old := now - 6*duelsPerSecond
	if old <= 0 {
		return
	}
	list := &op{Cmd: "losers", Key: duelKey(w.rand.IntN(old))}
	read := get(list.Key)
	if w.send(false, read, list); len(list.List) == 0 || w.rand.IntN(8) > 0 {
		return
	}
	i := 2 * w.rand.IntN(len(list.List)/2)
	write := &op{Cmd: "dismiss", Key: list.Key, If: list.List[i]}
	if w.rand.IntN(2) == 0 {
		write.Cmd, write.Arg = "restore", list.List[i+1]
		if w.rand.IntN(3) == 0 {
			write.Prev = read.Version
		}
	}
	w.send(false, write, &op{Cmd: "losers", Key: list.Key})
}

// scan asks for one page at a time of some keys that are written once, so faults fall between pages.
func (w *worker) scan() {
	if !w.connect() {
		return
	}
	if w.paging == nil {
		w.paging, w.cursor = &op{Cmd: "scan", Key: fmt.Sprint("once:", 1+w.rand.IntN(30)), Node: w.node, Start: w.mesh.now()}, "0"
	}
	s := w.paging
	r, err := w.conn.do("SCAN", w.cursor, "MATCH", s.Key+"*", "COUNT", "40")
	switch s.End = w.mesh.now(); {
	case err != nil:
		w.close()
		w.paging = nil
		return
	case r.failed:
		if s.take(r); s.Status == stale {
			return // the same cursor may be sent again
		}
	case len(r.list) == 2:
		w.cursor, s.List = r.list[0].text, append(s.List, r.list[1].texts()...)
		if s.Status, s.Error = ok, ""; w.cursor != "0" {
			return
		}
	}
	w.scans, w.paging = append(w.scans, s), nil
}
