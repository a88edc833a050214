package order

import (
	"slices"
	"testing"
	"time"

	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
)

func TestATailIsRepeatedNoFasterThanAThinLinkCarriesIt(t *testing.T) {
	const ms = time.Millisecond
	for size, want := range map[int][]time.Duration{
		1 << 10:   {0, 200 * ms, 600 * ms, 1400 * ms, 3000 * ms, 4600 * ms},
		256 << 10: {0, 1000 * ms, 2600 * ms, 4200 * ms},
	} {
		tail := []record.Batch{{Range: frontier.Range{Origin: 1, First: 1, Last: 1}, Data: make([]byte, size)}}
		var o TailOffer
		var got []time.Duration
		for now := time.Duration(0); now < 5*time.Second; now += 200 * ms {
			o.Step(now, 1, tail, nil, nil, func([]byte) { got = append(got, now) })
		}
		if !slices.Equal(got, want) {
			t.Errorf("%d bytes were offered at %v, want %v", size, got, want)
		}
	}
}

func TestALongTailGoesOnAsItsFrontIsTaken(t *testing.T) {
	var tail []record.Batch
	for seq := range uint64(3) {
		tail = append(tail, record.Batch{Range: frontier.Range{Origin: 1, First: seq + 1, Last: seq + 1}, Data: make([]byte, maxUnsyncedBytes/2)})
	}
	var o TailOffer
	for taken, want := range []int{2, 1, 0} {
		sent := 0
		if o.Step(time.Duration(taken), 1, tail[taken:], nil, nil, func([]byte) { sent++ }); sent != want {
			t.Errorf("with %d taken, %d batches were sent, want %d", taken, sent, want)
		}
	}
}

func TestATailIsNotRepeatedIntoAQueue(t *testing.T) {
	const ms = time.Millisecond
	tail := []record.Batch{{Range: frontier.Range{Origin: 1, First: 1, Last: 1}, Data: make([]byte, 100)}}
	var o TailOffer
	var got []time.Duration
	for now := time.Duration(0); now < 1500*ms; now += 200 * ms {
		if now <= time.Second {
			o.Postpone(now)
		}
		o.Step(now, 1, tail, nil, nil, func([]byte) { got = append(got, now) })
	}
	if !slices.Equal(got, []time.Duration{0, 1200 * ms}) {
		t.Errorf("it was offered at %v", got)
	}
}
