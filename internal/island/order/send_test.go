package order

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"atoll/internal/data/epoch"
	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
	"atoll/internal/data/wire"
)

func TestOnlyASmallWindowIsResentWhenTheRouteMoves(t *testing.T) {
	for writes, want := range map[int]int{2: 2, 20: 0} {
		f := newOffice(t, 1)
		q, sent := f.requester, 0
		var last bundle
		q.SendUp = func(_ time.Duration, msg []byte) {
			last, _ = readBundle(wire.NewReader(msg[1:]))
			sent += len(last.requests)
		}
		for range writes {
			q.Submit(f.now, &Request{Ops: []record.Op{set("k", string(make([]byte, 8<<10)))}, Deadline: f.now + time.Minute})
		}
		for sent < writes {
			f.now += 10 * time.Millisecond
			q.Step(f.now, Route{Confirmed: true, RoundTrip: time.Second})
		}
		sent = 0
		if q.Step(f.now, Route{Confirmed: true, Moved: true}); sent != want {
			t.Errorf("%d of %d writes were resent at the move, want %d", sent, writes, want)
		}
		_ = q.OnReceipt(wire.NewReader(receipt{ticket: last.ticket, round: last.round, lacks: 1}.encode()[1:]))
		if q.Step(f.now, Route{Confirmed: true}); sent != want+writes {
			t.Errorf("%d of %d writes were resent when the host lacked them", sent-want, writes)
		}
	}
}

func TestALongPathWithNoQueueHoldsBackNoBurst(t *testing.T) {
	f := newOffice(t, 1)
	q, sent := f.requester, 0
	q.SendUp = func(_ time.Duration, msg []byte) {
		u, _ := readBundle(wire.NewReader(msg[1:]))
		sent += len(u.requests)
	}
	for range 16 {
		q.Submit(f.now, &Request{Ops: []record.Op{set("k", string(make([]byte, 1<<10)))}, Deadline: f.now + 2400*time.Millisecond})
	}
	for range 50 {
		f.now += 10 * time.Millisecond
		q.Step(f.now, Route{Confirmed: true, RoundTrip: 620 * time.Millisecond})
	}
	if sent != 16 {
		t.Errorf("%d of 16 writes were sent within a round trip", sent)
	}
}

// They may be retries that timed out at another keeper, so none is known to be overdue.
func TestAFewHeldWritesGoAtOnce(t *testing.T) {
	f := newOffice(t, 1)
	q, sent := f.requester, 0
	q.SendUp = func(_ time.Duration, msg []byte) {
		u, _ := readBundle(wire.NewReader(msg[1:]))
		sent += len(u.requests)
	}
	for session := range uint32(3) {
		q.Submit(f.now, &Request{Ops: []record.Op{set(string(rune('a'+session)), "v")}, Session: session, Deadline: f.now + time.Minute})
		f.now += time.Second
		q.Step(f.now, Route{})
	}
	if q.Step(f.now, Route{Confirmed: true}); sent != 3 {
		t.Errorf("%d of 3 writes were sent", sent)
	}
}

func TestAHostNeedNotAskAboutAWriteThatBringsAllThatIsComing(t *testing.T) {
	upTo := func(last uint64) frontier.Frontier {
		return frontier.Of(frontier.Range{Origin: 7, First: 1, Last: last})
	}
	for brings, asks := range map[uint64]bool{8: true, 9: false} {
		f := newOffice(t, 1)
		var sent bundle
		f.requester.SendUp = func(_ time.Duration, msg []byte) { sent, _ = readBundle(wire.NewReader(msg[1:])) }
		f.requester.Submit(f.now, &Request{Ops: []record.Op{set("k", "v")}, Brings: upTo(brings), Deadline: f.now + time.Minute})
		f.requester.Step(f.now, Route{Confirmed: true, Coming: Coming{All: upTo(9)}})
		if len(sent.requests) != 1 || (sent.coming != nil) != asks {
			t.Errorf("with %d of 9 records it sent %+v", brings, sent)
		}
	}
}

func TestAWriteThatCannotBeAnsweredIsRefused(t *testing.T) {
	f := newOffice(t, 1)
	q := f.requester
	q.SendUp = func(time.Duration, []byte) {}
	var fates []Fate
	write := func() {
		q.Submit(f.now, &Request{Ops: []record.Op{set("k", "v")}, Deadline: f.now + 2500*time.Millisecond, Done: func(o Outcome) { fates = append(fates, o.Fate) }})
	}
	write()
	q.Step(f.now, Route{Confirmed: true, RoundTrip: 20 * time.Millisecond})
	f.now += 500 * time.Millisecond
	write()
	f.now += 2100 * time.Millisecond
	q.Step(f.now, Route{})
	if q.Step(f.now, Route{Confirmed: true, RoundTrip: 700 * time.Millisecond}); !slices.Equal(fates, []Fate{Uncertain, Refused}) {
		t.Errorf("the writes ended as %v", fates)
	}
}

// A tap is a requester whose host never answers.
type tap struct {
	*office
	sent     int
	sessions uint32
}

func newTap(t *testing.T) *tap {
	p := &tap{office: newOffice(t, 1)}
	p.requester.SendUp = func(_ time.Duration, msg []byte) {
		u, _ := readBundle(wire.NewReader(msg[1:]))
		p.sent += len(u.requests)
	}
	return p
}

// write lets 10 ms pass, and submits op in a session of its own.
func (p *tap) write(kind record.Kind, route Route) {
	p.now += 10 * time.Millisecond
	p.sessions++
	op := record.Op{Kind: kind, Key: fmt.Append(nil, p.sessions)}
	p.requester.Submit(p.now, &Request{Ops: []record.Op{op}, Session: p.sessions, Deadline: p.now + time.Minute, Done: func(Outcome) {}})
	p.requester.Step(p.now, route)
}

func TestWritesStopOnceAnswersAreOverdue(t *testing.T) {
	for _, c := range []struct {
		coming       Coming
		proofs, want int
	}{{Coming{}, 0, 15}, {Coming{}, 100, 15}, {Coming{All: otherSide}, 0, 15}, {Coming{All: otherSide}, 3, 56}, {Coming{All: otherSide}, 100, 115}} {
		p := newTap(t)
		for i := range 300 {
			p.write(record.Set, Route{Confirmed: true, RoundTrip: 50 * time.Millisecond, Coming: c.coming, Proof: uint64(min((i+9)/10, c.proofs))})
		}
		if p.sent != c.want {
			t.Errorf("%+v: %d writes were sent", c, p.sent)
		}
	}
}

// No answer has shown yet that the host is slow, but the oldest request's wait has.
func TestAWriteWithLessTimeLeftThanTheOldestHasWaitedIsRefused(t *testing.T) {
	p := newTap(t)
	route := Route{Confirmed: true, RoundTrip: 20 * time.Millisecond, Coming: Coming{All: otherSide}}
	p.write(record.Set, route)
	var outcome *Outcome
	p.requester.Submit(p.now, &Request{Ops: []record.Op{set("k", "v")}, Deadline: p.now + time.Second, Done: func(o Outcome) { outcome = &o }})
	route.Proof++
	if p.requester.Step(p.now+700*time.Millisecond, route); p.sent != 1 || outcome == nil || outcome.Fate != Refused {
		t.Errorf("%d writes were sent, and the second ended as %+v", p.sent, outcome)
	}
}

// Its first write is never answered, and receipts take 1.5 s.
func TestWritesGoAtFullSpeedAfterAStall(t *testing.T) {
	for _, breaks := range []bool{false, true} {
		p, receipts := newTap(t), map[time.Duration][]byte{} // by when they arrive
		q, count, route := p.requester, p.requester.SendUp, Route{Confirmed: true, CaughtUp: true, RoundTrip: 20 * time.Millisecond}
		q.SendUp = func(now time.Duration, msg []byte) {
			if u, _ := readBundle(wire.NewReader(msg[1:])); len(u.requests) == 0 {
				receipts[now+1500*time.Millisecond] = receipt{ticket: u.ticket, round: u.round}.encode()[1:]
			}
			count(now, msg)
		}
		write := func(session uint32, size int) {
			q.Submit(p.now, &Request{Ops: []record.Op{set(fmt.Sprint(session), string(make([]byte, size)))}, Session: session,
				Writer: record.Writer(session % 20), Deadline: p.now + time.Second, Done: func(Outcome) {}})
		}
		write(0, 60<<10)
		for range 300 {
			if msg := receipts[p.now]; msg != nil {
				_ = q.OnReceipt(wire.NewReader(msg))
			}
			q.Step(p.now, route)
			p.now += 10 * time.Millisecond
		}
		if breaks {
			q.Step(p.now, Route{})
		}
		for session := range uint32(2000) {
			write(1+session, 100)
		}
		if q.Step(p.now, route); p.sent != 2001 {
			t.Errorf("%d writes were sent (with a break: %v)", p.sent, breaks)
		}
	}
}

// What is sent into a break ends uncertain. On a long path, answers are overdue only much later.
func TestAKeeperStopsSendingWhenABusyFeedStops(t *testing.T) {
	for gap, stops := range map[time.Duration]bool{5 * time.Millisecond: true, 90 * time.Millisecond: false} {
		f := newOffice(t, 1)
		q, sent, route := f.requester, 0, Route{Confirmed: true, RoundTrip: time.Second}
		q.SendUp = func(_ time.Duration, msg []byte) {
			u, _ := readBundle(wire.NewReader(msg[1:]))
			sent += len(u.requests)
		}
		writeAfter := func(d time.Duration) {
			f.now += d
			q.Submit(f.now, &Request{Ops: []record.Op{set("k", "v")}, Deadline: f.now + time.Minute})
			q.Step(f.now, route)
		}
		for range 2 * pulseMemory / gap {
			q.Fed()
			f.now += gap
			q.Step(f.now, route)
		}
		writeAfter(gap)
		if writeAfter(500 * time.Millisecond); (sent == 1) != stops {
			t.Errorf("with a batch every %v, %d of 2 writes were sent", gap, sent)
		}
		q.Fed()
		if writeAfter(gap); sent != 3 {
			t.Errorf("with a batch every %v, %d of 3 writes were sent once the feed was back", gap, sent)
		}
	}
}

// After a break, answers that had crossed it come round by the new tree. Their second says nothing of the next host.
func TestAnAnswerThatComesWithNoHostDoesNotSlowTheBacklog(t *testing.T) {
	f := newOffice(t, 1)
	q, refused := f.requester, 0
	q.Submit(f.now, &Request{Ops: []record.Op{set("k", "v")}, Deadline: f.now + time.Minute, Done: func(Outcome) {}})
	q.Step(f.now, Route{Confirmed: true})
	f.now += time.Second
	q.Step(f.now, Route{})
	if f.settle(); !q.Idle() {
		t.Fatal("the first write has had no answer")
	}
	for session := range uint32(100) {
		q.Submit(f.now, &Request{Ops: []record.Op{set(fmt.Sprint(session), "v")}, Session: session, Deadline: f.now + 2400*time.Millisecond, Done: func(Outcome) { refused++ }})
	}
	f.now += 1500 * time.Millisecond
	q.Follow(&epoch.Opening{Epoch: epoch.Epoch{Number: 2, Host: "next"}, Start: frontier.Dot{Origin: 2, Seq: 1}})
	if q.Step(f.now, Route{Confirmed: true}); q.current.open != 100 {
		t.Errorf("%d of 100 writes were sent, and %d refused", q.current.open, refused)
	}
}
