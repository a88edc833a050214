package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"atoll/internal/data/record"
	"atoll/internal/data/status"
	"atoll/internal/island/order"
	"atoll/internal/role/cache"
	"atoll/test/drill/check"
)

func (b bench) peek(m *Machine, key string) (a cache.Answer) {
	done := false
	m.Read(&cache.Read{Keys: [][]byte{[]byte(key)}, Peek: true, Done: func(got cache.Answer) { a, done = got, true }})
	b.RunUntil(commandLimit, func() bool { return done })
	return a
}

func (b bench) survey(m *Machine) *status.Status {
	m.inLoop(m.process, func() { m.Node.Survey(m.Clock(), func() {}) })
	b.Run(250 * ms)
	return m.Node.Describe(m.Clock(), m.wall())
}

func TestASiteThatWasBehindAtABreakSaysHowOldItsCopyIs(t *testing.T) {
	onSeeds(t, thinPair, idle(), func(b bench) {
		b.Run(6 * time.Second)
		b.Do("{do: link, name: ab, mbit: 0.25}")
		savedAt := make([]time.Duration, 900) // or 0
		for i := range savedAt {
			op := setOp(fmt.Sprint("order", i), string(check.AppendValue(nil, uint32(i), check.FirstID, 2500)))
			b.machines[i%3].Write(&order.Request{Ops: []record.Op{op}, Done: func(o order.Outcome) {
				if o.Fate == order.Saved {
					savedAt[i] = b.now
				}
			}})
			b.Run(33 * ms)
		}
		b.Do("{do: split, sides: [[a], [b]]}")
		b.Run(10 * time.Second)
		for _, m := range b.machines {
			s := b.survey(m)
			var a cache.Answer
			var replaced time.Duration // so long ago, the first key that it has wrong
			for i := 0; i < len(savedAt) && replaced == 0; i++ {
				if a = b.peek(m, fmt.Sprint("order", i)); len(a.Infos) == 0 {
					b.t.Fatalf("%s refuses: %v", m.ID, a.Refusal)
				} else if !a.Infos[0].Exists && savedAt[i] != 0 {
					replaced = b.now - savedAt[i]
				}
			}
			if (m.Node.Status().Site == "b") != (replaced > 13*time.Second) {
				b.t.Fatalf("%s has a value that was replaced %v ago", m.ID, replaced)
			}
			if a.Age < replaced-time.Second || a.Age > replaced+4*time.Second {
				b.t.Errorf("%s gives an age of %v for a value that was replaced %v ago", m.ID, a.Age, replaced)
			}
			if lag := time.Duration(s.BehindS) * time.Second; (lag - replaced).Abs() > 4*time.Second {
				b.t.Errorf("the status of %s gives a lag of %v, want %v", m.ID, lag, replaced)
			}
		}
		b.Do("{do: link, name: ab, mbit: 3}")
		b.Do("{do: heal}")
		b.Run(20 * time.Second)
		for _, m := range b.machines {
			if a, s := b.peek(m, "other"), b.survey(m); a.Age > 2*time.Second || a.Age < 0 || s.BehindS != 0 {
				b.t.Errorf("after the merge %s gives an age of %v, and a lag of %d s", m.ID, a.Age, s.BehindS)
			}
		}
	})
}

func TestAMergesPercentageFollowsItsTransfer(t *testing.T) {
	for _, drop := range []time.Duration{0, 1700 * ms} {
		for _, node := range []string{"a-0", "b-0"} {
			t.Run(fmt.Sprint(node, " after ", drop), func(t *testing.T) {
				onSeeds(t, thinPair, idle(), func(b bench) {
					b.splitUnder(100, addOne)
					b.Do("{do: heal}")
					healedAt := b.now
					lookFor := func(d time.Duration) (looks int) {
						for end := b.now + d; b.now < end; {
							s := b.survey(b.Machine(node))
							i := slices.IndexFunc(s.Merges, func(m status.Merge) bool { return m.Node == "a-0" && m.Chunks > 20 })
							if i < 0 || s.LastMerge == nil || b.now < healedAt+3*time.Second {
								continue
							}
							come := 100 * s.Merges[i].ChunksDone / s.Merges[i].Chunks
							if looks++; s.LastMerge.Percent > come+15 || s.LastMerge.Percent < come-25 && come > 50 {
								b.t.Fatalf("it says %d%% when %d%% of the chunks have come", s.LastMerge.Percent, come)
							}
						}
						return looks
					}
					if lookFor(5 * time.Second); drop > 0 {
						b.Do("{do: split, sides: [[a], [b]]}")
						lookFor(drop)
						b.Do("{do: heal}")
						healedAt = b.now
					}
					if looks := lookFor(30 * time.Second); looks < 10 {
						b.t.Errorf("the merge showed only %d times", looks)
					}
				})
			})
		}
	}
}
