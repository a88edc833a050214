package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"atoll/internal/data/record"
	"atoll/internal/island/carry"
	"atoll/internal/island/order"
	"atoll/internal/role/cache"
	"atoll/internal/role/member"
	"atoll/test/drill/check"
	"atoll/test/drill/scenario"
)

// A courier is one carry through a node. Its Carry is nil until the node has run.
type courier struct{ *member.Carry }

func (m *Machine) carryOut() *courier {
	c := new(courier)
	m.inLoop(m.process, func() { c.Carry = m.Node.CarryOut(m.Clock()) })
	return c
}

func (m *Machine) carryIn(file []byte) *courier {
	c := new(courier)
	m.inLoop(m.process, func() {
		m.w.logf("%s brings in a file", m.ID)
		in := m.Node.OpenCarried()
		_, _ = in.Write(file) // End repeats its error
		if err := in.End(); err != nil {
			m.w.failf("%s refuses a file: %v", m.ID, err)
		}
		c.Carry = m.Node.CarryIn(m.Clock(), in)
	})
	return c
}

// file is nil unless the node has made one.
func (c *courier) file() (file []byte) {
	for i := 0; c.Carry != nil && c.File != nil && i < c.File.Pieces(); i++ {
		piece, err := c.File.Piece(i)
		if err != nil {
			return nil
		}
		file = append(file, piece...)
	}
	return file
}

func (b bench) awaitStep(c *courier, step carry.Step) *courier {
	b.t.Helper()
	if b.RunUntil(time.Minute, func() bool { return c.Carry != nil && (c.Step == step || c.Err != nil) }); c.Carry == nil || c.Step != step {
		b.t.Fatalf("the carry is at %+v:%s", c.Carry, b.Describe())
	}
	return c
}

func (b bench) fileOf(node string) []byte {
	b.t.Helper()
	return b.awaitStep(b.Machine(node).carryOut(), carry.Reading).file()
}

// bringIn counts the file's new records.
func (b bench) bringIn(node string, file []byte) uint64 {
	b.t.Helper()
	return b.awaitStep(b.Machine(node).carryIn(file), carry.Done).News
}

// expectAt requires at once, of each node of a site, a key's value and then its history.
func (b bench) expectAt(site, key string, want ...string) {
	b.t.Helper()
	for _, m := range b.machines {
		if strings.HasPrefix(m.ID, site) && m.Running() {
			if got := b.values(m, key); !slices.Equal(got, want) {
				b.t.Errorf("%s has %q for %s, not %q", m.ID, got, key, want)
			}
		}
	}
}

func TestAFileMergesAsALinkDoes(t *testing.T) {
	t.Parallel()
	for name, through := range map[string]string{"host": "-0", "standby": "-1", "cache": "-2"} {
		t.Run(name, func(t *testing.T) {
			onSeeds(t, twoTrios, withTrioCaches(), func(b bench) {
				north, south := "a"+through, "b"+through
				for _, key := range []string{"counted", "deleted", "both set"} {
					b.set(north, key, "40")
				}
				b.save(north, lasting(plainSet("renewed", "40"), 8*time.Second))
				b.awaitValues("renewed", "40")
				b.cutOffB()
				b.save(north, expireIn("renewed", time.Hour))
				b.add(north, "counted", -1)
				early := b.fileOf(north)
				b.add(north, "counted", -4)
				b.add(south, "counted", -3)
				b.del(north, "deleted")
				b.set(north, "both set", "35")
				b.Run(5 * time.Second)
				b.set(south, "both set", "38")
				b.expectAt("b", "renewed", "-")
				expect := func(site string) {
					b.expectAt(site, "counted", "32")
					b.expectAt(site, "deleted", "-")
					b.expectAt(site, "both set", "38", "35")
					b.expectAt(site, "renewed", "40")
				}
				late := b.fileOf(north)
				for i, file := range [][]byte{late, early, late} {
					if news := b.bringIn(south, file); news > 0 != (i == 0) {
						b.t.Errorf("file %d had %d new records", i, news)
					}
					expect("b")
				}
				b.bringIn(north, b.fileOf(south))
				expect("a")
				b.doAndSettle("{do: heal}")
				expect("")
				b.awaitKeepers(10*time.Second, "a-0", "a-1", "b-0", "b-1")
			})
		})
	}
}

// longestWaits has some nodes read and count for a time. A refusal counts as a command's whole time.
func (b bench) longestWaits(d time.Duration, nodes ...string) (read, write time.Duration) {
	for end := b.now + d; b.now < end; b.Run(50 * ms) {
		began := b.now
		note := func(longest *time.Duration, served bool) {
			if *longest = max(*longest, b.now-began); !served {
				*longest = commandLimit
			}
		}
		for _, id := range nodes {
			b.Machine(id).Read(&cache.Read{Keys: [][]byte{[]byte("k")}, Done: func(a cache.Answer) { note(&read, !a.Refusal.Given()) }})
			b.Machine(id).Write(&order.Request{Ops: []record.Op{addOne}, Done: func(o order.Outcome) { note(&write, o.Fate == order.Saved) }})
		}
	}
	b.Run(commandLimit)
	return read, write
}

// The file takes 15 s to cross the island's own link.
func TestAFileHoldsUpNoSiteThatItHasYetToReach(t *testing.T) {
	mesh := strings.Replace(thinPair, "links:", `  - {name: c, nodes: 2, ram_gib: [4, 2], lan: {rtt: 2ms, mbit: 200}}
links:
  - {name: ac, between: [a, c], kind: radio, rtt: 10ms, mbit: 100}`, 1)
	for through, far := range map[string]string{"a-0": "b-1", "b-2": "a-1"} {
		t.Run(through, func(t *testing.T) {
			onSeeds(t, mesh, idle(), func(b bench) {
				b.runIn()
				b.doAndSettle("{do: split, sides: [[c], [rest]]}")
				b.noteBulk()
				b.burst("c-0", 90)
				b.add("c-0", "far", 5)
				epoch := b.Machine("a-0").Node.Status().Epoch
				c := b.Machine(through).carryIn(b.fileOf("c-1"))
				if read, write := b.longestWaits(5*time.Second, "a-1", "b-1", "b-4"); max(read, write) > 400*ms {
					b.t.Errorf("a read waited %v, and an increment %v", read, write)
				}
				b.stillMerging(far, through)
				for i, id := range []string{"a-1", "b-4"} {
					if sum := b.insist(id, record.Op{Kind: record.Incr, Key: []byte("far"), Delta: 1}).Number; sum != int64(6+i) {
						b.t.Errorf("an increment at %s gave %d", id, sum)
					}
				}
				b.awaitStep(c, carry.Done)
				b.expectAt("a", "far", "7")
				b.expectAt("b", "far", "7")
				if now := b.Machine("a-0").Node.Status().Epoch; now != epoch {
					b.t.Errorf("the epoch went from %s to %s", epoch, now)
				}
				b.Do("{do: heal}")
			})
		})
	}
}

func TestAFileMovesNoShareOfAStock(t *testing.T) {
	withStock(t, func(b bench) {
		b.doAndSettle(splitOffB)
		full := b.fileOf("b-1")
		b.expectTake("b-1", 3, record.Applied)
		b.expectTake("a-1", 6, record.Applied)
		b.save("a-1", record.SupplyOp(stockKey, record.Delivery{Site: "b", Units: 2}))
		b.bringIn("a-2", b.fileOf("b-2"))
		b.bringIn("a-1", full)
		b.expectAt("a", string(stockKey), "3")
		b.expectTake("a-1", 1, record.NoShare)
		b.bringIn("b-1", b.fileOf("a-1"))
		b.expectTake("b-1", 3, record.Applied)
		b.expectTake("b-1", 1, record.NoStock)
		b.doAndSettle("{do: heal}")
		b.awaitValues(string(stockKey), "0")
	})
}

func TestAFileRevivesNoFreedKey(t *testing.T) {
	unjudged(t, pairAndThree, freeing(), func(b bench) {
		b.set("a-0", "gone", "40")
		b.cutOffA()
		b.set("a-0", "also gone", "1")
		old := b.fileOf("a-1")
		b.del("b-0", "gone")
		b.bringIn("b-1", old)
		b.bringIn("a-1", b.fileOf("b-1"))
		b.expectMarker("b-0", "gone") // a file is no roll call
		b.doAndSettle("{do: heal}")
		b.del("a-0", "also gone")
		b.awaitDropped("also gone", "a-0", "a-1", "b-0", "b-1", "b-2")
		b.bringIn("b-1", old)
		b.expectMissing("gone", 0)
		b.expectMissing("also gone", 0)
	})
}

func TestFilesOfAForgottenSiteKeepTheDeletesThatWereFreed(t *testing.T) {
	unjudged(t, pairAndThree, freeing(), func(b bench) {
		b.set("a-0", "gone", "40")
		b.set("a-0", "kept", "40")
		b.cutOffA()
		b.mustForget("b-0", true, "a-0", "a-1")
		b.del("b-0", "gone")
		b.awaitDropped("gone", siteB...)
		b.add("a-0", "kept", 2)
		b.bringIn("b-1", b.fileOf("a-1"))
		b.bringIn("a-1", b.fileOf("b-1"))
		b.expectMissing("gone", 0)
		b.expectAt("", "kept", "42")
	})
}

func TestACarryThatFailsLeavesNothingThatBarsTheNext(t *testing.T) {
	t.Parallel()
	for _, step := range []carry.Step{carry.Merging, carry.Spreading} {
		for _, fault := range []string{"{do: kill, node: b-2}", "{do: kill, node: b-0}", "{do: split, sides: [[a], [b-2], [rest]]}"} {
			t.Run(fmt.Sprint(step, fault), func(t *testing.T) {
				onSeeds(t, thinPair, idle(), func(b bench) {
					b.splitUnder(5, record.Op{Kind: record.Incr, Key: []byte("far"), Delta: 5})
					b.add("a-0", "far", 2)
					file := b.fileOf("a-2")
					b.awaitStep(b.Machine("b-2").carryIn(file), step)
					b.doAndSettle(fault)
					if o := b.tryAll("b-4", addOne); o.Fate != order.Saved || b.together("b-1", "k", "far") == nil {
						b.t.Errorf("the island does not serve: %+v", o)
					}
					b.bringIn("b-1", file)
					b.expectAt("b-4", "far", "7")
					b.Mend()
					b.awaitValues("far", "7")
				})
			})
		}
	}
}

func TestAFileThatAKeeperCouldNotHoldIsRefused(t *testing.T) {
	unjudged(t, thinPair, idle(), func(b bench) {
		b.splitUnder(100, setOp("far", "new"))
		b.limitStores(1<<20, "a-2")
		c := b.Machine("a-1").carryIn(b.fileOf("b-1"))
		if b.Run(3 * time.Second); c.Err == nil || !strings.Contains(c.Err.Error(), "has room for 1 MiB") {
			b.t.Errorf("the carry is at %+v", c.Carry)
		}
		b.expectAt("a", "far", "-")
	})
}

func TestALoneKeeperMakesAFileButTakesNoneIn(t *testing.T) {
	onSeeds(t, twoSites, idle(), func(b bench) {
		b.cutOffB()
		b.set("b-0", "far", "new")
		b.doAndSettle("{do: kill, node: b-1}")
		out, in := b.awaitStep(b.Machine("b-0").carryOut(), carry.Reading), b.Machine("b-0").carryIn(b.fileOf("a-0"))
		if b.Run(11 * time.Second); out.Warning == "" || in.Err == nil {
			b.t.Errorf("the carries are at %+v and %+v", out.Carry, in.Carry)
		}
		b.bringIn("a-1", out.file())
		b.expectAt("a", "far", "new")
		b.Mend()
	})
}

// carrying begins a storm with a cut between two halves, which other faults may mend in part. Files of any age
// then go between any nodes. It counts those that bring news.
func carrying(merged *atomic.Int64) func(s *storm) []func() {
	return func(s *storm) []func() {
		if half := len(s.machines) / 2; !s.carries {
			s.carries = true
			bench{World: s.World}.cutBetween(s.machines[:half], s.machines[half:], true)
			bench{World: s.World}.cutBetween(s.machines[half:], s.machines[:half], true)
			s.keepCarrying(merged, nil)
		}
		return s.strains()
	}
}

func (s *storm) keepCarrying(merged *atomic.Int64, made []*courier) {
	ready := slices.DeleteFunc(slices.Clone(made), func(c *courier) bool { return c.Carry == nil || c.File == nil })
	if len(ready) > 0 {
		if file := pick(s.rand, ready[max(0, len(ready)-pick(s.rand, 1, 3, 100)):]...).file(); file != nil {
			m := pick(s.rand, s.machines...)
			s.watchCarry(m, m.process, m.carryIn(file), s.now, merged)
		}
	}
	made = append(made, pick(s.rand, s.machines...).carryOut())
	s.After(s.around(time.Second), func() {
		if !s.over {
			s.keepCarrying(merged, made)
		}
	})
}

// watchCarry tells the checker, which knows only links, that islands were in touch while a file brought news.
// The simulator's own checks of freshness and of torn reads go by records, and are not told.
func (s *storm) watchCarry(m *Machine, p *process, c *courier, from time.Duration, merged *atomic.Int64) {
	if c.Carry == nil || c.Step == carry.CatchingUp {
		from = s.now
	}
	switch ended := m.process != p || m.Node == nil || c.Carry != nil && (c.Err != nil || c.Step == carry.Done); {
	case !ended:
		s.After(20*ms, func() { s.watchCarry(m, p, c, from, merged) })
	case c.Carry != nil && c.News > 0:
		merged.Add(1)
		s.record.Turmoil = append(s.record.Turmoil, check.Span{From: from, To: s.now})
	}
}

func TestCarryingUnderChaos(t *testing.T) {
	var merged atomic.Int64
	longer := func(_ *rand.Rand, sc *scenario.Scenario, _ *Options) { sc.Duration = 25 * time.Second }
	sweep(t, max(1, *seedCount/4), carrying(&merged), longer)
	sweep(t, max(1, *seedCount/8), carrying(&merged), restingKeys, withCollections)
	if t.Logf("%d files brought news", merged.Load()); merged.Load() == 0 && *seedCount >= 40 {
		t.Fail()
	}
}
