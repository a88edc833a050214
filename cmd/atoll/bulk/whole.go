package bulk

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"atoll/client"
	"atoll/cmd/atoll/bulk/backup"
	"atoll/internal/data/record"
)

// An importer writes the collections of an import, each as a whole. A small one takes one write, in which it also
// replaces a present value. A large one takes several; see large.go.
type importer struct {
	*Spool
	c        *client.Client
	opts     LoadOptions
	window   *window
	count    func(Loaded) error
	room     meshRoom
	largeOwn func() (map[string]*ownMembers, error)

	mu    sync.Mutex
	large map[string]*largeKey
}

// isOrdered is for a list or a stream, of which two cannot be blended.
func isOrdered(r backup.Record) bool { return ofStream(r) || r.Member.Type == record.TypeList.String() }

// takesWhole is false for a collection that only gains the members that it lacks.
func (s *Spool) takesWhole(r backup.Record, existing Policy) bool {
	return s.shapes != nil && r.Member.Type != "" && (existing == Discard || existing == Keep && isOrdered(r))
}

func (im *importer) run(ctx context.Context, wanted func(backup.Record) bool) error {
	im.large, im.largeOwn = map[string]*largeKey{}, sync.OnceValues(im.readLargeOwn)
	var key string
	var met, small bool
	isSmall := func(r backup.Record) bool {
		if !wanted(r) {
			return false
		} else if !met || r.Key != key { // a thin link takes less in one command
			one := im.shapes.of(r.Key)
			key, met, small = r.Key, true, one.members == 1 || one.members <= batchRecords && one.bytes <= im.window.batchBytes(true)
			if !small {
				im.putOff(r)
			}
		}
		return small
	}
	err := inOrder(ctx, loadsInFlight, im.batches(isSmall, betweenKeys, batchRecords, im.opts.PerSecond, im.window), im.writeSmall, im.count)
	if err == nil && len(im.large) > 0 {
		err = im.writeLarge(ctx, wanted)
	}
	return err
}

// putOff leaves a key to writeLarge.
func (im *importer) putOff(r backup.Record) {
	im.mu.Lock()
	defer im.mu.Unlock()
	im.large[r.Key] = &largeKey{begun: make(chan struct{})}
}

func wholeCommand(members []backup.Record, existing Policy) []any {
	return append(loadCommand(members, loadModes[existing]), "WHOLE")
}

func explainSyntax(err error) error {
	if isUnknownSyntax(err) {
		return fmt.Errorf("this node is of an earlier release, so import with that release's program, or upgrade it: %w", err)
	}
	return err
}

func (im *importer) writeSmall(ctx context.Context, b batch) (Loaded, error) {
	defer func(start time.Time) { im.window.leave(sizeOf(b.records...), time.Since(start)) }(time.Now())
	keys, loaded := byKey(b.records), Loaded{done: len(b.records)}
	var commands, questions [][]any
	for _, members := range keys {
		commands = append(commands, wholeCommand(members, im.opts.Existing))
	}
	var present []backup.Record
	for i, reply := range insist(ctx, im.c, commands...) {
		switch first := keys[i][0]; {
		case errors.Is(reply.Err, client.ErrWrongType):
			im.skip(first.Key, isStock)
		case reply.Err != nil:
			return loaded, explainSyntax(reply.Err)
		case reply.Value != nil:
			loaded.Keys++
		default:
			present, questions = append(present, first), append(questions, []any{"PTTL", first.Key})
			if reply.doubted {
				loaded.Unsure++
			}
		}
	}
	for i, reply := range im.c.DoMany(ctx, questions...) {
		switch {
		case errors.Is(reply.Err, client.ErrForbidden):
			im.doubtWhole(present[i].Key)
			loaded.Kept++
		case reply.Err != nil:
			return loaded, reply.Err
		case saysUnfinished(reply.Value):
			im.putOff(present[i])
		default:
			im.noteLeft(present[i])
			loaded.Kept++
		}
	}
	return loaded, nil
}

// saysUnfinished takes the reply to a PTTL.
func saysUnfinished(reply any) bool {
	ttl, _ := reply.(int64)
	return isUnfinished(time.UnixMilli(time.Now().UnixMilli() + ttl))
}

// removeUnfinished takes keys that have expired. A part that an earlier run has left of one has a mark in the place of that deadline.
func (im *importer) removeUnfinished(ctx context.Context, keys []string) error {
	for some := range slices.Chunk(keys, batchRecords) {
		var questions, removals [][]any
		for _, key := range some {
			questions = append(questions, []any{"PTTL", key})
		}
		for i, reply := range insist(ctx, im.c, questions...) {
			switch {
			case errors.Is(reply.Err, client.ErrForbidden):
				im.doubtWhole(some[i])
			case reply.Err != nil:
				return reply.Err
			case saysUnfinished(reply.Value):
				removals = append(removals, []any{"DEL", some[i]})
			}
		}
		for _, reply := range insist(ctx, im.c, removals...) {
			if reply.Err != nil {
				return reply.Err
			}
		}
	}
	return nil
}

// noteLeft names a list or a stream that is not written at all, since other collections gain their missing members.
func (s *Shortfall) noteLeft(r backup.Record) {
	s.tell(new(int64), "left the %s %.200q as it is here", r.Member.Type, r.Key)
}

func (s *Shortfall) doubtWhole(key string) {
	s.doubt(fmt.Sprintf("left %.200q as it is, but this user may not read it to check that an earlier run has finished it", key))
}
