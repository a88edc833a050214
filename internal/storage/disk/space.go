package disk

// Space is the room on a folder's file system, in bytes.
type Space struct {
	Total, Free int64 // Free includes what the checkpoint under way has taken
	// These are the files that the next checkpoint replaces. Logs includes parcels.
	Checkpoint, Logs int64
}

// Usable is the room for checkpoints, logs and parcels, with what they take now.
func (s Space) Usable() int64 { return s.Free + s.Checkpoint + s.Logs }
