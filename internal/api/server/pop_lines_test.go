package server

import (
	"testing"
	"time"

	"atoll/internal/data/collection"
	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
	"atoll/internal/island/order"
)

// answerUntilQuiet gives each try its connection's place, and lists the places that have tried.
func (h *popHost) answerUntilQuiet(quiet time.Duration, places map[uint64]int64, existed bool) map[int64]bool {
	tried := map[int64]bool{}
	for end := time.After(quiet); ; {
		select {
		case r := <-h.requests:
			w := waiterOf(r)
			if places[w.ID] == 0 {
				places[w.ID] = int64(1 + len(places))
			}
			tried[places[w.ID]] = true
			r.Done(order.Outcome{Results: []record.Result{{Status: record.Skipped, Existed: existed, Number: places[w.ID], Old: new(collection.Found).Append(nil)}}})
		case <-end:
			return tried
		}
	}
}

func TestAJobThatIsKeptForAnotherNodeWakesFewClients(t *testing.T) {
	const clients = 20
	h, places := startPopHost(t), map[uint64]int64{}
	for range clients {
		h.dial().send("BLPOP jobs 0")
	}
	for h.server.blockedClients.Load() < clients || len(h.answerUntilQuiet(300*time.Millisecond, places, false)) > 0 {
		h.answerUntilQuiet(10*time.Millisecond, places, false)
	}
	h.apply(record.Op{Kind: record.Set, Key: []byte("jobs")}, frontier.Dot{Origin: 1, Seq: 1}, record.State{})
	var tried map[int64]bool
	for end := time.Now().Add(10 * time.Second); len(tried) == 0 && time.Now().Before(end); {
		tried = h.answerUntilQuiet(3*secondTry/2, places, true)
	}
	if !tried[1] || len(tried) > clients/2 { // a starved test is slow to answer, and so has a few more called
		t.Errorf("the clients in these places have tried: %v", tried)
	}
}

func TestALookUnderAnIDIsNotLeftInDoubt(t *testing.T) {
	h := startPopHost(t)
	h.dial().send("ATOLL.ONCE id BLPOP jobs 0")
	first, _ := h.next()
	first.Done(order.Outcome{Results: []record.Result{{Number: int64(record.StillWaiting)}, {Status: record.Skipped, Number: 1}}})
	if look, w := h.next(); !w.Looks || look.Ops[0].Kind == record.Guard {
		t.Errorf("the next try has Looks %v, and begins with an op of kind %d", w.Looks, look.Ops[0].Kind)
	} else {
		look.Done(order.Outcome{Fate: order.Uncertain})
	}
	next, w := h.next()
	if next.Done(order.Outcome{Fate: order.Refused}); w.Errand != collection.Try {
		t.Errorf("the pop has ended, with errand %d", w.Errand)
	}
	h.diverted.Store(nil)
	h.stall()
}
