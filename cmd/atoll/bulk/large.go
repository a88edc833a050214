package bulk

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"atoll/client"
	"atoll/cmd/atoll/bulk/backup"
	"atoll/internal/data/collection"
	"atoll/internal/data/stream"
)

// A large collection gets all its new members first, and then loses those that the import lacks. The members of two
// types, or the rows of two streams, cannot be mixed, so there the old value goes in the write that brings the first ones,
// once the mesh has said that it has room for the rest.

// unfinished is the deadline of a list or a stream until its last write. By that a later run tells a part from a
// value that it must keep. No other key could say so under the same rights, and in the same write.
var unfinished = time.Date(8888, 8, 8, 0, 0, 0, 0, time.UTC)

// isUnfinished allows for clocks that differ.
func isUnfinished(deadline time.Time) bool {
	return deadline.Sub(unfinished).Abs() < 100*365*24*time.Hour
}

// A largeKey is written in parts. The first decides how, and the last waits for all the others.
type largeKey struct {
	begun    chan struct{}       // is closed once the first part is in
	left     bool                // as it is
	skipped  bool                // and named
	surplus  []string            // members to remove at the end
	groups   []stream.SavedGroup // of apps, which stay in the place of the import's
	edited   map[string]string   // so do these values of items
	underWay bool                // it is neither as it was, nor as it should be
}

// stages is how many round trips such a key takes at least. Others use the link meanwhile.
const stages = 3

type part struct {
	batch
	key          *largeKey
	before, done chan struct{} // closed once all earlier parts are in, and once this one is too; the first has no before
}

func (im *importer) writeLarge(ctx context.Context, wanted func(backup.Record) bool) error {
	isLarge := func(r backup.Record) bool { return im.large[r.Key] != nil && wanted(r) }
	produce := func(ctx context.Context, submit func(part) error) error {
		var before chan struct{}
		return im.batches(isLarge, withinKeys, batchRecords, im.opts.PerSecond, im.window)(ctx, func(b batch) error {
			p := part{b, im.large[b.records[0].Key], before, make(chan struct{})}
			if before = p.done; !b.goesOn {
				before = nil
			}
			return submit(p)
		})
	}
	err := inOrder(ctx, stages*loadsInFlight, produce, im.writePart, im.count)
	for _, key := range slices.Sorted(maps.Keys(im.large)) {
		if im.large[key].underWay {
			im.differ(key, "it may be written only in part")
		}
	}
	return err
}

func await(ctx context.Context, done <-chan struct{}) error {
	select {
	case <-done:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// awaitTurn gives a part's room in the window to others, for as long as it must wait.
func (im *importer) awaitTurn(ctx context.Context, p part) error {
	ready := p.key.begun
	if !p.goesOn || ofStream(p.records[0]) {
		ready = p.before
	}
	select {
	case <-ready:
		return nil
	default:
	}
	im.window.leave(sizeOf(p.records...), 0)
	return cmp.Or(await(ctx, ready), im.window.enter(ctx, sizeOf(p.records...), false))
}

func (im *importer) writePart(ctx context.Context, p part) (loaded Loaded, err error) {
	var took time.Duration // by its write, without the waits
	send := func(mode string, last ...any) (any, error) {
		defer func(start time.Time) { took = time.Since(start) }(time.Now())
		members := p.key.sparing(p.records)
		if len(members) == 0 {
			return nil, nil
		}
		members = p.withDeadline(members, p.goesOn || len(p.key.surplus) > 0)
		reply := insist(ctx, im.c, append(loadCommand(members, mode), last...))[0]
		return reply.Value, explainSyntax(reply.Err)
	}
	if p.before == nil {
		if err = im.begin(ctx, p, send); err == nil {
			close(p.key.begun)
		}
	} else if err = im.awaitTurn(ctx, p); err == nil && !p.key.left {
		_, err = send("SET")
	}
	if im.window.leave(sizeOf(p.records...), took); err == nil && p.before != nil {
		err = await(ctx, p.before)
	}
	if err != nil {
		return loaded, fmt.Errorf("%.200q: %w", p.records[0].Key, err)
	}
	if close(p.done); !p.goesOn {
		loaded, err = im.finish(ctx, p)
	}
	loaded.done = len(p.records)
	return loaded, err
}

// sparing gives what to send of a part, so that apps' writes stay.
func (k *largeKey) sparing(rows []backup.Record) []backup.Record {
	rows = slices.Clone(rows)
	for i, r := range rows {
		if value, ok := k.edited[r.Member.Name]; ok {
			rows[i].Value = value
		}
	}
	for _, g := range k.groups {
		rows = slices.DeleteFunc(rows, func(r backup.Record) bool {
			other, isGroup := stream.SavedGroupOf(r.Member.Name, r.Value)
			return isGroup && other.Name == g.Name || g.Has(r.Member.Name)
		})
	}
	return rows
}

// withDeadline gives members of the part's key the deadline that a write of them sets.
func (p part) withDeadline(members []backup.Record, moreToCome bool) []backup.Record {
	if moreToCome && isOrdered(p.records[0]) {
		members = slices.Clone(members)
		members[0].ExpiresAt = unfinished
	}
	return members
}

const startAnew = ": delete it, or import without --keep-existing"

// begin writes the first part, unless the key is to be left.
func (im *importer) begin(ctx context.Context, p part, send func(mode string, last ...any) (any, error)) error {
	k, first, keeps := p.key, p.records[0], im.opts.Existing == Keep
	k.underWay = true
	need := im.room.claim(im.shapes.of(first.Key))
	written, err := send("FILL", "WHOLE")
	if written != nil || err != nil {
		return err
	}
	k.underWay = false
	var old presentKey
	err = Persist(func() (err error) { old, err = im.look(ctx, first); return err })
	unread := errors.Is(err, client.ErrForbidden)
	switch {
	case err != nil && !unread:
		return err
	case keeps && unread:
		im.doubtWhole(first.Key)
		k.left = true
	case keeps && !isUnfinished(old.ExpiresAt) && old.stopsShort():
		im.differ(first.Key, "an earlier run has left a part of it, whose deadline an app has changed"+startAnew)
		k.left = true
	case keeps && old.Exists && !isUnfinished(old.ExpiresAt):
		im.noteLeft(first)
		k.left = true
	case keeps && (old.used && !old.hasOwn || old.Exists && old.Type != first.Member.Type):
		im.differ(first.Key, "an earlier run has left a part of another value, which may have apps' writes"+startAnew)
		k.left = true
	}
	if k.left {
		return nil
	}
	var last []any
	switch {
	case keeps && (!old.Exists || old.used):
		k.groups = old.rivalGroups
		for _, g := range k.groups {
			im.differ(first.Key, fmt.Sprintf("its group %.200q stays where apps have it here", g.Name))
		}
	case old.Type != first.Member.Type, ofStream(first) && len(old.others) > 0:
		last = []any{"WHOLE"}
	case keeps: // what apps have pushed or set since stays
		k.edited = old.edited
		k.surplus = slices.DeleteFunc(old.others, func(place string) bool { return !collection.IsNumbered(place) })
	default:
		k.surplus = old.others
	}
	if shape := im.shapes.of(first.Key); last == nil { // those that are there take no more room
		need = need * int64(shape.members-old.shared) / int64(shape.members)
	}
	if (last != nil && (old.Exists || unread) || len(k.surplus) > 0 && need > 0) && !isUnfinished(old.ExpiresAt) {
		if fits, err := im.room.has(ctx, im.c, need); err != nil {
			return err
		} else if !fits {
			im.skipLarge(first.Key, "the mesh lacks the room for it beside the present value: make room, or delete that")
			return nil
		}
	}
	k.underWay = true
	if _, err = send("SET", last...); errors.Is(err, client.ErrWrongType) && last != nil {
		im.skipLarge(first.Key, isStock)
		return nil
	}
	return err
}

func (im *importer) skipLarge(key, why string) {
	k := im.large[key]
	k.left, k.skipped, k.underWay, k.surplus = true, true, false, nil
	im.skip(key, why)
}

// finish removes the surplus, once all the parts are in. No command is larger than one of those.
func (im *importer) finish(ctx context.Context, last part) (loaded Loaded, err error) {
	k, gone := last.key, last.records[0]
	for gone.Value = "0"; len(k.surplus) > 0; { // any type takes that value
		var some []backup.Record
		for size := 0; len(k.surplus) > 0 && len(some) < batchRecords && size < im.window.batchBytes(true); size += sizeOf(gone) {
			gone.Member.Name, k.surplus = k.surplus[0], k.surplus[1:]
			some = append(some, gone)
		}
		if err := im.window.enter(ctx, sizeOf(some...), false); err != nil {
			return loaded, err
		}
		start := time.Now()
		_, err := loadInParts(ctx, im.c, last.withDeadline(some, len(k.surplus) > 0), "DROP")
		if im.window.leave(sizeOf(some...), time.Since(start)); err != nil {
			return loaded, fmt.Errorf("%.200q: %w", gone.Key, err)
		}
	}
	if k.underWay = false; !k.left {
		loaded.Keys = 1
	} else if !k.skipped {
		loaded.Kept = 1
	}
	return loaded, nil
}
