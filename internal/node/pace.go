package node

import (
	"sync"
	"sync/atomic"
	"time"

	"atoll/internal/storage/replica"
)

const (
	// The loop is at ease while a pass takes under easyPass, with its wait for a processor. That is averaged over about passMemory.
	easyPass, passMemory = 3 * time.Millisecond, 100 * time.Millisecond
	// Otherwise a long job works for a stint, and then sleeps as long again for each easyPass too many.
	stint, longestSleep = 2 * time.Millisecond, 200 * time.Millisecond
	// A merge must end however busy the node is. A checkpoint can wait.
	mergeSleeps, checkpointSleeps = 3, 15
)

// A Pacer gives long jobs the time that the loop leaves. It implements replica.Pacer.
type Pacer struct {
	sync.Mutex // held by the loop for each Step, which is where it uses the store

	LongJobs   atomic.Int32 // of merges, waiting or running
	pass       atomic.Int64
	notedAt    time.Duration
	stintBegan [replica.Lanes]time.Duration
}

// NotePass is told how long each pass took, from when it was due.
func (p *Pacer) NotePass(now, took time.Duration) {
	usual, weight := p.pass.Load(), min(float64(now-p.notedAt)/float64(passMemory), 1)
	p.pass.Store(usual + int64(weight*float64(int64(min(took, passMemory))-usual)))
	p.notedAt = now
}

// Strained reports whether the loop is short of time.
func (p *Pacer) Strained() bool { return time.Duration(p.pass.Load()) > easyPass }

// GiveWay sleeps if the processors are wanted for live work.
func (p *Pacer) GiveWay(lane replica.Lane) {
	if sleep := p.SleepAt(bootTime(), lane); sleep > 0 {
		time.Sleep(sleep)
		p.Began(bootTime(), lane)
	}
}

// Began starts a lane's next stint.
func (p *Pacer) Began(now time.Duration, lane replica.Lane) { p.stintBegan[lane] = now }

// SleepAt is how long GiveWay sleeps if it is called at now.
func (p *Pacer) SleepAt(now time.Duration, lane replica.Lane) time.Duration {
	worked, most := now-p.stintBegan[lane], float64(mergeSleeps)
	if lane == replica.CheckpointLane {
		most = checkpointSleeps
	}
	if !p.Strained() {
		p.Began(now, lane)
	} else if worked >= stint {
		return min(time.Duration(float64(worked)*min(float64(p.pass.Load())/float64(easyPass)-1, most)), longestSleep)
	}
	return 0
}
