package bulk

import (
	"github.com/zeebo/xxh3"

	"atoll/cmd/atoll/bulk/backup"
	"atoll/internal/data/collection"
	"atoll/internal/data/record"
)

// A shape is what an import has of one collection.
type shape struct {
	members, bytes int
	digest         uint64
	scattered      bool // other keys' records lie between its own
}

type shapes map[xxh3.Uint128]shape

func (s shapes) of(key string) shape { return s[xxh3.HashString128(key)] }

// digestOf is a member's part of its collection's digest, which is a sum.
func digestOf(name, value string) uint64 { return xxh3.HashStringSeed(value, xxh3.HashString(name)) }

// spoolImport makes a spool in which each collection's members lie together, since an import writes a key as a whole.
func spoolImport(shortfall *Shortfall, fill func(add func(backup.Record) error) error) (*Spool, error) {
	all, lastKey := shapes{}, ""
	spool, err := newSpool(func(add func(backup.Record) error) error {
		return fill(func(r backup.Record) error {
			if r.Member.Type != "" {
				one := all.of(r.Key)
				all[xxh3.HashString128(r.Key)] = shape{one.members + 1, one.bytes + sizeOf(r), one.digest + digestOf(r.Member.Name, r.Value),
					one.scattered || one.members > 0 && r.Key != lastKey}
			}
			lastKey = r.Key
			return add(r)
		})
	})
	if err == nil {
		spool, err = spool.gather(all)
	}
	if err == nil {
		spool.shapes, spool.Shortfall = all, shortfall
	}
	return spool, err
}

// gatheredBytes is about how much of the scattered collections is in memory at once.
const gatheredBytes = 128 << 20

// gather gives a spool that has none scattered, in the place of s.
func (s *Spool) gather(all shapes) (*Spool, error) {
	const recordBytes = 128
	var bytes int
	for _, one := range all {
		if one.scattered {
			bytes += one.bytes + one.members*recordBytes
		}
	}
	if bytes == 0 {
		return s, nil
	}
	defer s.Close()
	return newSpool(func(add func(backup.Record) error) (err error) {
		passes := uint64(bytes/gatheredBytes + 1)
		for pass := uint64(0); pass < passes && err == nil; pass++ {
			held := map[string][]backup.Record{}
			err = backup.Read(fromStart(s.file), func(r backup.Record) error {
				if scattered := all.of(r.Key).scattered; !scattered && pass == 0 {
					return add(r)
				} else if scattered && xxh3.HashString(r.Key)%passes == pass {
					held[r.Key] = append(held[r.Key], r)
				}
				return nil
			})
			for _, records := range held {
				if err == nil {
					err = forEach(add)(records)
				}
			}
		}
		return err
	})
}

// place names a numbered item after its whole list. So a second run finds its own items, and another import's never take their places.
func (s shapes) place(r backup.Record) backup.Record {
	if s != nil && r.Member.Type == record.TypeList.String() {
		if n, isNumber := record.ParseInt([]byte(r.Member.Name)); isNumber {
			r.Member.Name = collection.NumberedPlace(s.of(r.Key).digest>>1 + uint64(n))
		}
	}
	return r
}
