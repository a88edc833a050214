package link

import (
	"testing"
	"time"
)

// A cache on a crowded machine reads its socket every 8 ms, so none of its round trips is shorter.
func TestALANStaysShortForANodeOnABeat(t *testing.T) {
	m := lan()
	w, a, b := warmPair(t, 1, m)
	const question, answer = 150, 700
	b.onMessage = func(Class, []byte) { b.Send(a.id, Write, make([]byte, answer)) }
	ask := func(d time.Duration) (bytesEach float64) {
		before := m.ways[0].bytes
		for range d / (8 * ms) {
			a.Send(b.id, Write, make([]byte, question))
			a.Hurry(b.id)
			a.step()
			a.freeze(8 * ms)
			w.run(8 * ms)
		}
		return float64(m.ways[0].bytes-before) / float64(d/(8*ms))
	}
	early := ask(leastPeriod / 2)
	ask(2 * leastPeriod)
	late := ask(leastPeriod / 2)
	if rtt := &a.linkTo(b.id).rtt; rtt.least() < shortPath || !rtt.short() {
		t.Errorf("the least round trip is %v, and short is %v", rtt.least(), rtt.short())
	}
	t.Logf("%.0f bytes a question at first, and then %.0f", early, late)
	atMost(t, "bytes a question", late, early*1.05)
}
