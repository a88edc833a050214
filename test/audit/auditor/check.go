package auditor

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strconv"
	"time"
)

const (
	freshness   = 2 * time.Second
	answerTime  = 2500 * time.Millisecond
	settle      = 5 * time.Second
	outage      = 5 * time.Second
	convergence = 30 * time.Second
	stopTime    = 5 * time.Second
	watchLag    = 5 * time.Second
	resendTime  = 15 * time.Second

	// A read may miss another island's writes until its node says that the merge has ended, but for no longer than this.
	longestMerge = 25 * time.Second
	// The audit's own time for a mesh to come to rest after a fault.
	mergeTime = 6 * time.Second
	// The time that a reply may take to reach a client on a busy machine.
	slack = 250 * time.Millisecond

	never = time.Duration(math.MaxInt64)
)

// The promises, as README.md names them.
var promises = []string{
	"saved", "refused", "once", "one-host", "rank", "order", "pipeline", "answers", "outage",
	"fresh", "session", "node", "tokens", "lone", "identical", "history", "examples",
	"serves", "mset", "transaction", "retry", "outcome", "settles", "version", "resolve", "scan", "watch", "notify", "sigterm",
	"island", "rejoin", "replaced", "connected", "later", "names", "restore", "expiry", "stock", "members", "overload",
	"log", "follow", "group", "publish", "revoke", "rights", "carry",
}

// A checker counts how often each promise was put to the test, and keeps what broke it.
type checker struct {
	*record
	tested      map[string]int
	broken      map[string][]string
	waits       map[string][]string // what was late or refused under strain
	longestWait time.Duration       // between two saved writes of a node, among those waits
	ledger
	rejoins []rejoin
	fates   map[*op]string // what ATOLL.OUTCOME said of a write

	takenOver map[*op][]int // the holders of writes that a later epoch may have saved
}

func (c *checker) expect(promise string, held bool, evidence ...any) {
	c.tested[promise]++
	if !held {
		c.broken[promise] = append(c.broken[promise], fmt.Sprintln(evidence...))
	}
}

// timely is expect for a promise of time to node n. Under strain, a miss is listed apart from the broken promises.
func (c *checker) timely(promise string, n int, from, to time.Duration, held bool, evidence ...any) {
	if !held && slices.ContainsFunc(c.Phases, func(p phase) bool { return p.strains(n) && p.From <= to && p.To >= from }) {
		c.waits[promise] = append(c.waits[promise], fmt.Sprintln(evidence...))
		return
	}
	c.expect(promise, held, evidence...)
}

func newChecker(r *record) (*checker, map[string]*key) {
	c := &checker{record: r, tested: map[string]int{}, broken: map[string][]string{}, waits: map[string][]string{}, fates: map[*op]string{}}
	c.findTakeovers()
	c.openLedger()
	c.findRejoins()
	keys := map[string]*key{}
	for i, o := range r.Ops {
		o.place = i
		if keys[o.Key] == nil {
			keys[o.Key] = &key{name: o.Key, counter: family(o.Key) == "count"}
		}
		keys[o.Key].ops = append(keys[o.Key].ops, o)
	}
	return c, keys
}

func (c *checker) key(k *key) {
	if special := families[family(k.name)]; special != nil {
		special(c, k)
		return
	}
	c.versioned(k)
	c.values(k)
	c.sessions(k)
	if !c.Blind {
		c.perNode(k)
		c.fresh(k)
		c.rejoined(k)
		c.carried(k)
		c.order(k)
	}
	c.ownKey(k)
	if c.Final != nil {
		c.ending(k)
	}
}

func check(r *record) *checker {
	c, keys := newChecker(r)
	c.outcomes(keys)
	for _, k := range keys {
		c.leftOut(k)
		c.key(k)
	}
	c.scans(keys)
	c.streams(keys)
	c.serves()
	c.keepersServe()
	c.elected()
	c.stops()
	c.hosts()
	c.connected()
	c.answers()
	c.outages()
	c.lone()
	c.clock()
	c.transfers()
	c.users()
	c.errands()
	c.agreement()
	return c
}

// The families of keys that have checks of their own in place of the common ones.
var families = map[string]func(*checker, *key){
	"group": (*checker).group, "intent": (*checker).intent, "duel": (*checker).duel, "next": (*checker).next,
	"multi": (*checker).transaction, "mortal": (*checker).mortal, "units": (*checker).stock, "flood": (*checker).flooded,
	"hash": (*checker).collection, "set": (*checker).collection, "zset": (*checker).collection, "queue": (*checker).queue,
	"log": (*checker).log, channel: (*checker).messages, "ledger": (*checker).balanced,
}

// A key is one key's part of the record.
type key struct {
	name     string
	counter  bool
	ops      []*op
	saved    []*op
	reads    []*op
	writer   map[string]*op    // by the value or increment that it wrote
	versions map[string]string // by value
}

// withFinal gives the reads of k that were served, and the final copy as one more, which never ends.
func (c *checker) withFinal(k *key, cmd string) []*op {
	reads := slices.DeleteFunc(slices.Clone(k.ops), func(o *op) bool { return o.Cmd != cmd || o.Status != ok })
	if end := c.Final[k.name]; c.Final != nil {
		reads = append(reads, &op{Cmd: cmd, Key: k.name, Status: ok, Value: end.Value, List: end.Trios, Start: c.Stopped + freshness, End: never})
	}
	return reads
}

func bits(total string) int64 {
	n, _ := strconv.ParseInt(total, 10, 64)
	return n
}

// A mark is how far a key had come: a version, and for a counter the increments that it held.
type mark struct {
	version string
	bits    int64
	setAt   time.Duration // when the write of its value was sent
	// The version of a key with no marker rises by itself, so it covers only values that a delete can have followed.
	freed     bool
	deletedBy time.Duration
}

func (m mark) covers(n mark) bool {
	return m.version >= n.version && m.bits&n.bits == n.bits && (!m.freed || m.deletedBy > n.setAt)
}

// deletedBy is the latest that a delete can have run, of those sent before a time. It is 0 if there is none.
// One with no answer gets as long as the mesh has to agree.
func (k *key) deletedBy(before time.Duration) (latest time.Duration) {
	for _, o := range k.ops {
		switch {
		case o.Cmd != "del" && o.Cmd != "delif" || o.Start > before:
		case o.saved():
			latest = max(latest, o.End)
		case o.maybe():
			latest = max(latest, o.End+convergence)
		}
	}
	return latest
}

// mark gives what a read saw, or the least that a read of a saved write must see.
func (k *key) mark(o *op) mark {
	switch {
	case k.counter && o.write():
		return mark{bits: bits(o.Arg)}
	case k.counter:
		return mark{version: written(o.Version), bits: bits(o.Value)}
	case o.Version != "" && written(o.Version) == "":
		if by := k.deletedBy(o.End); by > 0 {
			return mark{version: o.Version, freed: true, deletedBy: by}
		}
		return mark{}
	}
	m, value := mark{version: o.Version}, o.Value
	if o.write() {
		m.version, value = cmp.Or(o.Version, "\x00"), o.Arg // if unknown, it is above that of a key never written
	}
	if w := k.writer[value]; w != nil {
		m.setAt = w.Start
	}
	return m
}
