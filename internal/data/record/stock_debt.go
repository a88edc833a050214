package record

import (
	"strconv"

	"atoll/internal/data/frontier"
)

// A doubled put is undone only with units that its stock has, so no total goes below zero. The rest is a debt.
// Beside the correction's line there is then another, which has both added and taken all that the correction is to take.
// Such a line changes no total, on a node of any release.

func debtOrigin(correction frontier.Origin) frontier.Origin {
	return correction ^ 0x3b9a_c9f1_d3eb_7a65
}

// debts lists the corrections of s that are not complete.
func (s Share) debts() (due []Correction) {
	for _, l := range s.lines {
		if l.added != l.taken {
			continue
		}
		if i, found := s.find(debtOrigin(l.origin)); found && s.lines[i].taken < l.taken {
			due = append(due, Correction{s, s.lines[i].taken - l.taken, s.lines[i].origin})
		}
	}
	return due
}

// Balance is Left, less the share's debts.
func (s Share) Balance() int64 {
	units := s.Left()
	for _, c := range s.debts() {
		units += c.Units
	}
	return units
}

// Balance is that of all shares.
func (g Ledger) Balance() (units int64) {
	for _, s := range g {
		units += s.Balance()
	}
	return units
}

// Debts lists what is still to be taken back.
func (g Ledger) Debts() (due []Correction) {
	for _, s := range g {
		due = append(due, s.debts()...)
	}
	return due
}

// owe notes what is left of an Uncount once its corrections are made, and gives the tallies that say so.
func (g *Ledger) owe(backs []takeBack) (noted []tally) {
	for _, b := range backs {
		share := g.share(b.share)
		if share == nil || b.sum.low >= 0 || g.line(share.Holder, b.origin).taken >= -b.sum.low {
			continue
		}
		if l := g.line(share.Holder, debtOrigin(b.origin)); l.taken < -b.sum.low {
			l.added, l.taken = -b.sum.low, -b.sum.low
			noted = append(noted, tally{origin: l.origin, count: b.count})
		}
	}
	return noted
}

// awaitsUnits reports whether s has noted b as a debt, and has nothing to pay it with.
func (s *Sibling) awaitsUnits(b *takeBack) bool {
	return s.base.isStock() && s.tally(debtOrigin(b.origin), 0).count >= b.count && s.total().low <= 0
}

// Overdraft is the conflict that tells of it, if the write w has taken the balance of s further below zero.
func (s State) Overdraft(next State, w Write) []Sibling {
	balance := next.Ledger().Balance()
	if balance >= min(s.Ledger().Balance(), 0) {
		return nil
	}
	return []Sibling{Holding(w, strconv.AppendInt(nil, balance, 10)).losing(w.rank(), outranked)}
}
