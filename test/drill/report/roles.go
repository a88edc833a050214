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
				sightings = slices.Insert(sightings, i, Sighting{start.At, load.Status{Role: load.Cache}})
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

// Detours gives when a node said that it served through another, though it had a whole copy. Each began up to lag before it said so.
func (f *Facts) Detours(node int, lag time.Duration) (spans []check.Span) {
	was := false
	for _, s := range f.Sightings[node] {
		switch is := s.Role == load.Cache && s.HasCopy; {
		case is && !was:
			spans, was = append(spans, check.Span{From: s.At - lag, To: never}), true
		case !is && was && s.Role != "":
			spans[len(spans)-1].To, was = s.At, false
		}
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
