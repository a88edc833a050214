package store

import (
	"maps"
	"slices"

	"atoll/internal/data/frontier"
	"atoll/internal/data/wire"
)

// RowsAhead gives, for some collections, records that the store lacks though it has all that they did to the rows.
// Its node has got those rows another way. It is never changed in place.
type RowsAhead map[string]frontier.Frontier

// RowsAhead may be nil.
func (s *Store) RowsAhead() RowsAhead {
	if all := s.rowsAhead.Load(); all != nil {
		return *all
	}
	return nil
}

// SetRowsAhead replaces them.
func (s *Store) SetRowsAhead(all RowsAhead) { s.rowsAhead.Store(&all) }

// Needed is the part of a head's records that the store must hold, to have all the rows of its key.
func (s *Store) Needed(key []byte, live frontier.Frontier) frontier.Frontier {
	if ahead := s.RowsAhead()[string(key)]; len(ahead) > 0 {
		return live.Minus(ahead)
	}
	return live
}

// Append encodes as many as fit in about size bytes.
func (all RowsAhead) Append(b []byte, size int) []byte {
	var list []byte
	for _, key := range slices.Sorted(maps.Keys(all)) {
		if len(list) < size {
			list = all[key].Append(wire.AppendBytes(list, key))
		}
	}
	return wire.AppendBytes(b, list)
}

// ReadRowsAhead is the reverse of Append.
func ReadRowsAhead(r *wire.Reader) RowsAhead {
	all := RowsAhead{}
	for list := wire.NewReader(r.Bytes()); list.Len() > 0 && list.Err() == nil; {
		key := list.Text()
		all[key] = frontier.Read(list)
	}
	return all
}
