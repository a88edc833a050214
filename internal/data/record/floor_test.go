package record_test

import (
	"fmt"
	"testing"

	"pgregory.net/rapid"

	"atoll/internal/data/record"
)

// The oracle of join_test.go restates how floors are kept, and so would share a mistake in that rule. This
// knows only what docs/merging.md promises, and what one app did: its SET was uncertain, and it went on counting.
// Each increment is a power of two, so a total shows which it holds, and how often.
func TestACounterThatGoesOnAfterADoubtEndsAsTheManualSays(t *testing.T) {
	const doubtAt, spanEnd, first, doubted, recounted = 1000, 2800, 1 << 40, 2 << 40, 4 << 40
	rapid.Check(t, func(t *rapid.T) {
		north, south, west := newHost(1), newHost(2), newHost(3)
		north.do(1, set(fmt.Sprint(first)))
		south.state, west.state = north.state, north.state
		bit := int64(1)
		count := func(h *host, at, floor int64) int64 {
			bit *= 2
			h.do(at, record.Op{Kind: record.Incr, Delta: bit, Floor: floor})
			return bit
		}
		others := func(h *host, at int64) (sum int64) {
			for i := range int64(rapid.IntRange(0, 3).Draw(t, "other apps' increments")) {
				sum += count(h, at+i, 0)
			}
			return sum
		}
		inNorth, inWest, before := others(north, 10), others(west, 10), others(south, 10)
		goesOn := rapid.Int64Range(doubtAt+1, 2*spanEnd).Draw(t, "the app goes on at")
		since := count(south, goesOn, spanEnd) + others(south, goesOn+1)

		want := first + inNorth + inWest + before + since
		if rapid.Bool().Draw(t, "the SET was saved") {
			north.do(doubtAt, set(fmt.Sprint(doubted)))
			want = doubted + others(north, doubtAt+1) + since
		}
		if rapid.Bool().Draw(t, "another island recounts") {
			at := rapid.SampledFrom([]int64{doubtAt + 1, spanEnd - 1, spanEnd, 3 * spanEnd}).Draw(t, "at")
			west.do(at, set(fmt.Sprint(recounted)))
			if want = recounted + others(west, at+1); at < spanEnd {
				want += since
			}
		}
		islands := rapid.Permutation([]*host{north, south, west}).Draw(t, "order")
		h := islands[0]
		for _, other := range islands[1:] {
			h.state = record.Join(h.state, other.state)
		}
		for range 2 {
			if got := show(h.state); got != fmt.Sprintf(`"%d"`, want) {
				t.Fatalf("the counter is %s, not %d", got, want)
			}
			want += count(h, 4*spanEnd, 0)
			h.state = record.Join(h.state, south.state) // a parcel that comes twice
		}
	})
}

// Increments that a floor has carried to another base keep their life. So a loser's deadline can end the winner, and place its version.
func TestACountersVersionRisesPastTheEndThatALoserGaveIt(t *testing.T) {
	incr := record.Op{Kind: record.Incr, Delta: 1}
	for _, loserIsReplaced := range []bool{false, true} {
		north, south, west := newHost(1), newHost(2), newHost(3)
		north.do(1, set("10"))
		north.do(2, record.Op{Kind: record.Del})
		deleted := north.state
		south.do(3, record.Op{Kind: record.Incr, Delta: 1, Floor: 25})
		north.state = record.Join(north.state, south.state)
		north.do(30, incr)
		south.do(31, expireAt(minute(1)))
		west.state, north.state = north.state, record.Join(north.state, south.state)
		if loserIsReplaced {
			south.state = record.Join(south.state, deleted)
			south.do(32, incr)
			west.state = record.Join(west.state, south.state)
		}
		west.do(33, incr)
		north.runTo(record.Clock{Now: minute(2)})
		if show(north.state) != "(nil)" {
			t.Fatalf("the counter is still %s", show(north.state))
		}
		if before, after := north.state.Version(), record.Join(north.state, west.state).Version(); after <= before {
			t.Errorf("the version went from %s to %s", before, after)
		}
	}
}

// The loser's only sign of a deadline is its mark, and an island that has heard of neither counts on.
func TestACountersVersionRisesPastALoserThatAnotherCellHasEnded(t *testing.T) {
	north, south, west, east := newHost(1), newHost(2), newHost(3), newHost(4)
	south.do(1, set("0"))
	west.state = south.state
	east.do(2, set("10"))
	west.do(3, record.Op{Kind: record.Incr, Delta: 1, Floor: 25})
	south.do(30, expireAt(minute(1)))
	north.state = record.Join(south.state, west.state)
	north.runTo(record.Clock{Now: minute(2)})
	north.state = record.Join(north.state, east.state)
	west.do(31, record.Op{Kind: record.Incr, Delta: 1})
	if before, after := north.state.Version(), record.Join(north.state, west.state).Version(); after <= before {
		t.Errorf("the version went from %s to %s", before, after)
	}
}
