package sim

import (
	"fmt"
	"testing"
	"time"

	"atoll/internal/data/record"
	"atoll/internal/island/order"
	"atoll/internal/role/cache"
	"atoll/test/drill/scenario"
)

var stockKey = []byte("stock of beds")

func takeOp(units int64) record.Op { return record.Op{Kind: record.Take, Key: stockKey, Delta: units} }

// withStock runs a script on three sites of two keepers and a cache. Site a has the host and 6 units, and b-0 holds 4.
func withStock(t *testing.T, script func(b bench)) { withStockIn(t, threeSites, script) }

func withStockIn(t *testing.T, mesh string, script func(b bench)) {
	o := idle()
	for range 3 {
		o.Roles = append(o.Roles, cache.RoleAuto, cache.RoleAuto, cache.RoleCache)
	}
	onSeeds(t, mesh, o, func(b bench) {
		b.Run(5 * time.Second)
		b.save("c-2", record.SupplyOp(stockKey, record.Delivery{Site: "a", Units: 6}, record.Delivery{Site: "b", Units: 4}))
		b.Run(time.Second)
		script(b)
	})
}

// expectTake repeats a take that is refused, as an app would.
func (b bench) expectTake(node string, units int64, want record.Status) {
	b.t.Helper()
	o := b.try(node, takeOp(units))
	for end := b.now + 10*time.Second; o.Fate == order.Refused && b.now < end; o = b.try(node, takeOp(units)) {
		b.Run(100 * ms)
	}
	if o.Fate != order.Saved || o.Results[0].Status != want {
		b.t.Fatalf("a take of %d at %s: got %+v, want status %d", units, node, o, want)
	}
}

func (b bench) doAndSettle(fault string) {
	b.Do(fault)
	b.Run(6 * time.Second)
}

const splitOffB = "{do: split, sides: [[b], [rest]]}"

func TestAnyNodeCanTakeTheLastUnitOfAStock(t *testing.T) {
	withStock(t, func(b bench) {
		ended := map[record.Status]int{}
		for i := range 27 {
			b.machines[i%9].Write(&order.Request{Ops: []record.Op{takeOp(1)}, Session: uint32(i), Done: func(o order.Outcome) {
				for _, r := range o.Results {
					ended[r.Status]++
				}
			}})
		}
		if b.Run(time.Second); ended[record.Applied] != 10 || ended[record.NoStock] != 17 {
			b.t.Errorf("the statuses of 27 takes of 10 units: %v", ended)
		}
	})
}

func TestOverlappingTakesOfAStockWaitOnlyForTheirHolder(t *testing.T) {
	withStock(t, func(b bench) {
		const takes = 100
		b.save("b-1", record.PutOp(stockKey, takes, record.IfPresent))
		var waited time.Duration
		for i := range uint32(takes) {
			began := b.now
			b.Machine("b-1").Write(&order.Request{Ops: []record.Op{takeOp(1)}, Session: i, Done: func(order.Outcome) { waited += b.now - began }})
			b.Run(5 * ms)
		}
		if b.Run(2 * time.Second); waited/takes > 150*ms {
			b.t.Errorf("a take waited %v on average, over a link of 14 ms", waited/takes)
		}
		b.awaitValues(string(stockKey), "10")
	})
}

func TestEachSideOfASplitTakesItsShareOfAStock(t *testing.T) {
	withStock(t, func(b bench) {
		b.doAndSettle(splitOffB)
		b.expectTake("a-2", 7, record.NoShare)
		b.expectTake("c-2", 6, record.Applied)
		b.expectTake("a-1", 1, record.NoShare)
		b.expectTake("a-1", 5, record.NoStock)
		b.expectTake("b-2", 1, record.Applied)
		b.expectTake("b-1", 4, record.NoShare)
		b.doAndSettle("{do: heal}")
		b.awaitValues(string(stockKey), "3")
		b.expectTake("c-2", 3, record.Applied)
		b.expectTake("b-0", 1, record.NoStock)
	})
}

// takeUnheard has the host take 8, of which 2 are from b's share, and cuts b off before it has that write.
func (b bench) takeUnheard() {
	b.send("a-0", takeOp(8))
	left := func(node string) string { return valueOf(b.Machine(node).Node.Store().State(stockKey)) }
	b.awaitTail("a-1")
	if b.doAndSettle(splitOffB); left("a-0") != "2" || left("b-0") != "10" {
		b.t.Fatalf("the host has %s left, and the holder %s", left("a-0"), left("b-0"))
	}
}

func TestAStocksHolderAllowsForATakeThatItNeverHeardOf(t *testing.T) {
	withStock(t, func(b bench) {
		b.takeUnheard()
		b.expectTake("b-1", 3, record.NoShare)
		b.expectTake("b-1", 2, record.Applied)
		b.doAndSettle("{do: heal}")
		b.awaitValues(string(stockKey), "0")
	})
}

func TestAStocksHolderGrantsNothingAfterAStartUntilAllHaveAnswered(t *testing.T) {
	for _, disk := range []scenario.Disk{scenario.DiskKept, scenario.DiskOld, scenario.DiskEmpty} {
		t.Run(fmt.Sprint(disk), func(t *testing.T) {
			withStock(t, func(b bench) {
				b.takeUnheard()
				b.Kill(b.Machine("b-0"), true)
				b.Start(b.Machine("b-0"), disk)
				b.Run(8 * time.Second)
				b.expectTake("b-1", 1, record.NoShare)
				b.save("b-1", record.PutOp(stockKey, 1, record.IfPresent)) // it begins a new share
				b.expectTake("b-1", 1, record.Applied)
				b.doAndSettle("{do: heal}")
				if disk != scenario.DiskKept { // the folder that it replaced may be put back
					b.mustForget("a-0", true, "b-0")
				}
				b.Run(4 * time.Second)
				b.doAndSettle(splitOffB) // no take was needed to settle the share
				b.expectTake("b-1", 2, record.Applied)
				b.doAndSettle("{do: heal}")
				b.awaitValues(string(stockKey), "0")
			})
		})
	}
}

func TestAResentTakeHoldsNoStockBack(t *testing.T) {
	withStock(t, func(b bench) {
		for range 3 {
			b.answerTo(b.send("b-2", record.Once(nil, []byte("id"), []record.Op{takeOp(1)})...))
		}
		b.Run(time.Second)
		b.doAndSettle(splitOffB)
		b.expectTake("b-1", 3, record.Applied)
		b.doAndSettle("{do: heal}")
		b.awaitValues(string(stockKey), "6")
	})
}

// shoppers keep a few stocks nearly empty through a storm.
type shoppers struct {
	*storm
	// For each stock, the units of saved writes, and of those that may yet take effect too.
	added, mayAdd, taken, mayTake [4]int64
	err                           error
}

func shelfKey(i int) []byte { return fmt.Append(nil, "shelf ", i) }

func (s *shoppers) act() {
	if s.over {
		return
	}
	s.After(s.upTo(30*ms), s.act)
	m, i, units := pick(s.rand, s.machines...), s.rand.IntN(len(s.added)), 1+s.rand.Int64N(3)
	op, saved, may := record.Op{Kind: record.Take, Key: shelfKey(i), Delta: units}, &s.taken[i], &s.mayTake[i]
	if s.rand.IntN(10) <= i {
		site := pick(s.rand, s.scenario.Sites...).Name
		op, saved, may = record.SupplyOp(op.Key, record.Delivery{Site: site, Units: units}), &s.added[i], &s.mayAdd[i]
	}
	if !m.Running() {
		return
	}
	*may += units
	m.Write(&order.Request{Ops: []record.Op{op}, Session: s.rand.Uint32(), Done: func(o order.Outcome) {
		if o.Fate == order.Saved && o.Results[0].Status == record.Applied {
			*saved += units
		} else if o.Fate != order.Uncertain {
			*may -= units
		}
		if s.taken[i] > s.mayAdd[i] {
			s.err = fmt.Errorf("at %v, %d were taken of %d", s.now, s.taken[i], s.mayAdd[i])
		}
	}})
	if own := m.Node.Store(); own != nil {
		for _, share := range own.State(op.Key).Ledger() {
			if share.Left() < 0 {
				s.err = fmt.Errorf("at %v, %s has the share %+v", s.now, m.ID, share)
			}
		}
	}
}

func TestNoStormTakesAStockBelowZero(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	for n := range 4 * scriptSeeds() {
		t.Run(fmt.Sprint("seed ", *firstSeed+n), func(t *testing.T) {
			t.Parallel()
			s := new(shoppers)
			w, _, err := chaos(*firstSeed+n, logWriter(), func(in *storm) []func() {
				if s.storm == nil {
					s.storm = in
					s.act()
				}
				return []func(){in.split, in.split, in.crash, in.loseDisk}
			})
			if err != nil || s.err != nil {
				t.Fatal(err, s.err)
			}
			b := bench{w, t}
			first := w.machines[0]
			b.mustForget(first.ID, true, first.Node.Describe(first.Clock(), first.wall()).Unaccounted...)
			for i := range s.added { // what is left adds up, and any node can take all of it
				node := pick(w.rand, w.machines...).ID
				left := record.ReadLedger(b.insist(node, record.Op{Kind: record.ListShares, Key: shelfKey(i)}).Old).Total()
				if left < max(s.added[i]-s.mayTake[i], 0) || left > s.mayAdd[i]-s.taken[i] {
					t.Errorf("stock %d has %d left, after %+v", i, left, s)
				}
				if r := b.insist(node, record.Op{Kind: record.Take, Key: shelfKey(i), Delta: max(left, 1)}); (r.Status == record.Applied) != (left > 0) {
					t.Errorf("a take of the last %d of stock %d: %+v", left, i, r)
				}
			}
			t.Log("taken:", s.taken)
		})
	}
}
