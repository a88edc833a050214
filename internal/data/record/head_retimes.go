package record

import (
	"slices"

	"atoll/internal/data/frontier"
	"atoll/internal/data/wire"
)

// Another island that has added to a life brings its own copy, which lacks the changes of deadline that it has not seen.
// So a removal keeps those of the lives that its head has forgotten, until it is dropped itself.

// retimes are the timers of l that another copy may lack.
func (l *headLife) retimes() timers {
	if !slices.ContainsFunc(l.timers, func(t timer) bool { return t.changes > 0 }) {
		return nil
	}
	return l.timers
}

// recallRetimes gives each life those that a removal has kept for it.
func (f *facts) recallRetimes() {
	if !anyOf(f.removals, func(r *removal) bool { return len(r.retimes) > 0 }) {
		return
	}
	lives := map[frontier.Dot]*headLife{} // the heads of many islands have thousands of retimes, and hundreds of lives
	for i := range f.lives {
		for _, b := range f.lives[i].births {
			lives[b.dot] = &f.lives[i]
		}
	}
	for i := range f.removals {
		for _, t := range f.removals[i].retimes {
			if l := lives[t.birth]; l != nil {
				l.timers = l.timers.join(timers{t})
			}
		}
	}
}

// A key that is made again all the time has hundreds, so each is written as its difference from the last:
//
//	retimes = count, then for each: changes × 16 + flags + form, any new origins and setting, birth, any deadline,
//	          and if it is signed: any new node and author, stamp
const (
	retimeForm                                   = 3
	retimeHasLog, retimeHasSigner, retimeChanges = 4, 8, 16
)

func (c *headCoder) appendRetimes(b []byte, ts timers) []byte {
	b = wire.AppendUint(b, uint64(len(ts)))
	last := timer{deadline: c.stamp, by: signer{stamp: c.stamp}}
	for _, t := range ts {
		hasLog := t.birth.Origin != last.birth.Origin || t.origin != last.origin || t.setting != last.setting
		hasSigner := t.isSigned() && (t.by.node != last.by.node || t.by.author != last.by.author)
		b = wire.AppendUint(b, t.changes*retimeChanges|flag(hasLog, retimeHasLog)|flag(hasSigner, retimeHasSigner)|t.form())
		if hasLog {
			b = wire.AppendUint(wire.AppendUint(wire.AppendUint(b, c.number(t.birth.Origin)), c.number(t.origin)), uint64(t.setting))
		}
		b = wire.AppendInt(b, int64(t.birth.Seq-last.birth.Seq))
		if t.form() == timerRunning {
			b = wire.AppendInt(b, t.deadline-last.deadline)
		}
		if hasSigner {
			b = wire.AppendUint(t.by.node.append(b), uint64(t.by.author))
		}
		if t.isSigned() {
			b = wire.AppendInt(b, t.by.stamp-last.by.stamp)
		}
		last.follow(t)
	}
	return b
}

func (c *headCoder) readRetimes(r *wire.Reader) timers {
	count := r.Count()
	ts := make(timers, 0, min(count, 1024)) // a false count takes little memory
	last := timer{deadline: c.stamp, by: signer{stamp: c.stamp}}
	for ; count > 0 && r.Err() == nil; count-- {
		head := r.Uint()
		t := timer{birth: last.birth, origin: last.origin, setting: last.setting, changes: head / retimeChanges}
		if head&retimeHasLog != 0 {
			t.birth.Origin, t.origin, t.setting = c.origin(r, r.Uint()), c.origin(r, r.Uint()), uint16(r.Uint())
		}
		t.birth.Seq += uint64(r.Int())
		if head&retimeForm == timerForever {
			t.deadline = forever
		} else if head&retimeForm == timerRunning {
			t.deadline = last.deadline + r.Int()
		}
		by := last.by
		if head&retimeHasSigner != 0 {
			by.node, by.author = readWriter(r), Author(r.Uint())
		}
		if t.isSigned() {
			t.by = signer{by.stamp + r.Int(), by.node, by.author}
		}
		if t.form() != head&retimeForm || t.deadline < forever || t.origin == 0 || compareTimers(t, last) <= 0 {
			r.Fail()
		}
		ts = append(ts, t)
		last.follow(t)
	}
	return ts
}

// follow makes last what the retime after t is told apart from.
func (last *timer) follow(t timer) {
	if t.form() != timerRunning {
		t.deadline = last.deadline
	}
	if !t.isSigned() {
		t.by = last.by
	}
	*last = t
}
