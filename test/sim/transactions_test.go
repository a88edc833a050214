package sim

import (
	"fmt"
	"strconv"
	"testing"
	"time"

	"atoll/internal/data/record"
	"atoll/internal/island/order"
	"atoll/internal/role/cache"
)

func transferOps(from, to []byte, amount int64) []record.Op {
	return record.Group([]record.Op{{Kind: record.Incr, Key: from, Delta: -amount}, {Kind: record.Incr, Key: to, Delta: amount}})
}

// A ledger is three accounts that start empty. Transfers stay inside one, so it always adds up to 0.
const ledgerCount = 12

func accountsOf(ledger int) (keys [][]byte) {
	for i := range 3 {
		keys = append(keys, fmt.Append(nil, "ledger", ledger, ":", i))
	}
	return keys
}

type transfers struct {
	cutMerges
	saved, uncertain int
	reads            map[string]int
}

func TestTransfersAddUpInEveryReadThroughCutMerges(t *testing.T) {
	o := idle()
	for range 3 {
		o.Roles = append(o.Roles, cache.RoleAuto, cache.RoleAuto, cache.RoleCache)
	}
	onSeeds(t, thinTriangle, o, func(b bench) {
		s := &transfers{cutMerges: cutMerges{bench: b}, reads: map[string]int{}}
		b.Run(5 * time.Second)
		b.noteBulk()
		s.every(10*ms, s.act)
		for end := b.now + 45*time.Second; b.now < end; {
			s.splitAndMeet()
		}
		s.over = true
		b.Mend()
		b.Run(30 * time.Second)
		for _, m := range b.machines {
			for ledger := range ledgerCount {
				s.readTogether(m, accountsOf(ledger), func(values []string) { s.addUp("last", m, values) })
			}
		}
		s.countAll()
		b.Run(time.Second)
		if b.t.Log(s.saved, "transfers; reads:", s.reads); min(s.saved, s.reads["MGET"], s.reads["transaction"]) < 200 || s.reads["last"] != ledgerCount*len(b.machines) {
			b.t.Error("too few were served")
		}
	})
}

// countAll checks each copy's count of the transfers.
func (s *transfers) countAll() {
	for _, m := range s.machines {
		if store := m.Node.Store(); store != nil {
			if n, _ := strconv.Atoi(valueOf(store.State([]byte("transfers")))); n < s.saved || n > s.saved+s.uncertain {
				s.t.Errorf("%s counts %d transfers, of %d saved and %d uncertain", m.ID, n, s.saved, s.uncertain)
			}
		}
	}
}

func (s *transfers) act() {
	m, accounts := pick(s.rand, s.machines...), accountsOf(s.rand.IntN(ledgerCount))
	if !m.Running() {
		return
	}
	write := func(done func(order.Outcome), ops ...record.Op) {
		m.Write(&order.Request{Ops: record.Group(ops), Session: s.rand.Uint32(), Done: done})
	}
	switch two := s.rand.Perm(3); s.rand.IntN(5) {
	case 0:
		s.uncertain++ // its node may die before it answers
		write(func(o order.Outcome) {
			if o.Fate == order.Saved {
				s.saved++
			}
			if o.Fate != order.Uncertain {
				s.uncertain--
			}
		}, append(transferOps(accounts[two[0]], accounts[two[1]], 1+s.rand.Int64N(1e9)), record.Op{Kind: record.Incr, Key: []byte("transfers"), Delta: 1})...)
	case 1: // in a merge, this brings one account ahead of the others
		write(func(order.Outcome) {}, record.Op{Kind: record.Incr, Key: accounts[two[0]]})
	case 2:
		s.readTogether(m, accounts, func(values []string) { s.addUp("MGET", m, values) })
	case 3:
		var reads []record.Op
		for _, key := range accounts {
			reads = append(reads, record.Op{Kind: record.Read, Key: key, WantOld: true})
		}
		write(func(o order.Outcome) {
			var values []string
			for _, r := range o.Results {
				values = append(values, string(r.Old))
			}
			s.addUp("transaction", m, values)
		}, reads...)
	default: // the world's own checks judge these
		from, to := fmt.Append(nil, "note", two[0]), fmt.Append(nil, "note", two[1])
		write(func(order.Outcome) {}, record.Op{Kind: record.Append, Key: from, Value: []byte("x")}, record.Op{Kind: record.Require, Key: to, Cond: record.IfAbsent},
			record.Op{Kind: record.Require, Key: from, Cond: record.IfPresent}, record.Op{Kind: record.Copy, Key: to, Match: from}, record.Op{Kind: record.Del, Key: from})
	}
}

// addUp takes nil for a refusal.
func (s *transfers) addUp(read string, m *Machine, values []string) {
	sum := 0
	for _, value := range values {
		n, _ := strconv.Atoi(value)
		sum += n
	}
	if s.reads[read] += min(len(values), 1); sum != 0 && !s.t.Failed() {
		s.t.Errorf("at %v, %s on %s gave %q", s.now, read, m.ID, values)
	}
}

func TestTransfersAcrossASplit(t *testing.T) {
	onSeeds(t, twoTrios, withTrioCaches(), func(b bench) {
		transfer := func(node, from, to string, amount int64) {
			b.Machine(node).Write(&order.Request{Ops: transferOps([]byte(from), []byte(to), amount), Done: func(order.Outcome) {}})
			b.Run(time.Second)
		}
		b.set("a-1", "depot", "40")
		b.set("a-1", "recounted", "40")
		b.awaitValues("recounted", "40")
		b.cutOffB()
		transfer("a-1", "depot", "camp", 5)
		transfer("b-2", "depot", "camp", 3)
		transfer("a-2", "recounted", "pier", 5)
		b.set("b-1", "recounted", "20")
		b.save("a-2", record.Op{Kind: record.AddFloat, Key: []byte("fuel"), Value: []byte("2.25")})
		b.save("b-1", record.Op{Kind: record.AddFloat, Key: []byte("fuel"), Value: []byte("-10.5")})
		b.Do("{do: heal}")
		b.awaitValues("fuel", "-8.25")
		b.awaitValues("depot", "32")
		b.awaitValues("camp", "8")
		b.awaitValues("recounted", "20", "35")
		b.awaitValues("pier", "5")
	})
}

func TestATransactionReadsBothSidesTransfersWhileAMergeRuns(t *testing.T) {
	onSeeds(t, thinTriangle, idle(), func(b bench) {
		b.Run(5 * time.Second)
		b.noteBulk()
		b.Do("{do: split, sides: [[a], [rest]]}")
		b.Run(6 * time.Second)
		accounts := accountsOf(0)
		write := func(node string, ops ...record.Op) (outcome *order.Outcome) {
			b.Machine(node).Write(&order.Request{Ops: ops, Done: func(o order.Outcome) { outcome = &o }})
			b.RunUntil(3*time.Second, func() bool { return outcome != nil })
			return outcome
		}
		for _, op := range b.bulk("backlog", 3<<20) {
			write("b-0", op)
		}
		write("b-0", transferOps(accounts[0], accounts[1], 100)...)
		b.Do("{do: heal}")
		b.awaitHost(5*time.Second, "a-0")
		b.Run(time.Second)
		for n := 1; n <= 20; n++ {
			o := write("a-1", append(transferOps(accounts[0], accounts[2], 1),
				record.Op{Kind: record.Read, Key: accounts[0], WantOld: true}, record.Op{Kind: record.Read, Key: accounts[1], WantOld: true})...)
			if o.Fate != order.Saved || string(o.Results[2].Old) != fmt.Sprint(-100-n) || string(o.Results[3].Old) != "100" {
				b.t.Fatalf("transaction %d ended as %+v", n, o)
			}
			b.Run(500 * ms)
		}
	})
}
