// Package disk keeps a node's files: logs of batches, parcels, a checkpoint,
// the conflict history and a small meta file. Every call blocks. docs/internals/storage.md has the formats.
package disk

import "io"

// An FS is one flat folder. Different goroutines may use different files at
// once. A name that is created, renamed or removed is durable after SyncDir.
// Once the folder is removed, moved or replaced, using a name gives an error until Reattach.
type FS interface {
	// Create makes an empty file to read and write, in place of any of that name.
	Create(name string) (File, error)
	// Open syncs a file and opens it to read. What it reads is on the disk:
	// never bytes that a failed sync left behind in a cache.
	Open(name string) (File, error)
	// Reopen opens a file to read and write, as it is.
	Reopen(name string) (File, error)
	// List returns the names of all files, sorted.
	List() ([]string, error)
	// Stat describes the file that a start would find under a name.
	Stat(name string) (Info, error)
	// Born is when a file was made, in hundredths of a second since 1970, or 0 if the file system does not say.
	// A rename keeps that time, and a copy gets its own.
	Born(name string) uint64
	Rename(from, to string) error
	Remove(name string) error
	SyncDir() error
	// Reattach takes up the folder that a start would find, making it if it is gone.
	// It changes nothing if accept, which is shown that folder, returns an error.
	Reattach(accept func(FS) error) error
	// Close lets another process use the folder.
	Close() error
}

// Info tells a file from another that has taken its name, and from itself cut short.
type Info struct {
	Device, Inode uint64
	Size          int64
}

func (a Info) sameFile(b Info) bool { return a.Device == b.Device && a.Inode == b.Inode }

// A File is an open file. What is written is durable after Sync. If Sync
// fails, the bytes written since the last one may never reach the disk, even
// though a later Sync succeeds.
type File interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	Size() (int64, error)
	Sync() error
}
