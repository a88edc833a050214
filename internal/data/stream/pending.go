package stream

import (
	"bytes"
	"encoding/binary"
	"iter"
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"atoll/internal/data/record"
)

// A delivery is an entry that a group has handed out, and that nobody has acknowledged. Its row starts with the time, so the later wins a merge.
type delivery struct {
	id        ID
	at, count uint64
	consumer  string
}

func (g *group) pendingRow(id ID) string { return g.rows + pendingRow + id.name() }

func (s *stream) delivery(g *group, id ID) (_ delivery, ok bool) {
	fields, ok := s.fields(g.pendingRow(id), 3)
	return delivery{id, number(fields[0]), number(fields[1]), strings.Join(fields[2:], " ")}, ok
}

func (s *stream) putDelivery(g *group, d delivery) {
	s.Gave = append(s.Gave, d.id)
	s.putAs(record.Delivers, g.pendingRow(d.id), timeText(d.at), decimal(d.count), d.consumer)
}

func (s *stream) deliveries(g *group, from, to ID) iter.Seq[delivery] {
	return func(yield func(delivery) bool) {
		for name := range s.under(g.rows+pendingRow, from.name()) {
			if d, ok := s.delivery(g, named(name)); d.id.after(to) || ok && !yield(d) {
				return
			}
		}
	}
}

func only(keep func(delivery) bool, all iter.Seq[delivery]) iter.Seq[delivery] {
	return func(yield func(delivery) bool) { all(func(d delivery) bool { return !keep(d) || yield(d) }) }
}

// EntryOf gives the name of the entry's row, for that row itself or a delivery's.
func EntryOf(row string) (entry string, ok bool) {
	rest, entry := row[:max(len(row)-nameBytes, 0)], row[max(len(row)-nameBytes, 0):]
	return entry, isEntryName(row) || strings.HasPrefix(rest, ofGroup) && strings.HasSuffix(rest, " "+pendingRow) && isEntryName(entry)
}

// OwnerOf is what an index keeps beside the name of a delivery's row: a hash of its consumer.
func OwnerOf(t record.Type, name, value []byte) (owner float64, isDelivery bool) {
	if t != record.TypeStream || !bytes.HasSuffix(name[:max(len(name)-nameBytes, 0)], []byte(pendingRow)) {
		return 0, false
	}
	_, value, _ = bytes.Cut(value, []byte(" "))
	_, value, _ = bytes.Cut(value, []byte(" "))
	return ownerHash(string(value)), true
}

func ownerHash(consumer string) float64 { return float64(xxh3.HashString(consumer) >> 12) }

// OwnedKey is the name of a delivery's row, with its owner before its ID.
func OwnedKey(name []byte, owner float64) string {
	idAt := max(len(name)-nameBytes, 0)
	return ownedPrefix(string(name[:idAt]), owner) + string(name[idAt:])
}

func ownedPrefix(rows string, owner float64) string {
	return rows + string(binary.BigEndian.AppendUint64(make([]byte, 0, 8), uint64(owner)))
}

// ownedFrom is the deliveries whose keys have a prefix, from an ID on.
func (s *stream) ownedFrom(prefix string, g *group, from ID) iter.Seq[delivery] {
	return func(yield func(delivery) bool) {
		for key := range s.OwnedFrom(prefix + from.name()) {
			id, ok := strings.CutPrefix(key, prefix)
			if !ok || s.overspent() {
				return
			}
			if d, ok := s.delivery(g, named(id)); ok && !yield(d) {
				return
			}
		}
	}
}

// ownedBy is the deliveries of one consumer.
func (s *stream) ownedBy(consumer string, g *group, from, to ID) iter.Seq[delivery] {
	return func(yield func(delivery) bool) {
		for d := range s.ownedFrom(ownedPrefix(g.rows+pendingRow, ownerHash(consumer)), g, from) {
			if d.id.after(to) || d.consumer == consumer && !yield(d) {
				return
			}
		}
	}
}

// countByConsumer reads one delivery of each, for its name. Two would have to share 52 bits of hash to be counted as one.
func (s *stream) countByConsumer(g *group) map[string]int {
	counts, rows := map[string]int{}, g.rows+pendingRow
	for from := rows; !s.overspent(); {
		next, _ := first(s.OwnedFrom(from))
		if !strings.HasPrefix(next, rows) {
			break
		}
		prefix := next[:len(next)-nameBytes]
		from = prefix + "\xff"
		if d, ok := first(s.ownedFrom(prefix, g, ID{})); ok {
			counts[d.consumer] = s.OwnedBefore(from) - s.OwnedBefore(prefix)
		}
	}
	return counts
}

// deliverAgain gives a consumer its own pending entries after an ID.
func (r *Reading) deliverAgain(s *stream, cursor ID) {
	g := s.neededGroup(r.group, inReading)
	if g == nil {
		return
	}
	var again []delivery
	s.listOf(func() (n int) {
		for d := range s.ownedBy(r.consumer, g, later(cursor, cursor.next()), lastID) {
			fields, exists := s.get(d.id.name())
			if !s.hasRoom(n, fields) {
				break
			} else if exists {
				s.entry(d.id, fields)
				again, s.charged = append(again, delivery{d.id, s.now(), d.count + 1, d.consumer}), s.charged+r.costOfEach(s)
			} else if !s.isGone(d.id) { // a split has come between it and its delivery
				continue
			} else {
				s.list(2)
				s.id(d.id)
				s.item(noListItem)
			}
			if n++; n == r.count {
				break
			}
		}
		return n
	})
	s.see(g, r.consumer, false)
	for _, d := range again {
		s.putDelivery(g, d)
	}
}

func parseAck(a *arguments) Command {
	name, ids := a.label(), a.ids()
	return func(s *stream) {
		s.lacks(NoRows)
		g, acked := s.group(name), 0
		for _, id := range ids {
			if g != nil && s.has(g.pendingRow(id)) {
				s.delete(g.pendingRow(id))
				acked++
			}
		}
		s.Event = record.GroupUsed
		s.int(acked)
	}
}

func parsePending(a *arguments) Command {
	name := a.label()
	if len(a.rest) == 0 {
		return func(s *stream) { s.sumUpPending(s.neededGroup(name, "")) }
	}
	a.require(len(a.rest) >= 3 && len(a.rest) <= 6, errSyntax)
	var idle int64
	if a.option("idle", 0) {
		idle = a.integer(errNotInteger)
		a.require(len(a.rest) >= 3, errSyntax)
	}
	if len(a.rest) >= 3 { // Redis reads the count first
		a.rest = slices.Concat(a.rest[2:3], a.rest[:2], a.rest[3:])
	}
	count, from, to, consumers := a.count(), a.start(), a.end(), a.rest
	a.rest = nil
	return func(s *stream) {
		g := s.neededGroup(name, "")
		if g == nil {
			return
		}
		all := s.deliveries(g, from, to)
		if len(consumers) > 0 {
			all = s.ownedBy(string(consumers[0]), g, from, to)
		}
		found := take(only(func(d delivery) bool { return int64(s.since(d.at)) >= idle }, all), count)
		s.list(len(found))
		for _, d := range found {
			s.list(4)
			s.id(d.id)
			s.text(d.consumer)
			s.uint(s.since(d.at))
			s.uint(d.count)
		}
	}
}

func (s *stream) sumUpPending(g *group) {
	if g == nil {
		return
	}
	counts := s.countByConsumer(g)
	s.list(4)
	if s.int(s.countUnder(g.rows + pendingRow)); len(counts) == 0 {
		s.body = append(s.body, nullItem, nullItem, noListItem)
		return
	}
	rows := g.rows + pendingRow
	least, _ := first(s.under(rows, ""))
	s.id(named(least))
	for greatest := range s.DownFrom(rows + lastID.name()) {
		s.id(named(strings.TrimPrefix(greatest, rows)))
		break
	}
	s.list(len(counts))
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		s.list(2)
		s.text(name)
		s.text(decimal(uint64(counts[name])))
	}
}

// A claim moves deliveries to a consumer.
type claim struct {
	group, consumer string
	idle            int64 // the least that they have been
	justID          bool
	at, count       int64 // what they get, unless negative
}

func readClaim(a *arguments) *claim {
	return &claim{group: a.label(), consumer: a.label(), idle: a.integer("ERR Invalid min-idle-time argument for " + strings.ToUpper(a.name)), at: -1, count: -1}
}

// isGone reports whether an entry has been removed. One that is only missing may yet come.
func (s *stream) isGone(id ID) bool { return !s.has(id.name()) && s.holdsUpTo(id) }

// take replies with a delivery, and reports true, if it is one that c moves.
func (c *claim) take(s *stream, g *group, d delivery) bool {
	if !s.has(d.id.name()) || int64(s.since(d.at)) < c.idle && d.at != 0 {
		return false
	}
	if d.consumer, d.at = c.consumer, min(uint64(c.at), s.now()); c.count >= 0 {
		d.count = uint64(c.count)
	} else if !c.justID {
		d.count++
	}
	if s.putDelivery(g, d); c.justID {
		s.id(d.id)
	} else {
		s.give(d.id)
	}
	return true
}

// finish follows the taking of n deliveries. It writes the group, so that another island's DESTROY leaves a conflict.
func (c *claim) finish(s *stream, g *group, n int) {
	if s.see(g, c.consumer, n > 0); n > 0 {
		s.putGroup(g, record.Amends)
	}
}

func parseClaim(a *arguments) Command {
	c, forces, ago := readClaim(a), false, false
	var ids []ID
	for ; len(a.rest) > 0; a.next() {
		id, ok := parseID(string(a.rest[0]), 0)
		if !ok {
			break
		}
		ids = append(ids, id)
	}
	for len(a.rest) > 0 {
		switch {
		case a.option("force", 0):
			forces = true
		case a.option("justid", 0):
			c.justID = true
		case a.option("idle", 1):
			c.at, ago = a.integer("ERR Invalid IDLE option argument for XCLAIM"), true
		case a.option("time", 1):
			c.at, ago = a.integer("ERR Invalid TIME option argument for XCLAIM"), false
		case a.option("retrycount", 1):
			c.count = a.integer("ERR Invalid RETRYCOUNT option argument for XCLAIM")
		case a.option("lastid", 1):
			a.refuse("ERR LASTID" + errOneNumber)
		default:
			a.refuse("ERR Unrecognized XCLAIM option '" + a.label() + "'")
		}
	}
	return func(s *stream) {
		g := s.neededGroup(c.group, "")
		if g == nil {
			return
		} else if ago {
			c.at = int64(s.now()) - c.at
		}
		s.listOf(func() (n int) {
			for _, id := range ids {
				d, pending := s.delivery(g, id)
				if !pending {
					d.count = 1
				}
				if pending && s.isGone(id) {
					s.delete(g.pendingRow(id))
				} else if (pending || forces) && c.take(s, g, d) {
					n++
				}
			}
			c.finish(s, g, n)
			return n
		})
	}
}

// triesEach is how many deliveries XAUTOCLAIM looks at for each that it may take, as in Redis.
const triesEach = 10

func parseAutoClaim(a *arguments) Command {
	c, from, count := readClaim(a), a.start(), int64(100)
	for more := true; more; {
		if a.option("count", 1) {
			const positive = "ERR COUNT must be > 0"
			count = a.integer(positive)
			a.require(count > 0 && count <= math.MaxInt64/16, positive)
		} else if more = a.option("justid", 0); more {
			c.justID = true
		}
	}
	return func(s *stream) {
		g := s.neededGroup(c.group, "")
		if g == nil {
			return
		}
		most := int(min(count, maxMoved/triesEach))
		left, tries := take(s.deliveries(g, from, lastID), most*triesEach+1), most*triesEach
		var gone []ID
		s.listOf(func() (n int) {
			for ; len(left) > 0 && tries > 0 && n+len(gone) < most; left, tries = left[1:], tries-1 {
				if fields, _ := s.get(left[0].id.name()); !s.hasRoom(n, fields) {
					break
				} else if s.isGone(left[0].id) {
					s.delete(g.pendingRow(left[0].id))
					gone = append(gone, left[0].id)
				} else if c.take(s, g, left[0]) {
					n++
				}
			}
			c.finish(s, g, n)
			return n
		})
		claimed := s.body
		s.body = nil
		s.list(3)
		s.id(append(left, delivery{})[0].id)
		s.body = append(s.body, claimed...)
		s.list(len(gone))
		for _, id := range gone {
			s.id(id)
		}
	}
}
