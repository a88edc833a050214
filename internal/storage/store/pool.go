package store

import (
	"bytes"

	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
	"atoll/internal/data/wire"
)

const (
	poolPageBytes = 64 << 10
	// pooledOverhead is about what an entry takes in the list and the two maps.
	pooledOverhead = 60
)

// A pool holds history entries, encoded, until they are sealed.
type pool struct {
	entries  list[pooled]
	pages    [][]byte          // of entries: loser, key
	byDigest map[uint32]uint32 // an entry whose number is taken has the next free one
	newest   map[chain]uint32  // each chain's last entry, plus one
	origins  record.Table
	encoded  []byte
	bytes    int64
	frozen   bool // it no longer changes, so it may be read without the lock
}

type pooled struct {
	by       frontier.Dot
	page, at uint32
	previous uint32 // in its chain, plus one
	base     uint32 // its hash
}

func hashOfBase(base frontier.Dot) uint32 {
	return uint32((uint64(base.Origin) + base.Seq) * 0x9e3779b97f4a7c15 >> 32)
}

func newPool() *pool { return &pool{byDigest: map[uint32]uint32{}, newest: map[chain]uint32{}} }

// entry decodes entry i, recycling c. Its key and value point into the pool's
// pages, which never change.
func (p *pool) entry(c *record.Coder, i int) record.Entry {
	e := p.entries.at(i)
	c.Recycle()
	c.Origins, c.Stamp = p.origins, 0
	r := wire.NewReader(p.pages[e.page][e.at:])
	return record.Entry{Dot: e.by, Hidden: c.ReadSiblings(r, 1), Key: r.Bytes()}
}

func (p *pool) has(digest record.Digest, by, loser frontier.Dot) bool {
	for number := uint32(digest); ; number++ {
		i, taken := p.byDigest[number]
		if !taken {
			return false
		}
		if p.entries.at(int(i)).by == by && p.entry(new(record.Coder), int(i)).Hidden[0].Dot == loser {
			return true
		}
	}
}

func (p *pool) add(digest record.Digest, key []byte, loser *record.Sibling, by frontier.Dot) {
	c := record.Coder{Origins: p.origins}
	p.encoded = wire.AppendBytes(c.AppendSibling(p.encoded[:0], loser), key)
	p.origins = c.Origins
	last := len(p.pages) - 1
	if last < 0 || len(p.encoded) > cap(p.pages[last])-len(p.pages[last]) {
		// Pages start small, so a small pool stays small.
		size := max(len(p.encoded), int(min(p.bytes, poolPageBytes)))
		p.pages, last = append(p.pages, make([]byte, 0, size)), last+1
	}
	link := chainOf(key)
	i := uint32(p.entries.add(pooled{by, uint32(last), uint32(len(p.pages[last])), p.newest[link], hashOfBase(loser.Base())}))
	p.pages[last] = append(p.pages[last], p.encoded...)
	p.newest[link] = i + 1
	p.bytes += int64(len(p.encoded) + pooledOverhead)
	for number := uint32(digest); ; number++ {
		if _, taken := p.byDigest[number]; !taken {
			p.byDigest[number] = i
			return
		}
	}
}

// follow gives entry n, counted from 1, if it is of key. It returns the one before n in its chain, or 0.
func (p *pool) follow(n uint32, key []byte, each func(loser *record.Sibling, by frontier.Dot)) (next uint32) {
	if e := p.entry(new(record.Coder), int(n-1)); bytes.Equal(e.Key, key) {
		each(&e.Hidden[0], e.Dot)
	}
	return p.entries.at(int(n - 1)).previous
}

func (p *pool) appendLosers(losers []record.Sibling, key []byte, horizon record.Horizon) []record.Sibling {
	for next := p.newest[chainOf(key)]; next != 0; {
		next = p.follow(next, key, func(loser *record.Sibling, by frontier.Dot) {
			if !horizon.Removes(loser, by) {
				losers = append(losers, *loser)
			}
		})
	}
	return losers
}
