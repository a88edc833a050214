package credit

import (
	"testing"
	"time"

	"atoll/internal/mesh/link"
)

func TestALinkThatWasLongFullIsRememberedWhileAnotherSetsThePace(t *testing.T) {
	const rate = 1e6
	roomAfter := func(full time.Duration) (room float64) {
		var g gauge
		var q link.Progress
		for now := time.Duration(0); now < full+3*time.Second; now += tick {
			if q = (link.Progress{Sent: q.Sent + uint64(rate*tick.Seconds())}); now < full {
				q.Waited, q.Unsent = 3*linkQueue, int(rate*3*linkQueue.Seconds())
			}
			room = g.room(q, tick, linkQueue, settling(0))
		}
		return room
	}
	if room := roomAfter(2 * time.Second); room < rate || room > 1.5*rate {
		t.Errorf("after an overload it has room for %.0f bytes a second", room)
	}
	if room := roomAfter(3 * tick); room != unlimited {
		t.Errorf("after a hiccup it has room for %.0f", room)
	}
}
