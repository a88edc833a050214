// Package lives is a model of merging by lives, with an oracle and an explorer of histories.
//
// This file is the design for one key: its state, join, view, commands and chores.
// A write's amount is 1<<its number, so a total names the writes in it, and a double count shows.
package lives

import (
	"math/bits"
	"slices"
)

const (
	str, hash, zset, cleared = 0, 1, 2, 3 // the first three are types. All four index head.top
	rows, logs, forever      = 5, 20, 1 << 30
)

var typeOf = [rows]int{str, hash, hash, zset, zset} // row 0 is the string, and always moves with the head

type set = uint64 // of commands, by number. In the product these are dots
type dot struct{ log, seq int16 }
type vv [logs]int16

func (v vv) has(d dot) bool   { return v[d.log] >= d.seq }
func (v vv) covers(w vv) bool { return v.join(w) == v }
func (v vv) join(w vv) vv {
	for i := range v {
		v[i] = max(v[i], w[i])
	}
	return v
}

// The kinds of sibling. The first four are in heads, the others in rows.
const life, token, end, notice, cell, tomb = 0, 1, 2, 3, 4, 5

type named struct { // a life or a timer: the command that made it, and its time of birth or its deadline
	id, time int
	dot      dot
}
type removal struct { // a DEL of these lives. It took what was held, and ranked above under
	lives      set
	held, knew vv // knew is the head's context
	under      int
	dot        dot
	spares     bool // it is the removal of the last member, and beats no edit of a hash
}
type tally struct {
	id   int // its first write
	sum  set
	last dot
}
type sib struct {
	dot               dot
	kind, typ         int
	lives, timersSeen set
	births, timers    []named
	removals          []removal
	wrote             int // the stamp of the last value
	rank, base        int // against other types; against its row's other cells
	baseDot           dot
	tallies           []tally
	counted           bool // it began from nothing, when its row had seen saw
	saw               vv
}

// A reg is a record.State, and join is record.Join.
type reg struct {
	ctx  vv
	sibs []*sib
}

func (r reg) has(d dot) bool {
	return slices.ContainsFunc(r.sibs, func(s *sib) bool { return s.dot == d })
}
func join(a, b reg) reg {
	out := reg{ctx: a.ctx.join(b.ctx)}
	out.sibs = where(a.sibs, func(s *sib) bool { return !b.ctx.has(s.dot) || b.has(s.dot) })
	out.sibs = append(out.sibs, where(b.sibs, func(s *sib) bool { return !a.ctx.has(s.dot) })...)
	slices.SortFunc(out.sibs, func(x, y *sib) int { return int(x.dot.seq - y.dot.seq) })
	return out
}
func (r *reg) write(d dot, replaces func(*sib) bool, add ...*sib) {
	r.sibs, r.ctx[d.log] = append(where(r.sibs, func(s *sib) bool { return !replaces(s) }), add...), d.seq
}
func where[T any](all []T, keep func(T) bool) (out []T) {
	for _, x := range all {
		if keep(x) {
			out = append(out, x)
		}
	}
	return out
}
func none(*sib) bool { return false }

type island struct {
	head        reg
	top         [4]int // the greatest rank that each type has had
	rows        [rows]reg
	history     []set
	held        vv
	log         int16
	floor       floor
	blank       blank
	freed       bool
	claimed     set  // see known
	told, heard []vv // for each other island: the most that it may have; what it held when we last had all its writes
}

// running folds the life siblings that share a life.
func (k *island) running() (all []*sib) {
	for _, s := range k.head.sibs {
		if s.kind == life {
			all = where(all, func(c *sib) bool {
				if c.lives&s.lives == 0 {
					return true
				}
				s = fuse(s, c)
				return false
			})
			all = append(all, s)
		}
	}
	return all
}
func fuse(a, b *sib) *sib {
	c := &sib{typ: a.typ, lives: a.lives | b.lives, timersSeen: a.timersSeen | b.timersSeen, wrote: max(a.wrote, b.wrote)}
	c.births = append(slices.Clip(a.births), where(b.births, func(n named) bool { return a.lives>>n.id&1 == 0 })...)
	c.removals = append(slices.Clip(a.removals), where(b.removals, func(r removal) bool { return !slices.Contains(a.removals, r) })...)
	c.timers = append(where(a.timers, func(t named) bool { return b.timersSeen>>t.id&1 == 0 || slices.Contains(b.timers, t) }),
		where(b.timers, func(t named) bool { return a.timersSeen>>t.id&1 == 0 })...)
	return c
}
func (s *sib) deadline() (d int) {
	for _, t := range s.timers {
		d = max(d, t.time)
	}
	return d
}
func (k *island) rivalTop(typ int) (r int) {
	for t, top := range k.top {
		if typ == str || t != typ && t != cleared {
			r = max(r, top)
		}
	}
	return r
}

// ended reports whether a life of a hash was deleted, or dropped while its writer was written off.
func (k *island) ended(c *sib, lives set) bool {
	return c.typ == hash && (slices.ContainsFunc(c.removals, func(r removal) bool { return r.lives&lives != 0 && !r.spares }) ||
		!bug["no-token"] && !slices.ContainsFunc(k.head.sibs, func(s *sib) bool { return s.kind == token && s.lives == lives }))
}

// lacks reports whether the island's rows may be older than those that a removal took.
func (k *island) lacks(r removal) bool { return !k.held.covers(r.held) }

// A view is what apps get. It is a pure function of the state and the time.
type view struct {
	typ, deadline int
	value         [rows]set
}
type detail struct {
	view
	lives  []*sib // all, folded
	shown  set    // the lives that have a rival in a row with a value
	rivals [rows][]*sib
	group  [rows][]*sib // the rivals that make the value
	done   [rows][]*sib // no later merge can show these, or newly list them
	lost   [rows][]set
}

func (k *island) look(now int) (v detail) {
	v.lives = k.running()
	for r, row := range k.rows {
		removed := map[removal][]*sib{}
		for _, s := range row.sibs {
			i := slices.IndexFunc(v.lives, func(c *sib) bool { return c.lives&s.lives != 0 })
			if s.kind == tomb {
				v.rivals[r] = append(v.rivals[r], s)
			} else if s.kind == cell && i < 0 {
				v.done[r] = append(v.done[r], s)
			} else if s.kind == cell {
				c := v.lives[i]
				runs, beaten := c.deadline() > now, s.rank < k.leastRank(c.typ) || k.ended(c, s.lives)
				if by := where(c.removals, func(d removal) bool { return d.lives&s.lives != 0 && s.rank > d.under && d.held.has(s.dot) }); by != nil {
					for _, d := range by {
						if !slices.ContainsFunc(by, func(first removal) bool { return first != d && d.knew.has(first.dot) }) {
							removed[d] = append(removed[d], s)
						}
					}
					if !slices.ContainsFunc(by, k.lacks) {
						v.done[r] = append(v.done[r], s)
					}
				} else if runs && !beaten {
					v.rivals[r] = append(v.rivals[r], s)
				} else if runs || c.wrote >= c.deadline() {
					if v.lost[r] = append(v.lost[r], total(s)); beaten {
						v.done[r] = append(v.done[r], s)
					}
				}
			}
		}
		for by := range removed { // what had lost before a DEL stays a conflict
			if k.lacks(by) && !bug["old-row-under-a-removal"] {
				continue
			}
			losers := func(tombs vv) []set {
				_, lost := settle(slices.Concat(removed[by], where(row.sibs, func(s *sib) bool { return s.kind == tomb && tombs.has(s.dot) })))
				return lost
			}
			withAhead := losers(by.held.join(by.knew)) // the DEL may have had those tombs too
			v.lost[r] = append(v.lost[r], where(losers(by.held), func(l set) bool { return slices.Contains(withAhead, l) })...)
		}
		group, lost := v.rivals[r], []set(nil) // all of a string's that are unbeaten add up
		if r != 0 {
			group, lost = settle(group)
		}
		v.group[r], v.lost[r], v.value[r] = group, append(v.lost[r], lost...), total(group...)
		for _, c := range v.lives {
			if v.value[r] != 0 && slices.ContainsFunc(v.rivals[r], func(s *sib) bool { return s.lives&c.lives != 0 }) {
				v.shown, v.typ, v.deadline = v.shown|c.lives, c.typ, max(v.deadline, c.deadline())
			}
		}
	}
	for _, c := range v.lives {
		if c.lives&k.claimed != 0 {
			v.shown, v.typ, v.deadline = v.shown|c.lives, c.typ, max(v.deadline, c.deadline())
		}
	}
	return v
}

// settle gives the cells on the greatest base, with the counts from nothing that had seen it, and the totals of the rest.
func settle(rivals []*sib) (group []*sib, lost []set) {
	top := &sib{}
	for _, s := range rivals {
		if s.base > top.base {
			top = s
		}
	}
	for _, s := range rivals {
		if s.base == top.base || s.counted && s.saw.has(top.baseDot) {
			group = append(group, s)
		} else if s.kind == cell {
			lost = append(lost, total(s))
		}
	}
	return group, lost
}
func tallies(cells ...*sib) (all []tally) {
	for _, s := range cells {
		for _, t := range s.tallies {
			if i := slices.IndexFunc(all, func(u tally) bool { return u.id == t.id }); i < 0 {
				all = append(all, t)
			} else if t.last.seq > all[i].last.seq {
				all[i] = t
			}
		}
	}
	return all
}
func total(cells ...*sib) (sum set) {
	for _, t := range tallies(cells...) {
		sum += t.sum
	}
	return sum
}
func (k *island) archive(lost []set) {
	k.history = append(slices.Clip(k.history), where(lost, func(v set) bool { return !slices.Contains(k.history, v) })...)
}

// The commands. put is SET, HSET or ZADD; add is an increment; rem is HDEL or ZREM. A ttl on a write counts if it makes the key.
const put, add, rem, del, expire = 0, 1, 2, 3, 4

type command struct{ do, row, ttl int }

// run reports whether the command was a write. id is its number, and next gives the island's next dot.
func (k *island) run(c command, id, now int, next func() dot) bool {
	v, typ, me, rank := k.look(now), typeOf[c.row], set(1)<<id, 2*now
	exists, replaces := v.shown != 0, c.do == del || c.do == put && typ == str
	if !exists && c.do >= rem || exists && c.do <= rem && !replaces && v.typ != typ || c.do == rem && v.value[c.row] == 0 {
		return false
	}
	d, l := next(), &sib{typ: v.typ}
	timer := []named{{id, min(now+c.ttl, forever), d}}
	for _, other := range v.lives { // every write makes one life of those that it shows
		if other.lives&v.shown != 0 {
			l = fuse(l, other)
		}
	}
	if l.dot = d; c.do == expire {
		l.timers, l.timersSeen = timer, l.timersSeen|me
	} else if c.do <= add && !replaces {
		l.wrote = now
	}
	if replaces && exists && v.typ != str {
		k.remove(l, v, false)
		for r := 1; r < rows && !bug["del-spares-rows-ahead"]; r++ { // no removal can name a cell that has come ahead of its record
			if v.value[r] != 0 && slices.ContainsFunc(v.rivals[r], func(s *sib) bool { return s.kind == cell && !k.held.has(s.dot) }) {
				k.rows[r].write(d, func(s *sib) bool { return s.kind == cell && slices.Contains(v.rivals[r], s) })
			}
		}
	}
	if exists {
		k.head.write(d, func(s *sib) bool { return s.kind == life && s.lives&l.lives != 0 }, l)
	}
	if replaces { // a SET or DEL takes the place of all that is a string
		k.archive(v.lost[0])
		k.head.write(d, func(s *sib) bool { return s.typ == str })
		k.rows[0].write(d, func(*sib) bool { return true })
		if c.do == del && v.typ != str {
			k.top[cleared] = rank
		} else {
			k.top[str] = rank
		}
	}
	if c.do == del || c.do == expire && v.typ != str { // a string's renewal copies its value, so that a SET which missed it makes a conflict
		return true
	}
	if !exists || replaces {
		d = next()
		l = &sib{dot: d, typ: typ, lives: me, births: []named{{id, rank, d}}, timers: timer, timersSeen: me, wrote: now}
		if k.head.write(d, func(s *sib) bool { return bug["new-life-replaces-old"] && s.kind == life }, l); typ == hash {
			d = next()
			k.head.write(d, none, &sib{dot: d, kind: token, typ: hash, lives: me})
		}
	}
	births := where(l.births, func(b named) bool { return !k.ended(l, 1<<b.id) })
	if typ == hash && v.value[c.row] != 0 { // a field stays in its life, and so with the rest of its record
		births = where(births, func(b named) bool {
			return slices.ContainsFunc(v.group[c.row], func(s *sib) bool { return s.lives == 1<<b.id })
		})
	}
	newest := slices.MaxFunc(births, func(a, b named) int { return a.id - b.id })
	s, row := &sib{dot: d, kind: cell, lives: 1 << newest.id, rank: rank, base: rank, baseDot: d}, &k.rows[c.row]
	if c.do == add || c.do == expire {
		s.base, s.baseDot, s.counted = 0, dot{}, true
		for _, g := range v.group[c.row] {
			if s.counted, s.saw = s.counted && (g.counted || g.kind == tomb), s.saw.join(g.saw); g.base > s.base {
				s.base, s.baseDot = g.base, g.baseDot
			}
		}
		if s.tallies = tallies(v.group[c.row]...); len(s.tallies) == 0 {
			s.saw = row.ctx.join(k.head.ctx)
		}
	}
	own := slices.IndexFunc(s.tallies, func(t tally) bool { // a log goes on with a tally only from its last write of the row
		return t.last.log == d.log && (t.last.seq == row.ctx[d.log] || bug["any-own-tally"])
	})
	if c.do == rem {
		s.kind, s.lives = tomb, 0
	} else if amount := map[bool]set{true: me}[c.do != expire]; own >= 0 {
		t := s.tallies[own]
		s.tallies[own] = tally{t.id, t.sum + amount, d}
	} else if amount != 0 {
		s.tallies = append(s.tallies, tally{id, amount, d})
	}
	switch typ {
	case hash:
		s.rank = newest.time
	case str:
		if s.base = k.rivalTop(str); s.base > max(k.top[str], k.top[cleared]) {
			s.base++
		}
		s.base = k.stringBase(s.base, exists || c.do == put)
		s.rank = s.base
	}
	if c.do != rem {
		k.top[typ] = max(k.top[typ], s.rank)
	}
	k.archive(v.lost[c.row])
	countsOn := func(old *sib) bool { return c.do == add && old.kind == tomb && old.baseDot == s.baseDot }  // which must outlast the count
	row.write(d, func(old *sib) bool { return slices.Contains(v.rivals[c.row], old) && !countsOn(old) }, s) // what has expired stays
	if v.value[c.row] = 0; c.do == rem && v.value == [rows]set{} {
		k.remove(l, v, true)
	}
	return true
}

// remove has the write of l take all that the island holds of it.
func (k *island) remove(l *sib, v detail, spares bool) {
	k.archive(slices.Concat(v.lost[:]...)) // as a store keeps its orphans
	r := removal{0, k.held, k.head.ctx, k.rivalTop(l.typ), l.dot, spares}
	if bug["del-names-the-head"] {
		r.held = r.held.join(k.head.ctx)
	}
	for _, b := range where(l.births, func(b named) bool { return !k.ended(l, 1<<b.id) }) {
		r.lives |= 1 << b.id
	}
	l.removals = append(slices.Clip(l.removals), r)
}

// take is a whole merge from b if row is -1. Otherwise it brings the head and one row ahead of a merge that is then cut.
func (k *island) take(b *island, me, from, row, now int, next func() dot) {
	mine, theirs := k.look(now), b.look(now)
	k.archive(slices.Concat(mine.lost[:]...)) // no join unlists a loser, on either side
	b.archive(slices.Concat(theirs.lost[:]...))
	k.told, k.heard, b.told = slices.Clone(k.told), slices.Clone(k.heard), slices.Clone(b.told)
	sent := b.held.join(b.head.ctx)
	k.told[from], b.told[me] = k.told[from].join(sent), b.told[me].join(sent)
	if !k.held.covers(b.head.ctx) {
		k.head = join(k.head, b.head)
		for t := range k.top {
			k.top[t] = max(k.top[t], b.top[t])
		}
	}
	k.takeFloor(b)
	for r := range k.rows {
		if (row < 0 || r == row || r == 0) && !k.held.covers(b.rows[r].ctx) { // as Export, it sends only what is news
			k.rows[r] = join(k.rows[r], b.rows[r])
		}
	}
	k.archive(k.unrenewed(mine, now))
	k.archive(k.unrenewed(theirs, now))
	if row < 0 {
		k.archive(b.history)
		k.held, k.heard[from] = k.held.join(b.held), k.heard[from].join(b.held)
		for q := range k.told {
			if k.heard[q] = k.heard[q].join(b.heard[q]); !bug["told-is-not-passed-on"] {
				k.told[q] = k.told[q].join(b.told[q])
			}
		}
	}
}

// unrenewed gives the string cells that a side showed before a merge, and whose timer a SET or DEL has since wiped with its write.
// They have lost to that, though they may now pass for expired.
func (k *island) unrenewed(before detail, now int) (lost []set) {
	for _, s := range before.rivals[0] {
		hasIt, seen := func(c *sib) bool { return c.lives&s.lives != 0 }, set(0)
		for _, c := range where(k.running(), hasIt) {
			seen |= c.timersSeen
		}
		isWiped := func(t named) bool { return t.time > now && seen>>t.id&1 == 0 }
		wiped := slices.ContainsFunc(before.lives, func(c *sib) bool { return hasIt(c) && slices.ContainsFunc(c.timers, isWiped) })
		if wiped && k.rows[0].has(s.dot) && s.rank < k.leastRank(str) {
			lost = append(lost, total(s))
		}
	}
	return lost
}

// chores archives losers, drops what is done with, notes the lives that show nothing, and drops those that nobody can bring back.
func (k *island) chores(now int, next func() dot, waitsFor func(q int) bool) {
	v := k.look(now)
	for r := range k.rows {
		row := &k.rows[r]
		if k.archive(v.lost[r]); len(v.done[r]) > 0 {
			row.write(next(), func(s *sib) bool { return slices.Contains(v.done[r], s) })
		}
	}
	for _, c := range v.lives {
		ofIt := func(s *sib) bool { return s.lives&c.lives != 0 }
		if c.deadline() <= now && !slices.ContainsFunc(k.head.sibs, func(s *sib) bool { return s.kind == end && s.lives == c.lives && s.base == c.deadline() }) {
			d := next() // an end only moves the version
			k.head.write(d, func(s *sib) bool { return s.kind == end && ofIt(s) }, &sib{dot: d, kind: end, typ: c.typ, lives: c.lives, base: c.deadline()})
		}
		if slices.ContainsFunc(slices.Concat(v.rivals[:]...), ofIt) || !k.held.covers(k.head.ctx) {
			continue
		}
		i := slices.IndexFunc(k.head.sibs, func(n *sib) bool {
			return n.kind == notice && ofIt(n) && !slices.ContainsFunc(k.head.sibs, func(s *sib) bool { return s.kind == life && ofIt(s) && !n.saw.has(s.dot) })
		})
		if i < 0 {
			d := next()
			k.head.write(d, func(s *sib) bool { return s.kind == notice && ofIt(s) }, &sib{dot: d, kind: notice, typ: c.typ, lives: c.lives, saw: k.head.ctx})
			i = len(k.head.sibs) - 1
		}
		exposed := false
		for q := range k.told {
			mayHave := slices.ContainsFunc(c.births, func(b named) bool { return k.told[q].has(b.dot) })
			exposed = exposed || waitsFor(q) && mayHave && !k.heard[q].has(k.head.sibs[i].dot)
		}
		if !exposed || bug["drop-at-once"] {
			d := next()
			k.head.write(d, ofIt)
			for r := range k.rows {
				if slices.ContainsFunc(k.rows[r].sibs, ofIt) {
					k.rows[r].write(d, ofIt)
				}
			}
		}
	}
}

// A version sorts by its three numbers. In the product a digest stands for the two vectors.
type version struct {
	order     [3]int
	ctx, held vv
}

func (k *island) version() (v version) {
	v.order[0], v.ctx = k.versionRank(), k.head.ctx
	for i, seq := range v.ctx {
		v.held[i] = min(seq, k.held[i])
		v.order[1], v.order[2] = v.order[1]+int(seq), v.order[2]+int(v.held[i])
	}
	return v
}

func each(s set) (ids []int) {
	for ; s != 0; s &= s - 1 {
		ids = append(ids, bits.TrailingZeros64(s))
	}
	return ids
}
