package sim

import (
	"cmp"
	"errors"
	"flag"
	"fmt"
	"path"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"atoll/internal/data/record"
	"atoll/internal/island/order"
	"atoll/internal/role/cache"
	"atoll/test/drill/check"
	"atoll/test/drill/scenario"
)

// Each test here shows a bug in docs/known-issues.md, and is expected to fail. All else in its run must hold.

// -open is off so that CI passes. Turn it on to work on a known issue.
var failOpen = flag.Bool("open", false, "let the expected failures fail their tests")

// bugShown says, by the name of a test that expects a failure, whether any of its seeds has shown it.
var bugShown sync.Map

// mustShowItsBug is for the end of a test's seeds.
func mustShowItsBug(t *testing.T) {
	if shown, expected := bugShown.LoadAndDelete(t.Name()); expected && shown == false {
		t.Error("no seed shows this bug: if it is mended, make this an ordinary test and take it off the known issues")
	}
}

// expectFailure reports a broken promise that is a known issue.
func (b bench) expectFailure(broken bool, format string, args ...any) {
	b.t.Helper()
	if test := path.Dir(b.t.Name()); broken {
		bugShown.Store(test, true)
	} else {
		bugShown.LoadOrStore(test, false)
	}
	switch text := fmt.Sprintf(format, args...); {
	case !broken:
		b.t.Log("held:", text)
	case *failOpen:
		b.t.Error(text)
	default:
		b.t.Log("expected failure:", text)
	}
}

// withControl runs a script with its trigger, as an expected failure, and then without, when it must hold.
func withControl(t *testing.T, mesh string, o Options, script func(b bench, trigger bool) (broken bool, text string)) {
	t.Parallel()
	t.Run("trigger", func(t *testing.T) {
		onSeeds(t, mesh, o, func(b bench) {
			broken, text := script(b, true)
			b.expectFailure(broken, "%s", text)
		})
	})
	t.Run("control", func(t *testing.T) {
		onSeeds(t, mesh, o, func(b bench) {
			if broken, text := script(b, false); broken {
				b.t.Error(text)
			}
		})
	})
}

// readable reports whether a node answers a read of key within a moment.
func (b bench) readable(node, key string) (served bool) {
	b.readNow(b.Machine(node), key, func(string) { served = true })
	b.Run(200 * ms)
	return served
}

// longestRefusal lets d pass, and gives the longest time in which a node answered no read of key.
func (b bench) longestRefusal(node, key string, d time.Duration) (longest time.Duration) {
	for end, last := b.now+d, b.now; b.now < end; longest = max(longest, b.now-last) {
		if b.readable(node, key) {
			last = b.now
		}
	}
	return longest
}

// Each keeper that starts outranks the last, and first looks for the absent site for 1.5 s. In the control the best comes first.
func TestOpenKeepersReturnToASplitInRisingRank(t *testing.T) {
	withControl(t, hqAndCamp(5, 2, 20), idle(), func(b bench, rising bool) (bool, string) {
		b.runIn()
		b.Do("{do: link, name: radio, up: false}")
		b.Run(4 * time.Second)
		p, keepers := b.probe(b.Machine("hq-4")), slices.Clone(b.machines[:3])
		if b.killAll(keepers...); rising {
			slices.Reverse(keepers)
		}
		for _, m := range keepers {
			b.Run(1400 * ms)
			b.Start(m, scenario.DiskKept)
		}
		b.Run(5 * time.Second)
		_, wait := p.stop()
		b.Do("{do: link, name: radio, up: true}")
		return wait > electionLimit, fmt.Sprint("hq-4 saved no write for ", wait)
	})
}

// With fewer full disks, a-2 serves through another. In the control none fills.
func TestOpenKeepersWhoseDisksFillInAMergeRefuseTheKeysToCome(t *testing.T) {
	withControl(t, thinPair, idle(), func(b bench, trigger bool) (bool, string) {
		refused := b.refusalInAMerge(40, func() {
			for i := 0; trigger && i < 5; i++ {
				m := b.machines[i]
				m.Disk.SetCapacity(m.Disk.Used())
				b.After(20*time.Second, func() { m.Disk.SetCapacity(0) })
			}
			b.try("a-2", plainSet("filler", "v"))
		})
		return refused > electionLimit, fmt.Sprint("a-2 refused the key for ", refused)
	})
}

// An increment brings one key of an MSET ahead of the backlog. In the control the merge ends before the split.
func TestOpenASplitThatCutsAMergeRefusesKeysTogether(t *testing.T) {
	withControl(t, thinPair, idle(), func(b bench, cut bool) (bool, string) {
		b.splitOver(40)
		b.tryAll("a-0", plainSet("n", "1"), plainSet("cots", "2"))
		b.heal("b-1")
		b.Run(2 * time.Second)
		b.save("a-0", addOne)
		if b.Run(time.Second); !cut {
			b.Run(20 * time.Second)
		}
		b.Do("{do: split, sides: [[a], [b]]}")
		b.Run(10 * time.Second)
		got := b.together("b-1", "n", "cots")
		if got != nil && !slices.Equal(got, []string{"2", "2"}) {
			b.t.Errorf("b-1 gives %q", got)
		}
		b.Mend()
		return got == nil, fmt.Sprintf("10 s into the split, b-1 gives %q", got)
	})
}

// No break lasts 2 s. In the control the path is up for long enough to serve.
func TestOpenSidesPartUnderConstantFlapping(t *testing.T) {
	withControl(t, hqAndCamp(3, 2, 300), idle(), func(b bench, brief bool) (bool, string) {
		b.runIn()
		up, twice := 2500*ms, 0
		if brief {
			up = 500 * ms
		}
		granted := map[string]int{}
		for i := range 8 {
			b.Do("{do: link, name: radio, up: false}")
			for _, id := range []string{"hq-0", "camp-1"} {
				lock := fmt.Sprint("lock", i)
				b.Machine(id).Write(&order.Request{Ops: []record.Op{ifAbsent(lock, id)}, Done: func(o order.Outcome) {
					if o.Fate == order.Saved && o.Results[0].Status == record.Applied {
						granted[lock]++
						twice += granted[lock] - 1
					}
				}})
			}
			b.Run(1500 * ms)
			b.Do("{do: link, name: radio, up: true}")
			b.Run(up)
		}
		b.Run(5 * time.Second)
		return twice > 0, fmt.Sprintf("%d of 8 locks were granted twice", twice)
	})
}

// The two bursts would fill the link for 17 s in all, and the writes stop 8 s after the second.
// A rare seed takes most of the 30 s.
func TestAMergeEndsInTimeOverAThinLossyLink(t *testing.T) {
	const mesh = `
name: chain
seed: 1
duration: 1s
sites:
  - {name: a, nodes: 6, ram_gib: [8, 4], lan: {rtt: 1ms, jitter: 0s, loss: 0.02, burst: 2, mbit: 100}}
  - {name: b, nodes: 9, ram_gib: [16, 8], lan: {rtt: 4ms, jitter: 4ms, loss: 0.02, burst: 2, mbit: 100}}
  - {name: c, nodes: 5, ram_gib: [32], lan: {rtt: 8ms, jitter: 0s, loss: 0.02, mbit: 100}}
links:
  - {name: ab, between: [a, b], kind: radio, rtt: 20ms, jitter: 0s, loss: 0.02, mbit: 1}
  - {name: bc, between: [b, c], kind: radio, rtt: 20ms, jitter: 5ms, loss: 0.05, mbit: 1}
`
	o := light()
	o.Roles = []cache.Role{cache.RoleKeeper}
	script := func(b bench, thin bool) {
		if !thin {
			b.Do("{do: link, name: ab, mbit: 8}")
			b.Do("{do: link, name: bc, mbit: 8}")
		}
		b.runIn()
		b.noteBulk()
		burst := func(prefix string) {
			for _, op := range b.bulk(prefix, 1<<20) {
				b.Machine("c-0").Write(&order.Request{Ops: []record.Op{op}, Done: func(order.Outcome) {}})
			}
		}
		burst("first")
		b.Run(b.upTo(6 * time.Second))
		restarting := []*Machine{b.Machine("c-4"), b.Machine("b-0")}
		b.killAll(restarting...)
		b.Run(b.upTo(time.Second))
		b.startAll(scenario.DiskKept, restarting...)
		b.Do("{do: split, sides: [[c], [rest]]}")
		b.Run(time.Second)
		b.Do("{do: heal}")
		b.Run(b.upTo(8 * time.Second))
		burst("second")
		b.Run(8 * time.Second)
		b.Quiet()
		quiet := b.now
		b.RunUntil(3*mergeLimit, b.identical)
		took := b.now - quiet
		b.Mend()
		if took > mergeLimit {
			b.t.Error("the nodes agreed after", took)
		}
	}
	t.Parallel()
	t.Run("thin", func(t *testing.T) { onSeeds(t, mesh, o, func(b bench) { script(b, true) }) })
	t.Run("wide", func(t *testing.T) { onSeeds(t, mesh, o, func(b bench) { script(b, false) }) })
}

// A storm has a fault beside a link of 1 Mbit/s that is not full.
func TestOpenAWriteWaitsBesideAThinLinkWithRoom(t *testing.T) {
	t.Parallel()
	err := runSeed(284, (*storm).strains)
	bench{t: t}.expectFailure(err != nil, "%v", err)
	for line := range strings.Lines(fmt.Sprint(cmp.Or(err, errors.New("")))) {
		if !strings.Contains(line, string(check.ShortOutage)+":") {
			t.Error("not the wait that is expected:", line)
		}
	}
}

// The links' own beats and proofs need 40 kbit/s until they spare the path. In the control it keeps 128.
func TestOpenAFallTo32KbitStopsTheFarSite(t *testing.T) {
	t.Parallel()
	for _, mbit := range []string{"0.032", "0.128"} {
		unjudged(t, twoOfTwo("rtt: 40ms, queue: 1s, mbit: 20, jitter: 10ms, loss: 0.02"), idle(), func(b bench) {
			b.Run(5 * time.Second)
			b.Do("{do: link, name: modem, mbit: " + mbit + "}")
			_, far := b.trickle(30 * time.Second)
			if late := far.writes > electionLimit; mbit == "0.032" {
				b.expectFailure(late, "a write waited %v", far.writes)
			} else if late {
				b.t.Errorf("in the control a write waited %v", far.writes)
			}
		})
	}
}
