package sim

import (
	"bytes"
	"testing"
	"time"

	"atoll/internal/api/server"
	"atoll/internal/data/collection"
	"atoll/internal/data/record"
	"atoll/internal/island/order"
)

// hold is a blocked pop's try. It gives the release.
func (b bench) hold(node, key string) record.Op {
	w := collection.Waiter{ID: uint64(b.now), Call: 1, Epoch: b.Machine(node).Node.Status().Tag}
	pop, _ := server.QueuedOps("LPOP " + key)
	pop[0].Value = w.Append(pop[0].Value)
	b.save(node, pop...)
	return collection.SettleOp(record.TypeList, []byte(key), []collection.Settlement{{Try: w.Name(), Epoch: w.Epoch}})
}

// The host is at site a, and has yet to get site b's rows.
func TestHeldJobsMeetOtherWritesInTheMiddleOfAMerge(t *testing.T) {
	onSeeds(t, slowMergePair, withCacheAtA(), func(b bench) {
		b.Run(5 * time.Second)
		b.runs("a-1", "RPUSH taken x y; RPUSH drained x y; RPUSH last x y")
		var releases []record.Op
		b.inMidMerge(func() {
			b.runs("b-1", "LPOP taken; RPUSH renamed x y")
			releases = []record.Op{b.hold("a-1", "taken"), b.hold("b-1", "drained"), b.hold("b-1", "renamed"), b.hold("b-1", "last")}
		})
		b.runAll("a-1", "LRANGE drained 0 -1; DEL drained", "RENAME renamed other", "LPOP last")
		for _, release := range releases {
			b.Machine("a-2").Write(&order.Request{Ops: []record.Op{release}, Done: func(order.Outcome) {}})
		}
		b.Run(time.Second)
		if b.Machine("a-0").Node.Held().Covers(b.Machine("b-0").Node.Held()) {
			b.t.Fatal("the merge has ended too soon")
		} else if got := b.runs("a-1", "LPOP taken").Old; !bytes.Contains(got, []byte("\x01y")) {
			b.t.Errorf("a pop gives %q, though the other side has had x", got)
		}
		b.awaitMerge()
		b.save("a-2", releases...)
		b.Run(2 * time.Second)
		for key, want := range map[string]string{"taken": "missing", "drained": "0=x", "renamed": "0=x", "other": "0=y", "last": "0=x"} {
			if got := b.contents(b.Machine("b-1"), key); got != want {
				b.t.Errorf("%s has %q, want %q", key, got, want)
			}
		}
	})
}

func TestAHostEndsAHoldAfterAWeek(t *testing.T) {
	onSeeds(t, twoPairs, idle(), func(b bench) {
		hold := func(key string) {
			b.runs("a-1", "RPUSH "+key+" job")
			b.hold("a-1", key)
		}
		offFor := func(pause time.Duration) {
			b.Run(time.Second)
			b.switchOff("a")
			b.Run(pause)
			b.switchOn("a", 0)
		}
		held := func(key string) int {
			_, holds, _, _ := b.Machine("a-1").Node.Store().Indexes([]byte(key))
			return holds.Len()
		}
		b.cutOffB()
		b.switchOff("b")
		hold("old")
		offFor(2 * time.Hour)
		hold("young")
		offFor(collection.HoldKept - time.Hour)
		if b.Run(time.Minute); held("old") != 1 {
			b.t.Fatal("a hold has ended just after a start, when the clock may have leapt")
		}
		b.Run(record.KeepTime)
		if offFor(time.Second); held("old") != 0 || held("young") != 1 {
			b.t.Errorf("%d old holds are left, and %d young ones", held("old"), held("young"))
		}
	})
}
