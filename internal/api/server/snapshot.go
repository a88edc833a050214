package server

import (
	"cmp"
	"strconv"

	"atoll/internal/storage/store"
)

func takeSnapshot([][]byte) store.Part { return store.Part{Count: true, Take: true} }

func (c *conn) snapshot(args [][]byte) {
	if info, ok := c.history(args[0], nil); ok {
		c.out.Text(strconv.FormatUint(info.Snapshot, 16))
	}
}

// pageOfSnapshot reads: key snapshot [after].
func pageOfSnapshot(args [][]byte) store.Part {
	part := onePage(args[1:])
	part.Snapshot = snapshotID(args[2])
	return part
}

func snapshotID(name []byte) uint64 {
	const noSuchID = 2 // all are odd
	id, _ := strconv.ParseUint(string(name), 16, 64)
	return cmp.Or(id, noSuchID)
}

// releaseSnapshot travels as a read of the snapshot, with its name for a key, so it reaches the same keeper.
func releaseSnapshot(args [][]byte) store.Part {
	return store.Part{Snapshot: snapshotID(args[1]), Release: true}
}

func (c *conn) dropSnapshot(args [][]byte) {
	if err := c.source.Inspect(args[1]).Err; err != nil && err != store.ErrNoSnapshot {
		c.refuseRead(err)
	} else {
		c.out.Status("OK")
	}
}

func (c *conn) dumpAt(args [][]byte) {
	if len(args) > 4 {
		c.out.Error(arityError("atoll.dumpat"))
	} else {
		c.dumpPage(args, 4)
	}
}
