package cache

import (
	"fmt"
	"time"

	"atoll/internal/mesh/view"
)

// Role says when a node keeps a whole copy.
type Role uint8

const (
	// RoleAuto keeps one if the node is among the best of its site.
	RoleAuto Role = iota
	// RoleKeeper always keeps one.
	RoleKeeper
	// RoleCache keeps one only when its island cannot do without.
	RoleCache
)

// ParseRole reads auto, keeper or cache.
func ParseRole(text string) (Role, error) {
	role, ok := map[string]Role{"auto": RoleAuto, "keeper": RoleKeeper, "cache": RoleCache}[text]
	if !ok {
		return 0, fmt.Errorf("the role is %q, and must be auto, keeper or cache", text)
	}
	return role, nil
}

const (
	keepersPerSite = 3
	smallSite      = 4 // all of a site this small keep

	// joinDelay lets a view that is still growing settle.
	joinDelay = 300 * time.Millisecond
	// While a site has two keepers, the place of a third is held for this long:
	// a restart is quicker than a new copy. So is that of each node which may be starting with this one.
	replaceDelay = 20 * time.Second
	// fetchDelay keeps a node that was only needed for a moment from fetching the store.
	fetchDelay = 700 * time.Millisecond
	// relayDelay is how long a node with no copy only passes the feed on. New links soon take most such detours away.
	relayDelay = 5 * time.Second
	// A copy that is no longer wanted stays for leaveDelay, and a second more for
	// each keysPerSecond of it: the larger it is, the dearer to get again.
	leaveDelay    = 2 * time.Second
	keysPerSecond = 30_000
)

// A Policy decides when a node keeps a copy.
type Policy struct {
	Role Role
	// Outgrown says that the store is too large for the node, whatever its role.
	Outgrown bool
	// StartedAt is when the node's process did.
	StartedAt time.Duration

	chosen     bool          // by rank, in the last view
	others     int           // keepers of the site in that view
	awaited    bool          // a better node of the site is still fetching its copy, catching up, or stopping
	awaitedAt  time.Duration // when that was last so
	chosenAt   time.Duration
	passedOver bool // it has been a cache in a settled view, so it would be a replacement
	early      bool // it is chosen only for want of nodes that may still be opening their folders

	relays     bool
	relaysFrom time.Duration

	wanted    bool
	changedAt time.Duration
}

// SetView ranks the node within its site.
func (p *Policy) SetView(now time.Duration, v *view.View) {
	place, size, failed, keepers := 0, 0, 0, 0
	if p.awaited {
		p.awaited, p.awaitedAt = false, now
	}
	for m := range v.Mates() {
		switch {
		case m.ID == v.Self.ID:
			place = size - failed
		case m.Pinned || !m.DiskOK || m.Room.Outgrown: // it is as good as lost
			failed++
		case !m.Cache && m.Standing >= view.Owing:
			keepers++
		}
		p.awaited = p.awaited || (m.Stopping() || !m.Cache && m.DiskOK && m.Standing < view.Lapsed) && view.Outranks(m, v.Self)
		size++
	}
	// A node alone learns nothing about its place.
	if len(v.Members) == 1 {
		return
	}
	chosen := p.Role == RoleAuto && (place < keepersPerSite || size <= smallSite)
	p.early = place+v.UnmetAbove >= keepersPerSite && size+v.Unmet > smallSite
	if chosen != p.chosen || p.chosenAt == 0 {
		p.passedOver = chosen && p.chosenAt != 0 && now-p.chosenAt > leaveDelay
		p.chosen, p.chosenAt = chosen, now
	}
	p.others = keepers
}

// Step decides whether the node should keep. needed says that it has a duty, or
// carries the feed for others; whole, that it has a whole copy already.
// One that is not calm, having just missed a turn, is slow to replace a keeper. A load that it shares
// with the keepers may be all that is wrong with them, and a new copy would add to that.
func (p *Policy) Step(now time.Duration, needed, whole, calm bool) {
	delay := joinDelay
	if p.passedOver && (p.others >= keepersPerSite-1 || !calm) {
		delay = replaceDelay
	}
	due := (p.wanted || now-p.chosenAt >= delay) && (!p.early || now-p.StartedAt >= replaceDelay)
	wanted := p.Role == RoleKeeper || p.chosen && (whole || due) || whole && p.chosenAt == 0
	wanted = needed || wanted && !p.Outgrown
	if wanted != p.wanted || p.changedAt == 0 {
		p.wanted, p.changedAt = wanted, now
	}
}

// Relays notes whether others get the feed through the node, and reports that this is so, but too new to be worth a copy.
func (p *Policy) Relays(now time.Duration, relays bool) (briefly bool) {
	if relays != p.relays {
		p.relays, p.relaysFrom = relays, now
	}
	return relays && now-p.relaysFrom < relayDelay
}

// Willing reports whether the node's role or rank would have it keep a copy, if it had the room.
func (p *Policy) Willing() bool { return p.Role == RoleKeeper || p.chosen || p.chosenAt == 0 }

// Wanted reports whether the node should keep a copy.
func (p *Policy) Wanted() bool { return p.wanted }

// Due reports whether the node is waiting to become a keeper.
func (p *Policy) Due() bool { return p.chosen && !p.wanted && !p.Outgrown }

// Fetching reports whether a node without a whole copy should get one.
func (p *Policy) Fetching(now time.Duration) bool {
	return p.wanted && (p.Role == RoleKeeper || now-p.changedAt >= fetchDelay)
}

// Leaving reports whether a copy of so many keys should now be given up.
func (p *Policy) Leaving(now time.Duration, keys int) bool {
	// A better node that restarts is a cache for a moment, before it goes on with its fetch.
	relieved := !p.awaited && now-p.awaitedAt >= leaveDelay
	return !p.wanted && relieved && now-p.changedAt >= leaveDelay+time.Duration(keys)*time.Second/keysPerSecond
}
