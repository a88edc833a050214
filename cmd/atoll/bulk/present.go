package bulk

import (
	"context"
	"iter"

	"atoll/client"
	"atoll/cmd/atoll/bulk/backup"
	"atoll/internal/data/stream"
)

// A presentKey is what the mesh has under the name of a large key.
type presentKey struct {
	client.Dump
	others []string          // its members that the import lacks, if it has the same type
	shared int               // how many it has of the import's
	edited map[string]string // the import's items to which apps have given other values

	// These are for a stream.
	hasOwn            bool                // it has a run that the import has too
	used              bool                // it has entries or rows of groups that apps may have written
	rivalGroups       []stream.SavedGroup // the import has others of these names
	hasEntry, hasLast bool                // of the import's
	hasDeleted        bool                // some entry, with XDEL
}

// stopsShort tells a part of a stream without its mark. Trimming takes the first entries, and never only the last.
func (old *presentKey) stopsShort() bool { return old.hasEntry && !old.hasLast && !old.hasDeleted }

func (old *presentKey) noteRow(m client.Member, own *ownMembers) {
	isOwn := own.names.has(m.Name)
	ofApps := stream.IsGroups(m.Name) && !own.values.has(withValue(m.Name, m.Value))
	if g, isGroup := stream.SavedGroupOf(m.Name, m.Value); isGroup && ofApps && isOwn {
		old.rivalGroups = append(old.rivalGroups, g)
	}
	old.used = old.used || ofApps || stream.HasBeenAddedTo(m.Name, m.Value)
	old.hasOwn = old.hasOwn || isOwn && stream.StartOf(m.Name) != ""
	old.hasEntry = old.hasEntry || isOwn && isEntry(m.Name)
	old.hasLast = old.hasLast || m.Name == own.lastEntry
	old.hasDeleted = old.hasDeleted || stream.ShowsDeletion(m.Name)
}

func (old *presentKey) noteItem(m client.Member, own *ownMembers) {
	if own.names.has(m.Name) && !own.values.has(withValue(m.Name, m.Value)) {
		old.edited[m.Name] = m.Value
	}
}

func isEntry(row string) bool { return stream.IsEntryOrGroup(row) && !stream.IsGroups(row) }

// ownMembers is what the import has of a large key.
type ownMembers struct {
	names     nameSet
	values    nameSet // by withValue, for those that apps can change: items, and the rows of groups
	lastEntry string
}

func withValue(name, value string) string { return name + "\x00" + value }

func (im *importer) look(ctx context.Context, first backup.Record) (old presentKey, err error) {
	snapshot, err := im.c.Snapshot(ctx)
	if err != nil {
		return old, err
	}
	defer func() { _ = im.c.Release(ctx, snapshot) }() // or else it lapses
	dumps, err := im.c.DumpManyAt(ctx, snapshot, first.Key)
	if err != nil {
		return old, err
	} else if old.Dump = dumps[0]; old.Type != first.Member.Type || im.opts.Existing == Keep && !isUnfinished(old.ExpiresAt) && !ofStream(first) {
		return old, nil
	}
	old.edited = map[string]string{}
	own, err := im.largeOwn()
	if err != nil {
		return old, err
	}
	err = im.c.EachWithMembers(ctx, snapshot, dumps, func(_ client.Dump, members iter.Seq2[client.Member, error]) error {
		for m, err := range members {
			if err != nil {
				return err
			} else if !own[first.Key].names.has(m.Name) {
				old.others = append(old.others, m.Name)
			} else {
				old.shared++
			}
			if ofStream(first) {
				old.noteRow(m, own[first.Key])
			} else if im.opts.Existing == Keep {
				old.noteItem(m, own[first.Key])
			}
		}
		return nil
	})
	return old, err
}

func (im *importer) readLargeOwn() (map[string]*ownMembers, error) {
	own := map[string]*ownMembers{}
	for key := range im.large {
		own[key] = &ownMembers{names: nameSet{}, values: nameSet{}}
	}
	return own, im.read(func(r backup.Record) error {
		one, name := own[r.Key], r.Member.Name
		if one == nil {
			return nil
		}
		if one.names.repeats(name); isOrdered(r) && (!ofStream(r) || stream.IsGroups(name)) {
			one.values.repeats(withValue(name, r.Value))
		} else if ofStream(r) && isEntry(name) {
			one.lastEntry = max(one.lastEntry, name)
		}
		return nil
	})
}
