package server

import (
	"atoll/internal/data/collection"
	"atoll/internal/data/record"
	"atoll/internal/data/wire"
)

func takenOps(ops []record.Op, args [][]byte) ([]record.Op, string) {
	return append(ops, collection.Waiter{Errand: collection.ListTaken}.Op(record.TypeList, args[1])), ""
}

var takenList = &wording{'*', func(c *conn, results []record.Result) {
	taken := foundIn(results[0]).Members
	c.out.Array(len(taken))
	for _, m := range taken {
		c.out.Array(3)
		c.out.Text(c.server.backend.WriterName(record.Writer(wire.NewReader([]byte(m.Name)).Uint())))
		c.out.Int(c.server.backend.TimeOf(int64(m.Score)))
		c.out.Bulk(m.Value)
	}
}}
