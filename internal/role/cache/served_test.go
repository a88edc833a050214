package cache

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
)

func TestOnePassFindsEveryServedKeyThatASourceLacks(t *testing.T) {
	const writes, heldTo = 3000, 2000
	s, random := served{limit: 1 << 20}, rand.New(rand.NewPCG(1, 2))
	lastWrite := map[string]uint64{}
	for seq := uint64(1); seq <= writes; seq++ {
		key := fmt.Sprint("key", random.IntN(1500))
		op := record.Op{Kind: record.Set, Value: make([]byte, random.IntN(60))} // some outgrow their entries
		state, _, _ := record.State{}.Apply(op, record.Write{Dot: frontier.Dot{Origin: 7, Seq: seq}, Stamp: int64(seq)})
		if lastWrite[key] = seq; seq%700 == 0 {
			s.young.put([]byte(key), s.maker.Of(state), 0)
		} else {
			s.young.add([]byte(key), s.maker.Of(state), 0, s.limit)
		}
		if seq == 2400 {
			s.age(nil, nil, 0)
		}
	}
	found := s.perhapsBeyond(frontier.Of(frontier.Range{Origin: 7, First: 1, Last: heldTo}))
	for key, seq := range lastWrite {
		if slices.Contains(found, key) != (seq > heldTo) {
			t.Fatalf("%s was last written by %d, and is found: %v", key, seq, seq <= heldTo)
		}
	}
}
