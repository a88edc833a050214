package status

import (
	"cmp"
	"fmt"
	"slices"
	"time"
)

// A Delay is one part of the time that a write through this node takes.
type Delay struct {
	Kind string  `json:"kind"`
	Node string  `json:"node"` // for a link, the end at which the write enters it
	What string  `json:"what"` // in words
	MS   float64 `json:"ms"`
}

// The kinds of Delay.
const (
	Waiting   = "waiting"    // what the apps' writes took beyond the other parts
	Distance  = "link"       // a link's least round trip
	LinkQueue = "link_queue" // the rest of its round trip, and the wait to be sent
	Processor = "processor"  // the gaps in a node's loop
	Sync      = "sync"
	OtherSite = "other_site" // at the host's site, the wait until another has the write
)

// DelayKinds lists them.
var DelayKinds = []string{Waiting, Distance, LinkQueue, Processor, Sync, OtherSite}

const (
	// slowWriteMS is well over a write across a few radios, and under one across a satellite.
	slowWriteMS = 300
	// A write waits for three syncs.
	slowSyncMS = slowWriteMS / 3
)

// Milliseconds is d as a status gives it.
func Milliseconds(d time.Duration) float64 { return float64(d.Microseconds()) / 1000 }

// WriteMS adds up the parts of a write's time.
func (s *Status) WriteMS() (sum float64) {
	for _, d := range s.WriteTime {
		sum += d.MS
	}
	return sum
}

// WritesAreSlow reports whether that is worth a warning.
func (s *Status) WritesAreSlow() bool { return s.WriteMS() > slowWriteMS }

// AddWaiting takes the mean wait of the apps' latest writes. What the other parts do not explain was spent in queues.
func (s *Status) AddWaiting(mean time.Duration) {
	if rest := mean - time.Duration(s.WriteMS()*float64(time.Millisecond)); rest > 0 && len(s.WriteTime) > 0 {
		s.WriteTime = slices.Insert(s.WriteTime, 0, Delay{Waiting, s.Node, "waiting behind other writes", Milliseconds(rest)})
	}
}

// WorstDelay is the largest part of a write's time, or the zero Delay.
func (s *Status) WorstDelay() Delay {
	if len(s.WriteTime) == 0 {
		return Delay{}
	}
	return slices.MaxFunc(s.WriteTime, func(a, b Delay) int { return cmp.Compare(a.MS, b.MS) })
}

// WriteSummary gives a write's time and its largest part.
func (s *Status) WriteSummary() string { return s.summaryWith(s.WorstDelay()) }

func (s *Status) summaryWith(worst Delay) string {
	return fmt.Sprintf("about %.0f ms, of which %.0f ms is %s", s.WriteMS(), worst.MS, worst.What)
}

// slowBy is the message of a rule for writes that are slow mostly for one kind of delay.
func slowBy(kind string) func(*Status) string {
	return func(s *Status) string {
		// No operator can shorten the way to another site.
		rest := &Status{WriteTime: slices.DeleteFunc(slices.Clone(s.WriteTime), func(d Delay) bool { return d.Kind == OtherSite })}
		worst := rest.WorstDelay()
		return when(rest.WritesAreSlow() && worst.Kind == kind, "A write through this node takes "+s.summaryWith(worst)+".")
	}
}

// farHost also speaks on the host's side of a long link, if no more nodes are there than beyond it.
func farHost(s *Status) string {
	far := slices.DeleteFunc(slices.Clone(s.Nodes), func(n Node) bool { return n.HostRTTMS <= slowWriteMS })
	return cmp.Or(slowBy(Distance)(s), when(len(far) > 0 && 2*len(far) >= s.Members,
		fmt.Sprintf("The host %s is over %d ms from %d of the %d nodes.", s.Host, slowWriteMS, len(far), s.Members)))
}

func slowNodes(s *Status) string {
	return naming("Slow disk or processor: ", s.Nodes, func(n Node) string {
		if n.SyncMS > slowSyncMS && !n.DiskFailed {
			return fmt.Sprintf("%s (a sync takes %.0f ms)", n.ID, n.SyncMS)
		}
		return when(n.Slow, n.ID)
	})
}

// full reports whether a link has more to send than it can carry. It then loses packets too.
func (l Link) full() bool { return l.Thin || l.Crammed || l.QueueMS > slowSyncMS }

func fullLinks(s *Status) string {
	return cmp.Or(slowBy(LinkQueue)(s), naming("Full, so that writes queue: ", s.Links, func(l Link) string {
		lags := slices.ContainsFunc(s.Sites, func(site Site) bool { return site.Behind > 0 && (site.Name == l.FromSite || site.Name == l.ToSite) })
		return when(l.InUse && l.QueueMS > slowWriteMS || (l.lossy() || l.InUse && lags) && l.full(), fmt.Sprintf("%s to %s (%.0f ms)", l.FromSite, l.ToSite, l.QueueMS))
	}))
}

func (l Link) lossy() bool { return l.InUse && l.Loss != nil && *l.Loss > lossyAbove }
