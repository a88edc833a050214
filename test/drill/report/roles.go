package report

import (
	"slices"
	"time"

	"atoll/test/drill/check"
	"atoll/test/drill/load"
)

// Keepers gives, by node, when it held a whole copy: from saying that it is a
// keeper until it says that it has no copy, or loses its disk.
func (f *Facts) Keepers() [][]check.Span {
	keepers := make([][]check.Span, len(f.Sightings))
	for node, sightings := range f.Sightings {
		sightings = slices.Clone(sightings)
		for _, start := range f.Starts {
			if start.Node == node && start.DiskLost {
				i, _ := slices.BinarySearchFunc(sightings, start.At, func(s Sighting, at time.Duration) int { return int(s.At - at) })
				sightings = slices.Insert(sightings, i, Sighting{At: start.At, Status: load.Status{Role: load.Cache}})
			}
		}
		var spans []check.Span
		known, keeps := false, false
		for _, s := range sightings {
			switch {
			case s.Role == load.Keeper && !known:
				spans, keeps = append(spans, check.Span{To: never}), true
			case s.Role == load.Keeper && !keeps:
				spans, keeps = append(spans, check.Span{From: s.At, To: never}), true
			case s.Role == load.Cache && !s.HasCopy && keeps:
				spans[len(spans)-1].To, keeps = s.At, false
			}
			known = known || s.Role != ""
		}
		keepers[node] = spans
	}
	return keepers
}

// Detours gives when a node may have served through another, though it had a whole copy. A busy node
// answers late, so a change lies anywhere between the last question before it and the first answer after it.
func (f *Facts) Detours(node int) (spans []check.Span) {
	var last Sighting
	for _, s := range f.Sightings[node] {
		if s.Role == "" {
			continue
		}
		// A new process counts from 0 again.
		restarted := slices.ContainsFunc(f.Starts, func(st check.Start) bool { return st.Node == node && last.Until < st.At && st.At <= s.At })
		changed := s.Detours != last.Detours || restarted && s.Detours > 0
		if changed && last.Detours%2 == 0 {
			spans = append(spans, check.Span{From: last.Until, To: never})
		}
		if changed && s.Detours%2 == 0 {
			spans[len(spans)-1].To = s.At
		}
		last = s
	}
	return spans
}

// countRoles counts a node as a keeper if it was one at any time.
func (r *Report) countRoles(f *Facts, keepers [][]check.Span) {
	const mib = 1 << 20
	r.CPU.Bench = round(f.BenchCPU.Seconds())
	for node, spans := range keepers {
		count, rss, disk, cpu := &r.Roles.Caches, &r.RSS.CacheMax, &r.DiskWritten.CacheMax, &r.CPU.Caches
		if len(spans) > 0 {
			count, rss, disk, cpu = &r.Roles.Keepers, &r.RSS.KeeperMax, &r.DiskWritten.KeeperMax, &r.CPU.Keepers
		}
		*count++
		if node < len(f.Usage) {
			*rss = max(*rss, round(float64(f.Usage[node].PeakRSS)/mib))
			*disk = max(*disk, round(float64(f.Usage[node].DiskWritten)/mib))
			*cpu = round(*cpu + f.Usage[node].CPU.Seconds())
			r.DiskWritten.Total = round(r.DiskWritten.Total + float64(f.Usage[node].DiskWritten)/mib)
		}
	}
}
