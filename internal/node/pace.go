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
	// Long jobs leave this share of the node's processors idle. With less, every process on them queues for its turn.
	idleReserve = 0.1
	// A job that must give way works for a stint, and then sleeps.
	stint, longestSleep = 2 * time.Millisecond, 200 * time.Millisecond
	// It sleeps at most so many times as long as it has worked.
	mostSleeps = 15
)

// A Pacer gives long jobs the time that the loop and the machine's other work leave. It implements replica.Pacer.
type Pacer struct {
	sync.Mutex // held by the loop for each Step, which is where it uses the store

	LongJobs   atomic.Int32 // of merges, waiting or running
	pass       atomic.Int64
	notedAt    time.Duration
	crowdSleep atomic.Int64 // after each stint, for the sake of the machine's other work
	asked      atomic.Bool  // since NoteIdle
	stintBegan [replica.Lanes]time.Duration
}

// NotePass is told how long each pass took, from when it was due.
func (p *Pacer) NotePass(now, took time.Duration) {
	usual, weight := p.pass.Load(), min(float64(now-p.notedAt)/float64(passMemory), 1)
	p.pass.Store(usual + int64(weight*float64(int64(min(took, passMemory))-usual)))
	p.notedAt = now
}

// NoteIdle is told, a few times a second, how many of the node's cores have been idle.
// A job's share of a core grows by only a part of what is spare, since other nodes may see the same.
func (p *Pacer) NoteIdle(idle, cores float64) {
	share := float64(stint) / float64(int64(stint)+p.crowdSleep.Load())
	if spare := idle - idleReserve*cores; spare > 0 {
		share = min(share+spare/4, 1)
	} else {
		share = max(share/4, 1.0/(mostSleeps+1))
	}
	p.crowdSleep.Store(int64(float64(stint)/share) - int64(stint))
}

// sleeps is how many times as long as it works a job should sleep.
func (p *Pacer) sleeps() float64 {
	if !p.asked.Load() {
		p.asked.Store(true)
	}
	return max(float64(p.pass.Load())/float64(easyPass)-1, float64(p.crowdSleep.Load())/float64(stint))
}

// Strained reports whether live work is short of time.
func (p *Pacer) Strained() bool { return p.sleeps() > 0 }

// GiveWay sleeps if the processors are wanted for live work, but never past the time when the next piece is due.
// On a full machine most of a stint is a wait for its turn, so any sleep in proportion would make a late job later still.
func (p *Pacer) GiveWay(lane replica.Lane, due time.Duration) {
	if sleep := p.SleepAt(bootTime(), lane, due); sleep > 0 {
		time.Sleep(sleep)
		p.Began(bootTime(), lane)
	}
}

// Began starts a lane's next stint.
func (p *Pacer) Began(now time.Duration, lane replica.Lane) { p.stintBegan[lane] = now }

// SleepAt is how long GiveWay sleeps if it is called at now.
func (p *Pacer) SleepAt(now time.Duration, lane replica.Lane, due time.Duration) time.Duration {
	if worked := now - p.stintBegan[lane]; !p.Strained() || now >= due {
		p.Began(now, lane)
	} else if worked >= stint {
		return min(time.Duration(float64(worked)*min(p.sleeps(), mostSleeps)), due-now, longestSleep)
	}
	return 0
}
