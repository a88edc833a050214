package sim

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"atoll/internal/data/phrase"
	"atoll/internal/data/record"
	"atoll/internal/data/refusal"
	"atoll/internal/island/order"
	"atoll/test/drill/scenario"
)

func TestScriptChaos(t *testing.T) {
	sweep(t, max(1, *seedCount/5), (*storm).strains, func(_ *rand.Rand, _ *scenario.Scenario, o *Options) { o.Collections, o.Scripts = true, true })
}

func (b bench) expectReply(node, want string, ops []record.Op) {
	b.t.Helper()
	if got := replyOf(b.answerTo(b.send(node, ops...)).Outcome); !strings.HasPrefix(got, want) {
		b.t.Fatalf("a script on %s gave %q, want %q", node, got, want)
	}
}

func TestAScriptsIncrementsAddUpAcrossASplitAndCountOnceUnderAnID(t *testing.T) {
	onSeeds(t, twoTrios, withTrioCaches(), func(b bench) {
		add := func(n string) []record.Op {
			return evalOps("redis.call('HINCRBY', KEYS[2], 'f', ARGV[1]) return redis.call('INCRBY', KEYS[1], ARGV[1])", 2, "n", "h", n)
		}
		b.cutOffB()
		b.Run(3 * time.Second)
		for _, node := range []string{"a-1", "b-2"} {
			b.expectReply(node, ":1\r", add("1"))
			for range 2 {
				b.expectReply(node, ":101\r", record.Once(nil, []byte("id"), add("100")))
			}
		}
		b.Do("{do: heal}")
		b.awaitValues("n", "102")
		b.Run(3 * time.Second)
		b.expectReply("a-2", "$3\r\n102", evalOps("return redis.call('HGET', KEYS[1], 'f')", 1, "h"))
	})
}

func TestAScriptSeesTheOtherSidesLockWhileAMergeRuns(t *testing.T) {
	onSeeds(t, thinTriangle, idle(), func(b bench) {
		b.Run(5 * time.Second)
		b.noteBulk()
		b.Do("{do: split, sides: [[a], [rest]]}")
		b.Run(6 * time.Second)
		for _, op := range b.bulk("backlog", 3<<20) {
			b.try("b-0", op)
		}
		onString, onHash := evalOps("return redis.call('SETNX', KEYS[1], 1)", 1, "lock"), evalOps("return redis.call('HSETNX', KEYS[1], 'pump', 1)", 1, "locks")
		b.expectReply("b-0", ":1", onString)
		b.expectReply("b-0", ":1", onHash)
		b.Do("{do: heal}")
		b.awaitHost(5*time.Second, "a-0")
		b.Run(time.Second)
		b.expectReply("a-1", ":0", onString)
		for end := b.now + 30*time.Second; ; b.Run(200 * ms) {
			if o := b.answerTo(b.send("a-1", onHash...)).Outcome; replyOf(o) == ":0\r\n" {
				break
			} else if o.Fate == order.Saved || b.now > end {
				b.t.Fatalf("the lock in a hash gave %q", replyOf(o))
			}
		}
	})
}

func TestEndlessScriptsGetOnlyAShareOfTheHost(t *testing.T) {
	onSeeds(t, sixInASite, idle(), func(b bench) {
		replies := map[string]int{}
		for i := range 200 {
			b.Machine("a-3").Write(&order.Request{Ops: evalOps("while true do end", 1, fmt.Sprint("k", i)), Session: uint32(i + 1), Done: func(o order.Outcome) { replies[replyOf(o)]++ }})
		}
		b.Run(100 * ms)
		b.set("a-3", "plain", "1")
		if b.expectReply("a-3", ":2", evalOps("return redis.call('INCR', KEYS[1])", 1, "plain")); replies[refusal.HostBusy.String()] > 0 {
			b.t.Error("other writes waited for the endless scripts")
		}
		if b.Run(3 * time.Second); replies[refusal.Overran.String()] < 10 || replies[refusal.Overran.String()] > 40 || replies[refusal.Overran.String()]+replies[refusal.HostBusy.String()] != 200 {
			b.t.Errorf("they got %v", replies)
		}
		b.expectReply("a-3", ":1", evalOps("for i = 1, 1e5 do end return 1", 0))
	})
}

func TestAFullStoreRefusesOnlyAScriptThatWouldGrowIt(t *testing.T) {
	onSeeds(t, sixInASite, idle(), func(b bench) {
		b.set("a-3", "lock", "mine")
		b.limitStores(testLimit, "a-0", "a-1", "a-2")
		b.fillStore("a-3", "photo")
		b.expectReply("a-3", phrase.StoreFull, evalOps("redis.call('DEL', KEYS[1]) redis.pcall('SET', KEYS[2], 1)", 2, "lock", "new"))
		b.expectReply("a-3", ":1", evalOps("return redis.call('DEL', KEYS[1])", 1, "lock"))
	})
}
