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

// A Pacer keeps long jobs out of the loop's way. It implements replica.Pacer.
type Pacer struct {
	sync.Mutex // held by the loop for each Step, which is where it uses the store

	LongJobs     atomic.Int32 // of merges, waiting or running
	crowdedUntil atomic.Int64
	stintBegan   time.Duration // the checkpoint lane's
}

// NoteCrowded is called whenever the loop rests.
func (p *Pacer) NoteCrowded(now time.Duration) { p.crowdedUntil.Store(int64(now + crowdedFor)) }

// GiveWay sleeps if the processors are wanted for writes or a merge.
func (p *Pacer) GiveWay() {
	if sleep := p.SleepAt(bootTime()); sleep > 0 {
		time.Sleep(sleep)
		p.Slept(bootTime())
	}
}

// Slept begins the next stint.
func (p *Pacer) Slept(now time.Duration) { p.stintBegan = now }

// SleepAt is how long GiveWay sleeps if it is called at now.
func (p *Pacer) SleepAt(now time.Duration) time.Duration {
	switch worked := now - p.stintBegan; {
	case int64(now) >= p.crowdedUntil.Load():
		p.stintBegan = now
	case worked < stint:
	case p.LongJobs.Load() > 0:
		return min(mergingSleeps*worked, longestSleep)
	default:
		return min(crowdedSleeps*worked, longestSleep)
	}
	return 0
}
