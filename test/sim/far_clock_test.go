package sim

import (
	"strings"
	"testing"
	"time"

	"atoll/internal/data/record"
	"atoll/internal/island/order"
	"atoll/internal/role/cache"
)

// trailing is how far a node's deadlines are behind the host's, and its Unix times ahead of them.
func (b bench) trailing(node string) (deadlines, unix int64) {
	host, far := b.Machine("hq-0"), b.Machine(node)
	atHost, hostUnix, _ := host.Node.Times(host.Clock())
	there, farUnix, _ := far.Node.Times(far.Clock())
	return atHost - there, farUnix - there - (hostUnix - atHost)
}

func TestAFarSiteAllowsForItsWayInDeadlinesAlone(t *testing.T) {
	for _, trip := range []string{"80ms", "600ms"} {
		t.Run(trip, func(t *testing.T) {
			onSeeds(t, strings.Replace(overASatellite, "600ms", trip, 1), idle(), func(b bench) {
				for _, then := range []string{trip, "20ms"} {
					b.Do("{do: link, name: sky, rtt: " + then + "}")
					b.Run(8 * time.Second)
					host, far := b.Machine("hq-0"), b.Machine("far-0")
					if deadlines, unix := b.trailing(far.ID); max(deadlines, -deadlines) > 20 || max(unix, -unix) > 100 {
						b.t.Errorf("at %s its deadlines trail by %d ms, and its Unix times by %d", then, deadlines, unix)
					}
					if lead := far.Node.MeshTime(far.Clock()) - host.Node.MeshTime(host.Clock()); lead > 1 {
						b.t.Errorf("at %s its stamps are %d ms ahead", then, lead)
					}
				}
			})
		})
	}
}

func (b bench) readFar(key string, then func(cache.Answer)) {
	b.Machine("far-0").Read(&cache.Read{Keys: [][]byte{[]byte(key)}, Done: then})
}

func TestAFarSiteShowsNoValuePastItsDeadline(t *testing.T) {
	onSeeds(t, overASatellite, idle(), func(b bench) {
		b.Run(8 * time.Second)
		b.save("hq-0", lasting(record.Op{Key: []byte("k"), Value: []byte("v")}, 3*time.Second))
		b.Run(b.lifeLeft("hq-0", "k") + 30*ms)
		got := "no answer"
		b.readFar("k", func(a cache.Answer) { got = a.Refusal.String() + string(a.Infos[0].Value) })
		if b.Run(2 * time.Second); got != "" {
			b.t.Errorf("got %q", got)
		}
	})
}

func TestAFarSiteReadsAKeyThatIsKeptAliveForLessThanItsWay(t *testing.T) {
	onSeeds(t, overASatellite, idle(), func(b bench) {
		b.Run(8 * time.Second)
		got := "no answer"
		for i := range 40 {
			b.Machine("hq-0").Write(&order.Request{Ops: []record.Op{lasting(record.Op{Key: []byte("k"), Value: []byte("v")}, 250*ms)}, Done: func(order.Outcome) {}})
			if b.Run(100 * ms); i == 10 {
				b.readFar("k", func(a cache.Answer) {
					if got = a.Refusal.String(); got == "" {
						got = string(a.Infos[0].Value)
					}
				})
			}
		}
		if got != "v" {
			b.t.Errorf("got %q", got)
		}
	})
}

func TestADeadlineFromAFarSitesSplitKeepsItsTime(t *testing.T) {
	onSeeds(t, overASatellite, idle(), func(b bench) {
		for range 3 { // at once again, while the far clock has yet to fall back
			b.Run(8 * time.Second)
			b.doAndSettle("{do: split, sides: [[far], [rest]]}")
			if deadlines, _ := b.trailing("far-0"); max(deadlines, -deadlines) > 20 {
				b.t.Errorf("in the split its deadlines trail by %d ms", deadlines)
			}
			b.save("far-0", lasting(record.Op{Key: []byte("k"), Value: []byte("v")}, time.Minute))
			ends := b.now + b.lifeLeft("far-0", "k")
			b.Do("{do: heal}")
			b.Run(15 * time.Second)
			if early := ends - b.now - b.lifeLeft("hq-0", "k"); early.Abs() > 20*ms {
				b.t.Errorf("it is due %v early", early)
			}
			if deadlines, _ := b.trailing("far-0"); max(deadlines, -deadlines) > 20 {
				b.t.Errorf("after the merge its deadlines trail by %d ms", deadlines)
			}
		}
	})
}

func TestTheLaterWriteWinsAFarSitesSplit(t *testing.T) {
	for _, nodes := range [][2]string{{"hq-0", "far-0"}, {"far-0", "hq-0"}} {
		t.Run(nodes[1], func(t *testing.T) {
			onSeeds(t, overASatellite, idle(), func(b bench) {
				b.Run(8 * time.Second)
				b.doAndSettle("{do: split, sides: [[far], [rest]]}")
				for _, node := range nodes {
					b.Machine(node).Write(&order.Request{Ops: []record.Op{{Key: []byte("k"), Value: []byte(node)}}, Done: func(order.Outcome) {}})
					b.Run(100 * ms)
				}
				b.doAndSettle("{do: heal}")
				b.Run(5 * time.Second)
				got := "no answer"
				b.readFar("k", func(a cache.Answer) { got = a.Refusal.String() + string(a.Infos[0].Value) })
				if b.Run(2 * time.Second); got != nodes[1] {
					b.t.Errorf("the winner is %q", got)
				}
			})
		})
	}
}
