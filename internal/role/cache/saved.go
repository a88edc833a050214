package cache

import (
	"time"

	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
	"atoll/internal/data/wire"
)

// What a site saves over a thin link is in none of its copies yet, and the link may die first. The site must then
// still read those writes and build on them, on any of its nodes. So every keeper behind the link remembers their states.

// noteSaved takes the result of a write that has crossed a thin link.
func (f *Front) noteSaved(j *job, res *result) {
	for i, reading := range res.readings.all {
		f.saved = wire.AppendBytes(wire.AppendBytes(f.saved, j.keys[i]), []byte(reading))
	}
}

// shareSaved passes those on. seen covers them.
func (f *Front) shareSaved(seen frontier.Frontier) {
	if len(f.saved) > 0 {
		f.TellBelow(append(seen.Append([]byte{wire.KindSaved}), f.saved...))
		f.saved = emptied(f.saved, 2*messageBytes)
	}
}

// OnSaved handles such a message.
func (f *Front) OnSaved(now time.Duration, r *wire.Reader) error {
	seen := frontier.Read(r)
	if r.Err() != nil || f.Replica.Held().Covers(seen) {
		return r.Err()
	}
	f.endDirect(now)
	f.addSeen(seen)
	f.served.under = nil // they may be from before that floor
	for r.Len() > 0 {
		if key, reading := r.Bytes(), record.Reading(r.Bytes()); r.Err() == nil {
			f.served.join(now, key, reading.State())
		}
	}
	f.forgetOldest(now)
	return r.Err()
}
