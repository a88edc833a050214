package users

import (
	"maps"
	"math/rand/v2"
	"strings"
	"testing"
)

var withOwn = Catalogue{"decrby": {"@write", "@string"}, "hset": {"@write", "@hash"}, "atoll.take": {"@write"}, "atoll.load": {"@write"},
	"flushdb": {"@write"}, "flushall": {"@write"}}

// edited is table after a node has made some rules at a time.
func edited(t *testing.T, table *Table, node uint32, time uint64, rules string) *Table {
	edit, err := Set("u", strings.Fields(rules), withOwn)
	if err != nil {
		t.Fatal(err)
	}
	changes, _, err := table.edited([]Edit{edit}, stamp{node, time * MaxRules})
	if err != nil {
		t.Fatal(err)
	}
	return merged(table, changes)
}

// relisted gives a table's user, and the one that its line of ACL LIST makes.
func relisted(t *testing.T, table *Table) (before, after *User) {
	before = table.Roster("", "", withOwn, nil)["u"]
	return before, edited(t, new(Table), 1, 1, strings.Join(before.CommandRules(withOwn), " ")).Roster("", "", withOwn, nil)["u"]
}

func mayUse(u *User, own, command string) bool {
	return u.MayRun(own) && u.MayDoThrough(command, own, withOwn)
}

func TestAListedGrantStandsBeforeARevocationThatItHadNotSeen(t *testing.T) {
	base := edited(t, new(Table), 1, 1, "on")
	before, after := relisted(t, merged(edited(t, base, 2, 2, "-@string"), edited(t, base, 3, 3, "-@write +atoll.take")))
	for _, u := range []*User{before, after} {
		if !u.MayRun("atoll.take") || mayUse(u, "atoll.take", "decrby") {
			t.Errorf("%s may run it: %v, and take: %v", u.Line(withOwn), u.MayRun("atoll.take"), mayUse(u, "atoll.take", "decrby"))
		}
	}
}

func TestNoListingGivesMoreThanItsUserHas(t *testing.T) {
	words := strings.Fields("-@string +@string -@hash +@hash -@write +@write +@all -@all +atoll.take +atoll.load -atoll.take -decrby +hset")
	for seed := range uint64(2000) {
		r, base := rand.New(rand.NewPCG(seed, 0)), edited(t, new(Table), 1, 1, "on")
		sides := []*Table{base, base}
		split := seed%4 != 0
		for time := range uint64(6) {
			side := r.IntN(2)
			if !split {
				side = 0
			}
			sides[side] = edited(t, sides[side], uint32(2+side), 2+time, words[r.IntN(len(words))])
		}
		before, after := relisted(t, merged(sides[0], sides[1]))
		for own, command := range map[string]string{"atoll.take": "decrby", "atoll.load": "hset"} {
			had, has := mayUse(before, own, command), mayUse(after, own, command)
			if has && !had || had && !has && !split || before.MayRun(command) != after.MayRun(command) {
				t.Fatalf("seed %d: %s could use %s: %v, and can after a restore: %v", seed, before.Line(withOwn), own, had, has)
			}
		}
	}
}

// splitEdits gives a table in which up to three islands have made some of the words.
func splitEdits(t *testing.T, seed uint64, words []string) *Table {
	r, base := rand.New(rand.NewPCG(seed, 0)), edited(t, new(Table), 1, 1, "on")
	sides := []*Table{base, base, base}
	for time := range uint64(8) {
		side := r.IntN(len(sides))
		if sides[side] = edited(t, sides[side], uint32(2+side), 2+time, words[r.IntN(len(words))]); r.IntN(5) == 0 {
			sides[side] = merged(sides[side], sides[r.IntN(len(sides))])
		}
	}
	return merged(merged(sides[0], sides[1]), sides[2])
}

func TestNoListingGrantsALaterReleasesCommandThatItsUserWouldLack(t *testing.T) {
	later := maps.Clone(withOwn)
	for _, groups := range []string{"", "@write", "@hash", "@string", "@write @hash", "@write @string"} {
		later["new"+groups] = strings.Fields(groups)
	}
	for seed := range uint64(2000) {
		table := splitEdits(t, seed, strings.Fields("-@string +@string -@hash +@hash -@write +@write +@all -@all +atoll.take -decrby +hset"))
		words := table.Roster("", "", withOwn, nil)["u"].CommandRules(withOwn)
		kept, restored := table.Roster("", "", later, nil)["u"], edited(t, new(Table), 1, 1, strings.Join(words, " ")).Roster("", "", later, nil)["u"]
		for name := range later {
			if restored.MayRun(name) && !kept.MayRun(name) ||
				restored.MayRun("atoll.take") && restored.MayDoThrough(name, "atoll.take", later) && !kept.MayDoThrough(name, "atoll.take", later) && withOwn[name] != nil {
				t.Fatalf("seed %d: %q grants %s", seed, words, name)
			}
		}
	}
}

func TestAnOldListingGrantsNoNewerCommandOfAKindThatItSpellsOut(t *testing.T) {
	known := Catalogue{"get": {"@read"}, "keys": {"@read"}, "scan": {"@read"}, "set": {"@write"}, "del": {"@write"}, "incr": {"@write"},
		"lrange": {"@read"}, "blpop": {"@write"}}
	for line, want := range map[string]string{
		"+@all -del -incr -keys -scan -set": "blpop lrange",
		"+@all -del -incr -set":             "blpop",
		"-@all +@read -keys -scan":          "lrange",
		"+@all -del -keys":                  "",
		"+@all -del -incr -set +blpop":      "",
	} {
		if got := strings.Join(NeverGranted(strings.Fields(line), known), " "); got != want {
			t.Errorf("%s: got %q, want %q", line, got, want)
		}
		edit, _ := Set("u", strings.Fields(line), known)
		table, _, _ := new(Table).edited([]Edit{edit}, stamp{1, 1})
		if now := table.Roster("", "", known, nil)["u"].MeshLine(known); NeverGranted(strings.Fields(now), known) != nil {
			t.Errorf("%s passes for an old listing", now)
		}
	}
}
