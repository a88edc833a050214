package member

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"atoll/internal/data/record"
	"atoll/internal/data/refusal"
	"atoll/internal/island/order"
	"atoll/internal/storage/replica"
	"atoll/internal/storage/store"
)

const (
	// uncountLimit is how long a request of corrections may take. It outlasts the wait for a share's holder.
	uncountLimit = 2 * time.Second
	// uncountTries is how often one is sent before the pass goes on without it.
	uncountTries = 3
	// recallLimit is how long a pass waits for the disk before it starts again.
	recallLimit = 30 * time.Second
	// mostHeldBytes bounds all notes of IDs, with those that wait for a merge: about 1.2 million.
	mostHeldBytes = 128 << 20
)

// twins is a host's part in taking back what other islands have counted under the same IDs.
type twins struct {
	host    *order.Host
	pass    *store.Recount
	lookAt  time.Duration
	errand  *replica.Errand // the last of the pass
	unsent  [][]record.Op
	sending bool
	tries   int
	// These say why this pass, and the last, have left a correction out.
	failing, failed string
}

func (n *Node) uncountTwins(now time.Duration) {
	host, _ := n.duty.(*order.Host)
	if n.twins == nil || n.twins.host != host {
		n.twins = &twins{host: host}
	}
	t := n.twins
	if host == nil || t.sending || now < t.lookAt {
		return
	}
	if t.lookAt = now + tick; len(t.unsent) == 0 {
		n.lookAtTwins(now, t)
	}
	if len(t.unsent) > 0 {
		t.sending = true
		n.front.Write(now, &order.Request{Ops: slices.Clone(t.unsent[0]), Writer: n.writer, Deadline: now + uncountLimit,
			Done: func(o order.Outcome) { t.answered(now, o) }})
	}
}

func (n *Node) lookAtTwins(now time.Duration, t *twins) {
	if t.errand != nil && !t.errand.Done() {
		if t.lookAt = now; now >= t.errand.Deadline {
			t.pass, t.errand, t.failing = nil, nil, "the history is too slow to read"
		}
		return
	}
	if t.pass == nil {
		if t.pass, t.failed, t.failing = n.replica.Store().BeginRecount(), t.failing, ""; t.pass == nil {
			return
		}
	}
	coming := n.barrier.Unmerged(n.replica.Held())
	t.pass.Coming = func(key []byte) bool { return n.meets() || len(coming) > 0 && n.scout.MayChange(key, coming) }
	ops, turn := t.pass.Next(n.replica.Held())
	if t.unsent = slices.Collect(record.InRequests(ops)); turn != nil {
		t.errand, t.lookAt = &replica.Errand{Turn: turn, Deadline: now + recallLimit}, now
		n.replica.Begin(t.errand)
	}
	if !t.pass.Done() {
		return
	}
	if t.pass.MetFullStock() {
		t.failing = "the ledger of a stock is full"
	}
	if t.errand != nil { // the disk gets a rest
		t.lookAt = now + expireEvery
	}
	t.pass, t.errand = nil, nil
}

func (t *twins) answered(sentAt time.Duration, o order.Outcome) {
	t.sending, t.tries = false, t.tries+1
	switch ops := t.unsent[0]; {
	case o.Fate == order.Saved:
		if t.unsent, t.tries = t.unsent[1:], 0; slices.ContainsFunc(o.Results, func(r record.Result) bool { return r.Status == record.Applied }) {
			t.lookAt = 0
			return
		}
	case len(ops) > 1 && (o.Reason.Code == refusal.Oversized || o.Reason.Code == refusal.Merging):
		t.unsent, t.tries = slices.Replace(t.unsent, 0, 1, ops[:len(ops)/2], ops[len(ops)/2:]), 0
		return
	case t.tries == uncountTries:
		t.unsent, t.tries, t.failing = t.unsent[1:], 0, fmt.Sprintf("the correction of %d keys could not be saved", len(ops))
	}
	t.lookAt = sentAt + expireEvery
}

// holdCounts keeps the notes that a later merge may need, as far as there is room.
func (n *Node) holdCounts(now time.Duration, meshTime int64) {
	room, settled := min(cmp.Or(n.room.gauge.NoteRoom(), mostHeldBytes), mostHeldBytes), n.roll.Settled()
	if n.barrier.Merging() { // both sides' notes must meet
		room *= 2
	}
	if dropped := n.replica.Store().HoldCounts(now, settled, room, n.roll.Partings()...); dropped > 0 {
		if n.droppedCountsAt == 0 {
			n.env.Log.Warn("there is no room for all the IDs since a node left; if its island has run one of those that go, it will count twice", "dropped", dropped)
		}
		n.droppedCountsAt = meshTime
	} else if settled > n.droppedCountsAt {
		n.droppedCountsAt = 0
	}
}

// whyUncorrected says why a command that two islands ran may stay doubled, or gives "".
func (n *Node) whyUncorrected() string {
	if n.droppedCountsAt != 0 {
		return "this keeper has no room for all the IDs since a node left"
	} else if n.twins == nil {
		return ""
	}
	return cmp.Or(n.twins.failing, n.twins.failed)
}
