package disk

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"hash/crc32"
	"io"

	"atoll/internal/data/wire"
)

// Version is the newest format that this build writes. Each version only adds to
// the one before, so the files of all since oldestVersion are read as they are.
const Version, oldestVersion = 9, 3

const firstWithGuards = 7

const magic = "atoll"

// A whole file that belongs elsewhere gives one of these, never ErrDamaged.
var (
	ErrVersion   = errors.New("another format version")
	ErrOtherMesh = errors.New("another mesh")
	ErrOtherNode = errors.New("another node ID")
)

// identity opens the first frame of a file. That frame has no salt, and its
// framing, magic and version stay as they are in all versions, so that a
// flipped bit is never taken for a newer format.
func (f Folder) identity(b []byte, version uint64, name string) []byte {
	b = wire.AppendUint(append(b, magic...), version)
	return wire.AppendBytes(wire.AppendBytes(wire.AppendBytes(b, f.Mesh), f.Node), name)
}

// salt is the same in all versions, since a history file goes on from one to the next.
func (f Folder) salt(name string) uint32 {
	return crc32.Checksum(f.identity(nil, oldestVersion, name), castagnoli)
}

// header is the first frame of a file.
func (f Folder) header(name string, body []byte, syncedSize int64) []byte {
	frame := append(f.identity(beginFrame(nil), Version, name), body...)
	finishFrame(frame, 0, 0, syncedSize)
	return frame
}

// read opens a file and passes it to use, which starts with readHeader.
func (f Folder) read(name string, use func(*frameReader) error) error {
	file, err := f.FS.Open(name)
	var size int64
	if err == nil {
		defer file.Close()
		size, err = file.Size()
	}
	if broken(err) {
		f.Inventory.noteUnopened(name)
		return fmt.Errorf("file %s: %w", name, damaged(err))
	} else if err != nil {
		return err
	}
	in := bufio.NewReaderSize(io.NewSectionReader(file, 0, size), int(min(max(size, headBytes), 1<<20)))
	if err := use(&frameReader{file: file, in: in, size: size}); err != nil {
		return fmt.Errorf("file %s: %w", name, err)
	}
	return nil
}

// readHeader checks whose file this is, and returns the header's body.
func (f Folder) readHeader(r *frameReader, name string) ([]byte, error) {
	payload, err := r.need()
	r.salt = f.salt(name)
	if err != nil {
		return nil, err
	}
	in := wire.NewReader(payload)
	id, ok := readIdentity(in)
	switch r.version = id.version; {
	case id.versioned && (id.version < oldestVersion || id.version > Version):
		return nil, fmt.Errorf("it has %w: %d, and this program reads %d to %d", ErrVersion, id.version, oldestVersion, Version)
	case !ok || id.name != name:
		return nil, damaged("wrong header")
	case id.mesh != f.Mesh:
		return nil, fmt.Errorf("it belongs to %w: %q, not %q", ErrOtherMesh, id.mesh, f.Mesh)
	case id.node != f.Node:
		return nil, fmt.Errorf("it belongs to %w: %q, not %q", ErrOtherNode, id.node, f.Node)
	}
	return bytes.Clone(in.Rest()), nil
}

type fileIdentity struct {
	versioned        bool
	version          uint64
	mesh, node, name string
}

// readIdentity gives the version even if what follows is in another layout.
func readIdentity(in *wire.Reader) (id fileIdentity, ok bool) {
	if string(in.Take(len(magic))) != magic {
		return id, false
	}
	id.version = in.Uint()
	id.versioned = in.Err() == nil
	id.mesh, id.node, id.name = in.Text(), in.Text(), in.Text()
	return id, in.Err() == nil
}
