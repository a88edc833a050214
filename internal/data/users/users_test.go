package users

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"atoll/internal/data/wire"
)

var known = Catalogue{"get": {"@read"}, "set": {"@write"}, "del": {"@write"}, "flushdb": {"@write", "@dangerous"}, "flushall": {"@write", "@dangerous"},
	"acl": nil, "acl|whoami": {"acl"}}

// apply makes each line an edit of user u by a node. The line "delete" deletes it.
func apply(t *testing.T, table *Table, node uint32, lines ...string) *Table {
	t.Helper()
	for _, line := range lines {
		edit, err := Delete("u")
		if line != "delete" {
			edit, err = Set("u", strings.Fields(line), known)
		}
		if err != nil {
			t.Fatal(err)
		}
		changes, _, err := table.edited([]Edit{edit}, stamp{node: node})
		if errors.Is(err, errAfterAllKeys) || errors.Is(err, errNoSuchPassword) { // it would have had no effect
			continue
		} else if err != nil {
			t.Fatal(err)
		}
		table = merged(table, changes)
	}
	return table
}

func merged(a, b *Table) *Table {
	both, _ := a.join(ReadTable(wire.NewReader(b.Append(nil))))
	return both
}

func lineOf(table *Table) string {
	u := table.Roster("", "", known, nil)["u"]
	if u == nil {
		return "none"
	}
	return strings.NewReplacer("user u ", "", hashOf("a"), "a", hashOf("b"), "b", "resetchannels ", "").Replace(u.Line(known))
}

func TestMerges(t *testing.T) {
	for _, c := range []struct{ before, north, south, want string }{
		{"on >a ~x* +@read", "~y* +set", "~z* >b", "on #a #b ~x* ~y* ~z* -@all +@read +set"},
		{"on >a ~x* +@read", "off", "on +set", "off #a ~x* -@all +@read +set"},
		{"on >a ~x* +@read", "delete", "on >b allkeys", "none"},
		{"on >a >b", "<a", ">a", "on #b -@all"},
		{"on >a", "resetpass >b", "nopass", "on -@all"},
		{"on ~x*", "resetkeys ~y*", "allkeys", "on ~y* -@all"},
		{"on allkeys", "resetkeys ~y*", "resetkeys %R~y* ~z*", "on %R~y* -@all"},
		{"on", "reset on >a ~x* +get", "reset on >a ~x* +get", "on #a ~x* -@all +get"},
		{"on +get", "-set", "+@read +@write", "on -@all +get +@read +@write -set"},
		{"on +flushdb", "+@all", "", "on -@all +flushdb +@all"},
		{"on +flushdb", "-@all +@all", "", "on +@all"},
	} {
		before := apply(t, new(Table), 1, c.before)
		north, south := apply(t, before, 2, c.north), apply(t, before, 3, c.south)
		if got, other := lineOf(merged(north, south)), lineOf(merged(south, north)); got != c.want || other != got {
			t.Errorf("%+v: got %q and %q", c, got, other)
		}
	}
}

func TestAUserThatIsMadeAgainGetsNothingFromBefore(t *testing.T) {
	before := apply(t, new(Table), 1, "on >a allkeys +@all")
	both := merged(apply(t, before, 2, "delete"), apply(t, before, 3, "+flushdb >b"))
	if got := lineOf(merged(apply(t, both, 3, "on"), before)); got != "on -@all" {
		t.Error(got)
	}
}

func TestOnlyItsNameGrantsAFlush(t *testing.T) {
	for line, want := range map[string]bool{"+@all": false, "+@write +@dangerous": false, "+flushdb": true, "+flushdb -@dangerous": false} {
		if got := apply(t, new(Table), 1, line).Roster("", "", known, nil)["u"].MayRun("flushdb"); got != want {
			t.Errorf("%s: %v", line, got)
		}
	}
}

func TestANodeWithAPasswordNeverLetsDefaultInWithout(t *testing.T) {
	edit, _ := Set(Default, []string{"nopass"}, known)
	table, _, _ := new(Table).edited([]Edit{edit}, stamp{node: 1})
	if u := table.Roster("own", "", known, nil)[Default]; u.Admits(PassOf(nil)) || !u.Admits(PassOf([]byte("own"))) {
		t.Error(u.Line(known))
	}
}

// Tables agree whatever the order of merges, and the line of ACL LIST makes a user with the same rights.
func TestRandomEdits(t *testing.T) {
	words := strings.Fields("on off nopass resetpass >a <a >b ~x* %R~y allkeys resetkeys +@all -@all +@write -@write +set -set +flushdb -flushdb +acl -acl|whoami reset delete")
	for seed := range uint64(500) {
		random, tables := rand.New(rand.NewPCG(seed, 0)), []*Table{{}, {}, {}}
		for range 30 {
			if at := random.IntN(3); random.IntN(4) == 0 {
				tables[at] = merged(tables[at], tables[random.IntN(3)])
			} else {
				tables[at] = apply(t, tables[at], uint32(at), words[random.IntN(len(words))])
			}
		}
		a, b, c := tables[0], tables[1], tables[2]
		one, other := merged(merged(a, b), c), merged(merged(c, a), merged(b, c))
		if !bytes.Equal(one.Append(nil), other.Append(nil)) {
			t.Fatalf("seed %d: %s, or %s", seed, lineOf(one), lineOf(other))
		}
		if u := one.Roster("", "", known, nil)["u"]; u != nil {
			copied := apply(t, new(Table), 1, strings.TrimPrefix(u.Line(known), "user u")).Roster("", "", known, nil)["u"]
			if fmt.Sprint(u.commands, u.KeyRules(), u.Flags(), u.Hashes) != fmt.Sprint(copied.commands, copied.KeyRules(), copied.Flags(), copied.Hashes) {
				t.Fatalf("seed %d: %s made %s", seed, u.Line(known), copied.Line(known))
			}
		}
	}
}

func TestAFullTableStillTakesRevocations(t *testing.T) {
	table := apply(t, new(Table), 1, "on >a")
	for i := 0; ; i++ {
		edit, _ := Set(fmt.Sprint("crew", i), strings.Fields("on >a ~x* +@read"), known)
		changes, _, err := table.edited([]Edit{edit}, stamp{node: 1, time: 1 << 50})
		if err != nil {
			if i < 200 || i > 1000 {
				t.Fatalf("%d users fit: %v", i, err)
			}
			break
		}
		table, _ = table.join(changes)
	}
	if got := lineOf(apply(t, table, 2, "off", "delete")); got != "none" {
		t.Error(got)
	}
}
