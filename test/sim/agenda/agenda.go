// Package agenda is the queue of a test that runs in virtual time.
package agenda

import (
	"container/heap"
	"time"
)

// An Agenda is things to do at given times. Equal times keep their order, so a run replays exactly.
type Agenda struct {
	plans plans
	added uint64
}

// Add plans do for a time.
func (a *Agenda) Add(at time.Duration, do func()) {
	a.added++
	heap.Push(&a.plans, plan{at, a.added, do})
}

// Len counts the plans.
func (a *Agenda) Len() int { return len(a.plans) }

// Next does the earliest plan that is due by end, and first sets *now to its time.
// If there is none, it sets *now to end and returns false.
func (a *Agenda) Next(now *time.Duration, end time.Duration) bool {
	if len(a.plans) == 0 || a.plans[0].at > end {
		*now = end
		return false
	}
	p := heap.Pop(&a.plans).(plan)
	*now = p.at
	p.do()
	return true
}

type plan struct {
	at    time.Duration
	order uint64
	do    func()
}

type plans []plan

func (h plans) Len() int { return len(h) }
func (h plans) Less(i, j int) bool {
	return h[i].at < h[j].at || h[i].at == h[j].at && h[i].order < h[j].order
}
func (h plans) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h *plans) Push(p any)   { *h = append(*h, p.(plan)) }
func (h *plans) Pop() any {
	p := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return p
}
