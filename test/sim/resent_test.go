package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"atoll/internal/data/record"
	"atoll/internal/island/order"
)

// threeIslands sets n to 40, splits all sites, and runs one ID's increment in each of the named ones.
func (b bench) threeIslands(ranIn ...string) {
	b.set("a-2", "n", "40")
	b.Run(time.Second)
	b.Do("{do: split, sides: [[a], [b], [c]]}")
	b.Run(6 * time.Second)
	for _, site := range ranIn {
		b.expectOnce(site+"-2", "x", record.Ran, 41)
	}
}

// expectForGood also shows that no host takes an increment back a second time.
func (b bench) expectForGood(key string, want ...string) {
	b.t.Helper()
	b.Run(5 * time.Second)
	b.awaitValues(key, want...)
	b.Do("{do: kill, node: host}")
	b.Run(8 * time.Second)
	b.awaitValues(key, want...)
	b.Mend()
}

func TestAnIncrementResentInOtherIslandsCountsOnce(t *testing.T) {
	t.Parallel()
	for name, script := range map[string]func(b bench) (want []string){
		"three islands merge at once": func(b bench) []string {
			b.threeIslands("a", "b", "c")
			b.save("b-1", addOne)
			return []string{"42"}
		},
		"islands merge in pairs": func(b bench) []string {
			b.threeIslands("a", "b", "c")
			for _, sides := range []string{"[a], [b, c]", "[a, c], [b]"} {
				b.Do("{do: split, sides: [" + sides + "]}")
				b.Run(10 * time.Second)
				b.awaitValues("n", "41")
			}
			return []string{"41"}
		},
		"the key is set after one": func(b bench) []string {
			b.threeIslands("a", "b")
			b.set("a-1", "n", "7")
			b.save("a-1", addOne)
			return []string{"8", "41"}
		},
		"the key is set between them": func(b bench) []string {
			b.threeIslands("a")
			b.set("b-1", "n", "7")
			b.expectOnce("b-2", "x", record.Ran, 8)
			return []string{"8", "41"}
		},
		"every node restarts": func(b bench) []string {
			b.threeIslands("a", "b")
			for _, m := range b.machines {
				b.Do("{do: kill, node: " + m.ID + "}")
			}
			return []string{"41"}
		},
		"the split outlasts the window": func(b bench) []string {
			b.threeIslands("a", "b")
			b.Run(record.KeepTime + time.Minute)
			b.expectOnce("a-2", "x", record.Ran, 42) // by now it is a new ID
			return []string{"42"}
		},
	} {
		t.Run(name, func(t *testing.T) {
			onSeeds(t, threeSites, idle(), func(b bench) {
				want := script(b)
				b.Mend()
				b.expectForGood("n", want...)
			})
		})
	}
}

// At some of these moments one side has both notes, at some both sides, and each then corrects for itself.
func TestResentIncrementsCountOnceThoughTheMergeIsCut(t *testing.T) {
	t.Parallel()
	for meeting := 400 * time.Millisecond; meeting < 2*time.Second; meeting += 200 * time.Millisecond {
		t.Run(fmt.Sprint(meeting), func(t *testing.T) {
			onSeeds(t, strings.ReplaceAll(threeSites, "rtt: 14ms", "rtt: 80ms"), idle(), func(b bench) {
				b.threeIslands("a", "b")
				b.expectOnce("a-1", "y", record.Ran, 42)
				b.expectOnce("b-1", "y", record.Ran, 42)
				b.Do("{do: split, sides: [[a, b], [c]]}")
				b.Run(meeting)
				b.Do("{do: split, sides: [[a], [b], [c]]}")
				b.Run(8 * time.Second)
				b.Mend()
				b.expectForGood("n", "42")
			})
		})
	}
}

// The split leaves each side with its own floor, and so with its own base for a missing key; see record/blank.go.
func TestAResentIncrementOfAMissingKeyCountsOnceWhereverASplitFallsInFreeing(t *testing.T) {
	t.Parallel()
	for wait := 4900 * ms; wait < 6200*ms; wait += 130 * ms {
		unjudged(t, pairAndThree, freeing(), func(b bench) {
			b.set("a-0", "beds", "40")
			b.del("a-0", "beds")
			b.Run(wait)
			b.Do("{do: split, sides: [[a], [rest]]}")
			b.Run(5 * time.Second)
			for _, key := range []string{"beds", "never set"} {
				ops := record.Once(nil, []byte(key), []record.Op{{Kind: record.Incr, Key: []byte(key), Delta: 5}})
				b.answerTo(b.send("a-1", ops...))
				b.answerTo(b.send("b-1", ops...))
			}
			b.Do("{do: heal}")
			b.Run(5 * time.Second)
			b.awaitValues("beds", "5")
			b.awaitValues("never set", "5")
		})
	}
}

// The ID's notes outlive the delete, and must take nothing from the counter that comes after it.
func TestTwinsThatWereDeletedTakeNothingFromALaterCounter(t *testing.T) {
	t.Parallel()
	for wait := time.Second; wait < 16*time.Second; wait += time.Second {
		unjudged(t, pairAndThree, freeing(), func(b bench) {
			b.cutOffA()
			b.expectOnce("a-1", "x", record.Ran, 1)
			b.expectOnce("b-1", "x", record.Ran, 1)
			b.Do("{do: heal}")
			b.Run(5 * time.Second)
			b.del("a-0", "n")
			b.Run(wait)
			b.add("a-0", "n", 7)
			b.Run(3 * time.Second)
			b.awaitValues("n", "7")
		})
	}
}

func TestARunThatLostWithItsHashIsNoTwin(t *testing.T) {
	withStock(t, func(b bench) {
		b.command("b-1", "served", "HSET tea 1")
		b.doAndSettle(splitOffB)
		b.command("b-1", "served", "DEL")
		b.runAtEach(commandOps("served", "HINCRBY meals 5"), "a-1", "b-1")
		b.doAndSettle("{do: heal}")
		if got := b.contents(b.Machine("a-1"), "served"); !strings.HasPrefix(got, "meals=5") {
			b.t.Error(got)
		}
	})
}

func TestARepeatedTakeLeavesItsUnitsToTheNextInItsRequest(t *testing.T) {
	withStock(t, func(b bench) {
		first := record.Once(nil, []byte("first"), []record.Op{takeOp(3)})
		b.save("a-1", first...)
		if s := b.answerTo(b.send("a-1", record.Once(first, []byte("rest"), []record.Op{takeOp(7)})...)); s.Fate != order.Saved || s.Results[3].Status != record.Applied {
			b.t.Errorf("%+v", s.Outcome)
		}
	})
}

func TestADeletedRunIsATwinIfAThirdIslandCountedOnFromIt(t *testing.T) {
	withStock(t, func(b bench) {
		b.command("a-1", "tally", "ZADD 1 other")
		b.doAndSettle(splitOffB)
		b.runAtEach(commandOps("tally", "ZINCRBY 10 m"), "a-1", "b-1")
		b.doAndSettle("{do: split, sides: [[a], [b], [c]]}")
		b.command("c-1", "tally", "ZINCRBY 1 m")
		b.command("a-1", "tally", "DEL")
		b.doAndSettle("{do: split, sides: [[a, b], [c]]}")
		b.doAndSettle("{do: heal}")
		if got := b.contents(b.Machine("a-1"), "tally"); !strings.HasPrefix(got, "m=11") {
			b.t.Error(got)
		}
	})
}
