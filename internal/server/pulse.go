package server

import (
	"sync/atomic"
	"time"
)

// A pulse tells when the whole process has stood still, which no connection can tell from a silent client.
// It beats with the node's loop. A timer of its own would double the wake-ups of an idle node.
type pulse struct {
	beatAt, wokeAt atomic.Int64
}

func (p *pulse) beat(now time.Duration) {
	p.wokeAt.Store(int64(p.woke(now)))
	p.beatAt.Store(int64(now))
}

// woke is when the last stall of over longSilence ended. The caller may be the first to run after it.
func (p *pulse) woke(now time.Duration) time.Duration {
	if beat := time.Duration(p.beatAt.Load()); beat != 0 && now-beat > longSilence {
		return now
	}
	return time.Duration(p.wokeAt.Load())
}
