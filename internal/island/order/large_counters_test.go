package order

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
	"atoll/internal/data/session"
	"atoll/internal/data/wire"
	"atoll/internal/storage/store"
)

// claimedOffice has counters that are named by numbers. Each has so many claims, and as many increments.
func claimedOffice(t *testing.T, keys int, claims uint64) *office {
	f := newOffice(t, 1)
	f.host.Roll, f.host.SendDown = splitMesh{}, func([]byte) {}
	for id := range claims {
		for key := range keys {
			op := addOne(strconv.Itoa(key))
			op.Turn = turnAt(1+id, 1)
			op.Turn.Left = session.Moves{{Key: 1, Floor: 1}}
			f.send(uint32(id), op, func(Outcome) {})
		}
		f.turn()
	}
	for !f.requester.Idle() {
		f.requester.Step(f.now, Route{Confirmed: true, CaughtUp: true})
		f.turn()
	}
	f.settle()
	return f
}

func (f *office) send(session uint32, op record.Op, done func(Outcome)) {
	f.requester.Submit(f.now, &Request{Ops: []record.Op{op}, Session: session, Deadline: f.now + time.Minute, Done: done})
	f.requester.Step(f.now, Route{Confirmed: true, CaughtUp: true, RoundTrip: 100 * time.Millisecond})
}

func TestABusyCounterWithManyClaimsTakesLittleOfTheFeed(t *testing.T) {
	const claims, turns, keys = 200, 200, 4
	f := claimedOffice(t, keys, claims)
	state := f.host.Replica.Store().State([]byte("0")).Clone()
	before, answers := len(f.applied), 0
	var slowest, slowestOther time.Duration
	for turn := range turns {
		for key := range keys {
			sentAt := f.now
			f.send(uint32(turn*keys+key), addOne(strconv.Itoa(key)), func(o Outcome) {
				shown, _ := f.host.Replica.Store().Get(nil, []byte(strconv.Itoa(key)))
				if n, _ := record.ParseInt(shown); o.Fate != Saved || o.Results[0].Number != int64(claims+1+turn) || n < o.Results[0].Number {
					t.Fatalf("increment %d ended as %+v, and its keeper shows %s", turn, o, shown)
				}
				answers, slowest = answers+1, max(slowest, f.now-sentAt)
			})
		}
		sentAt := f.now
		f.send(1<<20, set("other", "v"), func(Outcome) { slowestOther = max(slowestOther, f.now-sentAt) })
		f.turn()
	}
	f.settle()
	bytes := 0
	for _, b := range f.applied[before:] {
		bytes += len(b.Data)
	}
	if each := len(state.Append(nil)); answers != turns*keys || bytes/answers > each/5 {
		t.Errorf("%d increments took %d bytes each, of a state of %d", answers, bytes/answers, each)
	}
	if slowest > slowestOther+counterPeriod+10*time.Millisecond || slowestOther > 100*time.Millisecond {
		t.Errorf("an increment waited %v, and another write %v", slowest, slowestOther)
	}
}

func TestAClientThatAwaitsEachIncrementIsNotHeldUpByClaims(t *testing.T) {
	took := func(claims uint64) time.Duration {
		f := claimedOffice(t, 1, claims)
		began := f.now
		for range 50 {
			for f.send(1, addOne("0"), func(Outcome) {}); !f.requester.Idle(); {
				f.turn()
			}
		}
		return f.now - began
	}
	if few, many := took(1), took(200); many > few {
		t.Errorf("the increments took %v, and %v on a counter with many claims", few, many)
	}
}

func TestEachBatchHasAllThatItsIncrementsHaveMade(t *testing.T) {
	f := claimedOffice(t, 1, 100)
	for i := range 5 {
		f.send(uint32(i), addOne("0"), func(Outcome) {})
	}
	f.settle()
	alone := store.New()
	alone.Apply(f.applied[len(f.applied)-1])
	if got, want := alone.State([]byte("0")), f.host.Replica.Store().State([]byte("0")); !slices.Equal(got.Append(nil), want.Append(nil)) {
		t.Errorf("the last batch has %v, and the host %v", got, want)
	}
}

func TestAMergeCarriesNoStateThatItsHostHasMade(t *testing.T) {
	m := newMergingOffice(t)
	m.learn("n")
	var carried []bool
	send := m.requester.SendUp
	m.requester.SendUp = func(now time.Duration, msg []byte) {
		u, _ := readBundle(wire.NewReader(msg[1:]))
		for _, st := range u.appendSteps(nil, len(u.requests)) {
			carried = append(carried, st.carries)
		}
		send(now, msg)
	}
	// The keeper has the other side's record, which the host still lacks.
	other, builder := record.State{}, record.NewBuilder(frontier.Dot{Origin: 99, Seq: 1})
	other, _, _ = other.Apply(set("n", "100"), record.Write{Dot: builder.Next()})
	builder.Add([]byte("n"), other, nil)
	m.requester.Replica.Add(m.now, builder.Finish(), true)
	m.settle()
	m.write(1, addOne("n"))
	m.settle()
	last := m.write(1, addOne("n"))
	if m.settle(); !slices.Equal(carried, []bool{true, false}) || last.Fate != Saved || last.Results[0].Number != 102 {
		t.Errorf("the increments carried a state: %v, and the second ended as %+v", carried, last)
	}
}
