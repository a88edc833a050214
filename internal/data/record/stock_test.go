package record_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
	"atoll/internal/data/wire"
)

// Islands change one key as a stock, or as a string while they have not heard of that, and merge at random.
func TestStocksAddUpAndOutrankOtherWrites(t *testing.T) {
	for seed := range uint64(200) {
		r := rand.New(rand.NewPCG(seed, 0))
		var islands [4]record.State
		var total int64
		for step := range uint64(60) {
			i := r.IntN(len(islands))
			before := islands[i]
			w := record.Write{Dot: frontier.Dot{Origin: frontier.Origin(i + 1), Seq: step + 1}, Stamp: 1 + r.Int64N(1000)}
			ledger := before.Ledger()
			_, exists := before.Value(nil)
			switch choice := r.IntN(3); {
			case step == 0 || choice == 0 && (ledger != nil || !exists):
				units := r.Int64N(9) - 3
				total += units
				ledger.Move(record.Holder{Site: "site", Node: fmt.Sprint(r.IntN(3))}, w.Dot.Origin, units)
				islands[i], _, _ = before.WithLedger(ledger, &record.Op{}, w)
			case choice == 1:
				islands[i], _, _ = before.Apply(record.Op{Kind: record.Kind(r.IntN(3)), Value: []byte("7"), Delta: 100, Floor: r.Int64N(2000)}, w)
			default:
				islands[i] = record.Join(before, islands[r.IntN(len(islands))])
			}
			if islands[i] = record.ReadState(wire.NewReader(islands[i].Append(nil))); islands[i].Version() < before.Version() {
				t.Fatalf("seed %d: the version fell from %s to %s", seed, before.Version(), islands[i].Version())
			}
		}
		var all record.State
		for _, i := range r.Perm(len(islands)) {
			all = record.Join(all, islands[i])
		}
		if value, _ := all.Value(nil); string(value) != fmt.Sprint(total) || all.Ledger().Total() != total || !record.IsStock(all.Version()) {
			t.Fatalf("seed %d: the value is %q and the ledger %v, not %d", seed, value, all.Ledger(), total)
		}
	}
}

// Islands restore one stock, or have it from before disk format 7, and merge at random.
func TestOnlyTheFirstRestoreOfAStockCounts(t *testing.T) {
	for seed := range uint64(100) {
		r := rand.New(rand.NewPCG(seed, 0))
		var islands [4]record.State
		for i := range islands {
			w := record.Write{Dot: frontier.Dot{Origin: frontier.Origin(i + 1), Seq: 1}, Stamp: 2 + r.Int64N(3)}
			op, ledger, write := record.PutOp(nil, 10, record.IfAbsent), record.Ledger{}, record.State.Founded
			if ledger.Move(record.Holder{Node: fmt.Sprint(r.IntN(2))}, w.Dot.Origin, 10); i == 0 && seed%2 == 0 {
				write = record.State.WithLedger
			}
			islands[i], _, _ = write(record.State{}, ledger, &op, w)
		}
		for step := range uint64(20) {
			i := r.IntN(len(islands))
			joined := record.Join(islands[i], islands[r.IntN(len(islands))])
			if value, _ := joined.Value(nil); string(value) != "10" || joined.Ledger().Total() != 10 || joined.Version() < islands[i].Version() {
				t.Fatalf("seed %d: %v has become %v", seed, islands[i], joined)
			}
			islands[i], _, _ = joined.WithLedger(joined.Ledger(), &record.Op{}, record.Write{Dot: frontier.Dot{Origin: frontier.Origin(i + 1), Seq: step + 2}})
		}
	}
}
