package cache

import (
	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
	"atoll/internal/data/wire"
)

// A keeper holds its apps and callers to the rows that a host has shown them; see store.ShownRows. A caller may move,
// and a keeper restart. So such a note comes with each answer about its collection, and goes back with each job.

// appendShown adds to a message the notes of some keys, each after what start appends.
func (f *Front) appendShown(b []byte, keys [][]byte, start func([]byte) []byte) []byte {
	shown := f.Replica.Store().Shown()
	if !shown.Any() {
		return b
	}
	told := map[string]bool{}
	for _, key := range keys {
		key = record.Owner(key)
		if records := shown.Of(key); len(records) > 0 && !told[string(key)] {
			told[string(key)], b = true, records.Append(wire.AppendBytes(start(b), key))
		}
	}
	return b
}

// A shownNote is one of them, as it comes.
type shownNote struct {
	key     []byte
	records frontier.Frontier
}

func readShown(r *wire.Reader) *shownNote {
	return &shownNote{[]byte(r.Text()), frontier.Read(r)}
}

// TraceIfHeld makes a trace of a note once the source holds its records, and reports whether it has.
func (f *Front) TraceIfHeld(key []byte, records frontier.Frontier) bool {
	if !f.Held().Covers(records) {
		return false
	}
	f.addSeen(records)
	f.served.addTrace(key, trace{records: records}, false)
	return true
}
