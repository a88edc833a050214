package member

import (
	"time"

	"atoll/internal/data/record"
	"atoll/internal/island/order"
)

// A site that gets a file may renew any collection in it, so the host must keep those members even if they expire here.
// It is told before a file is packed, meanwhile and after, and again until it has heard; see order's shelve.

const (
	carryWordGap = 2 * time.Second
	// A file is packed again if its host may have missed word meanwhile, but not for ever.
	maxPackings = 3
)

type carryWord struct {
	owed, answered, heard int // count the times that the host was to be told
	sendAt                time.Duration

	// The host of this epoch shelves every expired write until then. lapses counts the times that none may have.
	epoch  string
	until  time.Duration
	lapses int
}

func (n *Node) oweCarryWord(now time.Duration) {
	w := &n.carryWord
	w.owed, w.sendAt = w.owed+1, now
}

func (n *Node) stepCarryWord(now time.Duration) {
	w := &n.carryWord
	if w.heard == w.owed || now < w.sendAt {
		return
	}
	owed := w.owed
	w.sendAt = now + carryWordGap
	n.front.Write(now, &order.Request{Ops: []record.Op{record.CarriedOutOp()}, Deadline: w.sendAt, Done: func(o order.Outcome) {
		if w.answered = max(w.answered, owed); o.Fate == order.Saved && o.Results[0].Status == record.Applied {
			w.heard = max(w.heard, owed)
			w.noteHeard(o.Epoch, now)
		}
	}})
}

func (w *carryWord) noteHeard(epoch string, sentAt time.Duration) {
	if epoch != w.epoch || sentAt+carryWordGap > w.until {
		w.lapses++
	}
	w.epoch, w.until = epoch, max(w.until, sentAt+order.PackingTime*9/10) // clocks differ
}

// renewCarryWord is for as long as a file is being packed.
func (n *Node) renewCarryWord(now time.Duration) {
	if w := &n.carryWord; w.heard == w.owed && now >= w.sendAt {
		n.oweCarryWord(now)
	}
}

// carryWordLapsed reports whether the node has a host, which may have missed word since there were so many lapses.
func (n *Node) carryWordLapsed(now time.Duration, lapses int) bool {
	w := &n.carryWord
	return w.owed > 0 && n.carryObstacle(now) == nil && (w.lapses != lapses || w.epoch != n.epochText || now >= w.until)
}

// awaitsCarryWord is false after any answer, since a keeper with no host makes files too.
func (n *Node) awaitsCarryWord() bool { return n.carryWord.answered < n.carryWord.owed }
