package node

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// A job that gives way works for a stint, and then sleeps for this many times as long.
	crowdedSleeps, mergingSleeps = 4, 15
	stint, longestSleep          = 2 * time.Millisecond, 200 * time.Millisecond
	// The machine counts as crowded for this long after the loop last rested.
	crowdedFor = 2 * time.Second
)

// A pacer keeps long jobs out of the loop's way. It implements replica.Pacer.
type pacer struct {
	sync.Mutex // held by the loop for each Step, which is where it uses the store

	longJobs     atomic.Int32 // of merges, waiting or running
	crowdedUntil atomic.Int64
	stintBegan   time.Duration // the checkpoint lane's
}

func (p *pacer) noteCrowded(now time.Duration) { p.crowdedUntil.Store(int64(now + crowdedFor)) }

// GiveWay sleeps if the processors are wanted for writes or a merge.
func (p *pacer) GiveWay() {
	if sleep := p.sleepAt(bootTime()); sleep > 0 {
		time.Sleep(sleep)
		p.stintBegan = bootTime()
	}
}

func (p *pacer) sleepAt(now time.Duration) time.Duration {
	switch worked := now - p.stintBegan; {
	case int64(now) >= p.crowdedUntil.Load():
		p.stintBegan = now
	case worked < stint:
	case p.longJobs.Load() > 0:
		return min(mergingSleeps*worked, longestSleep)
	default:
		return min(crowdedSleeps*worked, longestSleep)
	}
	return 0
}
