package lives

import (
	"fmt"
	"slices"
)

// Rows is the number of rows that a history uses: a string, two fields of a hash, and two members of a sorted set.
const Rows = rows

// A Product is another implementation of one key on some islands. Times are milliseconds, and a deadline of 0 is none.
type Product interface {
	// Put is SET, HSET or ZADD, and Add an increment. The deadline counts if the write makes the key.
	Put(at, row int, amount int64, now, deadline int)
	Add(at, row int, amount int64, now, deadline int)
	Remove(at, row, now int)
	Delete(at, now int)
	Expire(at, now, deadline int)

	// Merge brings all that another island has. Cut brings only its head and one row.
	Merge(at, from, now int)
	Cut(at, from, row, now int)
	ChangeHost(at int)
	RunChores(at, now int)
	// RaiseFloor ends a round in which all islands have met. Chores may then free the key.
	RaiseFloor(at, now int)
	Read(at, now int) Answer
	// Claims adds up the amounts that began the lives which an island takes to have members.
	Claims(at, now int) int64
}

// An Answer is what apps get of the key. Each write's amount is one bit, so a value names its writes.
type Answer struct {
	Values    [Rows]int64
	Deadline  int
	Conflicts int64
	Version   string
}

// A comparison runs a product beside the model.
type comparison struct {
	*world
	product  Product
	amounts  map[int]int64     // by the number of a command
	versions []string          // the last that each island gave
	named    map[string]Answer // what each version has stood for
	// A read has the host log what has expired, so some histories read only after commands.
	readsAlways bool
	// loggedAt is the earliest time up to which the ends of an island's values may have been logged, and late what has lost before its end was.
	loggedAt []int
	late     set
	// due has the amounts that the next read must show or list. As in the model's own checks, no rule of the design decides those.
	due    int64
	listed []int64 // by each island's last read, if no step has followed

	inDoubt set // the islands with a write that the model leaves out; see pins.go
}

// Explore runs a random history on a product, with chores, cut merges and a heal. It gives "", or a short history that goes wrong.
func Explore(seed int, build func(islands int) Product) string {
	many := 3 + seed/48%4/3
	steps, eager := randomSteps(seed, many)
	hub := seed / 192 % many
	for round := range 2 * (many - 1) {
		steps = append(steps, meet(hub, (hub+1+round%(many-1))%many)...)
	}
	differs := func(steps []step) string { return compare(build(many), many, steps, eager, seed/12%4 != 0) }
	if differs(steps) == "" {
		return ""
	}
	steps = shortest(steps, func(less []step) bool { return differs(less) != "" })
	return fmt.Sprintf("%s, after %v (seed %d; chores at each step: %v)", differs(steps), steps, seed, eager)
}

func newComparison(p Product, many int, eager, readsAlways bool) *comparison {
	return &comparison{world: newWorld(many, eager), product: p, amounts: map[int]int64{}, versions: make([]string, many), named: map[string]Answer{},
		readsAlways: readsAlways, loggedAt: make([]int, many), listed: make([]int64, many)}
}

func compare(p Product, many int, steps []step, eager, readsAlways bool) string {
	c := newComparison(p, many, eager, readsAlways)
	for _, s := range steps {
		if fault := c.take(s); fault != "" {
			return fault
		}
	}
	for at := range many {
		if fault := c.read(at); fault != "" {
			return fault
		}
	}
	return ""
}

// claim lets those of the product's claims stand that may be true: the life runs, and an add to it is known and has not come.
func (c *comparison) claim(at, now int) {
	k, claims := &c.knows[at], c.product.Claims(at, now)
	k.claimed = 0
	for id, amount := range c.amounts {
		if claims&amount == 0 {
			continue
		}
		lives, deadline, _ := c.fate(*k, id)
		if deadline > now && c.facts(k.head&^k.whole, func(f *fact) bool { return f.do <= add && f.lives&lives != 0 }) != 0 {
			k.claimed |= 1 << id
		}
	}
	c.isles[at].claimed = k.claimed
}

func (c *comparison) unclaim(at int) { c.knows[at].claimed, c.isles[at].claimed = 0, 0 }

func (c *comparison) take(s step) string {
	defer c.unclaim(s.at)
	if s.is == cmd {
		c.claim(s.at, c.now+1)
	}
	if s.is == cmd && s.do == expire && s.ttl == forever && c.lastsWhole(s.at) {
		c.now++
		return "" // as in Redis, that PERSIST is no write
	}
	before, logged := c.oracle(c.knows[s.at]), len(c.log)
	known, showed := c.knows[s.at].head, before.value[0]|c.oracle(c.knows[s.from]).value[0]
	if fault := c.do(s); fault != "" {
		return "the model: " + fault
	}
	for _, f := range c.log[logged:] {
		if s.is == cmd {
			f.archives = c.facts(known, func(old *fact) bool { return old.typ == str && old.rank < rival(before.tops, str) })
		}
	}
	switch s.is {
	case cmd:
		c.command(s)
		c.due = c.listed[s.at]
	case merge:
		c.product.Merge(s.at, s.from, c.now)
		if c.readsAlways && c.isles[s.at].whole() {
			c.due = c.sum(c.owed)
		}
		c.noteLate(s.at, s.from, showed)
	case cut:
		c.product.Cut(s.at, s.from, s.row, c.now)
		c.noteLate(s.at, s.from, showed)
	case newHost:
		c.product.ChangeHost(s.at)
	case tidy:
		c.product.RunChores(s.at, c.now)
	case rise:
		if c.wrote {
			c.product.RaiseFloor(s.at, c.now)
		}
	}
	for at := range c.isles {
		if at != s.at && s.is != wait || c.inDoubt>>at&1 != 0 {
			continue
		}
		reads := c.readsAlways || s.is == cmd
		c.listed[at] = 0
		if reads {
			if fault := c.read(at); fault != "" {
				return fault
			}
		}
		if !c.eager {
			continue
		}
		if c.product.RunChores(at, c.now); reads {
			if fault := c.read(at); fault != "" {
				return fault + " after chores"
			}
		}
	}
	return ""
}

// lastsWhole reports whether the key shows, and no part of it has a deadline.
func (c *comparison) lastsWhole(at int) bool {
	v := c.isles[at].look(c.now + 1)
	return v.shown != 0 && !slices.ContainsFunc(v.lives, func(l *sib) bool { return l.lives&v.shown != 0 && l.deadline() != forever })
}

// noteLate follows a merge. No read has a clock, so a value lasts until a host has logged its end, and can lose until then.
// No host logs the end of a string that has lost. So if an island showed a part of it, all that its life has is then a conflict, however late it comes.
func (c *comparison) noteLate(at, from int, showed set) {
	now := c.now
	defer func() { c.now = now }()
	c.loggedAt[at] = min(c.loggedAt[at], c.loggedAt[from])
	for c.now > c.loggedAt[at] {
		c.now = max(c.now-short, c.loggedAt[at])
		c.late |= c.oracle(c.knows[at]).lost
	}
	c.now = 0
	for _, i := range each(c.facts(c.oracle(c.knows[at]).lost, func(f *fact) bool { return f.row == 0 })) {
		lives, _, _ := c.fate(c.knows[at], c.log[i].life)
		if c.facts(c.everLost|c.late|showed, func(f *fact) bool { return f.lives&lives != 0 }) != 0 || c.endedByAWipedTimer(at, lives, now) {
			c.late |= 1 << i
		}
	}
}

// endedByAWipedTimer reports whether a SET or DEL has taken away a deadline that some lives had reached. They then go by an earlier one, whose end no host has logged.
func (c *comparison) endedByAWipedTimer(at int, lives set, now int) bool {
	var wiped set
	for _, i := range each(c.facts(c.knows[at].head, func(f *fact) bool { return f.clears })) {
		wiped |= c.log[i].knew.head
	}
	return c.facts(wiped, func(f *fact) bool { return f.do == expire && f.lives&lives != 0 && f.deadline <= now }) != 0
}

func (c *comparison) command(s step) {
	amount := int64(1) << len(c.amounts)
	if s.do <= add && c.wrote {
		c.amounts[len(c.log)-1] = amount
	}
	c.send(s, amount)
}

func (c *comparison) send(s step, amount int64) {
	deadline := 0
	if s.ttl < forever {
		deadline = c.now + s.ttl
	}
	switch s.do {
	case put:
		c.product.Put(s.at, s.row, amount, c.now, deadline)
	case add:
		c.product.Add(s.at, s.row, amount, c.now, deadline)
	case rem:
		c.product.Remove(s.at, s.row, c.now)
	case del:
		c.product.Delete(s.at, c.now)
	case expire:
		c.product.Expire(s.at, c.now, deadline)
	}
}

func (c *comparison) sum(writes set) (total int64) {
	for _, id := range each(writes) {
		total += c.amounts[id]
	}
	return total
}

// read holds the product to the oracle, as check does the design.
func (c *comparison) read(at int) string {
	got := c.product.Read(at, c.now)
	c.loggedAt[at] = c.now
	c.claim(at, c.now)
	oracle := c.oracle(c.knows[at])
	c.unclaim(at)
	want := Answer{Deadline: oracle.deadline % forever}
	for row, value := range oracle.value {
		want.Values[row] = c.sum(value)
	}
	shows := Answer{Values: got.Values, Deadline: got.Deadline}
	forgetting := c.knows[at]
	forgetting.forgetsLosers = true
	surely := c.oracle(forgetting).lost
	c.late |= surely
	unlisted := c.sum(oracle.lost&(surely|c.facts(oracle.lost, func(f *fact) bool { return f.row != 0 }))&^union(oracle.value[:]...)) &^ got.Conflicts
	gone := c.due &^ got.Conflicts
	for _, value := range got.Values {
		gone &^= value
	}
	c.due, c.listed[at] = 0, got.Conflicts
	if !c.isles[at].whole() && got.Values[0] == 0 { // a node gives no version of half a collection
		got.Version = ""
	}
	earlier, known := c.named[got.Version]
	name, last := 'a'+at, c.versions[at]
	c.versions[at], c.named[got.Version] = max(last, got.Version), shows
	switch {
	case shows != want:
		return fmt.Sprintf("%c shows %v until %d, and the oracle %v until %d", name, got.Values, got.Deadline, want.Values, want.Deadline)
	case unlisted != 0 && c.isles[at].whole():
		return fmt.Sprintf("%c does not list %d", name, unlisted)
	case gone != 0:
		return fmt.Sprintf("%c neither shows nor lists %d, which a side had", name, gone)
	case got.Conflicts&^c.sum(c.everLost|c.late) != 0:
		return fmt.Sprintf("%c lists %d, which never lost", name, got.Conflicts&^c.sum(c.everLost|c.late))
	case got.Version != "" && got.Version < last:
		return fmt.Sprintf("%c's version has fallen from %s to %s", name, last, got.Version)
	case known && got.Version != "" && earlier != shows:
		return fmt.Sprintf("%c gives version %s to %v, and it has named %v", name, got.Version, shows, earlier)
	}
	return ""
}
