package users

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"
)

// set changes a table in place, as a node of the newest level does. The line "delete" deletes the user.
func (t *Table) set(name, line string) (count int, err error) {
	edit, err := Set(name, strings.Fields(line), known)
	if line == "delete" {
		edit, err = Delete(name)
	}
	if err != nil {
		return 0, err
	}
	changes, count, err := t.edited([]Edit{edit}, stamp{rand.Uint32(), 1 << 50})
	if err == nil {
		*t = *merged(t, changes)
	}
	return count, err
}

// restored is the table of a new mesh that has been given a backup through a node with that password.
func restored(t *testing.T, from *Table, password string) *Table {
	t.Helper()
	to := new(Table)
	for name, u := range from.Roster(password, "", known, nil) {
		if _, err := to.set(name, "reset"+strings.TrimPrefix(u.MeshLine(known), "user "+name)); err != nil {
			t.Fatal(name, err)
		}
	}
	return to
}

func TestDeletedUsersGiveTheirRoomBackAndAFullTableRestores(t *testing.T) {
	const simple = "on >a ~beds:* &* +@read +@pubsub +@connection"
	table := new(Table)
	for i := range 700 {
		_, made := table.set(fmt.Sprint("volunteer", i), simple)
		if _, err := table.set(fmt.Sprint("volunteer", i), "delete"); made != nil || err != nil {
			t.Fatal(i, made, err)
		}
	}
	fitted := 0
	for _, rules := range []string{simple, ""} {
		for err := error(nil); err == nil; fitted++ {
			_, err = table.set(fmt.Sprint("display-", fitted), rules)
		}
		if fitted < 300 {
			t.Fatalf("%d users fit", fitted)
		}
	}
	for name, line := range map[string]string{"display-0": ">b <a", Default: "reset on nopass allkeys allchannels +@all"} {
		if _, err := table.set(name, line); err != nil {
			t.Error(line, err)
		}
	}
	restored(t, table, "own")
}

func TestABackupGivesDefaultTheSamePasswordsOnEveryNode(t *testing.T) {
	words, passwords := strings.Fields("nopass resetpass >a <a <b >x <x >y"), []string{"", "a", "b", "x", "y", "new"}
	for seed := range uint64(300) {
		random, table, line := rand.New(rand.NewPCG(seed, 0)), new(Table), ""
		for range seed % 6 {
			line += words[random.IntN(len(words))] + " "
		}
		if _, err := table.set(Default, line); err != nil {
			t.Fatal(err)
		}
		copied := restored(t, table, passwords[seed/6%3])
		for _, own := range passwords {
			was, is := table.Roster(own, "", known, nil)[Default], copied.Roster(own, "", known, nil)[Default]
			for _, given := range passwords {
				if pass := PassOf([]byte(given)); was.Admits(pass) != is.Admits(pass) {
					t.Fatalf("after %q, a node with %q takes %q: %v, and after a restore: %v", line, own, given, was.Admits(pass), is.Admits(pass))
				}
			}
		}
	}
}

func TestASecondPasswordAfterTheRescueKeepsEachNodesOwn(t *testing.T) {
	table := new(Table)
	_, _ = table.set(Default, "nopass")
	_, _ = table.set(Default, ">second")
	for own, want := range map[string]int{"own": 2, "": 1} {
		if u := table.Roster(own, "", known, nil)[Default]; len(u.Hashes) != want || u.Admits(PassOf([]byte(own))) != (own != "") {
			t.Errorf("on a node with %q: %s", own, u.Line(known))
		}
	}
}

func TestARuleThatOnlySeemsToLimitIsRefused(t *testing.T) {
	for line, want := range map[string]error{"~* ~a": errAfterAllKeys, "allkeys %R~a": errAfterAllKeys, "&* &a": errAfterAllChannels, ">a <b": errNoSuchPassword,
		"~* resetkeys ~a": nil, "%R~* ~a": nil, "~a ~*": nil, ">a <a <a": nil} {
		if _, err := new(Table).set("u", line); !errors.Is(err, want) {
			t.Errorf("%s: %v", line, err)
		}
	}
	if _, err := new(Table).set(Default, "~beds:*"); !errors.Is(err, errAfterAllKeys) {
		t.Error(err)
	}
}

func TestAResentDeleteIsNotConfirmedBeforeItIsSaved(t *testing.T) {
	n := newNetwork(t, 1, "ab")
	n.link(true, "ab")
	n.edit("a", 0, 1)
	n.run(time.Second)
	edit, _ := Delete("guest0")
	confirmed := 0
	for _, want := range []int{1, 0} {
		if count, err := n.nodes["a"].Edit(n.now, 1, []Edit{edit}, func(bool) { confirmed++ }); count != want || err != nil || confirmed > 0 {
			t.Fatal(count, err, confirmed)
		}
	}
	if n.run(time.Second); confirmed != 2 {
		t.Errorf("%d are confirmed", confirmed)
	}
}
