package link

import (
	"net/netip"
	"slices"
	"testing"
	"time"
)

// A thief has copied a node's keys once, and then only listens.
type thief struct {
	session session
	opened  int
}

func (f *thief) hear(now time.Duration, packet []byte) {
	p, _ := parseData(slices.Clone(packet))
	if p.index == f.session.sequel.local {
		f.session = *f.session.sequel.session(now)
	}
	if _, ok := f.session.open(p); ok {
		f.opened++
	}
}

func TestKeysThatWereStolenOnceSoonOpenNothing(t *testing.T) {
	for name, breaks := range map[string]bool{"a steady link": false, "a link that keeps breaking": true} {
		t.Run(name, func(t *testing.T) {
			w, a, b := warmPair(t, 1, radio())
			thieves := map[*node]*thief{a: {session: *b.links[0].session}, b: {session: *a.links[0].session}}
			w.tap = func(from *node, _ netip.AddrPort, packet []byte) {
				if packet[1] == kindData {
					thieves[from].hear(w.now, packet)
				}
			}
			for minute := range 24 {
				if breaks {
					a.Close(w.now, b.cfg.ID)
					w.run(time.Second)
					w.connect(a, b)
				}
				w.run(time.Minute)
				for _, f := range thieves {
					if minute < 9 && f.opened == 0 || minute > 12 && f.opened > 0 {
						t.Fatalf("in minute %d the thief opened %d packets", minute, f.opened)
					}
					f.opened = 0
				}
			}
			if feed(a, b, 0.1).finish(time.Second); !breaks {
				expectEvents(t, 1, 0, a, b)
			}
		})
	}
}
