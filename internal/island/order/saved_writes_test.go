package order

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"

	"atoll/internal/data/collection"
	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
	"atoll/internal/storage/store"
)

// A tale runs steps such as "b put hash f" and "a meets b" on three sites, and accounts for every write.
// Each write is one bit of its value, so a total or a conflict shows which writes it has.
type tale struct {
	now   int64
	sites map[string]*teller

	writes    []toldWrite
	replaced  writeSet // by a command that had seen them
	ended     writeSet // by a deadline, at a site that showed them
	deadlines []*toldDeadline
}

type writeSet uint64

type toldWrite struct {
	kind   record.Type
	member string
	stamp  int64
}

type toldDeadline struct {
	at   int64
	over writeSet // what the key showed, until a site that knows of it gives another
}

type teller struct {
	*site
	heardOf       map[*toldDeadline]bool
	heard         map[*site]frontier.Frontier // what each held when this one last had all its writes
	knows, listed writeSet                    // listed has what was a conflict after the last step
}

// tell returns what has gone wrong, or "".
func tell(steps []string) (_ *tale, problem string) {
	x := &tale{now: 1000, sites: map[string]*teller{}}
	names := []string{"a", "b", "c"}
	for i, name := range names {
		x.sites[name] = &teller{site: newSite(frontier.Origin(1+i), &x.now), heardOf: map[*toldDeadline]bool{}}
		x.sites[name].Lacks = x.sites[name].lacks
		x.sites[name].Gone = func(births []frontier.Dot, notice frontier.Dot) bool {
			return x.holders(x.sites[name]).HoldOfString(births, notice) == record.NotHeld
		}
	}
	for _, step := range steps {
		words := strings.Fields(step)
		x.run(words)
		for _, name := range names {
			if name == words[0] || words[1] == "settles" {
				problem = cmp.Or(problem, x.check(name))
			}
		}
	}
	return x, problem
}

func (x *tale) goOn(story string) {
	for step := range strings.SplitSeq(story, ";") {
		x.run(strings.Fields(step))
	}
}

func (x *tale) run(words []string) {
	s, last := x.sites[words[0]], words[len(words)-1]
	number, _ := strconv.ParseInt(last, 10, 64)
	if words[1] != "meets" && words[1] != "waits" && words[1] != "settles" {
		x.endIfDue(s)
	}
	switch words[1] {
	case "meets":
		_ = x.sites[last].store.ExportNotes(s.held, s.store.Import) // nothing is on a disk
		s.merge(x.sites[last].site)
		s.store.Holds(s.held)
		s.hear(x.sites[last])
		s.doAny(s.store.Orphans(1 << 20))
		s.doAny(record.EndOps(s.store.Overdue([][]byte{mergedKey}, 0))) // as any reader would, if the merge has changed which lives show
		s.knows |= x.sites[last].knows
		maps.Copy(s.heardOf, x.sites[last].heardOf)
	case "glimpses":
		s.glimpse(x.sites[last])
	case "writes-off": // the other sites
		s.Lacks = func([]byte, frontier.Frontier) (_, _ frontier.Frontier) { return nil, nil }
		s.Forgone = func(_ []byte, records frontier.Frontier) frontier.Frontier { return records.Minus(s.held) }
	case "tends":
		s.tend()
	case "waits":
		x.now += number
	case "reads", "parts", "rejoins", "packs": // no rule depends on which nodes a site misses, or on its files
	case "tidies":
		s.tidyAll(x.holders(s))
	case "frees":
		keys, _, _ := s.store.Freeable(0, 100, nil)
		for _, key := range keys {
			s.doAny([]record.Op{{Kind: record.Free, Key: key}})
		}
	case "ages":
		s.doAny([]record.Op{record.PruneOp(s.held)})
		x.replaced |= s.listed
	case "rises":
		floor := s.store.Floor().Next(s.held, x.now)
		s.do(floor.Op())
		s.store.Holds(s.held)
	case "settles": // all meet, for as long as it takes to raise the floor past all so far
		for round := range 9 {
			if round > 0 {
				x.run([]string{words[0], "rises"})
			}
			for _, pair := range []string{"a b", "a c", "b a", "c a"} {
				x.run([]string{pair[:1], "meets", pair[2:]})
			}
		}
	case "EXPIRE":
		s.do(record.Op{Kind: record.Expire, Key: mergedKey, Timing: record.After, Delta: number})
		shown, _ := s.shown()
		for earlier := range s.heardOf {
			earlier.over = 0
		}
		given := &toldDeadline{x.now + number, shown}
		x.deadlines, s.heardOf[given] = append(x.deadlines, given), true
	case "PERSIST":
		s.do(record.Op{Kind: record.Expire, Key: mergedKey})
	case "DEL":
		x.replace(s, func(toldWrite) bool { return true }, record.Op{Kind: record.Del, Key: mergedKey})
	case "DEL?": // after an uncertain write
		x.replace(s, func(toldWrite) bool { return true }, delAfterDoubt(x.now))
	default:
		kind, _ := record.TypeNamed(words[2])
		x.write(s, words[1], toldWrite{kind: kind, member: last})
	}
}

// hear follows a whole merge.
func (s *teller) hear(from *teller) {
	if s.heard == nil {
		s.heard = map[*site]frontier.Frontier{}
	}
	for other, held := range from.heard {
		s.heard[other] = s.heard[other].Union(held)
	}
	s.heard[from.site] = s.heard[from.site].Union(from.held)
}

// holders lets a life go once every other site has been heard with its notice.
func (x *tale) holders(s *teller) *record.Holders {
	holders := &record.Holders{Here: s.held}
	for _, other := range x.sites {
		if other != s {
			holders.Here = holders.Here.Intersect(s.heard[other.site])
		}
	}
	return holders
}

// chores gives a round of those on rows, and then those on heads.
func (s *site) chores(holders *record.Holders) []record.Op {
	var tidier store.Tidier
	return append(tidier.Next(s.store, 100, true), tidier.NextLives(s.store, 100, holders, s.held)...)
}

// tidyAll goes round often enough for a notice, a drop, and the rows of that life.
func (s *site) tidyAll(holders *record.Holders) {
	for range 4 {
		s.doAny(s.chores(holders))
	}
}

// endIfDue runs at the time of the next command.
func (x *tale) endIfDue(s *teller) {
	before, _ := s.shown()
	s.do(record.Op{Kind: record.End, Key: mergedKey})
	after, _ := s.shown()
	x.ended, x.now = x.ended|before&^(after|s.conflicts()), x.now-2
}

// doAny runs a chore, which takes no time.
func (s *site) doAny(ops []record.Op) {
	if len(ops) > 0 {
		s.do(ops...)
		*s.stamp -= 2
	}
}

func (x *tale) write(s *teller, verb string, w toldWrite) {
	bit := int64(1) << len(x.writes)
	op := record.Op{Kind: map[string]record.Kind{"add": record.Incr, "remove": record.Del}[verb], Key: mergedKey, Value: fmt.Append(nil, bit), Delta: bit}
	if w.kind == record.TypeSet || w.kind == record.TypeStream { // whose members are told apart by name
		w.member, op.Kind = string(op.Value), record.Set
	}
	ops := []record.Op{op}
	if w.kind != record.TypeString {
		op.Key = record.AppendRowKey(nil, w.kind, mergedKey, w.member)
		ops = []record.Op{record.OpenOp(w.kind, mergedKey, 1), op}
	}
	covers := func(old toldWrite) bool {
		return op.Kind != record.Incr && (w.kind == record.TypeString || old.kind == w.kind && old.member == w.member)
	}
	if x.replace(s, covers, ops...) && op.Kind != record.Del {
		w.stamp = x.now
		x.writes, s.knows = append(x.writes, w), s.knows|writeSet(bit)
	}
}

// replace runs a command, and reports whether it took effect. It then replaces those that it covers of the writes that its site knew, but for conflicts.
func (x *tale) replace(s *teller, covers func(toldWrite) bool, ops ...record.Op) bool {
	shown, _ := s.shown()
	seen, version := s.knows&^s.conflicts()|shown, s.store.State(mergedKey).Version()
	if s.do(ops...); s.veto != record.Applied || s.store.State(mergedKey).Version() == version || len(ops) > 1 && s.results[1].Status != record.Applied {
		return false
	}
	x.replaced |= seen & x.those(covers)
	return true
}

func (x *tale) those(are func(toldWrite) bool) (some writeSet) {
	for i, w := range x.writes {
		if are(w) {
			some |= 1 << i
		}
	}
	return some
}

func writesIn(value string) writeSet {
	n, _ := strconv.ParseFloat(value, 64)
	return writeSet(n)
}

func (s *teller) shown() (shown writeSet, members map[string]bool) {
	all := collection.All(max(s.store.State(mergedKey).Type(), record.TypeHash), mergedKey)
	all.Gives, members = collection.Values, map[string]bool{}
	for _, m := range s.store.Select(all.Keys, []*collection.Query{all}, &collection.Budget{Work: 100, Bytes: 1 << 20}, nil)[0].Found.Members {
		if shown, members[m.Name] = shown|writesIn(m.Name)|writesIn(string(m.Value)), true; all.Type == record.TypeSortedSet {
			shown |= writeSet(m.Score)
		}
	}
	return shown | writesIn(string(s.store.Inspect(mergedKey).Value)), members
}

func (s *teller) conflicts() (listed writeSet) {
	for value := range strings.FieldsSeq(s.losers(0)) {
		listed |= writesIn(value)
	}
	return listed
}

func (x *tale) check(name string) string {
	s := x.sites[name]
	shown, members := s.shown()
	listed, version := s.conflicts(), s.store.Inspect(mergedKey).Version
	for range 4 { // so that what it lists is not just passing by
		s.store.Review(s.held, true)
	}
	defer func() { s.listed, s.version = listed, version }()
	gone := s.knows &^ (shown | listed | x.replaced)
	expired := x.those(func(w toldWrite) bool {
		return slices.ContainsFunc(x.deadlines, func(d *toldDeadline) bool { return w.stamp <= d.at && d.at <= x.now+2 })
	})
	lacking := gone & x.those(func(w toldWrite) bool { return !members[w.member] && w.kind != record.TypeString })
	switch {
	case gone&^expired&^(x.sites["a"].listed|x.sites["b"].listed|x.sites["c"].listed) != 0: // another site may have yet to archive it
		return fmt.Sprintf("lost: %b at %s", gone&^expired, name)
	case gone&s.listed&^x.ended != 0:
		return fmt.Sprintf("no longer listed: %b at %s", gone&s.listed&^x.ended, name)
	case slices.ContainsFunc(x.deadlines, func(d *toldDeadline) bool {
		return s.heardOf[d] && d.at > x.now+100 && d.over&shown != 0 && d.over&lacking != 0
	}):
		return fmt.Sprintf("back in part: without %b at %s", lacking, name)
	case version < s.version:
		return fmt.Sprintf("a lower version: %s after %s at %s", version, s.version, name)
	}
	return ""
}

func randomTale(seed uint64) (steps []string) {
	r := rand.New(rand.NewPCG(seed, 1))
	pick := func(choices string) string {
		all := strings.Split(choices, ",")
		return all[r.IntN(len(all))]
	}
	const everyType = "hash,set,zset,stream,string"
	types := pick(everyType)
	for r.IntN(3) == 0 {
		types += "," + pick(everyType)
	}
	for range 30 {
		step := pick("write,write,write,write,write,meets a,meets b,meets c,meets a,meets b,meets c,EXPIRE 3,EXPIRE 15,EXPIRE 999,reads,reads,tidies,tidies,DEL,rare")
		if step == "write" {
			step = pick("put,put,put,add,add,remove") + " " + pick(types) + " " + pick("f,g,h")
		} else if step == "rare" {
			step = pick("DEL?,settles,frees")
		}
		steps = append(steps, pick("a,b,c")+" "+step)
	}
	return append(steps, "a meets b", "a reads", "a meets c", "a reads", "a tidies", "a settles", "a tidies")
}

// shortest leaves out each step that the problem does not need.
func shortest(steps []string, tell func([]string) (*tale, string)) (_ []string, problem string) {
	_, problem = tell(steps)
	for i := len(steps) - 1; i >= 0 && problem != ""; i-- {
		fewer := slices.Delete(slices.Clone(steps), i, i+1)
		if _, other := tell(fewer); other != "" {
			steps, problem, i = fewer, other, len(fewer)
		}
	}
	return steps, problem
}

func TestEverySavedWriteIsAccountedFor(t *testing.T) {
	t.Parallel()
	const parts = 3
	for part := range uint64(parts) {
		t.Run(fmt.Sprint(part), func(t *testing.T) {
			t.Parallel()
			for seed, found := part, 0; seed < *histories/2 && found < 10; seed += parts {
				for _, start := range [][]string{nil, {"a parts", "b parts", "c parts"}} {
					if steps, problem := shortest(append(start, randomTale(seed)...), tell); problem != "" {
						t.Errorf("%s, after %s", problem, strings.Join(steps, "; "))
						found++
					}
				}
			}
		})
	}
}

// Each wants the writes that site a shows and lists at the end, as sums of their bits.
func TestExpiryAndFreeingKeepWhatALaterMergeNeeds(t *testing.T) {
	const renewed = "a put T f; a put T g; b meets a; b EXPIRE 999; "
	const ends = "a EXPIRE 3; a waits 9; a reads; "
	for _, c := range []struct {
		name, types, steps string
		shown, listed      writeSet
	}{
		{"a member is written again, and expires again", "hash zset", renewed + ends + "a put T f; " + ends + "a meets b", 1 + 2, 0},
		{"a member is replaced before the expiry", "hash zset", renewed + "a put T f; " + ends + "a put T h; a meets b", 2 + 4 + 8, 0},
		{"the next hash is deleted", "hash", renewed + ends + "a put T f; a DEL; a meets b", 1 + 2, 0},
		{"a string takes the name", "hash set zset stream", renewed + ends + "a put string; a put string; a tidies; a meets b; a put string", 16, 1 + 2},
		{"another type takes the name", "hash zset stream", renewed + ends + "a put set; a tidies; a meets b", 4, 1 + 2},
		{"the name is used again with no split", "hash set zset", "a put T f; " + ends + "a add string; a DEL; a put set; " + ends + "a DEL?; a put zset", 8, 0},
		{"an early end meets a renewal", "hash set zset stream", renewed + "c meets a; a EXPIRE 3; a waits 9; c put T h; a meets c; a reads; a tidies; a meets b", 1 + 2 + 4, 0},
		{"it is renewed in a second split, after the floor has passed the first", "hash zset",
			"c put T f; a put T f; a put T g; a settles; b EXPIRE 999; " + ends + "a tidies; a settles; b EXPIRE 999; " + ends + "a tidies; a meets b", 2 + 4, 1},
		{"a member outlasts a later write that has expired, for longer than conflicts are kept", "hash zset",
			"b put T f; a put T f; " + ends + "a meets b; a ages; a add T f", 1 + 4, 0},
		{"a count follows a collection that the other side has freed", "hash stream", "a put T f; a DEL; a tidies; a settles; a frees; a frees; b add string; a meets b", 2, 0},
		{"a loser is archived before one side's deadline comes", "set zset stream",
			"c put hash f; a put T f; b put T g; a meets b; a meets c; a tidies; b EXPIRE 1; b reads; a meets b; a reads", 2, 1},
		{"a loser in a member's row is archived before that", "zset",
			"c put T f; a DEL?; a put T f; b put T g; a meets b; a meets c; a tidies; b EXPIRE 1; b reads; a meets b; a reads", 2, 1},
		{"an early end meets an edit that is no renewal", "hash set zset stream",
			"a put T f; b meets a; c meets a; c put T g; " + ends + "b put T h; a meets b; a reads; a meets c; a reads", 0, 1 + 2 + 4},
		{"an add is past a deadline, beside a delete", "set zset stream",
			"a put T f; b meets a; c meets a; a DEL; b EXPIRE 3; b waits 9; b reads; c put T g; a meets b; a meets c; a reads", 0, 2},
		{"a count begins after the other side's has expired, under an earlier floor", "string",
			"a add T; a DEL; a settles; b rises; b frees; b add T; b EXPIRE 3; b waits 9; b reads; a add T; a meets b; a reads", 4, 0},
		{"a beaten add expires", "set zset", "b put T f; a DEL?; a put T g; a EXPIRE 9; b EXPIRE 7; a meets b; a waits 9; a reads; a add string", 4, 1},
		{"a beaten add is under another type", "set zset", "b put T f; a put T g; a DEL?; a meets b; a put hash f; a put string", 8, 1},
		{"a conflict's winner is replaced beside a delete", "zset", "a put T f; b put T f; a meets b; b put T f; a DEL; a meets b", 4, 1},
		{"it was emptied, and both sides make it again", "hash zset",
			"a put T f; a remove T f; b meets a; a put T g; " + ends + "b put T h; a meets b", 4, 0},
		{"the other side only empties it", "hash zset", "a put T f; b meets a; a put T g; " + ends + "b remove T f; a put T h; a meets b", 4, 0},
		{"both count on a member that only one had", "hash zset",
			"a put T g; a EXPIRE 9; b meets a; a add T f; a waits 9; a add T f; b add T f; a meets b", 4 + 8, 0},
		{"an edit meets another collection before it meets its own end", "hash set zset stream",
			"b put T f; a put T g; c meets b; b put T h; c EXPIRE 3; c waits 9; c reads; a meets b; a meets c", 2, 0},
		{"so does one that is past the deadline", "hash set zset stream",
			"b put T f; a put T g; c meets b; c EXPIRE 3; c waits 9; c reads; b put T h; a meets b; a meets c", 2, 1 + 4},
		{"a field that was counted from nothing loses twice", "hash",
			"a put T g; b meets a; a DEL; a add T f; b add T f; a meets b; a tidies; b meets a; b add T f; a put T f; a meets b", 16, 2 + 4 + 8},
	} {
		for kind := range strings.FieldsSeq(c.types) {
			steps := strings.Split(strings.ReplaceAll(c.steps, " T", " "+kind), ";")
			for _, then := range []string{"a waits 0", "a tidies", "a settles", "a tidies"} {
				steps = append(steps, then)
				x, problem := tell(steps)
				if shown, _ := x.sites["a"].shown(); problem != "" || shown != c.shown || x.sites["a"].listed != c.listed {
					t.Errorf("%s, in a %s: after %q it shows %d and lists %d, want %d and %d; %s", c.name, kind, then, shown, x.sites["a"].listed, c.shown, c.listed, problem)
					break
				}
			}
		}
	}
}
