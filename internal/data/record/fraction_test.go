package record_test

import (
	"fmt"
	"math/big"
	"testing"

	"pgregory.net/rapid"

	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
	"atoll/internal/data/wire"
)

func TestEachIslandsChangesToAFloatAddUpExactly(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		exact := func(s record.State) *big.Rat {
			value, exists := s.Value(nil)
			if !exists {
				return new(big.Rat)
			}
			n, _ := new(big.Rat).SetString(string(value))
			return n
		}
		var start record.State
		if value := rapid.SampledFrom([]string{"", "3", "10.50", "-0.25", "7.0"}).Draw(t, "start"); value != "" {
			start, _, _ = start.Apply(record.Op{Value: []byte(value)}, record.Write{Dot: frontier.Dot{Origin: 9, Seq: 1}})
		}
		islands, want := []record.State{start, start, start}, exact(start)
		for seq := range uint64(20) {
			i := rapid.IntRange(0, 2).Draw(t, "island")
			op := record.Op{Kind: record.AddFloat, Value: fmt.Append(nil, rapid.Float64Range(-1e12, 1e12).Draw(t, "amount"))}
			told, _ := islands[i].Edit(&op)
			if !islands[i].CountTo(&op, told) {
				t.Fatalf("%s cannot count to %s", show(islands[i]), told)
			}
			next, _, _ := islands[i].Apply(op, record.Write{Dot: frontier.Dot{Origin: frontier.Origin(1 + i), Seq: 1 + seq}})
			if next = record.ReadState(wire.NewReader(next.Append(nil))); show(next) != text(told, true) {
				t.Fatalf("the reply was %s, and the key has %s", told, show(next))
			}
			want.Sub(want.Add(want, exact(next)), exact(islands[i]))
			islands[i] = record.Join(next, rapid.SampledFrom(append(islands, start, start)).Draw(t, "meets"))
		}
		if merged := record.Join(islands[0], record.Join(islands[1], islands[2])); exact(merged).Cmp(want) != 0 {
			t.Fatalf("the merge gave %s, want %s", show(merged), want.FloatString(17))
		}
	})
}
