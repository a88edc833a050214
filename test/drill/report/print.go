package report

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"
)

// Print writes the report for a person. The verdict comes last, where the eye
// is when the output stops.
func (r *Report) Print(out io.Writer) {
	fmt.Fprintf(out, "\nDrill %s (seed %d): %d nodes on %d sites, %s keys, %g s of load\n\n",
		r.Scenario, r.Seed, r.Nodes, len(r.Sites), Count(int64(r.Keys)), r.DurationS)
	w := tabwriter.NewWriter(out, 0, 0, 3, ' ', 0)
	for _, section := range []func(io.Writer){r.printEvents, r.printSurges, r.printWaits, r.printTotals, r.printChecks} {
		section(w)
	}
	w.Flush()

	for _, v := range r.Violations {
		fmt.Fprintf(out, "  at %.2f s, %s\n", v.At.Seconds(), v)
	}
	if r.Passed() {
		fmt.Fprintf(out, "PASS: every promise held, in %s checked operations.\n", Count(r.Operations))
		return
	}
	var broken []string
	for _, v := range r.Violations {
		if !slices.Contains(broken, string(v.Promise)) {
			broken = append(broken, string(v.Promise))
		}
	}
	fmt.Fprintf(out, "\nFAIL: %s.\n", cmp.Or(strings.Join(broken, ", "), "the nodes are not identical"))
}

func (r *Report) printEvents(w io.Writer) {
	if len(r.Events) == 0 {
		return
	}
	fmt.Fprintln(w, "At\tWrite outage\tUncertain\tMerge visible\tEvent")
	for i := 0; i < len(r.Events); i++ {
		e, more := r.Events[i], ""
		if alike := countAlike(r.Events[i:]); alike > 3 { // a whole site's nodes
			more = fmt.Sprintf(", and %d more", alike-1)
			i += alike - 1
		}
		visible := "-"
		if e.VisibleS != nil {
			visible = fmt.Sprintf("%.2f s", *e.VisibleS)
		} else if e.Merge {
			visible = "not seen"
		}
		fmt.Fprintf(w, "%g s\t%.2f s\t%s\t%s\t%s%s\n", e.AtS, e.OutageS, Count(e.Uncertain), visible, Describe(e.Detail)+more, e.remark())
	}
	fmt.Fprintln(w)
}

// countAlike counts the first events that did the same at one time.
func countAlike(events []Event) (n int) {
	for n < len(events) && events[n].AtS == events[0].AtS && events[n].Do == events[0].Do && events[n].KeeperS == nil {
		n++
	}
	return n
}

func (e Event) remark() string {
	if e.KeeperS != nil {
		return fmt.Sprintf(" (a keeper again after %.2f s)", *e.KeeperS)
	}
	if len(e.ChangedKeys) == 0 {
		return ""
	}
	var sides []string
	for _, keys := range e.ChangedKeys {
		sides = append(sides, Count(int64(keys)))
	}
	return fmt.Sprintf(" (%s keys changed, %s in conflict)", strings.Join(sides, " + "), Count(int64(e.ContestedKeys)))
}

func (r *Report) printWaits(w io.Writer) {
	fmt.Fprintln(w, "Waits, ms\tWrite floor\tCalm p50\tp99\tp99.9\tAll p99\tp99.9\tmax\tRead p50\tp99\tp99.9")
	for _, s := range append([]Site{{"all sites", r.WriteWait, r.ReadWait}}, r.Sites...) {
		fmt.Fprint(w, s.Name)
		writes, reads := s.WriteWait, s.ReadWait
		for _, ms := range []float64{writes.FloorP99, writes.CalmP50, writes.CalmP99, writes.CalmP999, writes.AllP99, writes.AllP999, writes.Max} {
			fmt.Fprintf(w, "\t%.0f", ms)
		}
		fmt.Fprintf(w, "\t%.2f\t%.2f\t%.2f\n", reads.P50, reads.P99, reads.P999)
	}
	fmt.Fprintln(w)
}

func (r *Report) printTotals(w io.Writer) {
	fmt.Fprintf(w, "Writes\t%s offered: %s saved, %s unsaved, %s left out; on the way, %s refusals and %s uncertain answers\n",
		Count(r.Writes.Offered), Count(r.Writes.Saved), Count(r.Writes.Unsaved), Count(r.Writes.LeftOut), Count(r.Writes.Refused), Count(r.Writes.Uncertain))
	fmt.Fprintf(w, "Reads\t%s offered: %s served, %s refused (%.3f%%), %s left out\n", Count(r.Reads.Offered), Count(r.Reads.Served),
		Count(r.Reads.Refused), 100*float64(r.Reads.Refused)/float64(max(r.Reads.Served+r.Reads.Refused, 1)), Count(r.Reads.LeftOut))
	if r.Writes.NoKeeper+r.Reads.NoKeeper > 0 {
		fmt.Fprintf(w, "No keeper\t%s more writes and %s more reads were refused in islands that had none\n", Count(r.Writes.NoKeeper), Count(r.Reads.NoKeeper))
	}
	if r.Roaming.Moves > 0 {
		fmt.Fprintf(w, "Roaming\t%s moves; %s were refused and went back\n", Count(r.Roaming.Moves), Count(r.Roaming.WentBack))
	}
	fmt.Fprintf(w, "Hosts\t%d changes, %d needless; at most %s reads/s for other nodes\n", len(r.HostChanges), r.NeedlessHostChanges, Count(r.HostReadsPeak))
	if r.IdenticalS != nil {
		fmt.Fprintf(w, "End\tidentical %.2f s after quiet, with %s losers in conflict histories\n", *r.IdenticalS, Count(int64(r.Conflicts)))
	} else {
		fmt.Fprintln(w, "End\tNOT identical")
	}
	r.printCosts(w)

	m, verdict := r.Machine, "kept up"
	if m.Limited {
		verdict = "WAS THE LIMIT, so waits are too high"
	}
	fmt.Fprintf(w, "Machine\t%s: load late by %.1f ms (p99) and %.0f ms at worst", verdict, m.GeneratorP99, m.GeneratorMax)
	if len(r.LANs) > 0 {
		fmt.Fprintf(w, "; emulator by %.1f and %.0f ms", m.EmulatorP99, m.EmulatorMax)
	}
	if m.EmulatorOverrun > 0 {
		fmt.Fprintf(w, "; %s packets overran the emulator", Count(int64(m.EmulatorOverrun)))
	}
	fmt.Fprint(w, "\n\n")
}

// printCosts leaves out what was not measured, as on other machines' nodes.
func (r *Report) printCosts(w io.Writer) {
	role := func(name string, count int, reads ReadWait, rss, disk float64) {
		if count == 0 {
			return
		}
		fmt.Fprintf(w, "%s\t%d, with reads in %.2f ms (p50) and %.2f ms (p99)", name, count, reads.P50, reads.P99)
		if rss > 0 {
			fmt.Fprintf(w, "; each at most %.0f MiB in memory, and %.1f MiB written to disk", rss, disk)
		}
		fmt.Fprintln(w)
	}
	role("Keepers", r.Roles.Keepers, r.KeeperReadWait, r.RSS.KeeperMax, r.DiskWritten.KeeperMax)
	role("Caches", r.Roles.Caches, r.CacheReadWait, r.RSS.CacheMax, r.DiskWritten.CacheMax)
	if len(r.LANs) == 0 {
		return
	}
	fmt.Fprintf(w, "Processor time\t%.1f s on keepers, %.1f s on caches, %.1f s for the network and the load\n", r.CPU.Keepers, r.CPU.Caches, r.CPU.Bench)
	peak := func(l Link) float64 { return l.PeakMbit }
	fmt.Fprintf(w, "Peak traffic\tbusiest link %s, in calm %s; busiest LAN %s\n",
		busiest(r.Links, peak), busiest(r.Links, func(l Link) float64 { return l.CalmPeakMbit }), busiest(r.LANs, peak))
	var all Link
	for _, lan := range r.LANs {
		all.MiB, all.Packets = all.MiB+lan.MiB, all.Packets+lan.Packets
	}
	fmt.Fprintf(w, "In all\t%s packets and %s MiB on the LANs; %s MiB written to disk\n",
		Count(int64(all.Packets)), Count(int64(all.MiB)), Count(int64(r.DiskWritten.Total)))
}

func (r *Report) printChecks(w io.Writer) {
	fmt.Fprintln(w, "Promise\tResult\tAnswers that tested it")
	for _, t := range r.Checks {
		result := "held"
		if t.Broken > 0 {
			result = fmt.Sprintf("BROKEN (%s)", Count(t.Broken))
		} else if t.Constrained == 0 {
			result = "not tested"
		}
		fmt.Fprintf(w, "%s\t%s\t%s\n", t.Promise, result, Count(t.Constrained))
	}
	fmt.Fprintln(w)
}

func busiest(links []Link, mbit func(Link) float64) string {
	if len(links) == 0 {
		return "none"
	}
	l := slices.MaxFunc(links, func(a, b Link) int { return cmp.Compare(mbit(a), mbit(b)) })
	return fmt.Sprintf("%.1f Mbit/s (%s)", mbit(l), l.Name)
}

// Describe shortens "{do: kill, node: base-0}" to "kill, node: base-0".
func Describe(event string) string {
	return strings.TrimSuffix(strings.TrimPrefix(event, "{do: "), "}")
}

// Count writes a count with its thousands apart.
func Count(n int64) string {
	text := strconv.FormatInt(n, 10)
	for i := len(text) - 3; i > 0; i -= 3 {
		text = text[:i] + "," + text[i:]
	}
	return text
}
