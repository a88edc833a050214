package order

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"atoll/internal/data/record"
)

// describeGroup gives the pending entries of g and its consumers, and then reads the rest.
func (s logSite) describeGroup() string {
	conflicts := len(s.store.Inspect(mergedKey).Conflicts)
	pending := s.read("XPENDING k g")[0]
	if pending == "-NOGROUP" {
		return fmt.Sprintf("no group, %d lost", conflicts)
	}
	consumers := strings.Count(fmt.Sprint(s.read("XINFO CONSUMERS k g")), "name")
	fresh := maps.Collect(entriesIn(s.write("XREADGROUP GROUP g last STREAMS k >")))
	return fmt.Sprintf("%s pending, %d consumers, %d new, %d lost", pending[1:], consumers, len(fresh), conflicts)
}

// The stream has three entries, and the consumer old has got the first two. ID is the first.
func TestGroupsMergeByTheOrderOfTheirCommands(t *testing.T) {
	const destroy, create, read = " XGROUP DESTROY k g;", " XGROUP CREATE k g 0;", " XREADGROUP GROUP g new COUNT 1 STREAMS k >;"
	const dismiss, claim, rewind = " XGROUP DELCONSUMER k g old;", " XCLAIM k g new 0 ID;", " XGROUP SETID k g 0;"
	for story, want := range map[string]string{
		"a" + destroy + "b XGROUP SETID k g $;":                                                      "2 pending, 1 consumers, 0 new, 1 lost",
		"a" + rewind + "b meets a; a XGROUP SETID k g $; b XGROUP SETID k g ID;":                     "2 pending, 1 consumers, 2 new, 0 lost",
		"a" + destroy + "b meets a; a" + create + "a XGROUP SETID k g $; b" + create:                 "0 pending, 0 consumers, 3 new, 0 lost",
		"a" + destroy + "b" + destroy + "b" + create + "b" + read:                                    "1 pending, 1 consumers, 2 new, 1 lost",
		"c" + read + "a" + destroy + "b" + destroy + "b" + create + "b" + read:                       "1 pending, 1 consumers, 2 new, 1 lost",
		"b" + destroy + "b" + create + "a" + destroy:                                                 "no group, 1 lost",
		"b" + rewind + "a" + destroy + "a" + create:                                                  "0 pending, 0 consumers, 3 new, 0 lost",
		"b" + rewind + "a" + dismiss:                                                                 "0 pending, 0 consumers, 3 new, 0 lost",
		"a" + dismiss + "b" + rewind:                                                                 "0 pending, 0 consumers, 3 new, 0 lost",
		"a" + destroy + "a" + create + "a XREADGROUP GROUP g new STREAMS k >; b XGROUP SETID k g $;": "3 pending, 2 consumers, 0 new, 0 lost",
		"a" + destroy + "b" + destroy:                                                                "no group, 0 lost",
		"a" + destroy + "b" + read:                                                                   "no group, 1 lost",
		"a" + destroy + "b" + claim:                                                                  "no group, 1 lost",
		"a" + destroy + "b" + rewind:                                                                 "2 pending, 1 consumers, 3 new, 1 lost",
		"a" + dismiss + "b" + claim:                                                                  "1 pending, 1 consumers, 1 new, 0 lost",
		"b" + claim + "a" + dismiss:                                                                  "1 pending, 1 consumers, 1 new, 0 lost",
		"a" + dismiss + "b XREADGROUP GROUP g old STREAMS k >;":                                      "1 pending, 1 consumers, 0 new, 0 lost",
		"a XACK k g ID; a" + dismiss + "b" + claim:                                                   "0 pending, 1 consumers, 1 new, 0 lost",
		"b" + read + "a" + rewind:                                                                    "3 pending, 2 consumers, 3 new, 0 lost",
		"a" + destroy + "a" + create + "b" + read:                                                    "0 pending, 0 consumers, 3 new, 0 lost",
		"b XADD k * n 4; b" + read + "b" + read + "a XGROUP SETID k g $;":                            "4 pending, 2 consumers, 0 new, 0 lost",
		"a" + destroy + "b meets a; b XGROUP CREATE k g $; a" + create:                               "0 pending, 0 consumers, 3 new, 0 lost",
		"a" + destroy + "b meets a; b" + create + "b" + read + "a" + create:                          "1 pending, 1 consumers, 2 new, 0 lost",
	} {
		for _, order := range []string{"abc", "acb", "bac", "bca", "cab", "cba"} {
			sites := newLogSites(3)
			id := sites[0].write("XADD k * n 1")[0]
			start := "a XADD k * n 2; a XADD k * n 3; a" + create + "a XREADGROUP GROUP g old COUNT 2 STREAMS k >; b meets a; c meets a;"
			end := fmt.Sprintf("%c meets %c; %[1]c meets %[3]c", order[0], order[1], order[2])
			for step := range strings.SplitSeq(start+story+end, ";") {
				name, command, _ := strings.Cut(strings.TrimSpace(step), " ")
				if other, meets := strings.CutPrefix(command, "meets "); meets {
					sites[name[0]-'a'].merge(sites[other[0]-'a'].site)
				} else {
					sites[name[0]-'a'].write("%s", strings.Replace(command, " ID", " "+id, 1))
				}
			}
			s := sites[order[0]-'a']
			s.tidy()
			if got := s.describeGroup(); got != want {
				t.Errorf("%s merged as %s: %s, want %s", story, order, got, want)
				break
			}
		}
	}
}

// backUpFirst gives the ops that restore the oldest entry.
func (s logSite) backUpFirst() []record.Op {
	index, _, _ := s.store.Members(mergedKey)
	row := record.AppendRowKey(nil, record.TypeStream, mergedKey, slices.Min(slices.Collect(maps.Keys(maps.Collect(index.From(""))))))
	saved, _ := s.store.Get(nil, row)
	return []record.Op{record.OpenOp(record.TypeStream, mergedKey, 1), {Kind: record.Fill, Key: row, Value: saved}}
}

func TestAGroupGetsARestoredEntryThatItNeverHad(t *testing.T) {
	const read = "XREADGROUP GROUP g c STREAMS k >"
	for story, want := range map[string]bool{
		"XADD k MAXLEN 1 * n 2;" + read:                                           true,
		"XADD k * n 2;XDEL k ID;" + read:                                          true,
		strings.Repeat("XADD k * n 2;XADD k MAXLEN 1 * n 3;"+read+";", 40) + read: true,
		read + ";XADD k MAXLEN 1 * n 2;" + read:                                   false,
		read + ";XADD k * n 2;XADD k MAXLEN 1 * n 3;" + read:                      false,
		"XADD k MAXLEN 1 * n 2;" + read + ";XGROUP SETID k g $":                   false,
	} {
		s := newLogSites(1)[0]
		id := s.write("XADD k * n 1")[0]
		restore := s.backUpFirst()
		for command := range strings.SplitSeq("XGROUP CREATE k g 0;"+story, ";") {
			s.write("%s", strings.Replace(command, " ID", " "+id, 1))
		}
		s.do(restore...)
		for _, want := range []bool{want, false} {
			if got := s.write(read); slices.Contains(got, id) != want || !want && len(got) > 1 {
				t.Errorf("after %.80s the group gets %v", story, got)
			}
		}
	}
}

func TestARestoredEntryBeatsAnEarlierTrim(t *testing.T) {
	sites := newLogSites(2)
	north, south := sites[0], sites[1]
	north.write("XADD k * n 1")
	south.merge(north.site)
	restore := north.backUpFirst()
	north.write("XTRIM k MAXLEN 0")
	south.write("XTRIM k MAXLEN 0")
	north.do(restore...)
	if south.merge(north.site); len(south.entries()) != 1 {
		t.Errorf("the stream has %v", south.entries())
	}
}

// The stream has lost to a string, and an operator restores its rows one by one.
func TestADeliveryThatIsRestoredBeforeItsGroupStays(t *testing.T) {
	sites := newLogSites(2)
	s := sites[0]
	s.write("XADD k * n 1")
	s.write("XGROUP CREATE k g 0")
	s.write("XREADGROUP GROUP g c STREAMS k >")
	var restores []record.Op
	index, _, _ := s.store.Members(mergedKey)
	for name := range index.From("") {
		row := record.AppendRowKey(nil, record.TypeStream, mergedKey, name)
		value, _ := s.store.Get(nil, row)
		restores = append(restores, record.Op{Key: row, Value: value})
	}
	sites[1].do(record.Op{Key: mergedKey})
	s.merge(sites[1].site)
	s.do(record.Op{Kind: record.Del, Key: mergedKey})
	for _, op := range slices.Backward(restores) {
		if strings.HasSuffix(string(op.Key), "group g") {
			s.tidy()
		}
		s.do(record.OpenOp(record.TypeStream, mergedKey, 1), op)
	}
	if pending := s.read("XPENDING k g"); pending[0] != ":1" {
		t.Errorf("the group has %v pending", pending)
	}
}

func TestALosingDestroyErasesNoneOfManyDeliveries(t *testing.T) {
	for _, again := range []bool{false, true} {
		sites := newLogSites(2)
		north, south := sites[0], sites[1]
		for n := range 300 {
			north.write("XADD k * n %d", n)
		}
		north.write("XGROUP CREATE k g 0")
		north.write("XREADGROUP GROUP g %s STREAMS k >", strings.Repeat("c", 1000)) // so that they pass 256 KiB
		south.merge(north.site)
		if north.write("XGROUP DESTROY k g"); again {
			north.write("XGROUP CREATE k g $")
		}
		north.tidy()
		south.write("XGROUP SETID k g $")
		for range 3 {
			raiseFloor(sites)
			if pending := south.read("XPENDING k g")[0]; pending != ":300" {
				t.Errorf("%s of 300 are pending; the group was made again: %v", pending, again)
			}
			north.tidy()
		}
	}
}

// Each generation has an entry pending. Those of the destroyed ones go once the floor has passed them, though their stream is idle.
func TestAGroupThatIsOftenMadeAgainKeepsFewRows(t *testing.T) {
	sites := newLogSites(1)
	s := sites[0]
	s.write("XADD k * n 1")
	for range 600 {
		s.write("XGROUP DESTROY k g")
		s.write("XGROUP CREATE k g 0")
		if got := s.describeGroup(); got != "0 pending, 0 consumers, 1 new, 0 lost" {
			t.Fatal(got)
		}
	}
	if s.tidy(); s.store.HasLooseStreams() {
		t.Error("the host goes on looking before the floor has risen")
	}
	raiseFloor(sites)
	for n := 0; n < 10 && s.store.HasLooseStreams(); n++ {
		s.tidy()
	}
	if index, _, _ := s.store.Members(mergedKey); index.Len() > 7 || s.read("XPENDING k g")[0] != ":1" || s.store.HasLooseStreams() {
		t.Errorf("%d rows are left, and %v are pending", index.Len(), s.read("XPENDING k g"))
	}
}

func TestPendingEntriesAreCountedWithoutBeingRead(t *testing.T) {
	s, rng := newLogSites(1)[0], rand.New(rand.NewPCG(1, 1))
	s.do(slices.Repeat([]record.Op{streamOp("XADD k * n 1")}, 900)...)
	s.write("XGROUP CREATE k g 0")
	s.write("XGROUP CREATE k other 0")
	s.write("XREADGROUP GROUP other a COUNT 5 STREAMS k >")
	for range 30 {
		s.write("XREADGROUP GROUP g %c COUNT 30 STREAMS k >", 'a'+rng.IntN(4))
		all := s.write("XPENDING k g - + 1000")
		s.write("XCLAIM k g %c 0 %s", 'a'+rng.IntN(5), all[4*rng.IntN(len(all)/4)])
		s.write("XACK k g %s", all[4*rng.IntN(len(all)/4)])

		all = s.write("XPENDING k g - + 1000")
		want, counts := []string{fmt.Sprint(len(all) / 4), all[0], all[len(all)-4]}, map[string]int{}
		for delivery := range slices.Chunk(all, 4) {
			counts[delivery[1]]++
		}
		for _, consumer := range slices.Sorted(maps.Keys(counts)) {
			want = append(want, consumer, fmt.Sprint(counts[consumer]))
			if own := s.write("XPENDING k g - + 1000 %s", consumer); len(own) != 4*counts[consumer] {
				t.Fatalf("%s has %d of its %d deliveries", consumer, len(own)/4, counts[consumer])
			}
		}
		s.work.inBatch = 0
		if got := s.write("XPENDING k g"); strings.ReplaceAll(fmt.Sprint(got), ":", "") != fmt.Sprint(want) || s.work.inBatch > 20*streamSteps {
			t.Fatalf("got %v in %d steps, want %v", got, s.work.inBatch, want)
		}
	}
}
