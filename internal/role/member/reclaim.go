package member

import (
	"fmt"
	"math"
	"time"

	"atoll/internal/data/frontier"
	"atoll/internal/data/level"
	"atoll/internal/data/record"
	"atoll/internal/island/fresh"
	"atoll/internal/island/order"
	"atoll/internal/island/reclaim"
	"atoll/internal/storage/store"
)

// stepReclaim has a host free the markers of deleted keys.
func (n *Node) stepReclaim(now time.Duration) (next time.Duration) {
	n.shareFloor(now)
	n.listRenewed(now)
	host, _ := n.duty.(*order.Host)
	if host == nil || host.Sealed() || !n.whole() || n.retiring || !n.clock.Running() {
		n.reclaimer = nil
		return math.MaxInt64
	}
	// No round may end before a merge does, and its losers are archived.
	if now-n.expiry.mergedAt < fresh.MaxAge || n.awaitsLosers() {
		return math.MaxInt64
	}
	if r := (reclaiming{n, host}); n.reclaimer == nil || n.reclaimer.Node != r {
		n.reclaimer = &reclaim.Reclaimer{Node: r, Eager: n.cfg.FreesEagerly}
	}
	n.reclaimer.Tight = n.Tight()
	return n.reclaimer.Step(now)
}

// gone is a host's record.Gone.
func (n *Node) gone(births []frontier.Dot, notice frontier.Dot) bool {
	return n.reclaimer != nil && n.reclaimer.Gone(births, notice)
}

// whyMarkersWait ends a full store's refusal, if many of its keys are deleted ones that cannot be freed. Deleting more would not help.
func (n *Node) whyMarkersWait() string {
	stats := n.replica.Store().Stats()
	if stats.Tombstones <= stats.Keys/4 {
		return ""
	}
	_, away := n.census()
	if len(away) == 0 {
		return ""
	}
	return fmt.Sprintf("; %d deleted keys keep their room until these nodes are back, or forgotten with --lost: %s", stats.Tombstones, level.Some(away))
}

// reclaiming is a host, in one epoch, as its Reclaimer sees it.
type reclaiming struct {
	n    *Node
	host *order.Host
}

func (r reclaiming) Store() *store.Store              { return r.n.replica.Store() }
func (r reclaiming) Held() frontier.Frontier          { return r.n.replica.Held() }
func (r reclaiming) MeshTime(now time.Duration) int64 { return r.n.clock.Now(now) }
func (r reclaiming) Call()                            { r.n.roll.CallOnce() }

// Cleared also waits for a forgotten node until it is written off. It may be saving writes, which only a marker merges rightly.
func (r reclaiming) Cleared(records frontier.Frontier) bool {
	return r.n.roll.Cleared(records) && len(r.n.mesh.MayReturn()) == 0
}

func (r reclaiming) Census() (here, away []string) { return r.n.census() }

func (r reclaiming) Start() frontier.Dot                   { return r.host.Opening.Start }
func (r reclaiming) Vouched() map[string]frontier.Frontier { return r.n.roll.Vouched() }
func (r reclaiming) Vouches(claimed []string) bool         { return r.n.vouches(claimed) }

func (r reclaiming) Write(deadline time.Duration, ops []record.Op, done func()) {
	r.n.front.Write(r.n.steppedAt, &order.Request{Ops: ops, Deadline: deadline, Done: func(order.Outcome) { done() }})
}
