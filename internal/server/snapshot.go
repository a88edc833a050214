package server

import (
	"strconv"

	"atoll/internal/store"
)

func takeSnapshot([][]byte) store.Part { return store.Part{Count: true, Take: true} }

func (c *conn) snapshot([][]byte) {
	if info, ok := c.history(nil); ok {
		c.out.Text(strconv.FormatUint(info.Snapshot, 16))
	}
}

// pageOfSnapshot reads: key snapshot [after].
func pageOfSnapshot(args [][]byte) store.Part {
	const noSuchID = 2 // all are odd
	part := onePage(args[1:])
	if part.Snapshot, _ = strconv.ParseUint(string(args[2]), 16, 64); part.Snapshot == 0 {
		part.Snapshot = noSuchID
	}
	return part
}

func (c *conn) dumpAt(args [][]byte) {
	if len(args) > 4 {
		c.out.Error(arityError("atoll.dumpat"))
	} else if info, ok := c.dumpPage(args[1], 4); ok && info.Partial {
		c.out.Int(1)
	} else if ok {
		c.out.Int(0)
	}
}
