// The oracle has no state, join or chores. It keeps every command for ever with what that had seen,
// and works each answer out anew from the commands that an island knows. plain is one Redis, and knows none of the rules.

package lives

type known struct {
	whole, head set // commands that came by whole merges; those whose effect on the key as such is known
	row         [rows]set
	// claimed has lives that count as shown, though their members are still to come. An app may have seen the key exist before
	// its merge was cut, so a product may keep to that. It says which lives those are; see comparison.claim.
	claimed set
	// forgetsLosers has a string that has lost take its timers along when a write archives it. A product may keep them in its cell.
	forgetsLosers bool
	// keepsWiped has a SET or DEL leave the timers that it saw. So a value that a side showed by those has lost to it, and not expired.
	keepsWiped bool
}
type fact struct {
	command
	stamp, typ, life, rank, base, baseOp, deadline, under int
	lives, parts, replaced, outranks, takes, saw          set
	counted, clears                                       bool
	knew                                                  known
	archives                                              set // the string commands that had lost. Only a comparison sets this
}
type answer struct {
	view
	shown, lost   set
	rivals, group [rows]set
	tops          [4]int
}

func (w *world) facts(s set, is func(*fact) bool) (out set) {
	for _, i := range each(s) {
		if is(w.log[i]) {
			out |= 1 << i
		}
	}
	return out
}

// fate gives a life's fellows, their deadline, and whether one was written after that.
func (w *world) fate(k known, id int) (lives set, deadline int, late bool) {
	counts := k.head
	for _, i := range each(k.head) { // a SET or DEL wipes the string commands that it saw, except for what a rival has built on
		if w.log[i].clears && !k.keepsWiped {
			counts &^= w.facts(w.log[i].knew.head, func(f *fact) bool { return f.typ == str })
		}
		if k.forgetsLosers {
			counts &^= w.log[i].archives
		}
	}
	lives, all := 1<<id, set(0)
	for before := set(0); before != lives; {
		before = lives
		for _, i := range each(w.facts(counts, func(f *fact) bool { return f.lives&lives != 0 })) {
			lives, all = lives|w.log[i].lives, all|1<<i|w.log[i].saw
		}
	}
	timers := w.facts(all, func(f *fact) bool { return f.deadline != 0 })
	for _, i := range each(w.facts(all, func(f *fact) bool { return f.do == expire })) {
		timers &^= w.log[i].saw
	}
	for _, i := range each(timers) {
		deadline = max(deadline, w.log[i].deadline)
	}
	return lives, deadline, w.facts(all, func(f *fact) bool { return f.do <= add && f.stamp >= deadline }) != 0
}

func (w *world) oracle(k known) (a answer) {
	dels := w.facts(k.head, func(f *fact) bool { return f.takes != 0 })
	for _, i := range each(k.head) {
		if f := w.log[i]; f.do <= add {
			a.tops[f.typ] = max(a.tops[f.typ], f.rank)
		} else if f.do == del && f.takes != 0 {
			a.tops[cleared] = max(a.tops[cleared], 2*f.stamp)
		} else if f.do == del {
			a.tops[str] = max(a.tops[str], 2*f.stamp)
		}
	}
	for r, typ := range typeOf {
		standing := w.facts(k.row[r], func(f *fact) bool { return (f.do <= rem || f.do == expire && f.typ == str) && f.row == r })
		for _, i := range each(k.row[r]) {
			standing &^= w.log[i].replaced
		}
		for _, i := range each(standing) {
			f := w.log[i]
			if f.do == rem {
				a.rivals[r] |= 1 << i
				continue
			}
			removed, beaten := false, f.rank < rival(a.tops, typ)
			for _, j := range each(dels) {
				if d := w.log[j]; d.takes>>f.life&1 == 1 {
					removed, beaten = removed || f.rank > d.under && d.knew.whole>>i&1 == 1, beaten || typ == hash && d.do != rem
				}
			}
			if _, deadline, late := w.fate(k, f.life); !removed && deadline > w.now && !beaten {
				a.rivals[r] |= 1 << i
			} else if !removed && (deadline > w.now || late) {
				a.lost |= f.parts
			}
		}
		top := &fact{}
		for _, i := range each(a.rivals[r]) {
			if w.log[i].base > top.base {
				top = w.log[i]
			}
		}
		for _, i := range each(a.rivals[r]) {
			if f := w.log[i]; f.base != top.base && !(f.counted && f.outranks>>top.baseOp&1 == 1) {
				a.lost |= f.parts
			} else {
				a.group[r], a.value[r] = a.group[r]|1<<i, a.value[r]|f.parts
			}
		}
		for _, i := range each(w.facts(a.rivals[r], func(f *fact) bool { return f.do != rem && a.value[r] != 0 })) {
			lives, deadline, _ := w.fate(k, w.log[i].life)
			a.shown, a.typ, a.deadline = a.shown|lives, typ, max(a.deadline, deadline)
		}
	}
	for _, i := range each(k.claimed) {
		lives, deadline, _ := w.fate(k, i)
		a.shown, a.typ, a.deadline = a.shown|lives, w.log[i].typ, max(a.deadline, deadline)
	}
	return a
}
func rival(tops [4]int, typ int) int {
	return [3]int{max(tops[0], tops[1], tops[2], tops[3]), max(tops[str], tops[zset]), max(tops[str], tops[hash])}[typ]
}

// record gives the fact of a command that has been a write.
func (w *world) record(k known, c command) *fact {
	a, id := w.oracle(k), len(w.log)
	f := &fact{command: c, stamp: w.now, typ: typeOf[c.row], knew: k, lives: a.shown, clears: c.do == del || c.do == put && c.row == 0}
	if c.do >= del {
		f.typ = a.typ
	}
	for _, i := range each(w.facts(k.head, func(g *fact) bool { return g.lives&a.shown != 0 })) {
		f.saw |= 1<<i | w.log[i].saw
	}
	alive := a.shown
	for _, i := range each(k.head) {
		if a.typ == hash && w.log[i].do != rem {
			alive &^= w.log[i].takes
		}
	}
	if f.clears {
		if f.replaced = w.facts(k.row[0], func(g *fact) bool { return g.row == 0 }); a.typ != str {
			f.takes, f.under = alive, rival(a.tops, a.typ)
			for r, rivals := range a.rivals {
				if cells := w.facts(rivals, func(g *fact) bool { return g.do != rem }); a.value[r] != 0 && cells&^k.whole != 0 {
					f.replaced |= cells
				}
			}
		}
	}
	left := a.value
	if left[f.row] = 0; f.do == rem && left == [rows]set{} {
		f.takes, f.under = alive, rival(a.tops, a.typ)
	}
	if f.do == expire {
		f.deadline = min(w.now+f.ttl, forever)
	}
	if f.do == del || f.do == expire && f.typ != str {
		if f.do == del && f.takes == 0 {
			f.lives = 0
		}
		return f
	}
	if a.shown == 0 || f.clears {
		f.lives, alive, f.saw, f.deadline = 1<<id, 1<<id, 0, min(w.now+f.ttl, forever)
	}
	if f.typ == hash && a.value[f.row] != 0 {
		alive = 0
		for _, i := range each(w.facts(a.group[f.row], func(g *fact) bool { return g.do != rem })) {
			alive |= 1 << w.log[i].life
		}
	}
	ids, base := each(alive), 2*w.now
	f.life, f.rank, f.baseOp, f.replaced = ids[len(ids)-1], base, id, f.replaced|a.rivals[f.row]
	if f.do <= add {
		f.parts = 1 << id
	}
	if f.do == add || f.do == expire {
		base, f.counted, f.parts = 0, true, f.parts|a.value[f.row]
		for _, i := range each(a.group[f.row]) {
			g := w.log[i]
			if f.counted, f.outranks = f.counted && (g.counted || g.do == rem), f.outranks|g.outranks; g.base > base {
				base, f.baseOp = g.base, g.baseOp
			}
		}
		if a.value[f.row] == 0 {
			f.outranks = f.knew.row[f.row] | f.knew.head
		}
		if f.do == add && base != 0 && w.log[f.baseOp].do == rem {
			f.replaced &^= 1 << f.baseOp
		}
		if f.row == 0 {
			if base = rival(a.tops, str); base > max(a.tops[str], a.tops[cleared]) {
				base++
			}
			f.rank = base
		}
	}
	if f.base = base; f.typ == hash && f.life != id {
		f.rank = 2 * w.log[f.life].stamp
	}
	return f
}

func plain(p view, c command, me set, now int) view {
	exists, had := p.deadline > now, p.value[c.row] != 0
	if !exists || c.do == del || c.do == put && c.row == 0 {
		if p = (view{}); c.do >= rem {
			return p
		}
		p.typ, p.deadline = typeOf[c.row], min(now+c.ttl, forever)
	}
	if c.do == expire {
		p.deadline = min(now+c.ttl, forever)
	} else if p.typ == typeOf[c.row] {
		p.value[c.row] = [3]set{me, p.value[c.row] + me, 0}[c.do]
	}
	if p.value == [rows]set{} && c.do == rem && had {
		return view{}
	}
	return p
}
