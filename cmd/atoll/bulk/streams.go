package bulk

import (
	"maps"
	"slices"
	"strings"

	"atoll/cmd/atoll/bulk/backup"
	"atoll/internal/data/record"
	"atoll/internal/data/stream"
)

// A stream is loaded in the order in which it grew, and one batch at a time. Its host and its readers
// act on whatever part is there: a reader would pass a gap, and a host would join runs that are joined already.

// graphs has the rows of each stream's graph, in order. A file has them after the entries.
type graphs map[string][]backup.Record

func ofStream(r backup.Record) bool {
	return r.Conflict == nil && r.Member.Type == record.TypeStream.String()
}

func startOf(r backup.Record) string { return stream.StartOf(r.Member.Name) }

func (g graphs) note(r backup.Record) {
	if ofStream(r) && startOf(r) != "" {
		i, _ := slices.BinarySearchFunc(g[r.Key], r, func(a, b backup.Record) int { return strings.Compare(startOf(a), startOf(b)) })
		g[r.Key] = slices.Insert(g[r.Key], i, r)
	}
}

// weave wraps each, so that it gets those rows among the entries.
func (g graphs) weave(each func(backup.Record) error) func(backup.Record) error {
	left := maps.Clone(g)
	return func(r backup.Record) error {
		if !ofStream(r) {
			return each(r)
		}
		for rows := left[r.Key]; len(rows) > 0 && startOf(rows[0]) < r.Member.Name; rows = rows[1:] {
			left[r.Key] = rows[1:]
			if err := each(rows[0]); err != nil {
				return err
			}
		}
		if startOf(r) != "" {
			return nil
		}
		return each(r)
	}
}
