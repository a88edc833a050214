package store

import (
	"atoll/internal/data/collection"
	"atoll/internal/data/record"
)

// A glimpse has at most so many members, and fewer if they take over glimpseBytes.
const glimpseMembers, glimpseBytes = 1000, 512 << 10

// Glimpse gives the first members of a hash, set, sorted set or list, whatever writes the copy may lack. Count is that of all.
// It gives nil for any other key, and for one that is in the middle of a change.
func (s *Store) Glimpse(t record.Type, key []byte) *collection.Found {
	if t == record.TypeString || t == record.TypeStream {
		return nil
	}
	first, all := collection.All(t, key), collection.All(t, key)
	first.Gives, all.Gives = collection.Values, collection.OnlyCount
	for most := int64(glimpseMembers); most > 0; most /= 2 {
		first.Stop = most - 1
		infos := s.Select([][]byte{key, key}, []*collection.Query{all, first}, &collection.Budget{Work: collection.MaxWork, Bytes: glimpseBytes}, nil)
		if found := infos[1].Found; found.Status == collection.OK && found.Exists {
			found.Count = infos[0].Found.Count
			return found
		} else if found.Status != collection.TooLarge {
			break
		}
	}
	return nil
}
