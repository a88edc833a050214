package replica

import (
	"math"

	"atoll/internal/storage/disk"
)

// A precedent is a part of the meta that no later record may reach the disk without, such as a revocation. The meta
// file can fail or lag while the log works, since only the log has room set aside. So until the meta file has a precedent,
// the log carries it ahead of any record, and parcels wait.
type precedent struct {
	blob    []byte
	changes uint64 // counts the blobs
	logged  uint64 // the last of those that the open log has
	version uint64 // the first of the meta that has the blob
}

// versionToCome is a precedent's until the next SaveMeta.
const versionToCome = math.MaxUint64

// Precede makes blob durable no later than any record that is added from now on. It keeps blob. The latest wins, and
// the next SaveMeta must hold all that it says.
func (r *Replica) Precede(blob []byte) {
	p := &r.files.precedent
	p.blob, p.changes, p.version = blob, p.changes+1, versionToCome
}

// Precedent is the last blob given to Precede that Open found in the logs, or nil. Meta may be older or newer.
func (r *Replica) Precedent() []byte { return r.files.replayed }

func (f *fileState) lacksPrecedent() bool { return f.metaSaved < f.precedent.version }

// precedentDue reports that one calls for a frame even if no batch waits.
func (f *fileState) precedentDue() bool {
	return f.lacksPrecedent() && f.retry.failing() && f.precedent.logged != f.precedent.changes
}

// notePrecedent adds to a frame's notes, and synced must follow that frame. A new log may outlast the others, so it has its own.
func (f *fileState) notePrecedent(notes []disk.Entry, newLog bool) (_ []disk.Entry, synced func()) {
	p := &f.precedent
	changes := p.changes
	if f.lacksPrecedent() && (newLog || p.logged != changes) {
		notes = append(notes, disk.Entry{Note: disk.Precedent, Data: p.blob})
	}
	return notes, func() { p.logged = changes }
}
