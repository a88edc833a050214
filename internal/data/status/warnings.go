package status

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"
)

// Warning is something that an operator should know. Scripts may rely on Code.
type Warning struct {
	Code     string `json:"code"`
	Severity string `json:"severity"`
	Message  string `json:"message"`
	Advice   string `json:"advice"`
}

// The severities.
const (
	Critical = "critical" // this node refuses commands
	Degraded = "warning"  // it serves, but part of the mesh is in trouble
	Notice   = "info"     // it will pass by itself, or may be as intended
)

const (
	lossyAbove   = 0.10
	failingAbove = 0.05
	mostNamed    = 6
)

// A rule finds one kind of trouble. Its message is "" if there is none.
type rule struct {
	code, severity, advice string
	message                func(*Status) string
}

// rules are in the order in which an operator should read them. A node that is
// alone blames no other: the fault is most likely its own.
var rules = []rule{
	{"alone", Critical, "Check this machine's network, and that another node is running with the same secret. Two nodes are enough to serve.",
		func(s *Status) string {
			return when(s.alone(), "This node is alone, so it refuses reads and writes.")
		}},
	{"unshared_writes", Degraded, "Bring it within reach of another node, or carry its writes out in a file. Until then, keep its folder.",
		func(s *Status) string {
			return when(s.UnsharedWrites > 0 || s.Members == 1 && s.Host != "", fmt.Sprintf("This node has been working alone. Saved writes that only it has: %d.", s.UnsharedWrites))
		}},
	{"no_host", Critical, "An election takes up to 5 s. If this lasts, look for failed disks, or for an island whose nodes have all never joined the mesh. If every node's disk was emptied, run atoll recover on one of them.",
		func(s *Status) string {
			return when(s.Members > 1 && s.Host == "", "This island has no confirmed host, so writes wait or are refused.")
		}},
	{"no_keeper", Critical, "Restore a link to a keeper. Until then only a plain SET works, and commands on keys written here. If every keeper's disk is lost for good, run atoll recover on one of them.",
		func(s *Status) string { return when(s.Partial, "No node of this island has a whole copy of the data.") }},
	{"stale", Critical, "It should catch up by itself. If this lasts, its link may be too slow for the writes; apps can use another node.",
		func(s *Status) string {
			return when(s.Host != "" && !s.Serving && !s.Partial, "This node or its keeper is behind, so it refuses reads.")
		}},
	{"store_full", Degraded, "Reads and deletes go on. A keeper that is too small can run with --role cache instead.",
		func(s *Status) string {
			return when(s.StoreFull != "", "Writes that add data are refused, since "+s.StoreFull+".")
		}},
	{"merge_waits", Degraded, "Delete keys with large values, remove old history, or give this node more room. The merge then goes on by itself.",
		func(s *Status) string {
			return when(s.MergeWaits != "", "This node lacks the room for a merge: "+s.MergeWaits+".")
		}},
	{"outgrown", Degraded, "Give it more memory, or delete keys. Empty no other keeper's folder until then.",
		func(s *Status) string {
			return when(s.Outgrown, "The store is too large for this node, so it keeps no copy, and no two other nodes have room for one.")
		}},
	{"cannot_link", Degraded, "Check this node's seeds, and that those machines have the same secret and release.",
		func(s *Status) string {
			return naming("Cannot link: ", s.Obstacles, func(why string) string { return why })
		}},
	{"one_copy", Degraded, "Keep that node running and its folder safe until another has copied the data; atoll status --wait says when.",
		func(s *Status) string {
			keepers := slices.DeleteFunc(slices.Clone(s.Nodes), func(n Node) bool { return n.Role != "keeper" })
			return when(s.Host != "" && len(keepers) == 1, naming("This island has only one whole copy of the data: ", keepers, func(n Node) string { return n.ID }))
		}},
	{"sites_unreachable", Degraded, "Check the links and power there. Each side keeps working, and they merge when a link returns.",
		func(s *Status) string {
			return naming("Cut off from here: ", s.Sites, func(site Site) string { return when(site.Reachable == 0 && !s.alone(), site.Name) })
		}},
	{"left_behind", Degraded, "Reads here give those old values until the link returns. Check anything that matters by another way, and give that link more room or fewer writes.",
		func(s *Status) string {
			if s.BehindS < 0 {
				return "This node was behind when it was cut off, by an unknown time."
			}
			return when(s.BehindS > 0, fmt.Sprintf("This node was behind when it was cut off. What it has from the other side is %v old.", time.Duration(s.BehindS)*time.Second))
		}},
	{"held_off", Degraded, "Each side has its own host meanwhile, as in any split. They merge once the path has stayed up for 2 s.",
		func(s *Status) string {
			return naming("Kept apart, since the path there keeps failing: ", s.HeldOff, func(site string) string { return site })
		}},
	{"nodes_unreachable", Degraded, "Check those machines. If one is retired for good, run: atoll forget NODE",
		func(s *Status) string {
			inTouch := map[string]bool{}
			for _, site := range s.Sites {
				inTouch[site.Name] = site.Reachable > 0 && !s.alone()
			}
			return naming("Unreachable nodes: ", s.Nodes, func(n Node) string { return when(!n.Reachable && inTouch[n.Site], n.ID) })
		}},
	{"uncorrected", Degraded, "Have apps resend to the same node, and check their totals after the merge. If a node is retired for good, run: atoll forget NODE",
		func(s *Status) string {
			return when(s.Uncorrected != "", "An ATOLL.ONCE that two islands ran may count twice, since "+s.Uncorrected+".")
		}},
	{"disk_failed", Degraded, "Free some space or replace the disk; the node's log has the error. It cannot be host or standby until then.",
		func(s *Status) string {
			return naming("Cannot write to disk: ", s.Nodes, func(n Node) string { return when(n.DiskFailed, n.ID) })
		}},
	{"sites_behind", Degraded, "Reads there are refused, or go to another keeper. It should pass. If it lasts, the link there is too slow for the writes: write less, or add a wider path.",
		func(s *Status) string {
			return naming("Copies that are too old for a read, at: ", s.Sites, func(site Site) string { return when(site.Behind > 0 && s.Serving, site.Name) })
		}},
	{"slow_disk", Degraded, "Stop whatever else uses that disk, or move the data folder to a faster one. A third keeper at its site would take over by itself.", slowBy(Sync)},
	{"slow_processor", Degraded, "Stop whatever else runs on that machine, or give the node more cores.", slowBy(Processor)},
	{"link_full", Degraded, "Write less or smaller values, stop other traffic on that link, or add a wider path.", fullLinks},
	{"writes_queue", Degraded, "That is usual for a moment after an election. If it lasts, apps write more than the island can save: slow the heaviest writers.", slowBy(Waiting)},
	{"slow_nodes", Degraded, "Check those machines' disks and load. Faster keepers take their duties, and give them back within a minute of a recovery.", slowNodes},
	{"wrong_clock", Degraded, "Set those machines' clocks, and check their batteries and NTP. If they are right, the mesh clock follows once most have agreed for 6 hours.",
		func(s *Status) string {
			return naming("Wall clocks that differ from the mesh clock: ", s.Nodes, func(n Node) string {
				return when(n.ClockErrorS != 0, n.ID+" ("+clockError(n.ClockErrorS)+")")
			})
		}},
	{"commands_failing", Degraded, "A few are usual during an election or a split. If it lasts, a link or a machine is overloaded.",
		func(s *Status) string {
			reads, writes := s.Traffic.Reads, s.Traffic.Writes
			failing := reads.FailedPerS > failingAbove*reads.PerS || writes.FailedPerS > failingAbove*writes.PerS
			return when(failing, fmt.Sprintf("Commands on this node are refused or uncertain: %.1f a second.", reads.FailedPerS+writes.FailedPerS))
		}},
	{"lossy_link", Degraded, "Writes that cross it are slower. If no other traffic fills it, check the radio's aim and interference, or bring up another path.",
		func(s *Status) string {
			return naming("Losing many packets: ", s.Links, func(l Link) string {
				if !l.lossy() || l.full() {
					return ""
				}
				return fmt.Sprintf("%s to %s (%.0f%%)", l.FromSite, l.ToSite, 100**l.Loss)
			})
		}},
	{"thin_path", Degraded, "Writes go another way if there is one. If not, the site behind it serves across that link, as far as it has room, and its copies fall behind. Mend the link.",
		func(s *Status) string {
			return naming("Too slow for the writes: a path from ", s.ThinPaths, func(sites string) string { return sites })
		}},
	{"dead_path", Degraded, "Another path carries on. Check that radio or tunnel. If it is gone for good, restart the three best nodes of one of those sites, in turn.",
		func(s *Status) string {
			return naming("Has stopped working: a path from ", s.DeadPaths, func(sites string) string { return sites })
		}},
	{"merging", Notice, "Nothing to do. Until it ends, some writes from the other side are not visible there.",
		func(s *Status) string {
			return cmp.Or(naming("Catching up: ", s.Merges, func(m Merge) string { return m.Node }),
				when(s.Merging, "Another island has joined, and its writes are still coming."))
		}},
	{"far_host", Notice, "The node with the most RAM is host. To move it to the site that writes most, start a node there with a higher --ram-gib.", farHost},
	{"level_held", Notice, "Upgrade them, a site at a time. They leave this list once they are in touch again. If one is retired for good, run: atoll forget NODE",
		func(s *Status) string {
			id := func(id string) string { return id }
			return naming("Yet to be upgraded: ", s.Level.Older, id) + naming("The feature level is rising, and waits for word from: ", s.Level.Unbound, id)
		}},
	{"unmirrored", Notice, "Stop no node until that has passed; atoll status --wait says when.",
		func(s *Status) string {
			return when(s.Host != "" && !s.Partial && s.Unmirrored && s.Members > 1, "The host and its standby do not yet both have all that this node and the host hold.")
		}},
}

// alone is false for a solo node that is its own host: that is one side of a split.
func (s *Status) alone() bool { return s.Members == 1 && s.Host == "" }

// WarningsOf judges a status whose other fields are filled in.
func WarningsOf(s *Status) []Warning {
	warnings := []Warning{}
	for _, r := range rules {
		if message := r.message(s); message != "" {
			warnings = append(warnings, Warning{r.code, r.severity, message, r.advice})
		}
	}
	return warnings
}

// Codes lists every code that a warning can have.
func Codes() (codes []string) {
	for _, r := range rules {
		codes = append(codes, r.code)
	}
	return codes
}

// clockError gives seconds in the largest unit of which there are about two or more.
func clockError(seconds int64) string {
	direction := "ahead"
	if seconds < 0 {
		seconds, direction = -seconds, "behind"
	}
	size, unit := int64(1), "seconds"
	for _, u := range []struct {
		size int64
		name string
	}{{60, "minutes"}, {3600, "hours"}, {86400, "days"}, {31_557_600, "years"}} {
		if seconds >= u.size*3/2 {
			size, unit = u.size, u.name
		}
	}
	return fmt.Sprintf("%d %s %s", (seconds+size/2)/size, unit, direction)
}

func when(condition bool, text string) string {
	if condition {
		return text
	}
	return ""
}

// naming lists the first few items to which name gives a name, or returns "" if there is none.
func naming[T any](lead string, items []T, name func(T) string) string {
	var names []string
	for _, item := range items {
		if n := name(item); n != "" {
			names = append(names, n)
		}
	}
	if more := len(names) - mostNamed; more > 0 {
		return fmt.Sprintf("%s%s and %d more.", lead, strings.Join(names[:mostNamed], ", "), more)
	}
	return when(len(names) > 0, lead+strings.Join(names, ", ")+".")
}
