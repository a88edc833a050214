package load

import (
	"iter"
	"time"

	"atoll/test/drill/check"

	"github.com/HdrHistogram/hdrhistogram-go"
)

// Fate is how a job ended.
type Fate uint8

// The fates of a job.
const (
	Done      Fate = iota // saved, answered with a failed condition, or served
	Refused               // a read was refused, or a write still was when its client gave up
	Uncertain             // an increment, or a write's last attempt, may have taken effect
	Cut                   // the node took no connection, or gave no answer
)

// Job is what a client set out to do: a write with all its attempts, or a read.
type Job struct {
	Due, End       time.Duration
	Node, LastNode uint16 // they differ if a roaming client went back
	Refusals       uint8  // attempts answered TRYAGAIN or STALE
	NeedsKeeper    bool   // it was refused, and is no plain SET
	Doubts         uint8  // attempts answered UNCERTAIN, or never answered
	Fate           Fate
}

// Jobs is a list that grows without copying, which would make the generator late.
type Jobs struct{ Chunks [][]Job }

// Add appends a job.
func (l *Jobs) Add(job Job) {
	const chunkJobs = 4096
	if n := len(l.Chunks); n == 0 || len(l.Chunks[n-1]) == chunkJobs {
		l.Chunks = append(l.Chunks, make([]Job, 0, chunkJobs))
	}
	last := &l.Chunks[len(l.Chunks)-1]
	*last = append(*last, job)
}

// All walks the jobs, in no set order.
func (l *Jobs) All() iter.Seq[Job] {
	return func(yield func(Job) bool) {
		for _, chunk := range l.Chunks {
			for _, job := range chunk {
				if !yield(job) {
					return
				}
			}
		}
	}
}

// Waits is a histogram of durations, exact to 0.1%.
type Waits struct{ microseconds *hdrhistogram.Histogram }

const longestWait = 10 * time.Minute

// Add records one wait.
func (w *Waits) Add(d time.Duration) {
	w.histogram().RecordValue(min(max(d, 0), longestWait).Microseconds())
}

// Merge adds all of other's waits.
func (w *Waits) Merge(other *Waits) {
	if other.microseconds != nil {
		w.histogram().Merge(other.microseconds)
	}
}

// Count is the number of waits.
func (w *Waits) Count() int64 { return w.histogram().TotalCount() }

// Percentile is the wait that p percent do not exceed, or 0 if there are none.
func (w *Waits) Percentile(p float64) time.Duration {
	return time.Duration(w.histogram().ValueAtQuantile(p)) * time.Microsecond
}

func (w *Waits) histogram() *hdrhistogram.Histogram {
	if w.microseconds == nil {
		w.microseconds = hdrhistogram.New(1, longestWait.Microseconds(), 3)
	}
	return w.microseconds
}

// Incident is something that happened to a node's clients.
type Incident struct {
	At     time.Duration
	Node   int
	Detail string
	Silent time.Duration // of a drop: for how long before it may have gone unnoticed
}

// promptRead is the longest wait of a read that is only counted, not listed.
const promptRead = 100 * time.Millisecond

// Log is the record of a load. Times run from Config.Zero. It knows nothing of
// faults: whoever applied them decides which jobs to leave out.
type Log struct {
	Sessions []*check.Session // every attempt

	Writes, Surge           Jobs
	PromptReads             []Waits // by site: reads served within 100 ms
	KeeperReads, CacheReads Waits   // the same reads, by their nodes' roles
	OtherReads              Jobs

	// RoamingRefusals counts the moves after which the new node refused the session.
	Moves, RoamingRefusals int64

	Drops   []Incident // a node that had been answering closed or refused a connection
	Returns []Incident // each connection's first served read or saved write

	Oddities    []Incident // the first few replies that the protocol does not allow
	OddityCount int64

	Late Waits         // of the generator: from when a millisecond's work was due until it was sent
	Busy time.Duration // the generator's processor time
}

// Merge adds the record of another part of the same load.
func (l *Log) Merge(other *Log) {
	l.Sessions = append(l.Sessions, other.Sessions...)
	l.Writes.Chunks = append(l.Writes.Chunks, other.Writes.Chunks...)
	l.Surge.Chunks = append(l.Surge.Chunks, other.Surge.Chunks...)
	l.OtherReads.Chunks = append(l.OtherReads.Chunks, other.OtherReads.Chunks...)
	for site := range other.PromptReads {
		l.PromptReads[site].Merge(&other.PromptReads[site])
	}
	l.KeeperReads.Merge(&other.KeeperReads)
	l.CacheReads.Merge(&other.CacheReads)
	l.Moves += other.Moves
	l.RoamingRefusals += other.RoamingRefusals
	l.Drops = append(l.Drops, other.Drops...)
	l.Returns = append(l.Returns, other.Returns...)
	l.Oddities = append(l.Oddities, other.Oddities...)
	l.OddityCount += other.OddityCount
	l.Busy += other.Busy
	l.Late.Merge(&other.Late)
}
