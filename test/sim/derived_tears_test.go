package sim

import (
	"testing"
	"time"

	"atoll/internal/data/refusal"
	"atoll/internal/island/order"
	"atoll/internal/role/cache"
)

// inMergeOfATransfer returns before site a has site b's move of 5 from depot to tank.
func (b bench) inMergeOfATransfer() {
	b.Run(5 * time.Second)
	b.runs("a-1", "MSET depot 100 tank 0")
	b.inMidMerge(func() { b.runs("b-1", "ATOLL.EXEC 3 DECRBY depot 5 3 INCRBY tank 5") })
}

func (b bench) cutMergeShort() {
	b.Do("{do: split, sides: [[a], [b]]}")
	b.Run(6 * time.Second)
}

func TestAValueMadeFromHalfATransferIsNotReadBesideTheOtherHalf(t *testing.T) {
	onSeeds(t, slowMergePair, withCacheAtA(), func(b bench) {
		b.inMergeOfATransfer()
		b.runs("a-1", "COPY tank copied")
		b.save("a-1", evalOps("redis.call('SET', KEYS[2], redis.call('GET', KEYS[1]))", 2, "tank", "scripted")...)
		b.Run(1500 * ms) // for the list of keys, which has neither
		for _, next := range []func(){b.cutMergeShort, func() { b.Do("{do: heal}") }} {
			for _, key := range []string{"copied", "scripted"} {
				b.Machine("a-2").Read(&cache.Read{Keys: [][]byte{[]byte("depot"), []byte(key)}, Atomic: true, Done: func(a cache.Answer) {
					if !a.Refusal.Given() {
						b.t.Errorf("depot has %s, and %s has %s", a.Infos[0].Value, key, a.Infos[1].Value)
					}
				}})
			}
			b.Run(1200 * ms)
			next()
		}
	})
}

func TestATransactionThatWritesShowsNoHalfOfATransfer(t *testing.T) {
	onSeeds(t, slowMergePair, withCacheAtA(), func(b bench) {
		b.inMergeOfATransfer()
		b.runs("a-1", "COPY tank spare")
		b.Run(1500 * ms) // for the list of keys
		b.cutMergeShort()
		for _, commands := range []string{"4 GETEX depot EX 600 4 GETEX tank EX 600", "2 GET depot 3 INCRBY tank 0", "2 GETDEL depot 2 GETDEL tank", "2 GETEX depot 2 GETEX spare"} {
			if o := b.runAll("a-1", "ATOLL.EXEC "+commands)[0]; o.Fate != order.Refused {
				b.t.Errorf("%s gave %v", commands, o.Results)
			}
		}
		b.Do("{do: heal}")
	})
}

// The tank has the far site's 5 and the depot still has them too.
func TestATransfersTotalsShowNoHalfOfAnotherAfterACutMerge(t *testing.T) {
	onSeeds(t, slowMergePair, withCacheAtA(), func(b bench) {
		b.inMergeOfATransfer()
		b.runs("a-1", "INCRBY tank 0")
		b.Run(1500 * ms) // for the list of keys
		b.cutMergeShort()
		const transfer = "ATOLL.EXEC 2 DECR depot 2 INCR tank"
		if o := b.runAll("a-1", transfer)[0]; o.Reason.Code != refusal.HalfMerged {
			b.t.Errorf("the transfer gave %v, and the refusal %q", o.Results, o.Reason)
		}
		// The far site has not changed the truck, and the depot has nothing of a transfer.
		for _, allowed := range []string{"ATOLL.EXEC 2 DECR depot 2 INCR van", "ATOLL.EXEC 2 DECR tank 2 INCR truck", "DECR depot", "INCR tank"} {
			b.runs("a-1", allowed)
		}
		b.Do("{do: heal}")
		b.awaitMerge()
		if results := b.runAll("a-1", transfer)[0].Results; len(results) != 2 || results[0].Number+results[1].Number != 98 {
			b.t.Errorf("after the heal the transfer gave %v", results)
		}
	})
}
