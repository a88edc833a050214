package replica

import (
	"errors"
	"fmt"
	"slices"

	"atoll/internal/data/frontier"
	"atoll/internal/data/wire"
	"atoll/internal/storage/disk"
	"atoll/internal/storage/store"
)

// On a small disk a checkpoint keeps its keys in parts: files of their own, each of which replaces the last of its number.
// So it needs room for one more part, not for a second copy.
//
// The checkpoint's own file gets its name last. A crash before that leaves the one before it, with all its logs and some newer
// parts. Those show later records, as any checkpoint may, and replay ends exact. See store.SkipKnown for what they lack.

// partsChunk opens the chunk that stands for the keys in such a checkpoint. It begins none of the store's. The number of parts follows.
const partsChunk = 0xff

// countChunk is that chunk. Each part's header repeats it.
func countChunk(parts int) []byte { return wire.AppendUint([]byte{partsChunk}, uint64(parts)) }

// A partWriter takes the chunks of one part, as WriteParcel does.
type partWriter func(name disk.Name, source disk.Source) error

func partName(part int) disk.Name { return disk.Name{Kind: disk.Part, Number: uint64(part + 1)} }

// exportInParts runs off the loop.
func (r *Replica) exportInParts(parts int, write partWriter, emit func(chunk []byte) error) error {
	if err := r.Store().ExportUnsealedHistory(emit); err != nil {
		return err
	}
	keys := r.Store().Divide(parts)
	for part := range parts {
		err := write(partName(part), func(emit func([]byte) error) (frontier.Frontier, error) {
			err := keys.Export(part, r.lanes[CheckpointLane].noting(emit))
			return r.Seen(), err
		})
		if err != nil {
			return err
		}
	}
	return emit(countChunk(parts))
}

// removeUnclaimedParts gives back the room of a first checkpoint in parts that has failed, unless its own file got its name all the same.
func (r *Replica) removeUnclaimedParts(checkpoint uint64) {
	if files, err := r.folder.Files(); err == nil && !slices.Contains(files[disk.Checkpoint], checkpoint) {
		_ = r.folder.RemoveParts(0) // failing that, the next try replaces them
	}
}

// foundParts is what a replay has learned of its checkpoint's parts.
type foundParts struct {
	known []frontier.Frontier // what each claims
	seen  frontier.Frontier
	bytes int64
}

// readParts fails if any is bad, since the checkpoint would claim keys that it lacks.
func (p *replay) readParts(chunk []byte, of disk.Claim) error {
	in := wire.NewReader(chunk[1:])
	parts := in.Uint()
	if in.Done() != nil || parts == 0 || parts > store.MaxParts {
		return wire.ErrMalformed
	}
	for part := range int(parts) {
		name := partName(part)
		file, err := p.folder.ReadParcel(name, func(disk.Claim) bool { return true }, p.reload)
		switch {
		case err != nil && !errors.Is(err, disk.ErrDamaged):
			p.failed = err
			return err
		case err != nil:
			return err
		case !file.Gives.Covers(of.Gives) || !slices.Equal(file.History, chunk):
			return fmt.Errorf("file %s is of another checkpoint", name)
		case file.Mended:
			p.faults = append(p.faults, fmt.Errorf("file %s: %w, but nothing in it is lost", name, disk.ErrDamaged))
		}
		p.parts = foundParts{append(p.parts.known, file.Gives), p.parts.seen.Union(file.Seen), p.parts.bytes + file.Size}
	}
	if slices.ContainsFunc(p.parts.known, func(known frontier.Frontier) bool { return !of.Gives.Covers(known) }) {
		p.store.SkipKnown(p.parts.known)
	}
	return nil
}
