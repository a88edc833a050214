package guard

import (
	"sync/atomic"
	"time"
)

// Stall is the least pause of the process that counts as a fault.
const Stall = 250 * time.Millisecond

// A Pulse tells when the whole process has stood still, which no connection can tell from a silent client.
// It beats with the node's loop. A timer of its own would double the wake-ups of an idle node.
type Pulse struct {
	beatAt, stoppedAt, wokeAt atomic.Int64
}

// Beat says that the process is running.
func (p *Pulse) Beat(now time.Duration) {
	if stopped, woke := p.LastStall(now); woke == now {
		p.stoppedAt.Store(int64(stopped))
		p.wokeAt.Store(int64(woke))
	}
	p.beatAt.Store(int64(now))
}

// LastStall gives zeros if there has been none. The caller may be the first to run after it.
func (p *Pulse) LastStall(now time.Duration) (stopped, woke time.Duration) {
	if beat := time.Duration(p.beatAt.Load()); beat != 0 && now-beat > Stall {
		return beat, now
	}
	return time.Duration(p.stoppedAt.Load()), time.Duration(p.wokeAt.Load())
}

// HeldUp reports whether input that was read at some time may have waited for a stall, before or since.
func (p *Pulse) HeldUp(read, now time.Duration) bool {
	_, woke := p.LastStall(now)
	return woke != 0 && woke > read-Stall
}
