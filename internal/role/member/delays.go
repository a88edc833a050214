package member

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"atoll/internal/data/status"
	"atoll/internal/island/health"
	"atoll/internal/role/member/survey"
)

// No write is timed on its way. A status adds up what the nodes on that way measure in any case, and a survey brings.

// writePath lists the nodes that a write passes, from this one to the host and then its standby, and names the keeper that answers it.
func (n *Node) writePath() (path []string, keeper string) {
	if !n.elector.Open() {
		return nil, ""
	}
	if keeper = n.cfg.ID; n.front.Remote() && n.view.Member(n.sentTo.Node) != nil {
		path, keeper = []string{n.cfg.ID}, n.sentTo.Node
	}
	tree := n.view.Tree(n.elector.Elected())
	for hop := keeper; hop != ""; hop = tree.Parent(hop) {
		path = append(path, hop)
	}
	return slices.Compact(append(path, n.elector.Following().Standby)), keeper
}

func (n *Node) describeWriteTime(now time.Duration) []status.Delay {
	delays := []status.Delay{}
	add := func(kind, node, what string, d time.Duration) {
		if d > 0 {
			delays = append(delays, status.Delay{Kind: kind, Node: node, What: what, MS: status.Milliseconds(d)})
		}
	}
	path, keeper := n.writePath()
	syncs := map[string]string{keeper: "the keeper "}
	syncs[n.elector.Elected()], syncs[n.elector.Following().Standby] = "the host ", "the standby "
	for i, id := range path {
		if i > 0 {
			l, name := n.measuredLink(now, path[i-1], id), fmt.Sprintf("the link from %s to %s", path[i-1], id)
			add(status.Distance, path[i-1], name, l.MinRTT)
			add(status.LinkQueue, path[i-1], "the queue on "+name, l.Queue)
		}
		report, _ := n.surveyor.Report(now, id)
		if !slices.Contains(path[:i], id) { // a standby that is the keeper too comes twice, and syncs twice
			add(status.Processor, id, "the processor of "+syncs[id]+id, report.Loop)
		}
		if role, ok := syncs[id]; ok {
			add(status.Sync, id, "the disk of "+role+id, report.Sync)
		}
	}
	if outposts := n.offsite.awaited; len(path) > 0 && len(outposts) > 0 {
		wait := n.view.Tree(n.elector.Elected()).RoundTrip(outposts[0])
		far, _ := n.surveyor.Report(now, outposts[0])
		add(status.Sync, outposts[0], "the disk of "+outposts[0]+", at another site", far.Sync)
		if report, _ := n.surveyor.Report(now, keeper); keeper != n.elector.Elected() { // it syncs meanwhile
			wait -= report.Sync
		}
		add(status.OtherSite, n.elector.Elected(), "the way to another site, at "+outposts[0], wait)
	}
	return delays
}

// syncTime is how long the node's syncs take, or the one under way if that is late.
func (n *Node) syncTime() time.Duration {
	if stall := n.replica.Stall(); stall > health.Late {
		return max(stall, n.replica.SyncTime())
	}
	return n.replica.SyncTime()
}

// measuredLink is one end's measure of a link, with the longer of both ends' queues. Until they report, it has only what adverts say.
func (n *Node) measuredLink(now time.Duration, from, to string) survey.Link {
	end := func(from, to string) (l survey.Link) {
		report, _ := n.surveyor.Report(now, from)
		if i := slices.IndexFunc(report.Links, func(l survey.Link) bool { return l.Peer == to }); i >= 0 {
			l = report.Links[i]
		}
		return l
	}
	l, back := end(from, to), end(to, from)
	if a := n.view.Member(from); a != nil && l.Path == "" {
		for _, told := range a.Links {
			if told.Peer == to {
				l.RTT, l.MinRTT = cmp.Or(back.RTT, told.Cost), cmp.Or(back.MinRTT, told.Cost)
			}
		}
	}
	l.Queue, l.Thin = max(l.Queue, back.Queue), l.Thin || back.Thin
	return l
}
