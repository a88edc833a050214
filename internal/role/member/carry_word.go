package member

import (
	"time"

	"atoll/internal/data/level"
	"atoll/internal/data/record"
	"atoll/internal/island/order"
)

// A site that gets a file may renew any collection in it, so the host must keep those members even if they expire here.
// It is told before a file is packed and after, and again until it has heard; see order's shelve.

const carryWordGap = 2 * time.Second

type carryWord struct {
	owed, answered, heard int // count the times that the host was to be told
	sendAt                time.Duration
}

func (n *Node) oweCarryWord(now time.Duration) {
	if w := &n.carryWord; n.Level().Mesh >= level.Revival.Level {
		w.owed, w.sendAt = w.owed+1, now
	}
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
		}
	}})
}

// awaitsCarryWord is false after any answer, since a keeper with no host makes files too.
func (n *Node) awaitsCarryWord() bool { return n.carryWord.answered < n.carryWord.owed }
