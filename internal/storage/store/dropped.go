package store

import (
	"slices"
	"time"

	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
	"atoll/internal/data/wire"
)

// maxHourRanges bounds dropped.hours. Past it, ranges are joined, which is safe.
const maxHourRanges = 64

// dropped stands in for notes and receipts that are gone, so that their lack is not
// taken to mean that a write never ran. It goes wherever they would have gone: into
// checkpoints, and into parcels with their records. It is a note of its own there:
//
//	dropped = frontier of ids, frontier of hours
type dropped struct {
	// ids has the records whose IDs went early. It lasts for the time that they had
	// left, which a start or a parcel renews, as it would for them.
	ids     frontier.Frontier
	until   time.Duration
	renewed bool
	// hours has, under numberOrigin, the hour of each sender of a book that has gone.
	// It lasts for good, since the mesh clock can fall back to any of them.
	hours frontier.Frontier
}

func (d *dropped) add(note *record.Sibling) {
	r := wire.NewReader(note.Held())
	if ids, hours := frontier.Read(r), frontier.Read(r); r.Done() == nil {
		d.ids, d.renewed = d.ids.Union(ids), d.renewed || len(ids) > 0
		d.addHours(hours)
	}
}

// note is what a holder of have needs, if anything.
func (d *dropped) note(have frontier.Frontier) (note record.Sibling, needed bool) {
	ids := d.ids.Minus(have)
	return unlogged(d.hours.Append(ids.Append(nil))), len(ids)+len(d.hours) > 0
}

func (d *dropped) expire(now time.Duration) {
	if d.renewed {
		d.until, d.renewed = now+keepTime, false
	}
	if now > d.until {
		d.ids = nil
	}
}

func (d *dropped) addShelf(s *shelf) {
	d.ids, d.until = d.ids.Union(s.records()), max(d.until, s.since+keepTime)
}

// addBook places each hour by both times, since a leap of years may lie between them.
func (d *dropped) addBook(b *book, meshTime int64) {
	for _, l := range b.lines {
		if name := (record.Name{Sender: l.sender}); name.Hour() != 0 {
			d.addHours(hourOf(name, b.stamp).Union(hourOf(name, meshTime)))
		} else if l.sender == 0 && len(l.numbers) > 0 { // named in a record that has yet to come
			hour := record.Name{Sender: record.NewSender(record.HourOf(b.stamp), 0)}.HourNear(b.stamp)
			d.addHours(frontier.Of(frontier.Range{Origin: numberOrigin, First: hour - 1, Last: hour + 1}))
		}
	}
}

func hourOf(name record.Name, meshTime int64) frontier.Frontier {
	hour := name.HourNear(meshTime)
	return frontier.Of(frontier.Range{Origin: numberOrigin, First: hour, Last: hour})
}

func (d *dropped) addHours(hours frontier.Frontier) {
	for d.hours = d.hours.Union(hours); len(d.hours) > maxHourRanges; {
		h, closest := slices.Clone(d.hours), 0
		for i := range len(h) - 1 {
			if h[i+1].First-h[i].Last < h[closest+1].First-h[closest].Last {
				closest = i
			}
		}
		h[closest].Last = h[closest+1].Last
		d.hours = slices.Delete(h, closest+1, closest+2)
	}
}

// LacksIDs reports whether the store may lack notes of IDs that are still in their window.
func (s *Store) LacksIDs() bool {
	defer s.mu.read().RUnlock()
	return len(s.history.dropped.ids) > 0
}

// LacksReceipt reports whether the store may hold the named request's record without its receipt.
func (s *Store) LacksReceipt(name record.Name, meshTime int64) bool {
	defer s.mu.read().RUnlock()
	return s.history.dropped.hours.Covers(hourOf(name, meshTime))
}
