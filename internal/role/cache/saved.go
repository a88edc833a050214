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
	res.shared = true
	for i, reading := range res.readings.all {
		f.saved = appendSaved(f.saved, j.keys[i], reading)
	}
}

func appendSaved(b, key, entry []byte) []byte {
	return wire.AppendBytes(wire.AppendBytes(b, key), entry)
}

// shareTrace adds a trace of such a write.
func (f *Front) shareTrace(key []byte, t trace) {
	f.saved = appendSaved(f.saved, traceKey(nil, key), t.append(nil))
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
	f.use(anyLender)
	return f.takeSaved(now, seen, r)
}

// takeSaved remembers the entries of such a message.
func (f *Front) takeSaved(now time.Duration, seen frontier.Frontier, r *wire.Reader) error {
	f.addSeen(seen)
	f.served.under = nil // they may be from before that floor
	for r.Len() > 0 {
		key, entry := r.Bytes(), r.Bytes()
		key, traced := cutTrace(key)
		switch key, whole := cutTrace(key); {
		case r.Err() != nil:
		case whole:
			f.noteWhole(key, frontier.Read(wire.NewReader(entry)))
		case traced:
			f.served.addTrace(key, readTrace(entry), false)
		default:
			f.rememberSaved(now, key, record.Reading(entry).State())
		}
	}
	f.forgetOldest(now)
	return r.Err()
}

// rememberSaved adds what the copy has of the key. Apps may have read that, and in a merge it may be the winner.
// Peeks and pages show a served state by itself.
func (f *Front) rememberSaved(now time.Duration, key []byte, state record.State) {
	if own := f.Replica.Store().State(key); !state.Covers(own) {
		state = record.Join(state, own)
		f.addSeen(f.Replica.Seen())
	}
	f.served.join(now, key, state)
	if f.aheadKnown = f.aheadKnown && len(f.ahead) < maxJobs; f.aheadKnown { // only a page shortens the list
		f.ahead = append(f.ahead, string(key))
	}
}
