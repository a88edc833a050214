package pubsub

import (
	"maps"
	"math"
	"slices"
	"time"
)

// A message can wait for a link through a whole split. So a node delivers only those that were stamped
// by a member of its island, and since it last came to share an island with that member. Each answer says when that was.
type meetings struct {
	met    map[uint64]uint64 // the count of the first answer since then, by its host's boot
	meetAt time.Duration     // when to ask for one

	// The root of the tree has the same for each member, by the member's boot. It is nil elsewhere.
	hasMet         map[uint64]uint64
	membersChanged bool

	unmet      []unmetMessage
	unmetBytes int
	unmetOf    map[uint64]int // how many, by their publishers' boots
}

// An unmetMessage has come before this node has met its host, or behind such a one of its publisher.
type unmetMessage struct {
	message
	patterns []string
	until    time.Duration
}

// meetingWait is ample for a node to learn of a new host and ask it. A host that it has not met by then has been replaced.
const meetingWait = 2 * time.Second

// Keep forgets the nodes that have left the island. Call it whenever the members change.
func (b *Broker) Keep() {
	if len(b.met)+len(b.hasMet) == 0 {
		return
	}
	members := slices.Sorted(b.Members)
	hasLeft := func(boot, _ uint64) bool {
		_, stays := slices.BinarySearch(members, boot)
		return !stays
	}
	maps.DeleteFunc(b.met, hasLeft)
	maps.DeleteFunc(b.hasMet, hasLeft)
	b.membersChanged = true
}

// meetMembers comes before any answer of a Step.
func (b *Broker) meetMembers() {
	if b.route.Parent != "" {
		b.hasMet = nil
		return
	} else if b.hasMet == nil {
		b.hasMet = map[uint64]uint64{}
	} else if !b.membersChanged {
		return
	}
	for boot := range b.Members {
		b.firstSharedWith(boot)
	}
	b.membersChanged = false
}

// firstSharedWith is the count of this host's first answer since a node joined its island. That may be its next.
func (b *Broker) firstSharedWith(boot uint64) uint64 {
	if b.hasMet[boot] == 0 {
		b.hasMet[boot] = b.answered + 1
	}
	return b.hasMet[boot]
}

// meetHost asks the elected node for an answer, if subscribers here need one. It returns when it may ask again.
func (b *Broker) meetHost(now time.Duration) (next time.Duration) {
	if _, met := b.met[b.route.Host]; met || b.own.weight == 0 || b.route.Host == 0 {
		return math.MaxInt64
	}
	if now >= b.meetAt {
		b.meetAt = now + b.patience()
		b.passUp(now, question{trip: trip{boot: b.Boot}, verb: meet}, nil, nil)
	}
	return b.meetAt
}

// noteAnswer takes one to this node.
func (b *Broker) noteAnswer(now time.Duration, a *Answer) {
	if _, met := b.met[a.Stamp.host]; met || a.Stamp.host != b.route.Host || a.Stamp.count == 0 {
		return
	}
	if b.met == nil {
		b.met = map[uint64]uint64{}
	}
	b.met[a.Stamp.host] = a.firstShared
	b.reviewUnmet(now)
}

// deliver gives a message to this node's own subscribers, if it was published in their island. It keeps one until it can tell.
func (b *Broker) deliver(now time.Duration, m message, patterns []string) {
	if b.receivers(&b.own, m.to, patterns) > 0 {
		b.deliverOrKeep(now, unmetMessage{m, patterns, now + meetingWait})
	}
}

func (b *Broker) deliverOrKeep(now time.Duration, m unmetMessage) {
	first, met := b.met[m.stamp.host]
	switch {
	case !met && now >= m.until, met && m.stamp.count < first:
	case met && b.unmetOf[m.boot] == 0:
		b.budget.left -= receiverSteps * b.receivers(&b.own, m.to, m.patterns)
		b.Deliver(m.to, m.patterns, m.payload, m.stamp.in(b.route.Epoch))
	case b.unmetBytes+m.size() <= maxWaitingBytes: // or else it is lost as on a full link
		if b.unmetOf == nil {
			b.unmetOf = map[uint64]int{}
		}
		b.unmet, b.unmetBytes = append(b.unmet, m), b.unmetBytes+m.size()
		b.unmetOf[m.boot]++
	}
}

func (m *unmetMessage) size() int { return 256 + len(m.to.Name) + len(m.payload) }

// reviewUnmet follows a meeting, or the end of the first one's wait.
func (b *Broker) reviewUnmet(now time.Duration) {
	unmet := b.unmet
	b.unmet, b.unmetBytes, b.unmetOf = nil, 0, nil
	for _, m := range unmet {
		b.deliverOrKeep(now, m)
	}
}

// stepUnmet returns when it must next be called. It looks at them all, so it lets several waits end together.
func (b *Broker) stepUnmet(now time.Duration) (next time.Duration) {
	if len(b.unmet) > 0 && now >= b.unmet[0].until+askAgain {
		b.reviewUnmet(now)
	}
	if len(b.unmet) == 0 {
		return math.MaxInt64
	}
	return b.unmet[0].until + askAgain
}
