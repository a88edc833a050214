package order

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"atoll/internal/data/epoch"
	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
	"atoll/internal/data/refusal"
	"atoll/internal/storage/store"
)

// A mergingOffice lacks another island's records, which have set every key to 100. It knows of a key only once the script says so.
type mergingOffice struct {
	*office
	known map[string]bool
}

var otherSide = frontier.Of(frontier.Range{Origin: 99, First: 1, Last: 1})

func newMergingOffice(t *testing.T) *mergingOffice {
	m := &mergingOffice{newOffice(t, 1), map[string]bool{}}
	m.host.Scout, m.host.SendDown = m, func([]byte) {}
	return m
}

func (m *mergingOffice) State(_ time.Duration, key []byte, records frontier.Frontier) (state record.State, ok bool) {
	if len(records) > 0 && m.known[string(key)] {
		state, _, _ = state.Apply(set(string(key), "100"), record.Write{Dot: frontier.Dot{Origin: 99, Seq: 1}})
	}
	return state, len(records) == 0 || !state.IsZero()
}

func (m *mergingOffice) MayChange(_ []byte, records frontier.Frontier) bool { return len(records) > 0 }

func (m *mergingOffice) Rows(time.Duration, []byte, frontier.Frontier, int) (store.Roster, bool) {
	return store.Roster{All: true}, true
}

func (m *mergingOffice) learn(key string) {
	m.known[key] = true
	m.host.Learned([]byte(key))
}

func (m *mergingOffice) submit(session uint32, op record.Op, done func(Outcome)) {
	m.requester.Submit(m.now, &Request{Ops: []record.Op{op}, Session: session, Deadline: m.now + time.Minute, Done: done})
	m.requester.Step(m.now, Route{Confirmed: true, CaughtUp: true, Proof: uint64(m.now), Coming: Coming{All: otherSide}})
}

// write gives an outcome that is Uncertain until there is another.
func (m *mergingOffice) write(session uint32, op record.Op) *Outcome {
	outcome := &Outcome{Fate: Uncertain}
	m.submit(session, op, func(o Outcome) { *outcome = o })
	return outcome
}

func addOne(key string) record.Op { return record.Op{Kind: record.Incr, Key: []byte(key), Delta: 1} }

func TestASlowAnswerHoldsUpOnlyItsOwnLanes(t *testing.T) {
	m := newMergingOffice(t)
	slow, sameSession, sameKey := m.write(1, addOne("slow")), m.write(1, set("a", "v")), m.write(2, set("slow", "7"))
	plain, quick := m.write(3, set("b", "v")), m.write(4, addOne("quick"))
	m.turn()
	m.learn("quick")
	if m.settle(); plain.Fate != Saved || quick.Fate != Saved || quick.Results[0].Number != 101 {
		t.Fatalf("other sessions' writes ended as %+v and %+v", plain, quick)
	}
	if slow.Fate != Uncertain || sameSession.Fate != Uncertain || sameKey.Fate != Uncertain {
		t.Fatalf("before the answer, its lanes' writes ended as %+v, %+v and %+v", slow, sameSession, sameKey)
	}
	m.learn("slow")
	last := m.write(5, addOne("slow"))
	if m.settle(); slow.Results[0].Number != 101 || sameSession.Fate != Saved || last.Results[0].Number != 8 {
		t.Errorf("after it, they ended as %+v, %+v and %+v", slow, sameSession, last)
	}
}

func TestARequestThatWaitsDoesNotCloseTheWindow(t *testing.T) {
	m := newMergingOffice(t)
	slow, saved := m.write(0, addOne("slow")), 0
	for i := range 3 * maxSentRequests {
		if m.submit(1, set("k", "v"), func(Outcome) { saved++ }); i%256 == 0 {
			m.turn()
		}
	}
	if m.settle(); saved != 3*maxSentRequests || slow.Fate != Uncertain {
		t.Errorf("%d writes passed one that ended as %+v", saved, slow)
	}
}

func TestAnAnswerThatNeverComesRefusesOnlyItsRequest(t *testing.T) {
	m := newMergingOffice(t)
	slow, next := m.write(1, addOne("slow")), m.write(1, set("a", "v"))
	for range 4 {
		m.settle()
	}
	if slow.Reason.Code != refusal.OnItsWay || next.Fate != Saved {
		t.Errorf("the writes ended as %+v and %+v", slow, next)
	}
}

// The host dies at a random moment. Each write must then be in the standby's tail or be sent again, and each lane keep its order.
func TestMarksNameTheRequestsThatWaitedAtALostHost(t *testing.T) {
	gaps := 0
	for seed := range uint64(200) {
		m, rng := newMergingOffice(t), rand.New(rand.NewPCG(seed, 0))
		var requests []*Request
		for range 1 + rng.IntN(80) {
			key := fmt.Sprint(rng.IntN(12))
			r := &Request{Ops: []record.Op{[]record.Op{addOne(key), set(key, "1")}[rng.IntN(2)]}, Session: rng.Uint32N(20)}
			r.Ops[0].Met = uint64(len(requests))
			requests = append(requests, r)
			if m.submit(r.Session, r.Ops[0], func(Outcome) {}); rng.IntN(4) == 0 {
				m.learn(fmt.Sprint(rng.IntN(12)))
				m.turn()
			}
		}
		var ran []uint64
		for _, b := range m.proposed {
			for a := range b.Answers {
				ran = append(ran, a.Seq-1)
			}
		}
		marks := m.standby.Seal()
		gaps += len(marks[m.requester.current.ticket].Gaps)
		for _, i := range ran {
			if !m.host.Seal()[m.requester.current.ticket].Has(i + 1) {
				t.Fatalf("seed %d: the host's marks lack write %d", seed, i)
			}
		}
		m.requester.Follow(&epoch.Opening{Parents: []epoch.Parent{{Epoch: m.host.Opening.Epoch, Sealed: true, Marks: marks}}})
		for _, c := range m.requester.waiting.calls {
			ran = append(ran, c.Ops[0].Met)
		}
		if each := slices.Compact(slices.Sorted(slices.Values(ran))); len(each) != len(requests) || len(ran) != len(requests) {
			t.Fatalf("seed %d: of %d writes, these run: %v", seed, len(requests), ran)
		}
		for at, i := range ran {
			for _, j := range ran[at:] {
				a, b := requests[i], requests[j]
				sameKey := string(a.Ops[0].Key) == string(b.Ops[0].Key) && (Blind(a.Ops[0]) || Blind(b.Ops[0]))
				if j < i && (a.Session == b.Session || sameKey) {
					t.Fatalf("seed %d: write %d passed %d", seed, i, j)
				}
			}
		}
	}
	if gaps == 0 {
		t.Error("no request waited at a crash")
	}
}
