package member

import (
	"cmp"
	"fmt"
	"math"
	"net/netip"
	"slices"
	"time"

	"atoll/internal/data/status"
	"atoll/internal/island/fresh"
	"atoll/internal/mesh/link"
	"atoll/internal/mesh/view"
	"atoll/internal/role/member/survey"
)

// Describe gathers what the node knows of its mesh, for an operator.
// It runs on the loop. wall is the time of day at now. The caller adds
// what only the process knows, and then the warnings.
func (n *Node) Describe(now time.Duration, wall time.Time) *status.Status {
	own := n.Status()
	at := func(t time.Duration) time.Time { return wall.Add(t - now).Truncate(time.Millisecond) }
	s := &status.Status{
		Time: at(now), Node: own.Node, Site: own.Site, Role: own.Role, Serving: n.Serving(now),
		Host: own.Host, Standby: own.Standby, Epoch: own.Epoch, Partial: own.Host != "" && n.elector.Following().Partial != nil,
		Route: append([]string{}, n.route.path...), Members: len(n.view.Members),
		Nodes: n.describeNodes(now, at), Links: n.describeLinks(now), Neighbours: n.describeNeighbours(), Merges: n.describeMerges(now),
		HostChanges: n.hostLog.describe(at), Totals: status.Totals{HostChanges: n.hostLog.count, HostReads: n.HostReads()},
	}
	s.Unmirrored, s.Unaccounted = !n.mirrored(), n.mesh.Unaccounted()
	s.UnsharedWrites = own.Unshared
	s.Merging, s.LastMerge = n.merging(), n.describeLastMerge(now, at)
	s.BehindS = n.secondsBehind(now)
	s.Level = n.describeLevel()
	s.HeldOff = n.mesh.HeldOff(now)
	s.Uncorrected = n.whyUncorrected()
	host, _ := n.surveyor.Report(now, own.Host)                                           // its store may be larger than this node's, and it decides
	if s.StoreRoom = n.room.gauge.Left(n.replica.Store().Footprint()); !n.room.outgrown { // or else it asks for no merge
		s.MergeWaits = n.room.mergeWaits
	}
	s.StoreFull, s.WriteTime = cmp.Or(host.StoreFull, n.room.refusal), n.describeWriteTime(now)
	s.Outgrown = n.room.outgrown && !n.whole() && n.keeping.policy.Willing() && !n.room.gauge.Relieved()
	s.DeadPaths, s.ThinPaths = n.view.BadPaths()
	s.Sites = status.SitesOf(s.Nodes)
	if r := n.refusal; r.cause != nil && now-r.at < refusalShown {
		s.Obstacles = []string{fmt.Sprintf("at %v, %v", r.by, r.cause)}
	}
	return s
}

// secondsBehind is Status.BehindS.
func (n *Node) secondsBehind(now time.Duration) int64 {
	held := n.barrier.Reach()
	if !n.barrier.LeftBehind(held) {
		return 0
	}
	if age, known := fresh.Since(now, n.barrier.DataAt(held, now)); known {
		return int64(age / time.Second)
	}
	return -1
}

// refusalShown outlasts the time between two tries of an address.
const refusalShown = 30 * time.Second

type linkRefusal struct {
	at    time.Duration
	by    netip.AddrPort
	cause error
}

// Survey asks each site for the link and merge figures that Describe gives. It
// calls done when all have answered, which may be never.
func (n *Node) Survey(now time.Duration, done func()) {
	n.role.Stir()
	n.surveyor.Start(now, n.surveyRoutes, done)
}

func (n *Node) describeNodes(now time.Duration, at func(time.Duration) time.Time) []status.Node {
	census := n.mesh.Census()
	nodes := make([]status.Node, len(census))
	for i, peer := range census {
		node := status.Node{ID: peer.ID, Site: peer.Site, RAMGiB: math.Round(float64(peer.RAM)/(1<<30)*100) / 100}
		if a := n.view.Member(peer.ID); a != nil {
			node.Reachable, node.Role, node.Standing = true, "cache", a.Standing.String()
			n.describeHealth(now, a, &node)
			node.ClockErrorS = a.ClockError
			if !a.Cache && a.Standing >= view.Owing {
				node.Role = "keeper"
			}
		} else if peer.LostAt != 0 {
			node.UnreachableSince = new(at(peer.LostAt))
		}
		nodes[i] = node
	}
	return nodes
}

func (n *Node) describeHealth(now time.Duration, a *view.Advert, node *status.Node) {
	report, _ := n.surveyor.Report(now, a.ID)
	// Elections must take a disk for failed after 1 s. An operator is told so only once it is unlikely to be just slow.
	node.DiskFailed = !a.DiskOK && a.Health&view.Hung == 0
	node.Slow, node.SyncMS = !node.DiskFailed && (a.Slow() || !a.DiskOK), status.Milliseconds(report.Sync)
	if host := n.elector.OpenHost(); host != "" {
		node.Behind = a.Lagging() || fresh.Behind(a) || report.Refuses
		node.HostRTTMS = status.Milliseconds(n.view.Tree(host).RoundTrip(a.ID))
	}
}

// mainEdges picks one edge for each pair of sites: the one that carries the writes, or else the best nodes'.
func (n *Node) mainEdges() (edges []view.Edge) {
	index := map[[2]string]int{}
	for _, e := range n.view.Crossings() {
		pair := [2]string{min(e.A.Site, e.B.Site), max(e.A.Site, e.B.Site)}
		if i, ok := index[pair]; !ok {
			index[pair], edges = len(edges), append(edges, e)
		} else if n.inTree(e.A.ID, e.B.ID) {
			edges[i] = e
		}
	}
	return edges
}

func (n *Node) inTree(a, b string) bool {
	tree := n.view.Tree(n.elector.Elected())
	return tree.Parent(a) == b || tree.Parent(b) == a
}

func (n *Node) describeLinks(now time.Duration) []status.Link {
	links := []status.Link{}
	for _, e := range n.mainEdges() {
		links = append(links, n.describeLink(e.A, e.B, n.measuredLink(now, e.A.ID, e.B.ID)))
	}
	return links
}

func (n *Node) describeNeighbours() []status.Link {
	links := []status.Link{}
	for _, l := range n.measureLinks() {
		links = append(links, n.describeLink(n.view.Self, n.view.Member(l.Peer), l))
	}
	return links
}

func (n *Node) describeLink(from, to *view.Advert, measured survey.Link) status.Link {
	l := status.Link{From: from.ID, To: to.ID, FromSite: from.Site, ToSite: to.Site, InUse: n.inTree(from.ID, to.ID),
		RTTMS: status.Milliseconds(measured.RTT), QueueMS: status.Milliseconds(measured.Queue), Thin: measured.Thin, Crammed: measured.Crammed, Path: measured.Path}
	if measured.Path != "" {
		l.Loss = new(math.Round(measured.Loss*1e4) / 1e4)
	}
	return l
}

// measureLinks lists this node's links to members.
func (n *Node) measureLinks() (links []survey.Link) {
	for _, peer := range n.mesh.Neighbours() {
		if info, ok := n.links.Peer(peer); ok && n.view.Member(peer) != nil {
			unsent := max(n.links.Progress(n.steppedAt, peer, link.Write).Waited, n.links.Progress(n.steppedAt, peer, link.Feed).Waited)
			links = append(links, survey.Link{Peer: peer, Path: info.Addr.String(), RTT: info.RTT, Loss: info.Loss,
				MinRTT: info.MinRTT, Queue: max(0, info.RTT-info.MinRTT) + unsent, Thin: info.Thin, Crammed: info.Crammed})
		}
	}
	return links
}

func (n *Node) describeMerges(now time.Duration) []status.Merge {
	merges := []status.Merge{}
	for _, a := range n.view.Members {
		if report, _ := n.surveyor.Report(now, a.ID); report.Merge.Running {
			p := report.Merge
			merges = append(merges, status.Merge{Node: a.ID, Site: a.Site, Records: p.Records, Chunks: p.Chunks, ChunksDone: p.ChunksDone})
		}
	}
	return merges
}

// ownReport is this node's answer to a survey.
func (n *Node) ownReport() survey.Report {
	unused := func(l survey.Link) bool {
		return n.view.Member(l.Peer).Site == n.cfg.Site && l.Peer != n.route.parent && l.Peer != n.sentTo.Node && l.Peer != n.elector.Following().Standby
	}
	lag, _ := n.lease.Age(n.steppedAt)
	return survey.Report{Links: slices.DeleteFunc(n.measureLinks(), unused), Merge: n.merger.Progress(), Lag: lag,
		Sync: n.syncTime(), Loop: n.health.LoopGap(), Refuses: !n.Serving(n.steppedAt), StoreFull: n.room.refusal}
}

// surveyRoutes leads to the ends of each main edge, the nodes that this one's writes pass, each site's best keeper or else its best node,
// and the keepers that are in trouble.
func (n *Node) surveyRoutes() (routes [][]string) {
	wanted, best := map[string]bool{}, map[string]*view.Advert{}
	for _, e := range n.mainEdges() {
		wanted[e.A.ID], wanted[e.B.ID] = true, true
	}
	path, _ := n.writePath()
	for _, a := range n.view.Members {
		if b := best[a.Site]; b == nil || b.Cache && !a.Cache {
			best[a.Site] = a
		}
	}
	tree := n.view.Tree(n.cfg.ID)
	for _, a := range n.view.Members {
		wanted[a.ID] = wanted[a.ID] || best[a.Site] == a || slices.Contains(path, a.ID) || slices.Contains(n.mergeLog.waiting, a.ID) ||
			!a.Cache && (a.Standing != view.Ready || a.Health != 0)
		var route []string
		for hop := a.ID; wanted[a.ID] && hop != ""; hop = tree.Parent(hop) {
			route = append(route, hop)
		}
		if len(route) > 1 {
			slices.Reverse(route)
			routes = append(routes, route)
		}
	}
	return routes
}
