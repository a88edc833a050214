package sim

import (
	"testing"
	"time"

	"atoll/test/drill/check"
)

// The link drops most packets, so some of the isle's links over it fall silent for seconds. It is never down.
func TestAJammedLinkIsNotLeft(t *testing.T) {
	underPeak(t, deadEnd(3), func(b bench, p *Peak) {
		p.StartReads()
		p.ReadRate *= 10
		from := b.now
		b.onLog = func(m *Machine, message string) {
			if message == "leaving a path that keeps failing" {
				b.t.Errorf("%s parts from its island at %v", m.ID, b.now)
			}
		}
		b.Do("{do: link, name: road-yard, mbit: 1.5}")
		b.Do("{do: link, name: yard-isle, mbit: 0.25}")
		b.Run(5 * time.Second)
		b.Do("{do: pause, node: yard-0, for: 7s}")
		b.Run(7100 * ms)
		b.Do("{do: kill, node: isle-0}")
		b.Run(7 * time.Second)
		b.Do("{do: start, node: isle-0, disk: empty}")
		b.Run(7 * time.Second)
		b.Do("{do: link, name: road-yard, mbit: 20}")
		b.widen()
		b.record.Hindered = append(b.record.Hindered, check.Span{From: from, To: b.now}) // the link has no room for the isle's commands
	}, 2)
}
