package bulk

import (
	"context"
	"fmt"
	"iter"
	"slices"
	"sync"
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

// A shortening copies such members to their keys' histories.
type shortening struct {
	timed map[string]timedCollection

	mu     sync.Mutex // several batches may have one key
	copied map[xxh3.Uint128]bool
	last   time.Time // of the latest copies, which is in their versions
}

func (s *Spool) shortening(now time.Time) (*shortening, error) {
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
	return &shortening{timed: timed, copied: map[xxh3.Uint128]bool{}, last: now}, err
}

// write writes a batch of members. The host shortens no key but those that were found to need it. If an app has made
// or renewed another meanwhile, that is written again.
func (s *shortening) write(ctx context.Context, c *client.Client, batch []backup.Record, existing Policy) (Loaded, error) {
	var keys []string
	for _, r := range batch {
		if s.timed[r.Key].members != nil {
			keys = append(keys, r.Key)
		}
	}
	longer, others, err := s.findLonger(ctx, c, slices.Compact(keys))
	if err != nil {
		return Loaded{}, err
	}
	loaded, err := s.around(ctx, c, longer, func() (Loaded, error) { return addMembers(ctx, c, batch, existing, others) })
	if err == nil {
		longer, _, err = s.findLonger(ctx, c, others)
	}
	if err == nil && len(longer) > 0 {
		again := slices.DeleteFunc(slices.Clone(batch), func(r backup.Record) bool {
			return !slices.ContainsFunc(longer, func(d client.Dump) bool { return d.Key == r.Key })
		})
		_, err = s.around(ctx, c, longer, func() (Loaded, error) { return addMembers(ctx, c, again, existing, nil) })
	}
	return loaded, err
}

// findLonger splits some keys into those that would now outlive the file's deadline, and the others.
func (s *shortening) findLonger(ctx context.Context, c *client.Client, keys []string) (longer []client.Dump, others []string, err error) {
	if len(keys) == 0 {
		return nil, nil, nil
	}
	present, err := c.DumpMany(ctx, keys...)
	for _, d := range present {
		if s.timed[d.Key].shortens(d) {
			longer = append(longer, d)
		} else {
			others = append(others, d.Key)
		}
	}
	return longer, others, err
}

// around copies before a write, since the deadline may be due at once, and again after it, since apps go on writing until the key has its deadline.
func (s *shortening) around(ctx context.Context, c *client.Client, longer []client.Dump, write func() (Loaded, error)) (loaded Loaded, err error) {
	if err = s.archiveOthers(ctx, c, longer); err == nil {
		loaded, err = write()
	}
	if err == nil {
		err = s.archiveOthers(ctx, c, longer)
	}
	return loaded, err
}

func (s *shortening) archiveOthers(ctx context.Context, c *client.Client, present []client.Dump) error {
	if len(present) == 0 {
		return nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.last = s.last.Add(time.Millisecond)
	now := s.last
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
			if sum := xxh3.HashString128(fmt.Sprintf("%q%q%s", d.Key, m.Name, m.Value)); !s.copied[sum] && !s.timed[d.Key].members[xxh3.HashString(m.Name)] {
				s.copied[sum] = true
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
