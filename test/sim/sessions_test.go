package sim

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"atoll/internal/data/record"
	"atoll/internal/data/session"
	"atoll/internal/island/order"
	"atoll/internal/island/retry"
)

// An app is a session, as the app port keeps it for a script.
type app struct {
	bench
	number uint32 // of its connection
	token  session.Token
}

// plainApp has one connection, and no token.
func (b bench) plainApp() *app { return &app{bench: b, number: b.rand.Uint32()} }

func (b bench) roamingApp() *app {
	return &app{b, b.rand.Uint32(), session.Token{ID: session.NewID(b.rand.Uint64())}}
}

// write sends a request, and takes in its answer.
func (a *app) write(node string, ops ...record.Op) *sent {
	s := &sent{Outcome: order.Outcome{Fate: order.Uncertain}}
	r := &order.Request{Ops: slices.Clone(ops), Session: a.number}
	r.Done = func(o order.Outcome) {
		if s.Outcome, s.answered = o, true; o.Fate == order.Uncertain {
			a.token = order.Doubted(a.token, r.Ops[0].Turn, r.Ops)
		}
	}
	a.Machine(node).Node.Name(r)
	s.name, r.Ops[0].Turn = r.Ops[0].Name, order.TurnOf(a.token, r.Ops)
	a.Machine(node).Write(r)
	return s
}

// writeAndLeave sends a request whose answer the session never gets.
func (a *app) writeAndLeave(node string, ops ...record.Op) *sent {
	left := *a
	return left.write(node, ops...)
}

// mustSave fails unless the first attempt is saved.
func (a *app) mustSave(node string, ops ...record.Op) {
	a.t.Helper()
	if s := a.answerTo(a.write(node, ops...)); s.Fate != order.Saved {
		a.t.Fatalf("the later write is %+v%s", s.Outcome, a.Describe())
	}
}

func setOp(key, value string) record.Op { return record.Op{Key: []byte(key), Value: []byte(value)} }

// With calm links, a script decides which write comes first.
const calmSites = `
name: calm
seed: 1
duration: 1s
sites:
  - {name: a, nodes: 3, ram_gib: [64, 32, 16], lan: {rtt: 2ms, jitter: 0s, loss: 0, mbit: 200}}
  - {name: b, nodes: 5, ram_gib: [24, 12, 8, 2], lan: {rtt: 2ms, jitter: 0s, loss: 0, mbit: 200}}
links:
  - {name: ab, between: [a, b], kind: radio, rtt: 14ms, jitter: 0s, loss: 0, mbit: 30}
`

// stall pauses a node until wake is called.
func (b bench) stall(node string) (wake func()) {
	b.Do("{do: pause, node: " + node + ", for: 8s}")
	return b.Machine(node).resume
}

// stallKeeper pauses the one that serves the cache b-4.
func (b bench) stallKeeper() (wake func()) {
	b.Run(6 * time.Second)
	return b.stall("b-0")
}

// expectValue lets every stall end, and then wants a value with any history.
func (b bench) expectValue(key, want string) {
	b.t.Helper()
	b.Run(8 * time.Second)
	b.await(10*time.Second, key+" is "+want, func(m *Machine) bool {
		values := b.values(m, key)
		return len(values) > 0 && values[0] == want
	})
}

func TestAWriteInAStalledKeeperDoesNotReplaceTheNext(t *testing.T) {
	t.Parallel()
	k := []byte("n")
	for name, c := range map[string]struct {
		first, second []record.Op
		want          string
	}{
		"set":               {[]record.Op{setOp("n", "1")}, []record.Op{setOp("n", "2")}, "2"},
		"delete":            {[]record.Op{{Kind: record.Del, Key: k}}, []record.Op{setOp("n", "2")}, "2"},
		"several keys":      {[]record.Op{setOp("other", "1"), setOp("n", "1")}, []record.Op{setOp("n", "2")}, "2"},
		"condition":         {[]record.Op{{Cond: record.IfPresent, Key: k, Value: []byte("1")}}, []record.Op{setOp("n", "2")}, "2"},
		"with an ID":        {record.Once(nil, []byte("x"), []record.Op{setOp("n", "1")}), []record.Op{setOp("n", "2")}, "2"},
		"increment":         {[]record.Op{addOne}, []record.Op{setOp("n", "5")}, "5"},
		"then an increment": {[]record.Op{setOp("n", "7")}, []record.Op{addOne}, "1"},
		"then a delete":     {[]record.Op{setOp("n", "1")}, []record.Op{{Kind: record.Del, Key: k}}, "-"},
	} {
		for _, more := range []time.Duration{0, 3 * time.Second} {
			t.Run(fmt.Sprint(name, ", wakes after ", more), func(t *testing.T) {
				onSeeds(t, calmSites, idle(), func(b bench) {
					wake := b.stallKeeper()
					a := b.plainApp()
					id := b.expectUncertain(a.write("b-4", c.first...))
					if c.first[0].Kind == record.Guard {
						id = "x"
					}
					a.mustSave("b-4", c.second...)
					b.Run(more)
					wake()
					b.expectValue("n", c.want)
					b.awaitValues("other", "-")
					b.expectOutcome("a-2", id, record.NotSaved)
				})
			})
		}
	}
}

func TestALateIncrementStillAddsToTheNext(t *testing.T) {
	onSeeds(t, calmSites, idle(), func(b bench) {
		wake := b.stallKeeper()
		a := b.roamingApp()
		first := a.write("b-4", addOne)
		b.expectUncertain(first)
		a.mustSave("b-4", addOne)
		wake()
		b.expectValue("n", "2")
		b.expectOutcome("a-2", retry.ID(first.name, first.ID), record.Saved)
	})
}

func TestAFloorMovesWithItsTokenAndOutlastsTheHost(t *testing.T) {
	onSeeds(t, calmSites, idle(), func(b bench) {
		wake := b.stallKeeper()
		a := b.plainApp()
		b.expectUncertain(a.write("b-4", setOp("k", "first")))
		a.mustSave("a-2", setOp("k", "second"))
		b.Do("{do: kill, node: a-0}")
		wake()
		b.expectValue("k", "second")
	})
}

func TestAWriteWithNoAnswerDoesNotReplaceTheNext(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		node, stalled string
		more          time.Duration
		hostDies      bool
	}{
		"its node dies":               {node: "b-4", stalled: "b-0"},
		"its node and the host die":   {node: "b-4", stalled: "b-0", hostDies: true},
		"its node stalls":             {node: "b-2", stalled: "b-2", more: 400 * time.Millisecond},
		"it stalls and the host dies": {node: "b-2", stalled: "b-2", more: 400 * time.Millisecond, hostDies: true},
		"its node stalls for long":    {node: "b-2", stalled: "b-2", more: 4 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			onSeeds(t, calmSites, idle(), func(b bench) {
				b.Run(6 * time.Second)
				a, wake := b.roamingApp(), b.stall(c.stalled)
				a.writeAndLeave(c.node, setOp("k", "first"))
				if b.Run(20 * time.Millisecond); c.node != c.stalled {
					b.Do("{do: kill, node: " + c.node + "}")
				}
				if a.mustSave("a-2", setOp("k", "second")); c.hostDies {
					b.Do("{do: kill, node: a-0}")
				}
				b.Run(c.more)
				wake()
				b.expectValue("k", "second")
			})
		})
	}
}

// The first write is ordered after the second, by a host that lacks that one.
func TestAWriteOfAnotherIslandDoesNotWinOverTheNext(t *testing.T) {
	t.Parallel()
	t.Run("after an uncertain answer", func(t *testing.T) {
		onSeeds(t, calmSites, idle(), func(b bench) {
			wake, a := b.stallKeeper(), b.plainApp()
			first := a.write("b-4", setOp("k", "first"))
			b.Run(10 * time.Millisecond)
			b.Do("{do: split, sides: [[b-0, a], [rest]]}")
			b.expectUncertain(first)
			b.awaitEpochOf("b-1", "b-4")
			a.mustSave("b-4", setOp("k", "second"))
			b.set("a-2", "k", "another app's")
			wake()
			b.Run(5 * time.Second)
			b.Mend()
			b.Run(8 * time.Second)
			if values := b.values(b.Machine("a-2"), "k"); len(values) == 0 || values[0] == "first" {
				b.t.Fatalf("k is %q", values)
			}
		})
	})
	t.Run("with no answer", func(t *testing.T) {
		onSeeds(t, calmSites, idle(), func(b bench) {
			b.Do("{do: split, sides: [[b], [rest]]}")
			b.Run(6 * time.Second)
			a, wake := b.roamingApp(), b.stall("b-0") // the host there
			first := a.writeAndLeave("b-2", setOp("k", "first"))
			b.Run(30 * time.Millisecond)
			a.mustSave("a-2", setOp("k", "second"))
			wake()
			if b.answerTo(first).Fate != order.Saved {
				b.t.Fatalf("the first write is %+v, want it saved", first)
			}
			b.Mend()
			b.awaitValues("k", "second", "first")
		})
	})
}

func TestOtherSessionsAreNotHeldUpByAFloor(t *testing.T) {
	onSeeds(t, calmSites, idle(), func(b bench) {
		b.stallKeeper()
		a := b.roamingApp()
		b.expectUncertain(a.write("b-4", setOp("k", "first")))
		a.mustSave("b-4", setOp("k", "second"))
		b.plainApp().mustSave("a-2", setOp("k", "third"))
		b.roamingApp().mustSave("b-4", setOp("k", "fourth"))
		b.expectValue("k", "fourth")
	})
}

// The session sends its second write before it has taken in the first one's answer.
func TestAnUncertainWriteDoesNotReplaceTheNextOfItsPipeline(t *testing.T) {
	onSeeds(t, calmSites, idle(), func(b bench) {
		wake, a := b.stallKeeper(), b.plainApp()
		b.expectUncertain(a.writeAndLeave("b-4", setOp("k", "first")))
		a.mustSave("b-4", setOp("k", "second"))
		wake()
		b.expectValue("k", "second")
	})
}

// The app's SET is saved on the other side of a split, and its answer is lost.
func TestASetInDoubtDoesNotBeatTheAppsNextIncrement(t *testing.T) {
	t.Parallel()
	inDoubt := func(b bench, a *app, node string, saved bool) {
		b.set("a-2", "n", "40")
		b.Run(6 * time.Second)
		first := a.write(node, setOp("n", "100"))
		if saved {
			b.Run(6 * time.Millisecond) // it is crossing the radio
		}
		b.Do("{do: split, sides: [[b], [rest]]}")
		b.expectUncertain(first)
		b.awaitEpochOf("b-0", node)
		b.Run(5 * time.Second) // no floor lifts a write by now
	}
	for _, node := range []string{"b-2", "b-4"} {
		t.Run(node+" on another connection", func(t *testing.T) {
			onSeeds(t, calmSites, idle(), func(b bench) {
				inDoubt(b, b.plainApp(), node, true)
				b.plainApp().mustSave(node, addOne)
				b.plainApp().mustSave("a-2", addOne)
				b.Mend()
				b.awaitValues("n", "102", "41")
			})
		})
		t.Run(node+" moves with its token", func(t *testing.T) {
			onSeeds(t, calmSites, idle(), func(b bench) {
				a := b.roamingApp()
				inDoubt(b, a, node, true)
				a.token = a.token.Aged(math.MaxInt64)
				a.mustSave("b-3", addOne)
				b.Mend()
				b.awaitValues("n", "101", "41")
			})
		})
		t.Run(node+" had sent nothing", func(t *testing.T) {
			onSeeds(t, calmSites, idle(), func(b bench) {
				inDoubt(b, b.plainApp(), node, false)
				b.plainApp().mustSave(node, addOne)
				b.plainApp().mustSave("a-2", addOne)
				b.Mend()
				b.awaitValues("n", "42")
			})
		})
		t.Run(node+" loses to a later recount", func(t *testing.T) {
			onSeeds(t, calmSites, idle(), func(b bench) {
				inDoubt(b, b.plainApp(), node, true)
				b.set("a-2", "n", "70")
				b.plainApp().mustSave(node, addOne)
				b.Mend()
				b.awaitValues("n", "70", "41")
			})
		})
	}
}

// An app gives up on a connection, and writes again on another to the same node.
func TestANodesWritesToAKeyKeepTheirOrderAcrossConnections(t *testing.T) {
	t.Parallel()
	t.Run("held in a stalled keeper", func(t *testing.T) {
		onSeeds(t, calmSites, idle(), func(b bench) {
			wake := b.stallKeeper()
			b.expectUncertain(b.plainApp().write("b-4", setOp("k", "first")))
			b.plainApp().mustSave("b-4", setOp("k", "second"))
			wake()
			b.expectValue("k", "second")
		})
	})
	t.Run("held for a new host", func(t *testing.T) {
		onSeeds(t, calmSites, idle(), func(b bench) {
			b.Run(6 * time.Second)
			b.Do("{do: kill, node: a-0}")
			b.Run(50 * time.Millisecond)
			var keys []string
			// Each key is written again 0.2 s later, until well after the election.
			for i := range 150 {
				keys = append(keys, fmt.Sprint("k", i))
				b.plainApp().write("b-2", setOp(keys[i], "first"))
				if i >= 20 {
					b.plainApp().write("b-2", setOp(keys[i-20], "second"))
				}
				b.Run(10 * time.Millisecond)
			}
			b.Run(5 * time.Second)
			for _, key := range keys[:130] {
				if values := b.values(b.Machine("b-2"), key); len(values) == 0 || values[0] != "second" {
					b.t.Fatalf("%s is %q", key, values)
				}
			}
		})
	})
}

func TestANodesOwnGuessOfTheTimeGivesNoFloor(t *testing.T) {
	onSeeds(t, calmSites, idle(), func(b bench) {
		b.Run(6 * time.Second)
		b.Do("{do: kill, node: b-2}")
		b.Do("{do: clock, node: b-2, offset: 45s}")
		b.Run(time.Second)
		b.Do("{do: start, node: b-2}")
		for b.Machine("b-2").Node == nil {
			b.Run(time.Millisecond)
		}
		r := &order.Request{Ops: []record.Op{setOp("k", "v")}, Done: func(order.Outcome) {}}
		b.Machine("b-2").Write(r)
		b.awaitValues("k", "v")
		if host := b.Machine("a-0"); r.Ops[0].Turn.At > host.Node.MeshTime(host.Clock()) {
			b.t.Fatalf("the write has the turn %+v", r.Ops[0].Turn)
		}
	})
}

// Each write carries the other key along, as a pipeline does.
func TestADoubtAboutOneKeyDoesNotLiftAnother(t *testing.T) {
	onSeeds(t, calmSites, idle(), func(b bench) {
		b.Do("{do: split, sides: [[b], [rest]]}")
		b.Run(6 * time.Second)
		a, wake := b.roamingApp(), b.stall("b-2")
		b.Do("{do: split, sides: [[b-4], [a], [rest]]}")
		b.expectUncertain(a.write("b-4", setOp("doubted", "first")))
		wake()
		a.mustSave("b-3", setOp("doubted", "second"), setOp("k", "earlier"))
		b.Run(100 * time.Millisecond)
		b.set("a-2", "k", "later")
		b.Mend()
		b.awaitValues("k", "later", "earlier")
	})
}

func TestAPlainSetOutranksAValueOfItsSessionThatIsStampedAhead(t *testing.T) {
	t.Parallel()
	for _, sides := range []string{"[[b-3, b-4], [rest]]", "[[a, b-4], [rest]]"} {
		t.Run(sides, func(t *testing.T) {
			unjudged(t, calmSites, idle(), func(b bench) {
				b.stampAhead()
				b.set("b-2", "k", "first")
				token := b.Machine("b-2").Node.Seen()
				set := func(key, value string) {
					var o order.Outcome
					b.Machine("b-4").Write(&order.Request{Ops: []record.Op{setOp(key, value)}, Need: token, Done: func(got order.Outcome) { o = got }})
					if b.Run(commandLimit); o.Results == nil {
						b.t.Fatalf("%s = %s gave %+v", key, value, o)
					}
				}
				set("moved", "yes")
				b.Do("{do: split, sides: " + sides + "}")
				b.Run(5 * time.Second)
				set("k", "second")
				set("unlifted", "earlier")
				b.set("b-2", "unlifted", "later")
				b.Mend()
				b.awaitValues("k", "second", "first")
				b.awaitValues("unlifted", "later", "earlier")
			})
		})
	}
}

// stampAhead parts the sites, and stamps "k" an hour ahead in site b.
func (b bench) stampAhead() {
	b.Run(6 * time.Second)
	b.Do("{do: split, sides: [[a], [b]]}")
	b.Run(5 * time.Second)
	keeper, other := b.Machine("b-2"), b.roamingApp()
	other.token.Floor = keeper.Node.MeshTime(keeper.Clock()) + time.Hour.Milliseconds()
	other.mustSave("b-2", setOp("k", "another app's"))
}
