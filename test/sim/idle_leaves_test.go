package sim

import (
	"testing"
	"time"
)

func TestAnIdleLeafWakesForLittleButItsProofs(t *testing.T) {
	onLeaves(t, idle(), func(b bench) {
		const seconds, most = 10, 35
		for id, share := range b.workOf(func() { b.Run(seconds * time.Second) }) {
			if b.Machine(id).Node.Status().Role == "cache" && share.passes > most*seconds {
				b.t.Errorf("%s had %d passes a second, for %d packets", id, share.passes/seconds, share.packets/seconds)
			}
		}
	})
}
