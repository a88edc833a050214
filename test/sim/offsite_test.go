package sim

import (
	"bytes"
	"testing"
	"time"

	"atoll/internal/data/record"
	"atoll/internal/island/order"
	"atoll/test/drill/scenario"
)

// setAtSite calls done as soon as a keeper's site has saved a value, though the OK may wait for another site.
func (b bench) setAtSite(node string, key, value []byte, done func(saved bool)) {
	m, ended := b.Machine(node), false
	end := func(saved bool) {
		if !ended {
			ended = true
			done(saved)
		}
	}
	var look func()
	if s := m.Node.Store(); s != nil {
		before := s.State(key)
		look = func() {
			if got, _ := s.Get(nil, key); bytes.Equal(got, value) && !s.State(key).SameVersion(before) {
				end(true)
			} else if !ended && m.Node != nil {
				b.After(ms, look)
			}
		}
		b.After(ms, look)
	}
	m.Write(&order.Request{Ops: []record.Op{{Kind: record.Set, Key: key, Value: value}}, Done: func(o order.Outcome) { end(o.Fate == order.Saved) }})
}

// saveBehindABacklog has a node of the host's site save a value while the radio is full.
func (b bench) saveBehindABacklog(node string) {
	b.Run(6 * time.Second)
	b.set(node, "k", "old")
	b.awaitValues("k", "old")
	b.burst(node, 3)
	b.set(node, "k", "new")
}

func TestASiteThatFreezesJustAfterAnOKLeavesItsWriteWithTheOthers(t *testing.T) {
	onSeeds(t, thinPair, idle(), func(b bench) {
		b.saveBehindABacklog("a-0")
		b.pauseAll(10*time.Second, "a-0", "a-1", "a-2")
		b.neverStale(b.now, 8*time.Second, farReaders...)
		b.wantOn(farReaders, "k", "new")
	})
}

func TestAWriteOutlastsTheLossOfTheHostsSiteJustAfterItsOK(t *testing.T) {
	t.Parallel()
	unjudged(t, thinPair, idle(), func(b bench) {
		b.saveBehindABacklog("a-2")
		b.killAll(b.machines[:3]...)
		b.startAll(scenario.DiskEmpty, b.machines[:3]...)
		b.Run(10 * time.Second)
		b.awaitValues("k", "new")
	})
}
