package console

import (
	"cmp"
	"fmt"
	"io"
	"strings"
	"text/tabwriter"
	"time"

	"atoll/internal/data/status"
)

// PrintStatus puts what is wrong first, and then a line for each site. It lists
// the unreachable nodes of sites that are in touch, or with all, every node.
func PrintStatus(out io.Writer, s *status.Status, all bool) error {
	table := tabwriter.NewWriter(out, 0, 0, 3, ' ', 0)
	if len(s.Warnings) == 0 {
		fmt.Fprint(table, "All is well.\n\n")
	}
	for _, w := range s.Warnings {
		fmt.Fprintf(table, "%s: %s\n  %s\n\n", strings.ToUpper(w.Severity), w.Message, w.Advice)
	}
	fmt.Fprintf(table, "This node\t%s, a %s at site %s\n", s.Node, s.Role, s.Site)
	fmt.Fprintf(table, "Island\t%d of %s\n", s.Members, Count(len(s.Nodes), "node"))
	switch s.Host {
	case "":
		fmt.Fprintln(table, "Host\tnone")
	case s.Standby:
		fmt.Fprintf(table, "Host\t%s, alone, in epoch %s\n", s.Host, s.Epoch)
	default:
		fmt.Fprintf(table, "Host\t%s, with standby %s, in epoch %s\n", s.Host, s.Standby, s.Epoch)
	}
	if s.Store != nil {
		fmt.Fprintf(table, "Data\t%s in %.1f MiB\n", Count(s.Store.Keys, "key"), float64(s.Store.Bytes)/(1<<20))
	}
	fmt.Fprintf(table, "Its apps\t%.0f reads/s, %.0f writes/s\n", s.Traffic.Reads.PerS, s.Traffic.Writes.PerS)
	if len(s.WriteTime) > 0 {
		fmt.Fprintf(table, "A write takes\t%s\n", s.WriteSummary())
	}
	if n := len(s.HostChanges); n > 0 && s.HostChanges[n-1].From != "" {
		last := s.HostChanges[n-1]
		fmt.Fprintf(table, "Host changed\t%s ago: %s\n", s.Time.Sub(last.Time).Round(time.Second), last.Why)
	}
	if s.LastMerge != nil {
		fmt.Fprintf(table, "Last merge\t%s\n", mergeState(s, s.LastMerge))
	}
	fmt.Fprintf(table, "Release\t%s, at feature level %s\n", s.Version, featureLevel(s.Level))
	if len(s.Unaccounted) > 0 {
		fmt.Fprintf(table, "Unaccounted\t%s\n", Unaccounted(s.Unaccounted))
	}
	inTouch := printSites(table, s)
	printLinks(table, s)
	heading := "\nNODE\tSITE\tSTATE\n"
	for _, n := range s.Nodes {
		if all || !n.Reachable && inTouch[n.Site] {
			fmt.Fprintf(table, "%s%s\t%s\t%s\n", heading, n.ID, n.Site, nodeState(s, n))
			heading = ""
		}
	}
	return table.Flush()
}

func mergeState(s *status.Status, m *status.LastMerge) string {
	switch {
	case m.Ended == nil:
		return fmt.Sprintf("under way, at %d%%", m.Percent)
	case m.CutShort:
		return fmt.Sprintf("cut short %s ago", s.Time.Sub(*m.Ended).Round(time.Second))
	}
	return fmt.Sprintf("ended %s ago", s.Time.Sub(*m.Ended).Round(time.Second))
}

func featureLevel(l status.Level) string {
	switch {
	case l.Bound > l.Mesh && len(l.Older) > 0:
		return fmt.Sprintf("%d of %d; this node cannot go back", l.Mesh, l.Reads)
	case l.Bound > l.Mesh:
		return fmt.Sprintf("%d, rising to %d; this node can no longer go back", l.Mesh, l.Bound)
	case l.Reads > l.Mesh:
		return fmt.Sprintf("%d of %d; this node can still go back", l.Mesh, l.Reads)
	}
	return fmt.Sprint(l.Mesh)
}

// Unaccounted says what follows from folders that have not been written off, and what to do.
func Unaccounted(ids []string) string {
	return "An old folder may be running elsewhere, so ATOLL.OUTCOME may stay UNKNOWN, and deleted keys may keep their room. If it is gone for good, run: atoll forget --lost " + strings.Join(ids, " ")
}

func printSites(table io.Writer, s *status.Status) (inTouch map[string]bool) {
	inTouch = map[string]bool{}
	fmt.Fprintln(table, "\nSITE\tNODES\tKEEPERS\tSTATE")
	for _, site := range s.Sites {
		state := "ok"
		if inTouch[site.Name] = site.Reachable > 0; site.Reachable == 0 {
			state = "CUT OFF " + since(s, site.UnreachableSince)
		} else if site.Reachable < site.Nodes {
			state = fmt.Sprintf("%d unreachable", site.Nodes-site.Reachable)
		} else if site.Behind > 0 {
			state = fmt.Sprintf("%d too far behind for reads", site.Behind)
		} else if s.Host == "" {
			state = "no host"
		}
		fmt.Fprintf(table, "%s\t%d of %d\t%d\t%s\n", site.Name, site.Reachable, site.Nodes, site.Keepers, state)
	}
	return inTouch
}

func printLinks(table io.Writer, s *status.Status) {
	heading := "\nLINK IN USE\tROUND TRIP\tLOSS\tPATH\n"
	for _, l := range s.Links {
		if !l.InUse {
			continue
		}
		loss := "?"
		if l.Loss != nil {
			loss = fmt.Sprintf("%.1f%%", 100**l.Loss)
		}
		fmt.Fprintf(table, "%s%s to %s\t%.0f ms\t%s\t%s\n", heading, l.FromSite, l.ToSite, l.RTTMS, loss, cmp.Or(l.Path, "?"))
		heading = ""
	}
}

func nodeState(s *status.Status, n status.Node) string {
	switch {
	case !n.Reachable:
		return "unreachable " + since(s, n.UnreachableSince)
	case n.DiskFailed:
		return n.Role + ", disk failed"
	case n.Slow:
		return n.Role + ", slow"
	case n.ID == s.Host:
		return "host"
	case n.ID == s.Standby:
		return "standby"
	case catchingUp(n):
		return "keeper, " + lag(n)
	}
	return n.Role
}

func catchingUp(n status.Node) bool {
	return n.Reachable && n.Role == "keeper" && n.Standing != "ready"
}

// lag says why a keeper is not ready. One that has lapsed may have all the data.
func lag(n status.Node) string {
	if n.Slow {
		return "slow, or on trial for up to a minute after that"
	}
	if n.Standing == "lapsed" {
		return "behind, or on trial for up to a minute after coming and going"
	}
	return "catching up"
}

func since(s *status.Status, t *time.Time) string {
	if t == nil {
		return "since before this node started"
	}
	return "for " + s.Time.Sub(*t).Round(time.Second).String()
}

// Unsettled says why no node of the island, this one included, should be stopped yet, or is "".
func Unsettled(s *status.Status, hasItsRole bool) string {
	for _, w := range s.Warnings {
		if w.Severity == status.Critical || w.Code == "outgrown" || w.Code == "one_copy" || w.Code == "unmirrored" {
			return w.Message
		}
	}
	if !hasItsRole {
		return "This node is changing its role, or its island is changing its standby."
	}
	if len(s.Merges) > 0 {
		return s.Merges[0].Node + " is catching up."
	}
	if s.Merging {
		return "Another island's writes are still coming."
	}
	for _, n := range s.Nodes {
		if catchingUp(n) && !n.DiskFailed {
			return n.ID + " is " + lag(n) + "."
		}
	}
	return ""
}
