package link

import (
	"slices"
	"testing"
	"time"

	"atoll/internal/data/level"
)

func TestALinkUsesTheNewestWireVersionThatBothEndsSpeak(t *testing.T) {
	for _, c := range []struct{ oldest, newest, want uint8 }{{6, 7, 7}, {8, 12, 9}, {9, 9, 9}, {10, 11, 0}, {5, 6, 0}} {
		w := newWorld(t, 1, cleanLAN())
		a, b := w.add("a"), w.add("b")
		a.terms.release, b.terms.release = level.Release{OldestWire: 7, NewestWire: 9}, level.Release{OldestWire: c.oldest, NewestWire: c.newest}
		a.dial(b)
		w.run(time.Second)
		atA, _ := a.Peer("b")
		atB, _ := b.Peer("a")
		if atA.Wire != c.want || atB.Wire != c.want || (c.want == 0) != slices.Contains(a.refusals, ErrVersion) {
			t.Errorf("%+v gave versions %d and %d, and refusals %v", c, atA.Wire, atB.Wire, a.refusals)
		}
	}
}

func TestARiseOfTheLevelShutsOutAnOlderPeerAtAnyPointOfAHandshake(t *testing.T) {
	for after := time.Duration(0); after < 20*ms; after += ms / 4 {
		for _, olderDials := range []bool{true, false} {
			w := newWorld(t, 1, cleanLAN())
			older, newer := w.add("a"), w.add("b")
			newer.terms.release.Reads++
			dial := func() { newer.dial(older) }
			if olderDials {
				dial = func() { older.dial(newer) }
			}
			dial()
			w.run(after)
			newer.Require(w.now, newer.terms.release.Reads)
			for range 50 {
				w.run(100 * ms)
				if _, linked := newer.Peer("a"); linked {
					t.Fatalf("linked, with a rise after %v", after)
				}
				dial()
			}
			if !slices.Contains(older.refusals, ErrOutdated) || !slices.Contains(newer.refusals, ErrPeerOutdated) {
				t.Fatalf("the refusals are %v and %v", older.refusals, newer.refusals)
			}
		}
	}
}
