package bulk

import (
	"testing"
	"time"
)

// A link sends one batch after another. No batch may wait there for as long as a command has, and it must not stand idle.
func TestAWindowFitsItsLink(t *testing.T) {
	for _, link := range []struct {
		bytesPerSecond int
		roundTrip      time.Duration
	}{{20_000, 20 * time.Millisecond}, {60_000, 600 * time.Millisecond}, {400_000, 600 * time.Millisecond}, {30_000_000, 5 * time.Millisecond}} {
		type batch struct {
			bytes      int
			sent, done time.Duration
		}
		var open []batch
		var now, idleAt time.Duration
		w, total := newWindow(), 0
		for now < time.Minute {
			for size := w.batchBytes(false); len(open) < loadsInFlight && w.take(size, false); {
				idleAt = max(idleAt, now) + time.Duration(size)*time.Second/time.Duration(link.bytesPerSecond)
				open = append(open, batch{size, now, idleAt + link.roundTrip})
			}
			first := open[0]
			if open, now, total = open[1:], first.done, total+first.bytes; now-first.sent > 2*time.Second {
				t.Fatalf("%+v: a batch took %v", link, now-first.sent)
			}
			w.leave(first.bytes, now-first.sent)
		}
		if total < 45*link.bytesPerSecond {
			t.Errorf("%+v: only %d bytes in a minute", link, total)
		}
	}
}
