package sim

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"atoll/internal/data/collection"
	"atoll/internal/data/record"
	"atoll/internal/data/session"
	"atoll/internal/data/wire"
	"atoll/internal/island/order"
	"atoll/internal/role/cache"
	"atoll/internal/storage/store"
)

// All nodes write these collections, and read them whole. Each has a rule that no merge may break.
const (
	// Transfers between its fields add up to 0, and one more field counts them.
	ledgerKey = "ledger"
	// It only gains members, so no node may lose one that it has shown.
	rosterKey = "roster"
	// Each write sets two fields of its own. The key is also deleted, and expires.
	pairsKey = "pairs"
	// These gain members, and are renamed now and then. So each member ends in one of the keys, or among the conflicts.
	trayKey = "tray:"
	// These get any write of any type, and must only end the same everywhere.
	mixedKey  = "mixed:"
	mixedKeys = 3
)

type collections struct {
	stopped          bool
	next             int                 // numbers the writes
	saved, uncertain int                 // transfers
	added            map[string][]string // saved members, by key
	shelves          []string            // the keys that trays have moved to
	shown            map[uint64][]string // of the roster, by process
	reads            int
	doubted          map[nodesKey]int64 // above the stamp of each write that has ended uncertain
	beats            map[renaming]int64 // for each that may have run, what its node had doubted of its tray
}

type (
	nodesKey struct{ node, key string }
	renaming struct{ tray, shelf string }
)

// memberOps is one command on some members. A value follows each name for a Set or a score.
func memberOps(t record.Type, key string, model record.Op, args ...string) []record.Op {
	ops := []record.Op{{}}
	for ; len(args) > 0; args = args[1:] {
		op := model
		if op.Key = record.AppendRowKey(nil, t, []byte(key), args[0]); op.Kind != record.Del && op.Kind != record.Incr {
			op.Value, args = []byte(args[1]), args[1:]
		}
		ops = append(ops, op)
	}
	ops[0] = record.OpenOp(t, []byte(key), len(ops)-1)
	return ops
}

func allOf(t record.Type, key string) *collection.Query {
	q := collection.All(t, []byte(key))
	q.Gives = collection.Values
	return q
}

func namesIn(found *collection.Found) (names []string) {
	for _, m := range found.Members {
		names = append(names, m.Name)
	}
	return names
}

// startCollections adds hashes, sets and sorted sets to the load.
func (w *World) startCollections() {
	w.collections = collections{added: map[string][]string{}, shown: map[uint64][]string{}, doubted: map[nodesKey]int64{}, beats: map[renaming]int64{}}
	for _, m := range w.machines {
		w.untilCollectionsStop(m, 100*time.Millisecond, func() {
			w.useCollection(m)
			w.useScript(m)
		})
	}
}

// untilCollectionsStop calls use about so often, while a machine runs.
func (w *World) untilCollectionsStop(m *Machine, gap time.Duration, use func()) {
	var next func()
	next = func() {
		if w.collections.stopped {
			return
		} else if m.Running() {
			use()
		}
		w.After(w.around(gap), next)
	}
	w.After(w.upTo(time.Second), next)
}

func (w *World) useCollection(m *Machine) {
	c := &w.collections
	c.next++
	name, t := strconv.Itoa(c.next), pick(w.rand, record.TypeHash, record.TypeSet, record.TypeSortedSet)
	write := func(done func(order.Outcome), ops ...[]record.Op) {
		r := &order.Request{Ops: record.Group(slices.Concat(ops...)), Session: w.rand.Uint32()}
		r.Done = func(o order.Outcome) {
			if done(o); o.Fate == order.Uncertain {
				c.noteDoubt(m, r.Ops)
			}
		}
		m.Write(r)
	}
	ignore := func(order.Outcome) {}
	add := func(t record.Type, key string) {
		write(func(o order.Outcome) {
			if o.Fate == order.Saved {
				c.added[key] = append(c.added[key], name)
			}
		}, w.orScript(memberOps(t, key, record.Op{}, name, valueFor(t, name)), addScripts[t], key, name))
	}
	switch w.rand.IntN(12) {
	case 0:
		amount := 1 + w.rand.Int64N(1000)
		count := func(field string, n int64) []record.Op {
			return memberOps(record.TypeHash, ledgerKey, record.Op{Kind: record.Incr, Delta: n}, field)
		}
		to, from := pick(w.rand, "a", "b", "c", "d"), pick(w.rand, "a", "b", "c", "d")
		c.uncertain++ // a node that dies gives no answer
		write(func(o order.Outcome) {
			if o.Fate != order.Uncertain {
				c.uncertain--
			}
			if o.Fate == order.Saved {
				c.saved++
			}
		}, w.orScript(slices.Concat(count(to, amount), count(from, -amount), count("transfers", 1)), transferScript, ledgerKey, from, to, fmt.Sprint(amount)))
	case 1:
		add(record.TypeSet, rosterKey)
	case 2:
		if ops := memberOps(record.TypeHash, pairsKey, record.Op{}, name, name, name+" too", name); w.oneIn(5) {
			write(ignore, []record.Op{w.clearing(pairsKey)})
		} else {
			write(ignore, ops)
		}
	case 3:
		if tray := trayKey + t.String(); w.oneIn(5) {
			to, own := renaming{tray, "shelf:" + name}, nodesKey{m.ID, tray}
			c.shelves, c.beats[to] = append(c.shelves, to.shelf), c.doubted[own]
			write(func(o order.Outcome) {
				if c.beats[to] = c.doubted[own]; o.Fate != order.Uncertain && (o.Fate != order.Saved || o.Results[0].Status == record.Outdated) {
					delete(c.beats, to)
				}
			}, renameOps(tray, to.shelf))
		} else {
			add(t, tray)
		}
	case 4, 5, 6:
		write(ignore, w.anyWrite(t, fmt.Sprint(mixedKey, w.rand.IntN(mixedKeys)), name))
	case 7:
		key := pick(w.rand, ledgerKey, pairsKey)
		write(func(o order.Outcome) {
			if o.Fate == order.Saved {
				w.checkMembers("a transaction on "+m.ID, key, collection.ReadFound(wire.NewReader(o.Results[0].Old)))
			}
		}, []record.Op{{Kind: record.Select, Key: []byte(key), Value: allOf(record.TypeHash, key).Append(nil)}})
	case 8, 9:
		key := pick(w.rand, ledgerKey, pairsKey)
		m.query(allOf(record.TypeHash, key), func(found *collection.Found) { w.checkMembers(m.ID, key, found) })
	default:
		w.readRoster(m)
	}
}

func (c *collections) noteDoubt(m *Machine, ops []record.Op) {
	token := order.Doubted(session.Token{}, ops[0].Turn, ops)
	for _, op := range ops {
		own := nodesKey{m.ID, string(op.Key)}
		c.doubted[own] = max(c.doubted[own], token.Keys.Of(op.Key))
	}
}

// mayLose reports whether an add to a set is as early as a write that some node had doubted before it renamed that set.
func (c *collections) mayLose(key string, stamp int64) bool {
	for to, floor := range c.beats {
		if to.tray == key && stamp < floor {
			return true
		}
	}
	return false
}

func renameOps(from, to string) []record.Op {
	source := []byte(from)
	return record.Group([]record.Op{{Kind: record.Require, Key: source, Cond: record.IfPresent}, {Kind: record.Copy, Key: []byte(to), Match: source}, {Kind: record.Del, Key: source}})
}

func valueFor(t record.Type, number string) string {
	if t == record.TypeSet {
		return ""
	}
	return number
}

func (w *World) clearing(key string) record.Op {
	return pick(w.rand, record.Op{Kind: record.Del, Key: []byte(key)}, record.Op{Kind: record.Expire, Key: []byte(key), Timing: record.After, Delta: 1 + w.rand.Int64N(3000)})
}

func (w *World) anyWrite(t record.Type, key, number string) []record.Op {
	member := pick(w.rand, "a", "b", "c")
	switch w.rand.IntN(8) {
	case 0:
		return []record.Op{pick(w.rand, record.Op{Key: []byte(key), Value: []byte(number)}, record.Op{Kind: record.Incr, Key: []byte(key), Delta: 1})}
	case 1, 2:
		return []record.Op{w.clearing(key)}
	case 3, 4:
		return memberOps(t, key, record.Op{Kind: record.Del}, member)
	case 5:
		if t != record.TypeSet {
			return memberOps(t, key, record.Op{Kind: record.Incr, Delta: 1}, member)
		}
	}
	return memberOps(t, key, record.Op{}, member, valueFor(t, number))
}

// query calls done unless the read is refused.
func (m *Machine) query(q *collection.Query, done func(*collection.Found)) {
	m.Read(&cache.Read{Keys: q.Keys, Queries: []*collection.Query{q}, Atomic: !q.Single(), Done: func(a cache.Answer) {
		if !a.Refusal.Given() {
			done(a.Infos[0].Found)
		}
	}})
}

// checkMembers looks for half of a command.
func (w *World) checkMembers(reader, key string, found *collection.Found) {
	w.collections.reads++
	sum := 0
	for _, m := range found.Members {
		if n, _ := strconv.Atoi(string(m.Value)); strings.HasSuffix(m.Name, " too") {
			sum -= n
		} else if m.Name != "transfers" {
			sum += n
		}
	}
	if sum != 0 || found.Status != collection.OK {
		w.failf("collections: %s showed half of a write to %s: %s", reader, key, describeMembers(found))
	}
}

func (w *World) readRoster(m *Machine) {
	c, process, q := &w.collections, m.id, allOf(record.TypeSet, rosterKey)
	before := c.shown[process]
	if len(before) > 0 && w.oneIn(2) {
		name := slices.MaxFunc(before, func(a, b string) int { return cmp.Or(len(a)-len(b), strings.Compare(a, b)) })
		q.By, q.Names = collection.Name, [][]byte{[]byte(name)}
	}
	m.query(q, func(found *collection.Found) {
		if q.Single() {
			if found.Members[0].Missing {
				w.failf("collections: %s no longer finds %s in the roster", m.ID, q.Names[0])
			}
			return
		}
		names := namesIn(found)
		for _, name := range before {
			if _, has := slices.BinarySearch(names, name); !has {
				w.failf("collections: %s no longer lists %s in the roster", m.ID, name)
			}
		}
		c.shown[process] = names
	})
}

func describeMembers(found *collection.Found) string {
	var parts []string
	for _, m := range found.Members {
		parts = append(parts, strings.TrimSuffix(m.Name+"="+string(m.Value), "="))
	}
	return strings.Join(parts, " ")
}

// membersIn gives those of a key of any type, with each score as a value.
func membersIn(s *store.Store, key string) *collection.Found {
	q := allOf(max(s.State([]byte(key)).Type(), record.TypeHash), key)
	return withScores(q.Type, s.Select(q.Keys, []*collection.Query{q}, &collection.Budget{Work: math.MaxInt32, Bytes: math.MaxInt32}, nil)[0].Found)
}

func withScores(t record.Type, found *collection.Found) *collection.Found {
	for i := 0; i < len(found.Members) && t == record.TypeList; i++ {
		found.Members[i].Name = strconv.Itoa(i) // its place depends on the host
	}
	for i := 0; i < len(found.Members) && t == record.TypeSortedSet; i++ {
		found.Members[i].Value = record.AppendScore(nil, found.Members[i].Score)
	}
	return found
}

func (c *collections) keys() []string {
	keys := slices.Concat([]string{ledgerKey, pairsKey}, slices.Sorted(maps.Keys(c.added)), c.shelves)
	for i := range mixedKeys {
		keys = append(keys, fmt.Sprint(mixedKey, i))
	}
	return keys
}

// judgeCollections is for a mesh that is whole. It stops the writes, and first requires that all hidden rows go.
func (w *World) judgeCollections() error {
	c := &w.collections
	var stores []*store.Store
	tidy := func() bool {
		stores = nil
		for _, m := range w.machines {
			if m.Running() && m.Node.Store() != nil {
				stores = append(stores, m.Node.Store())
			}
		}
		return w.identical() && !slices.ContainsFunc(stores, (*store.Store).Untidy)
	}
	w.Quiet()
	if w.Run(4 * time.Second); !w.RunUntil(4*mergeLimit, tidy) {
		return errors.New("collections: rows that their heads hide have not been tidied")
	}
	kept := map[string]bool{}
	for _, key := range c.keys() {
		describe := func(s *store.Store) string {
			return fmt.Sprint(describeMembers(membersIn(s, key)), s.Inspect([]byte(key)))
		}
		for _, s := range stores {
			if got, want := describe(s), describe(stores[0]); got != want {
				return fmt.Errorf("collections: two keepers differ in %s:\n%s\n%s", key, got, want)
			}
		}
		for _, name := range namesIn(membersIn(stores[0], key)) {
			kept[name] = true
		}
		for _, loser := range stores[0].Inspect([]byte(key)).Conflicts {
			_, t, name := record.SplitMemberVersion(loser.Version)
			kept[string(name)] = kept[string(name)] || t == record.TypeHash || c.mayLose(key, loser.Stamp)
		}
	}
	for key, names := range c.added {
		if i := slices.IndexFunc(names, func(name string) bool { return !kept[name] }); i >= 0 {
			_, listed := kept[names[i]]
			return fmt.Errorf("collections: the saved member %s of %s is lost; listed as a conflict: %v", names[i], key, listed)
		}
	}
	_, count, _ := strings.Cut(describeMembers(membersIn(stores[0], ledgerKey)), "transfers=")
	if n, _ := strconv.Atoi(count); n < c.saved || n > c.saved+c.uncertain {
		return fmt.Errorf("collections: the ledger counts %d transfers, of %d saved and %d uncertain", n, c.saved, c.uncertain)
	}
	return nil
}
