package link

import (
	"testing"
	"time"
)

func TestAMessageWaitsForAnAnswerOnlyWhileQuestionsCome(t *testing.T) {
	for name, c := range map[string]struct {
		asked, answers bool
		least, most    time.Duration
	}{
		"no questions":        {false, false, 0, 2 * ms},
		"an answer goes":      {true, true, 3 * ms, 5 * ms},
		"no answer goes soon": {true, false, 8 * ms, 10 * ms},
	} {
		w, a, b := warmPair(t, 1, &medium{rtt: 2 * ms, mbit: 500})
		if c.asked {
			a.Send(b.id, Write, []byte("question"))
			a.Hurry(b.id)
			a.step()
			w.run(3 * ms)
		}
		var got []string
		a.onMessage = func(_ Class, msg []byte) { got = append(got, string(msg)) }
		began, msg := w.now, []byte("lingers")
		b.SendBy(a.id, Write, msg, w.now+8*ms)
		clear(msg)
		if b.step(); c.answers {
			w.after(3*ms, func() { b.Send(a.id, Write, []byte("answer")); b.step() })
		}
		w.within(time.Second, name, func() bool { return len(got) > 0 })
		if took := w.now - began; got[0] != "lingers" || took < c.least || took > c.most {
			t.Errorf("%s: %q came after %v", name, got, took)
		}
	}
}

func TestADroppedLinkGivesBackItsCopies(t *testing.T) {
	w, a, b := warmPair(t, 1, cleanLAN())
	for range 10 {
		a.SendBy(b.id, Write, []byte("unsent"), 0)
	}
	if a.Close(w.now, b.id); len(a.copies.free) != 10 {
		t.Errorf("%d of 10 are free", len(a.copies.free))
	}
}
