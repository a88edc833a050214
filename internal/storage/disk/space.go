package disk

// Space is the room on a folder's file system, in bytes.
type Space struct {
	Total, Free int64 // Free includes what the checkpoint under way has taken
	// These are the files that the next checkpoint replaces. Logs includes parcels.
	Checkpoint, Logs int64
	History          int64
}

// Redundancy is the most that a folder spends on mending its files, whatever they hold, while one checkpoint replaces another.
// Each has two parities of its own and two of the history, and a log with guards.
const Redundancy = 2 * (4*parityBytes + GuardsEnd)

// ParityRoom is the most that a checkpoint, part or parcel takes beyond its chunks.
const ParityRoom = 2*parityBytes + GapBytes

// FileBytes is about the size of such a file, if its chunks have so many bytes.
func FileBytes(chunks int64) int64 { return chunks + chunks/512 + min(2*chunks+GapBytes, ParityRoom) }

// Usable is the room for checkpoints, logs and parcels, with what they take now.
func (s Space) Usable() int64 { return s.Free + s.Checkpoint + s.Logs }

// Part is the figure of s that the next of a folder's files adds to, or nil.
func (s *Space) Part(file string) *int64 {
	switch name, ours := parseName(file); {
	case file == Checkpoint.draft(), file == Part.draft():
		return &s.Free
	case ours && (name.Kind == Checkpoint || name.Kind == Part):
		return &s.Checkpoint
	case ours && name.Kind == History:
		return &s.History
	case file == Parcel.draft(), ours && (name.Kind == Log || name.Kind == Parcel):
		return &s.Logs
	}
	return nil
}
