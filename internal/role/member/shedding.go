package member

import (
	"time"

	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
)

const (
	// Losers are left to their keys' next writes until they take an eighth of the store, or far less of one that is nearly full.
	loserShare, tightLoserShare = 8, 128
	leastLoserBytes             = 64 << 10
	// A pass waits this long after the last keeper's merge. By then, one that must correct a wrong clock has said so.
	shedAfter = 5 * time.Second
)

// shedding is a host's pass over the losers of keys that nobody has written since their merge.
type shedding struct {
	asked, on bool
	row       int
	busyAt    time.Duration // when a merge last went on
}

// reviewLosers begins a pass if that is worth its records. It is called about once a second.
func (n *Node) reviewLosers(now time.Duration) {
	s, own := &n.ageing.shedding, n.replica.Store()
	if !n.tidies() || n.room.gauge.OnlyDeletes() || !n.hasMerged() || n.awaitsLosers() {
		s.busyAt = now
	}
	if !own.HasForked() || now-max(s.busyAt, n.expiry.mergedAt, n.followedAt) < shedAfter {
		s.on = false
		return
	}
	least := own.Stats().Bytes / loserShare
	if n.Tight() {
		least = own.Stats().Bytes / tightLoserShare
	}
	if least = max(least, leastLoserBytes); n.cfg.FreesEagerly {
		least = 1
	}
	seed, always := uint64(now/time.Second), func([]frontier.Dot, frontier.Dot) bool { return true }
	if s.on || own.SpareBytes(seed, always) < least {
		s.asked = false
		return
	}
	// This estimate asks for the roll call that most losers need, so only the next can begin a pass.
	s.on, s.asked = own.SpareBytes(seed, n.gone) >= least && s.asked, true
}

// nextShed gives the ops of that pass, whose records have about so many bytes.
func (n *Node) nextShed(most int) (ops []record.Op, size int) {
	s := &n.ageing.shedding
	ops, size, s.row = n.replica.Store().NextSpare(s.row, most, n.gone)
	s.on = s.row > 0
	return ops, size
}
