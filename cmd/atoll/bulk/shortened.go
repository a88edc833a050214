package bulk

import (
	"context"
	"iter"
	"maps"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"atoll/client"
	"atoll/cmd/atoll/bulk/backup"
	"atoll/internal/data/record"
)

// A collection has one deadline. So a file's can end members that the file lacks, which would have lived longer.

// A timedCollection is what a file has of one.
type timedCollection struct {
	kind     string
	deadline time.Time
	members  map[uint64]bool // by the hashes of their names
}

func (t timedCollection) shortens(present client.Dump) bool {
	return present.Type == t.kind && (present.ExpiresAt.IsZero() || present.ExpiresAt.After(t.deadline))
}

// archiveShortened copies such members to their keys' histories. It must come before the keys get their deadlines.
func (s *Spool) archiveShortened(ctx context.Context, c *client.Client, now time.Time) error {
	timed := map[string]timedCollection{}
	err := s.read(func(r backup.Record) error {
		if kindOf(r) == members && r.ExpiresAt.After(now) {
			if timed[r.Key].members == nil {
				timed[r.Key] = timedCollection{r.Member.Type, r.ExpiresAt, map[uint64]bool{}}
			}
			timed[r.Key].members[xxh3.HashString(r.Member.Name)] = true
		}
		return nil
	})
	if err != nil {
		return err
	}
	for keys := range slices.Chunk(slices.Sorted(maps.Keys(timed)), batchRecords) {
		present, err := c.DumpMany(ctx, keys...)
		if present = slices.DeleteFunc(present, func(d client.Dump) bool { return !timed[d.Key].shortens(d) }); len(present) > 0 {
			err = archiveOthers(ctx, c, present, timed, now)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func archiveOthers(ctx context.Context, c *client.Client, present []client.Dump, timed map[string]timedCollection, now time.Time) error {
	snapshot, err := c.Snapshot(ctx)
	if err != nil {
		return err
	}
	var copies []backup.Record
	err = c.EachWithMembers(ctx, snapshot, present, func(d client.Dump, members iter.Seq2[client.Member, error]) error {
		kind, _ := record.TypeNamed(d.Type)
		for m, err := range members {
			if err != nil {
				return err
			}
			if !timed[d.Key].members[xxh3.HashString(m.Name)] {
				version := record.MemberVersion(record.VersionOfCopy(now.UnixMilli()), kind, []byte(m.Name))
				copies = append(copies, backup.Record{Key: d.Key, Conflict: &client.Conflict{Value: m.Value, Exists: true, Version: version, Time: now}})
			}
		}
		return nil
	})
	_ = c.Release(ctx, snapshot) // or else it lapses
	for batch := range slices.Chunk(copies, batchRecords) {
		if err == nil {
			_, err = addConflicts(ctx, c, batch)
		}
	}
	return err
}
