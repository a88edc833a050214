package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"atoll/internal/data/record"
	"atoll/internal/island/order"
	"atoll/internal/island/retry"
	"atoll/internal/role/cache"
	"atoll/test/drill/scenario"
	"atoll/test/sim/memfs"
)

var addOne = record.Op{Kind: record.Incr, Key: []byte("n"), Delta: 1}

// A sent is a request whose outcome is Uncertain until it is answered.
type sent struct {
	order.Outcome
	name     record.Name
	answered bool
}

func (b bench) send(node string, ops ...record.Op) *sent {
	s := &sent{Outcome: order.Outcome{Fate: order.Uncertain}}
	r := &order.Request{Ops: slices.Clone(ops), Done: func(o order.Outcome) { s.Outcome, s.answered = o, true }}
	b.Machine(node).Node.Name(r)
	s.name = r.Ops[0].Name
	b.Machine(node).Write(r)
	return s
}

func (b bench) sendOnce(node, id string) *sent {
	return b.send(node, record.Once(nil, []byte(id), []record.Op{addOne})...)
}

func (b bench) answerTo(s *sent) *sent {
	b.RunUntil(2*commandLimit, func() bool { return s.answered })
	return s
}

// once sends an increment under id until a host has judged it.
func (b bench) once(node, id string) (record.Verdict, int64) {
	b.t.Helper()
	for range 20 {
		if s := b.answerTo(b.sendOnce(node, id)); s.Fate == order.Saved && s.Results[0].Verdict() != record.TooSoon {
			return s.Results[0].Verdict(), s.Results[1].Number
		}
		b.Run(200 * time.Millisecond)
	}
	b.t.Fatalf("%s got no verdict:%s", node, b.Describe())
	return 0, 0
}

func (b bench) expectOnce(node, id string, want record.Verdict, total int64) {
	b.t.Helper()
	if v, got := b.once(node, id); v != want || got != total {
		b.t.Fatalf("%s on %s got verdict %d and total %d, want %d and %d", id, node, v, got, want, total)
	}
}

func (b bench) expectOutcome(node, id string, want record.Verdict) {
	b.t.Helper()
	question, _ := retry.Question([]byte(id), true)
	if s := b.answerTo(b.send(node, question)); s.Fate != order.Saved || s.Results[0].Verdict() != want {
		b.t.Fatalf("the outcome of %s on %s is %+v, want %d", id, node, s.Outcome, want)
	}
}

func (b bench) expectUncertain(s *sent) (id string) {
	b.t.Helper()
	if b.answerTo(s); !s.answered || s.Fate != order.Uncertain {
		b.t.Fatalf("the write is %+v, want it uncertain", s)
	}
	return retry.ID(s.name, s.ID)
}

func TestEveryNodeRepeatsTheFirstAnswer(t *testing.T) {
	onSeeds(t, largeSites, idle(), func(b bench) {
		b.expectOnce("b-5", "x", record.Ran, 1)
		b.save("a-3", addOne)
		b.Do("{do: kill, node: host}")
		for _, m := range b.machines[1:] {
			b.expectOnce(m.ID, "x", record.Repeated, 1)
		}
		b.expectOutcome("a-7", "x", record.Saved)
		b.expectOutcome("a-7", "y", record.Unknown) // the dead host may not be dead
		b.expectOnce("a-7", "y", record.Ran, 3)
		b.Do("{do: start, node: a-0, disk: empty}")
		b.awaitHost(time.Minute, "a-0")
		b.expectOnce("a-0", "x", record.Repeated, 1)
		b.expectOutcome("b-4", "z", record.Unknown) // its old folder may have taken in others
		b.WriteOffLostDisks()
		b.expectOutcome("b-4", "z", record.NotSaved)
		b.expectOnce("a-2", "z", record.NotSaved, 0)
		b.awaitValues("n", "3")
	})
}

func TestAQuestionJustAfterADeathDoesNotStopTheRetry(t *testing.T) {
	onSeeds(t, largeSites, idle(), func(b bench) {
		b.Do("{do: kill, node: b-5}")
		b.expectOutcome("a-4", "x", record.Unknown)
		b.expectOnce("a-4", "x", record.Ran, 1)
	})
}

// The standby dies with or without the write, and might hand it to another island. Once it is back, it never will.
func TestARetryWaitsForALostStandby(t *testing.T) {
	t.Parallel()
	for name, reached := range map[string]bool{"it has the write": true, "it lacks the write": false} {
		t.Run(name, func(t *testing.T) {
			onSeeds(t, farLeaders, idle(), func(b bench) {
				b.Run(6 * time.Second)
				b.Cut(b.Machine("a-1"), b.Machine("a-0"), true)
				if !reached {
					b.Do("{do: kill, node: a-1}")
				}
				b.sendOnce("b-2", "x")
				plain := b.send("b-1", record.Op{Key: []byte("k"), Value: []byte("v")})
				b.Run(100 * time.Millisecond)
				if got := len(b.Machine("a-1").tailOrNone()) > 0; got != reached {
					t.Fatalf("the standby has a tail: %v", got)
				}
				b.Kill(b.Machine("a-1"), true)
				b.Do("{do: kill, node: b-2}") // so only the host knows of the attempt
				id := b.expectUncertain(plain)
				b.expectOnce("b-0", "x", record.Unknown, 0)
				b.expectOutcome("b-0", id, record.Unknown)

				b.Mend()
				b.Run(5 * time.Second)
				b.expectOutcome("b-0", id, record.NotSaved)
				b.expectOnce("b-0", "x", record.Ran, 1)
				b.Do("{do: kill, node: a-1}") // its logs still have the write
				b.Mend()
				b.Run(5 * time.Second)
				b.expectOutcome("b-0", id, record.NotSaved)
				b.awaitValues("k", "-")
				b.awaitValues("n", "1")
			})
		})
	}
}

func (m *Machine) tailOrNone() []record.Batch {
	if m.Node == nil {
		return nil
	}
	return m.Node.Tail()
}

func TestARetryAcrossASplitWaitsForTheMerge(t *testing.T) {
	t.Parallel()
	for name, reached := range map[string]bool{"saved on the other side": true, "lost on the way": false} {
		t.Run(name, func(t *testing.T) {
			onSeeds(t, farLeaders, idle(), func(b bench) {
				b.Run(6 * time.Second)
				b.Do("{do: link, name: ab, one_way: " + map[bool]string{true: "b", false: "a"}[reached] + "}")
				first, plain := b.sendOnce("b-2", "x"), b.send("b-2", record.Op{Key: []byte("k"), Value: []byte("v")})
				b.Run(100 * time.Millisecond)
				b.Do("{do: link, name: ab, up: false}")
				b.expectUncertain(first)
				b.expectOnce("b-1", "x", record.Unknown, 0)
				b.expectOnce("b-2", "x", record.Unknown, 0)
				id := b.expectUncertain(plain)
				b.expectOutcome("b-2", id, record.Unknown)
				b.expectOutcome("b-2", "x", record.Unknown)
				b.Run(10 * time.Second) // so that the merge takes a parcel

				b.Mend()
				b.Run(5 * time.Second)
				if reached {
					b.expectOutcome("b-2", id, record.Saved)
					b.expectOnce("b-2", "x", record.Repeated, 1)
				} else {
					b.expectOutcome("b-2", id, record.NotSaved)
					b.expectOnce("b-2", "x", record.Ran, 1)
				}
				b.awaitValues("n", "1")
			})
		})
	}
}

func TestAnIDLastsForItsWindowAndLeavesNothing(t *testing.T) {
	onSeeds(t, twoSites, slow(), func(b bench) {
		b.expectOnce("b-1", "x", record.Ran, 1)
		b.Run(record.Window)
		b.expectOnce("a-1", "x", record.Repeated, 1)
		b.Run(2 * time.Minute)
		for _, m := range b.machines {
			if ids, _ := m.Node.Store().NoteBytes(); ids != 0 {
				t.Errorf("%s has %d bytes of notes", m.ID, ids)
			}
		}
		b.expectOnce("a-1", "x", record.Ran, 2)
	})
}

func TestALeapOfTheMeshClockExpiresNoID(t *testing.T) {
	onSeeds(t, twoSites, idle(), func(b bench) {
		b.expectOnce("b-1", "x", record.Ran, 1)
		for _, m := range b.machines {
			b.Kill(m, true)
			b.Do("{do: clock, node: " + m.ID + ", offset: 24h}")
		}
		b.Mend()
		b.Run(5 * time.Second)
		b.expectOnce("a-1", "x", record.Repeated, 1)
	})
}

func TestNodesThatJoinedJustBeforeACrashAreNotForgotten(t *testing.T) {
	sc, _ := scenario.Parse([]byte(twoSites))
	for seed := range uint64(3) {
		w, err := New(sc, seed, idle())
		if err != nil {
			t.Fatal(err)
		}
		b := bench{w, t}
		pair, newcomers := b.machines[:2], b.machines[2:]
		for _, m := range b.machines { // back to a founder that has met no one
			b.Kill(m, true)
			m.Disk = memfs.New(b.rand.Uint64())
		}
		if err := pair[0].found(); err != nil {
			t.Fatal(err)
		}
		for _, group := range [][]*Machine{pair, newcomers} {
			for _, m := range group {
				b.Start(m, scenario.DiskKept)
			}
			b.await(10*time.Second, "all follow the founder", func(m *Machine) bool { return m.Node.Status().Host == "a-0" })
		}
		b.Run(20 * time.Millisecond)
		for _, m := range b.machines {
			b.Kill(m, true)
		}
		for _, m := range pair {
			b.Start(m, scenario.DiskKept)
		}
		b.Run(4 * time.Second)
		b.expectOutcome("a-1", "x", record.Unknown)
	}
}

// The disks of the first two nodes take nothing from when the others start.
func TestNoNodeJoinsBeforeAMemberHasSavedItsName(t *testing.T) {
	sc, _ := scenario.Parse([]byte(twoSites))
	for seed := range uint64(3) {
		w, err := New(sc, seed, idle())
		if err != nil {
			t.Fatal(err)
		}
		b := bench{w, t}
		pair, newcomers := b.machines[:2], b.machines[2:]
		for _, m := range b.machines {
			b.Kill(m, true)
			m.Disk = memfs.New(b.rand.Uint64())
		}
		if err := pair[0].found(); err != nil {
			t.Fatal(err)
		}
		for _, m := range pair {
			b.Start(m, scenario.DiskKept)
		}
		b.Run(5 * time.Second)
		for _, m := range pair {
			b.BreakDisk(m, DiskHangs, time.Second)
		}
		for _, m := range newcomers {
			b.Start(m, scenario.DiskKept)
		}
		b.Run(600 * time.Millisecond)
		for _, m := range pair {
			b.Kill(m, true)
		}
		b.Run(5 * time.Second)
		write := b.answerTo(b.sendOnce(newcomers[0].ID, "x"))
		for _, m := range newcomers {
			b.Kill(m, true)
		}
		for _, m := range pair {
			b.Start(m, scenario.DiskKept)
		}
		b.Run(5 * time.Second)
		if write.Fate == order.Saved {
			b.expectOutcome("a-1", "x", record.Unknown)
		} else {
			b.expectOutcome("a-1", "x", record.NotSaved)
		}
	}
}

func TestACacheThatSaidSavedNeverReadsFromBeforeTheWrite(t *testing.T) {
	t.Parallel()
	for name, confirm := range map[string]func(b bench){
		"by its outcome": func(b bench) { b.expectOutcome("a-5", "x", record.Saved) },
		"by a repeat":    func(b bench) { b.expectOnce("a-5", "x", record.Repeated, 1) },
	} {
		t.Run(name, func(t *testing.T) {
			onSeeds(t, largeSites, idle(), func(b bench) {
				b.Do("{do: split, sides: [[b], [rest]]}")
				b.Run(5 * time.Second)
				b.expectOnce("a-1", "x", record.Ran, 1)
				b.Run(300 * time.Millisecond)
				confirm(b)
				b.Do("{do: split, sides: [[b, a-5], [rest]]}")
				b.Run(5 * time.Second)
				if got := b.values(b.Machine("a-5"), "n"); got != nil && got[0] != "1" {
					b.t.Errorf("it reads %v", got)
				}
				b.Mend()
				b.awaitValues("n", "1")
			})
		})
	}
}

// The write waits at its keeper for the next epoch. Only that epoch's standby gets it, and its host forgets that in a restart.
func TestARetryWaitsForTheStandbyOfALaterEpoch(t *testing.T) {
	o := idle()
	o.Roles = []cache.Role{cache.RoleAuto, cache.RoleAuto, cache.RoleAuto, cache.RoleCache}
	onSeeds(t, fmt.Sprintf(oneSite, 4, "64, 32, 16, 4"), o, func(b bench) {
		b.Run(6 * time.Second)
		b.loseOnceInTheNextEpoch()
		b.Do("{do: start, node: a-0, disk: kept}")
		b.Run(8 * time.Second)
		for range 10 {
			b.expectOnce("a-3", "x", record.Unknown, 0)
			b.Run(200 * time.Millisecond)
		}
		b.Mend()
		b.Run(5 * time.Second)
		b.once("a-3", "x")
		b.awaitValues("n", "1")
	})
}

// loseOnceInTheNextEpoch sends the ID "x" through a cache, and kills the leaders of the epoch after a-1's when only a-2 has it.
func (b bench) loseOnceInTheNextEpoch() {
	b.Do("{do: pause, node: a-1, for: 4s}")
	b.send("a-0", record.Op{Key: []byte("k"), Value: []byte("v")})
	b.Run(100 * time.Millisecond)
	first := b.sendOnce("a-3", "x")
	b.awaitTail("a-2")
	b.Do("{do: kill, node: a-0}")
	b.Run(50 * time.Millisecond)
	b.Do("{do: kill, node: a-2}")
	b.expectUncertain(first)
}
