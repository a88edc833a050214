package member

import (
	"time"

	"atoll/internal/island/fresh"
	"atoll/internal/mesh/view"
	"atoll/internal/role/cache"
	"atoll/internal/storage/replica"
)

// Each site has one hot keeper, which its caches use. Its other keepers are spares, unless they have a duty. Only their own apps
// wait for those, so they may take their time over the feed and over a merge. See journal/decisions/trains.md.

// askedLately is how long a keeper counts as serving other nodes after the last of their commands.
const askedLately = time.Second

// A hotKeeper is the choice that a cache of the site would make in one view.
type hotKeeper struct {
	view    *view.View
	standby string
	keeper  *view.Advert // nil if the site has none
	// ahead says that it has ended a merge which this node has not, and aheadAt since when.
	ahead   bool
	aheadAt time.Duration
	// through is the keeper that serves this node's apps until its own merge ends, or "".
	through string
}

// hotKeeper may be this node.
func (n *Node) hotKeeper() *view.Advert {
	h := &n.siteKeeper
	if standby := n.elector.Following().Standby; h.view != n.view || h.standby != standby {
		mates := []string{n.cfg.ID}
		for _, m := range n.view.Whole {
			if m.Site == n.cfg.Site && m.ID != n.cfg.ID {
				mates = append(mates, m.ID)
			}
		}
		h.view, h.standby = n.view, standby
		h.keeper = cache.ChooseKeeper(n.view, mates, n.elector.Elected(), standby, "", nil)
		was := h.ahead
		h.ahead = h.keeper != nil && cache.Merging(n.view.Self) && !cache.Merging(h.keeper) && fresh.Followed(h.keeper) == fresh.Followed(n.view.Self)
		if h.ahead && !was {
			h.aheadAt = n.steppedAt
		}
	}
	return h.keeper
}

// hot reports whether other nodes depend on this node's copy, or would if they had commands.
func (n *Node) hot(now time.Duration) bool {
	keeper := n.hotKeeper()
	return n.hasDuty() || now-n.askedAt < askedLately || keeper != nil && keeper.ID == n.cfg.ID
}

// aheadFor outlasts the time by which two keepers' adverts of one merge may differ.
const aheadFor = 500 * time.Millisecond

// stepSpare lets a spare's apps use the hot keeper once that has ended a merge, since under load the spare joins its parcel much later.
// Without load it soon has its own, and a split would part it from what that keeper had shown.
// They stay there through a further merge: the spare's copy lacks what they have been shown.
func (n *Node) stepSpare(now time.Duration) {
	h := &n.siteKeeper
	if !n.whole() {
		h.through = ""
		return
	}
	if keeper := n.hotKeeper(); h.through == "" && h.ahead && now-h.aheadAt >= aheadFor && n.feed.Busy() && !n.hot(now) {
		h.through = keeper.ID
	}
	if h.through == "" {
		return
	}
	keeper := n.view.Member(h.through)
	_, linked := n.links.Peer(h.through)
	if !linked || keeper == nil || keeper.Cache || !cache.Fit(keeper) || !cache.Merging(n.view.Self) || n.hasDuty() {
		h.through = ""
	}
}

// UsesHotKeeper reports that this spare's apps are served through its site's hot keeper. Only the loop may call it.
func (n *Node) UsesHotKeeper() bool { return n.siteKeeper.through != "" && n.upstream().Node == "" }

// A keeper on a busy feed spaces its syncs by a share of a write's way, so a client that waits for each answer is never held up.
const (
	hotSyncGap, spareSyncGap = 6 * time.Millisecond, 25 * time.Millisecond
	spareLazyWait            = 50 * time.Millisecond
)

func (n *Node) spaceSyncs(now time.Duration) {
	var s replica.Spacing
	switch {
	case !n.feed.Busy() || n.hasDuty() || !n.elector.Open():
	case n.hot(now) || n.offsite.outpost:
		s.Urgent = min(n.WriteTrip()/4, hotSyncGap)
	default:
		s = replica.Spacing{Urgent: min(n.WriteTrip()/2, spareSyncGap), Lazy: spareLazyWait}
	}
	n.replica.SpaceSyncs(now, s)
}

// trainPackets of the feed are as one event to a spare, since it gains nothing by taking them one by one.
const trainPackets = 16

// Beat gives the loop what it needs to choose its beat: the events that a pass's packets amount to,
// and whether other nodes wait for this keeper's passes. Only the loop may call it.
func (n *Node) Beat(now time.Duration, packets int) (events int, awaited bool) {
	switch {
	case n.Store() == nil:
		return packets, false
	case n.duty != nil || now-n.askedAt < askedLately || n.offsite.outpost || n.feed.HasChildren():
		return packets, true
	}
	return (packets + trainPackets - 1) / trainPackets, false
}
