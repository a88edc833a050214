package order

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"atoll/internal/data/record"
	"atoll/internal/data/wire"
)

// Apps write 5,000 times a second through a stall that outlasts their timeout, and retry at once.
func TestABacklogDrainsAsFastAsAnswersCome(t *testing.T) {
	const stall, hold = 2600 * time.Millisecond, 2400 * time.Millisecond
	f := newOffice(t, 1)
	start, sessions, uncertain := f.now, uint32(0), 0
	var longest, lastSlow time.Duration
	var retries []func()
	var write func(session uint32, due time.Duration)
	write = func(session uint32, due time.Duration) {
		f.requester.Submit(f.now, &Request{Ops: []record.Op{set(fmt.Sprint(session), "v")}, Session: session, Deadline: f.now + hold, Done: func(o Outcome) {
			if o.Fate == Uncertain {
				uncertain++
			} else if o.Fate == Refused {
				retries = append(retries, func() { write(session, due) })
			} else if longest = max(longest, f.now-due); f.now-due > 200*time.Millisecond {
				lastSlow = f.now
			}
		}})
	}
	for f.now < start+2*stall {
		for _, retry := range retries {
			retry()
		}
		retries = nil
		for range 50 {
			sessions++
			write(sessions, f.now)
		}
		f.requester.Step(f.now, Route{Confirmed: f.now >= start+stall, CaughtUp: true, RoundTrip: 40 * time.Millisecond})
		f.turn()
	}
	if drain := lastSlow - start - stall; uncertain > 0 || longest > stall+150*time.Millisecond || drain > stall/2 {
		t.Errorf("the longest wait was %v, the backlog took %v, and %d answers were uncertain", longest, drain, uncertain)
	}
}

func TestNoRetryPassesAWriteOfItsLanes(t *testing.T) {
	passed := 0
	for seed := range uint64(300) {
		var b backlog
		var sent []*call
		rng, open := rand.New(rand.NewPCG(seed, 0)), 0
		for now := time.Duration(1); now < 300 || b.oldest() != nil; now++ {
			switch what := rng.IntN(20); {
			case what < 10 && now < 300:
				op := record.Op{Key: fmt.Append(nil, rng.IntN(40)), Waited: uint16(max(2-what, 0) * 500)}
				b.add(&call{Request: &Request{Ops: []record.Op{op}, Session: rng.Uint32N(40), Deadline: now + time.Second}, cameAt: now, size: rng.IntN(2000)})
				if rng.IntN(2) == 0 {
					b.rank(false)
				}
				open++
			case b.oldest() == nil:
			case what == 10:
				kept := max(0, len(sent)-rng.IntN(5))
				b.putFirst(slices.Clone(sent[kept:]))
				sent = sent[:kept]
			case what > 13:
				c := b.next(false)
				b.take(c)
				sent = append(sent, c)
			default:
				if c := b.calls[rng.IntN(len(b.calls))]; c.held {
					b.remove(c)
					open--
				}
			}
		}
		if len(sent) != open {
			t.Fatalf("seed %d: %d calls left, of %d", seed, len(sent), open)
		}
		for i, first := range sent {
			for _, c := range sent[i+1:] {
				if c.cameAt > first.cameAt {
					continue
				}
				if passed++; c.Session == first.Session || slices.Equal(c.Ops[0].Key, first.Ops[0].Key) {
					t.Fatalf("seed %d: call %d passed %d", seed, first.cameAt, c.cameAt)
				}
			}
		}
	}
	if passed == 0 {
		t.Error("no retry passed anything")
	}
}

func TestHeldWritesLeaveByRank(t *testing.T) {
	f := newOffice(t, 1)
	var sent []string
	f.requester.SendUp = func(_ time.Duration, msg []byte) {
		u, _ := readBundle(wire.NewReader(msg[1:]))
		for _, st := range u.appendSteps(nil, 100) {
			sent = append(sent, string(st.op.Key))
		}
	}
	for _, r := range []*Request{
		{Session: 1, Ops: []record.Op{set("heavy", string(make([]byte, 2*BulkBytes)))}},
		{Session: 2, Ops: []record.Op{set("old", "v")}},
		{Session: 3, Ops: []record.Op{set("before a retry", "v")}},
		{Session: 4, Ops: []record.Op{set("before a read", "v")}},
		{Session: 5, Ops: []record.Op{set("young", "v")}},
		{Session: 3, Ops: []record.Op{{Key: []byte("retry"), Waited: 300}}},
		{Session: 6, Ops: []record.Op{{Key: []byte("older retry"), Waited: 400}}},
		Hurry([]byte("read"), 4),
		{Session: 7, Ops: []record.Op{{Key: []byte("after a read"), Cond: record.IfEqual}}},
	} {
		f.now += 10 * time.Millisecond
		r.Deadline = f.now + 2500*time.Millisecond
		f.requester.Submit(f.now, r)
		f.requester.Step(f.now, Route{})
	}
	f.requester.Step(f.now, Route{Confirmed: true})
	if want := []string{"before a read", "after a read", "older retry", "before a retry", "retry", "old", "young", "heavy"}; !slices.Equal(sent, want) {
		t.Errorf("they left as %q", sent)
	}
}

// No queue on the way limits the credit, and no answer comes.
func TestMostOfABacklogStaysWhereARetryCanPassIt(t *testing.T) {
	f := newOffice(t, 1)
	f.requester.SendUp = func(time.Duration, []byte) {}
	f.requester.answerTime = smoothed(200 * time.Millisecond)
	for step := range 230 {
		for node := range 30 {
			f.requester.Submit(f.now, &Request{Ops: []record.Op{set(fmt.Sprint(step), "v")}, Writer: record.Writer(node), Deadline: f.now + 3*time.Second})
		}
		f.requester.Step(f.now, Route{Confirmed: step >= 200})
		f.now += 10 * time.Millisecond
	}
	if sent, all := f.requester.current.open, f.requester.open; sent < all/8 || sent > all/4 {
		t.Errorf("%d of %d writes are on their way", sent, all)
	}
}

// Busy relays make a far keeper's answers slow, while the host has time to spare.
func TestASplitsBacklogGoesAtThreeTimesItsRateThoughAnswersAreSlow(t *testing.T) {
	const answerTime, stall, perStep = 400 * time.Millisecond, 2 * time.Second, 30
	f := newOffice(t, 1)
	f.requester.SendUp = func(time.Duration, []byte) {}
	f.requester.answerTime = smoothed(answerTime)
	for start := f.now; f.now < start+stall+answerTime; f.now += 10 * time.Millisecond {
		for node := range perStep {
			f.requester.Submit(f.now, &Request{Ops: []record.Op{set(fmt.Sprint(f.now), "v")}, Writer: record.Writer(node), Deadline: f.now + 3*time.Second})
		}
		f.requester.Step(f.now, Route{Confirmed: f.now >= start+stall})
	}
	if speed := float64(f.requester.current.open) / (perStep * 100 * answerTime.Seconds()); speed < 2.5 || speed > 3.1 {
		t.Errorf("in one answer's time it sent %.1f times what came", speed)
	}
}
