package link

import (
	"slices"
	"testing"
	"time"
)

func TestAPeerThatFallsBehindKeepsItsLink(t *testing.T) {
	for seed := range uint64(10) {
		m := lan()
		w, a, b := warmPair(t, seed, m)
		f := writes(a, b)
		before := m.ways[0].packets
		for range 500 { // it can read half of what comes
			b.reading = min(b.reading+5*ms, 1500*ms)
			w.run(10 * ms)
		}
		atMost(t, "packets a second for 100 writes", (m.ways[0].packets-before)/5, 200)
		b.reading = 0
		w.run(3 * time.Second)
		f.finish(200 * ms)
		expectEvents(t, 1, 0, a, b)

		w.run(time.Minute)
		m.cut(true)
		w.within(350*ms, "a drop as quick as before", bothDown(a, b))
	}
}

func TestLongerAndLongerStallsDropNothing(t *testing.T) {
	w, a, b := warmPair(t, 1, lan())
	writes(a, b)
	for stall := 100 * ms; stall < time.Second; stall += stall / 2 {
		b.freeze(stall)
		w.run(stall + 200*ms)
	}
	expectEvents(t, 1, 0, a, b)
	b.dead = true
	w.within(2500*ms, "a dead peer still goes", func() bool { return a.downs > 0 })
}

func TestAFalseDropIsNotRepeated(t *testing.T) {
	w, a, b := warmPair(t, 1, lan())
	for range 4 {
		b.freeze(500 * ms)
		w.run(550 * ms)
		w.connect(a, b)
	}
	expectEvents(t, 2, 1, a)
}

func TestDoubt(t *testing.T) {
	for seed := range uint64(20) {
		w, a, b := warmPair(t, seed, radio())
		a.SetFar(b.id, true)
		for range 50 {
			a.Doubt(w.now, b.id)
			a.step()
			w.run(130 * ms)
		}
		expectEvents(t, 1, 0, a, b)
		b.dead = true
		w.run(280 * ms)
		a.Doubt(w.now, b.id)
		a.step()
		w.within(80*ms, "a doubted link drops", func() bool { return a.downs > 0 })
	}
}

func TestAMinorLinkIsCheaperUntilItIsUsed(t *testing.T) {
	m := lan()
	w, a, b := warmPair(t, 1, m)
	a.SetMinor(b.id, true)
	b.SetMinor(a.id, true)
	w.run(20 * time.Minute)
	expectEvents(t, 1, 0, a, b)
	atMost(t, "packets a second", float64(m.ways[0].packets)/1200, 3)
	writes(a, b)
	w.run(time.Second)
	b.dead = true
	w.within(350*ms, "a drop", func() bool { return a.downs > 0 })
}

// A cache's traffic: a read every 10 ms, and 75 writes a second that are answered later.
func TestQuestionsAreQuickAndNeedNoAcks(t *testing.T) {
	m := lan()
	w, a, b := warmPair(t, 1, m)
	var asked queue[time.Duration]
	var waits []time.Duration
	b.onMessage = func(_ Class, msg []byte) {
		if len(msg) == 150 {
			b.Send(a.id, Write, make([]byte, 500))
			return
		}
		w.after(40*ms, func() { b.Send(a.id, Write, make([]byte, 100)); b.step() })
	}
	a.onMessage = func(_ Class, msg []byte) {
		if len(msg) == 500 {
			waits = append(waits, w.now-asked.pop())
		}
	}
	const seconds, messages = 60, 175
	before := m.ways[0].packets + m.ways[1].packets
	for tick := range seconds * 1000 {
		if tick%10 == 0 {
			asked.push(w.now)
			a.Send(b.id, Write, make([]byte, 150))
			a.Hurry(b.id)
		}
		if w.rand.IntN(1000) < 75 {
			a.Send(b.id, Write, make([]byte, 80))
		}
		a.step()
		w.run(ms)
	}
	slices.Sort(waits)
	p99, packets := waits[len(waits)*99/100], float64(m.ways[0].packets+m.ways[1].packets-before)/(2*seconds*messages)
	t.Logf("p50 %v, p99 %v, %.2f packets a message", waits[len(waits)/2], p99, packets)
	atMost(t, "p99", p99, 3*(m.rtt+m.jitter/2))
	atMost(t, "packets a message", packets, 1.1)
}

// A busy processor delays acks much as a queue does, and backlog yields to queues.
func TestBacklogGetsThroughBesideAFeedOnBusyNodes(t *testing.T) {
	for _, m := range []*medium{lan(), radio()} {
		w, a, b := warmPair(t, 1, m)
		f, got := feed(a, b, 17), 0
		b.onMessage = func(class Class, msg []byte) {
			if class == Backlog {
				got += len(msg)
			}
		}
		for range 1000 {
			a.Send(b.id, Backlog, make([]byte, 32<<10))
		}
		for range 200 {
			b.reading = time.Duration(2+w.rand.IntN(20)) * ms
			w.run(20 * ms)
		}
		mbit := float64(got) * 8 / 4e6
		t.Logf("%.1f Mbit/s of backlog", mbit)
		atLeast(t, "Mbit/s of backlog", mbit, 15)
		atMost(t, "p99 of the feed", f.finish(time.Second).quantile(0.99), 80*ms)
	}
}

func TestAFeedRecoversWhileItsReceiverIsStillBusy(t *testing.T) {
	for seed := range uint64(8) {
		w, a, b := warmPair(t, seed, radio())
		f := feed(a, b, 17)
		w.run(3 * time.Second)
		for turn := range 250 {
			if b.reading = time.Duration(25+w.rand.IntN(15)) * ms; turn < 30 {
				b.reading += time.Duration(120-3*turn) * ms
			}
			w.run(20 * ms)
		}
		atMost(t, "bytes waiting", a.Queued(b.id, Feed), 100<<10)
		atMost(t, "longest wait", f.finish(time.Second).quantile(1), time.Second)
	}
}

// A node that is short of processor time steps seldom, and must send more each time.
func TestASenderThatSeldomRunsKeepsUpWithItsFeed(t *testing.T) {
	w, a, b := warmPair(t, 1, lan())
	a.Expect(w.now, 17e6/8)
	got := 0
	b.onMessage = func(_ Class, msg []byte) { got += len(msg) }
	for range 40 {
		for range 100 {
			a.Send(b.id, Feed, make([]byte, 2125))
		}
		a.step()
		a.freeze(100 * ms)
		w.run(100 * ms)
	}
	atLeast(t, "Mbit/s", mbit(got, 4*time.Second), 15)
}
