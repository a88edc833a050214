package cache

import (
	"math"
	"time"

	"atoll/internal/data/frontier"
	"atoll/internal/data/glob"
	"atoll/internal/data/record"
	"atoll/internal/data/wire"
	"atoll/internal/storage/store"
)

// These stand where a read of keys has its flags, and a result its fate.
const asksPage, givesPage = 0x80, 0x80

// A watchlist is the last query for changes on a link. Both ends keep it, so
// that patterns cross only when they change.
type watchlist struct{ *store.Query }

func (j *job) watches() bool { return j.query != nil && j.query.Listing == store.Changes }

// repeats notes a job that is being sent, and reports whether the peer has its patterns.
func (w *watchlist) repeats(j *job) bool {
	same := w.Query != nil && w.Match.Is(j.query.Match)
	w.Query = j.query
	return same
}

// complete gives a job that has come its patterns, and reports whether there were any to give.
func (w *watchlist) complete(j *job) bool {
	if j.sameMatch {
		if w.Query == nil {
			return false
		}
		j.query.Match, j.sameMatch = w.Match, false
	}
	w.Query = j.query
	return true
}

func appendQuery(b []byte, j *job) []byte {
	q := j.query
	b = wire.AppendUint(wire.AppendUint(append(b, byte(q.Listing)), uint64(q.Limit)), uint64(j.wait.Milliseconds()))
	if b = wire.AppendBool(b, j.sameMatch); !j.sameMatch {
		b = wire.AppendList(b, q.Match.Patterns(), func(pattern string, b []byte) []byte { return wire.AppendBytes(b, pattern) })
	}
	return q.Since.Append(appendPosition(wire.AppendBytes(b, q.From), q.At))
}

func readQuery(r *wire.Reader, j *job) {
	q := &store.Query{Listing: store.Listing(r.Byte()), Limit: readSize(r)}
	j.query, j.wait = q, time.Duration(readSize(r))*time.Millisecond
	if j.sameMatch = r.Bool(); !j.sameMatch {
		q.Match = glob.NewSet(wire.ReadList(r, (*wire.Reader).Text)...)
	}
	q.From, q.At, q.Since = r.Bytes(), readPosition(r), frontier.Read(r)
	if !q.Listing.Valid() {
		r.Fail()
	}
}

func appendPage(b []byte, p *Page) []byte {
	b = wire.AppendList(b, p.Entries, func(e store.Entry, b []byte) []byte {
		return e.State.Append(append(wire.AppendBytes(b, e.Key), byte(e.Event)))
	})
	b = appendPosition(wire.AppendBytes(wire.AppendBool(wire.AppendBool(b, p.Gone), p.More), p.Next), p.At)
	return p.Held.Append(wire.AppendUint(wire.AppendUint(b, uint64(p.Count)), uint64(p.Timed)))
}

func readPage(r *wire.Reader) *Page {
	entries := wire.ReadList(r, func(r *wire.Reader) store.Entry {
		e := store.Entry{Key: r.Bytes(), Event: record.Event(r.Byte()), State: record.ReadState(r)}
		if e.Event >= record.Events {
			r.Fail()
		}
		return e
	})
	return &Page{store.Page{Entries: entries, Gone: r.Bool(), More: r.Bool(), Next: r.Bytes(), At: readPosition(r), Count: readSize(r), Timed: readSize(r)}, frontier.Read(r)}
}

func appendPosition(b []byte, at store.Position) []byte {
	return wire.AppendUint(wire.AppendUint(wire.AppendFixed(b, at.Log), at.Next), uint64(at.Rows))
}

func readPosition(r *wire.Reader) store.Position {
	return store.Position{Log: r.Fixed(), Next: r.Uint(), Rows: readSize(r)}
}

func readSize(r *wire.Reader) int { return int(min(r.Uint(), math.MaxInt32)) }
