package link

import (
	"testing"
	"time"
)

// The peer answers only while the node is frozen. That wakes, reads one answer, and stalls again before it reads the rest.
func TestAnswersThatWaitedOutTwoStallsShowNoLaterContact(t *testing.T) {
	w := newWorld(t, 1, cleanLAN())
	a, b := w.pair()
	w.run(2 * time.Second)
	b.frozen = true
	w.run(200 * ms)
	a.frozen = true
	b.frozen = false
	b.held[0]()
	w.run(50 * ms)
	for _, receive := range b.held[1:] {
		receive()
	}
	w.run(50 * ms)
	b.dead = true

	for i, receive := range a.held {
		if i < 2 {
			w.run(400 * ms)
		}
		was := a.ReachedAt()
		a.frozen = false
		if receive(); a.ReachedAt() > was+100*ms {
			t.Fatalf("answer %d shows a contact %v later", i, a.ReachedAt()-was)
		}
		a.frozen = true
	}
}
