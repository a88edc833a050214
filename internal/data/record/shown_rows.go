package record

import (
	"atoll/internal/data/frontier"
	"atoll/internal/data/wire"
)

// ShownRows stands for the members of a collection that a node has shown, and cannot carry to a host that may lack them.
type ShownRows struct {
	Records frontier.Frontier // the copies that it asked had all that these wrote
	// MayHaveMore says that such a copy lacked some records of the collection, and may have had members ahead of those.
	MayHaveMore bool
}

func (s *ShownRows) append(b []byte) []byte {
	return wire.AppendBool(s.Records.Append(b), s.MayHaveMore)
}

func readShownRows(r *wire.Reader) *ShownRows { return &ShownRows{frontier.Read(r), r.Bool()} }
