package fresh

import (
	"slices"
	"time"

	"atoll/internal/data/frontier"
)

// A file brings records from across a real split through a node that never left. Nothing else would excuse
// those, so every read would wait for all of them. That node's Account therefore names them beforehand.

// Carry takes the records that this node is bringing in from files, and reports whether Hold must follow.
func (b *Barrier) Carry(records frontier.Frontier) bool {
	b.carrying = records
	return !slices.Equal(records, b.accounts.own.Carried)
}

// Carrying reports whether any member is taking in a file.
func (b *Barrier) Carrying() bool { return len(b.carried)+len(b.carrying) > 0 }

func (b *Barrier) reviewCarried() {
	b.carried = b.carrying
	for _, p := range b.accounts.others {
		b.carried = b.carried.Union(p.Carried)
	}
}

// expectCarried takes such records for those of a merge that a split has cut short: exempt, and waived until
// a member has them. A node that has just started takes no such word, since its last run may have shown them.
// Nor does one that has just woken, whose own side may have saved them meanwhile.
func (b *Barrier) expectCarried(now time.Duration, records frontier.Frontier) {
	if len(records) == 0 || !b.vouched || b.doubts.blindFrom != never {
		return
	}
	if news := records.Minus(b.named).Minus(b.opening.Own()); len(news) > 0 {
		b.exempt, b.named = b.exempt.Union(news), b.named.Union(news)
		b.missing = append(b.missing, dated{now - splitAfter, news})
	}
}
