package fresh

import "atoll/internal/data/frontier"

// Merging reports whether members may have records that a read here may miss: exempt ones
// that no real split keeps away, or those of an epoch that no opening has yet named.
func (b *Barrier) Merging() bool { return b.doubts.unlisted || !b.waived.Covers(b.exempt) }

// Meeting reports whether another island is in reach that no opening has named. The feed may bring the start of its log even so.
func (b *Barrier) Meeting() bool { return b.doubts.unlisted || b.doubts.meeting }

// CaughtUp reports whether held has all that is due or exempt, but for what a real split keeps away.
func (b *Barrier) CaughtUp(held frontier.Frontier) bool {
	return held.Covers(b.exempt.Union(b.due).Minus(b.waived))
}

// Backlog is what a copy lacks, and can get, of the records of earlier epochs.
func (b *Barrier) Backlog(held frontier.Frontier) frontier.Frontier { return b.backlog.Minus(held) }

// Unmerged is Backlog, with the due and exempt records that only a short break has taken out of reach.
func (b *Barrier) Unmerged(held frontier.Frontier) frontier.Frontier {
	records := b.backlog
	for _, m := range b.missing {
		if !b.waived.Covers(m.records) {
			records = records.Union(m.records.Intersect(b.exempt.Union(b.due)))
		}
	}
	return records.Minus(held)
}

// OutOfIsland is the part of records that no member has, nor had until a break that is not yet a real split.
// A member that has yet to account for what it holds may have any.
func (b *Barrier) OutOfIsland(records frontier.Frontier) frontier.Frontier {
	if records = records.Minus(b.reach); len(records) == 0 || b.doubts.unlisted {
		return nil
	}
	return records.Minus(b.named.Minus(b.waived))
}

// Missed is what a copy lacks of the followed epoch's records from before this node followed its feed.
func (b *Barrier) Missed(held frontier.Frontier) frontier.Frontier {
	return b.firstHolds.Union(gapsIn(held)).Intersect(b.opening.Own()).Intersect(b.reach).Minus(held)
}
