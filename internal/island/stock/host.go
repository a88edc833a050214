package stock

import (
	"maps"
	"math"
	"slices"
	"time"

	"atoll/internal/data/epoch"
	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
	"atoll/internal/data/wire"
	"atoll/internal/mesh/view"
)

const (
	// askAgain is when a host repeats an ask that was lost, or whose answer kept units back.
	askAgain = 200 * time.Millisecond
	// grantWait is less than a request may wait at the host, so that its refusal names the right cause.
	grantWait = 900 * time.Millisecond
	lookEvery = 50 * time.Millisecond
)

// An Island is what a Host needs from the rest of its node.
type Island interface {
	View() *view.View
	// Complete reports that no node is absent, and that each replaced or forgotten folder is written off. One may have the only copy of a take.
	Complete() bool
	// Accounted is Complete if some sorted nodes may be absent.
	Accounted(excused []string) bool
	// Strikes is that of Directory.
	Strikes(node string) uint64
	// Retired reports that a node stopped with nothing of its own, was forgotten, and is written off.
	Retired(node string) bool
	Held() frontier.Frontier
	// Ordered is all that the host has put in its origin's log, saved or not.
	Ordered() frontier.Frontier
	// State includes those writes.
	State(key []byte) record.State
	// Wake has the requests that wait for a key looked at again.
	Wake(key []byte)
	// Send sends a message to a member. It may be lost.
	Send(node string, msg []byte)
	// CallRoll has another round of the roll call go out, and NextRound is the number that it will have.
	CallRoll()
	NextRound() uint64
	// AllAnswered reports whether each known node but the excused has answered that round or a later one, with nothing that the host lacks.
	AllAnswered(round uint64, excused []string) bool
}

// A Host runs the ops on stocks for one epoch.
type Host struct {
	island Island
	epoch  epoch.Tag
	origin frontier.Origin

	serial   uint64
	accounts map[string]*account
	changed  []*account
	lookAt   time.Duration

	settling []settling
	calledAt time.Duration
	estates  map[string]estate

	sites   map[record.Writer]string
	sitesOf *view.View
}

type settling struct {
	settlement
	round uint64 // the first that began after it came
}

// NewHost starts with no grants.
func NewHost(island Island, o *epoch.Opening) *Host {
	return &Host{island: island, epoch: o.Epoch.Tag(), origin: o.Start.Origin, accounts: map[string]*account{}, estates: map[string]estate{}}
}

// Busy reports whether any take may be waiting. h may be nil.
func (h *Host) Busy() bool { return h != nil && len(h.accounts) > 0 }

// Step asks holders for what the waiting takes need. It must not be called while a request is being run.
func (h *Host) Step(now time.Duration) (next time.Duration) {
	h.settle(now)
	if !h.Busy() {
		return math.MaxInt64
	}
	if now >= h.lookAt {
		h.lookAt = now + lookEvery
		for _, key := range slices.Sorted(maps.Keys(h.accounts)) {
			h.touch(h.accounts[key])
		}
	}
	for next = h.lookAt; len(h.changed) > 0; { // the host's own node answers at once
		a := h.changed[0]
		if h.changed, a.changed = h.changed[1:], false; h.review(now, a) {
			h.island.Wake([]byte(a.key))
			next = now
		}
	}
	return next
}

func (h *Host) touch(a *account) {
	if !a.changed {
		a.changed, h.changed = true, append(h.changed, a)
	}
}

// OnGrant takes a holder's answer.
func (h *Host) OnGrant(r *wire.Reader) error {
	g := readGrant(r)
	if a := h.accounts[g.share.key]; r.Done() == nil && g.epoch == h.epoch && a != nil {
		if d := a.deals[g.share.Holder]; d != nil && g.serial >= d.validFrom {
			d.grant, d.validFrom = g, g.serial+1
			h.touch(a)
		}
	}
	return r.Err()
}

// OnSettle takes a holder's request for a settlement.
func (h *Host) OnSettle(r *wire.Reader) error {
	s := readSettlement(r)
	if r.Done() != nil || s.epoch != h.epoch || slices.ContainsFunc(h.settling, func(o settling) bool { return o.node == s.node && o.boot == s.boot }) {
		return r.Err()
	}
	// The holder may have forgotten what it granted. So those grants end here, and the records include all that they were used for.
	for _, a := range h.accounts {
		for holder, d := range a.deals {
			if holder.Node == s.node && d.grant.boot != s.boot {
				d.grant, d.validFrom = grant{}, h.serial+1
			}
		}
	}
	s.records = h.island.Ordered()
	h.settling = append(h.settling, settling{s, h.island.NextRound()})
	h.calledAt = -settleEvery
	return nil
}

func (h *Host) settle(now time.Duration) {
	for ; len(h.settling) > 0; h.settling = h.settling[1:] {
		s, held := h.settling[0], h.island.Held()
		excused := h.stillIdle(s.excused)
		if !h.island.Accounted(excused) { // its holder asks again
			continue
		}
		if !held.Covers(s.records) || !h.island.AllAnswered(s.round, excused) {
			h.callRoll(now)
			return
		}
		s.records, s.excused = held, nil
		h.island.Send(s.node, s.encode(wire.KindSettled))
	}
}

// stillIdle names those that no holder has struck off since. A witness's answer to the roll counts only once the host has its counts.
func (h *Host) stillIdle(listed []Bystander) (ids []string) {
	for _, b := range listed {
		if h.island.Strikes(b.ID) <= b.Strikes {
			ids = append(ids, b.ID)
		}
	}
	return ids
}

func (h *Host) callRoll(now time.Duration) {
	if since := now - h.calledAt; since >= settleEvery || since >= hurried && h.Busy() {
		h.calledAt = now
		h.island.CallRoll()
	}
}
