package election

import (
	"slices"
	"time"
)

// A member may hear of a better node before its old host does, and then its report
// ends there. That host keeps the report until it elects the caller too. A repeat would come
// too late for the opening, and without a standby's report its last writes end uncertain.

// An earlyReport answers a call that this node has not heard of.
type earlyReport struct {
	report
	at time.Duration
}

func (e *Elector) keepEarly(now time.Duration, p report) {
	e.early = slices.DeleteFunc(e.early, func(old earlyReport) bool { return old.from.Node == p.from.Node })
	e.early = append(e.early, earlyReport{p, now})
}

// passOnEarly sends the reports whose caller is now elected, and drops those that their senders have repeated.
func (e *Elector) passOnEarly(now time.Duration) {
	e.early = slices.DeleteFunc(e.early, func(p earlyReport) bool {
		young, due := now-p.at < reportEvery, p.answers.Host == e.Elected()
		if young && due {
			e.Node.SendUp(now, p.encode())
		}
		return due || !young
	})
}
