package cache

import (
	"maps"
	"slices"
	"time"

	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
	"atoll/internal/data/wire"
	"atoll/internal/island/fresh"
	"atoll/internal/storage/store"
)

// A site behind a thin link may lose that link before its copies have the rows that its commands have used. So
// with each answer about a collection, a desk sends the rows that have changed since it last did, and names the records
// that those stand for. A store has no index of removed rows, so the desk notes them from the batches. See whole_rows.go for the other end.

const (
	// rowLogBytes bounds a rowLog. At half of that it keeps only to the collections that its caller uses.
	rowLogBytes = 8 << 20
	keyOverhead = 256

	// An answer brings at most so many rows and bytes of its collection.
	mostToldRows  = 1024
	mostToldBytes = 64 << 10
	// othersRowBytes is how much more than its own size an answer may bring of other sites' writes.
	othersRowBytes = 512
)

// A rowLog has the rows that have changed since a caller left the feed.
type rowLog struct {
	noted    frontier.Frontier // the batches so far
	entire   frontier.Frontier // those of which it has all the rows, whichever their collection
	limited  bool              // it notes only the collections that the caller follows
	bytes    int
	neededAt time.Duration // when the caller was last off the feed

	byKey   map[string]*changedRows
	due     []string        // the followed keys that have been answered since the last tell
	writers []record.Writer // the nodes whose writes have come through the caller
}

// changedRows is what a caller has yet to be told of one collection.
type changedRows struct {
	rows map[string]bool

	followed bool
	told     frontier.Frontier // the caller has all that these records did to the rows
	known    frontier.Frontier // so it would for these with rows, and for those noted since from
	from     frontier.Frontier
	answered int // bytes, since the last tell
}

// Applied takes each batch that has entered the node's copy.
func (d *Desk) Applied(now time.Duration, b record.Batch) {
	for peer := range d.front.Paused { // by the time that it uses a collection, the batches that it has missed may be gone
		if d.rowLogs[peer] != nil || d.front.Replica.Store().HasCollections() {
			d.rowLogOf(now, peer)
		}
	}
	for peer, log := range d.rowLogs {
		if log.note(b); now-log.neededAt > fresh.MaxAge {
			delete(d.rowLogs, peer)
		}
	}
}

// rowLogOf begins one with the batches that the node still has, since a caller's copy is behind before it turns to this node.
func (d *Desk) rowLogOf(now time.Duration, peer string) *rowLog {
	if d.rowLogs[peer] == nil {
		log, held := &rowLog{byKey: map[string]*changedRows{}, writers: []record.Writer{0}}, d.front.Replica.Held()
		for b := range d.front.Recent {
			if held.HasRange(b.Range) {
				log.note(b)
			}
		}
		d.rowLogs[peer] = log
	}
	d.rowLogs[peer].neededAt = now
	return d.rowLogs[peer]
}

func (l *rowLog) note(b record.Batch) {
	if l.noted = l.noted.Add(b.Range); !l.limited {
		l.entire = l.noted
	}
	for e := range b.Entries {
		if !record.IsRow(e.Key) {
			continue
		}
		if key := record.Owner(e.Key); !l.limited || l.byKey[string(key)] != nil {
			l.add(l.of(key), e.Key)
		}
	}
	if l.bytes > rowLogBytes {
		l.byKey, l.bytes, l.due = map[string]*changedRows{}, 0, nil
	} else if l.bytes > rowLogBytes/2 && !l.limited {
		maps.DeleteFunc(l.byKey, func(key string, c *changedRows) bool {
			if !c.followed {
				l.clear(c)
				l.bytes -= len(key) + keyOverhead
			}
			return !c.followed
		})
	} else {
		return
	}
	l.entire, l.limited = nil, true
}

func (l *rowLog) of(key []byte) *changedRows {
	c := l.byKey[string(key)]
	if c == nil {
		c = &changedRows{}
		l.byKey[string(key)], l.bytes = c, l.bytes+len(key)+keyOverhead
	}
	return c
}

func (l *rowLog) add(c *changedRows, row []byte) {
	if c.followed && len(c.rows) >= mostToldRows { // no answer could bring them
		l.clear(c)
		c.known, c.from = c.told, l.noted
	}
	if c.rows == nil {
		c.rows = map[string]bool{}
	}
	if !c.rows[string(row)] {
		c.rows[string(row)], l.bytes = true, l.bytes+len(row)+store.RowOverhead
	}
}

func (l *rowLog) clear(c *changedRows) {
	for row := range c.rows {
		l.bytes -= len(row) + store.RowOverhead
	}
	c.rows = nil
}

// follow takes a caller's word that it is about to use a collection, and has all that some records did to the rows.
// held is what own had just before. What came after the key's last write has changed none of them.
func (l *rowLog) follow(key []byte, has, held frontier.Frontier, own *store.Store) {
	c := l.of(key)
	if !c.followed {
		c.followed, c.known, c.from = true, held.Minus(own.State(key).Past()).Union(l.entire), l.noted
	}
	c.told, c.known = c.told.Union(has), c.known.Union(has)
}

// answered takes a job whose result has so many bytes.
func (l *rowLog) answered(j *job, bytes int) {
	if j.ops != nil && !slices.Contains(l.writers, j.from.Writer) {
		l.writers = append(l.writers, j.from.Writer)
	}
	for _, key := range j.keys {
		if c := l.byKey[string(key)]; c != nil && c.followed {
			if c.answered == 0 {
				l.due = append(l.due, string(key))
			}
			c.answered += bytes
		}
	}
}

// tell gives entries for Front.takeSaved, of the collections that have been answered.
func (l *rowLog) tell(own *store.Store) (entries []byte) {
	for ; len(l.due) > 0 && len(entries) < mostToldBytes; l.due = l.due[1:] {
		key := []byte(l.due[0])
		c := l.byKey[l.due[0]]
		entries, c.answered = append(entries, l.changesOf(key, c, own)...), 0
	}
	return entries
}

// changesOf is nil unless it brings the caller up to the present head, and the link can spare that.
func (l *rowLog) changesOf(key []byte, c *changedRows, own *store.Store) (entries []byte) {
	state := own.State(key)
	head := state.Head()
	news := head.Live.Minus(c.told)
	if len(news) == 0 || !c.known.Union(l.noted.Minus(c.from)).Covers(news) {
		return nil
	}
	var maker record.ReadingMaker
	entries = appendSaved(nil, key, maker.Of(state))
	spare := othersRowBytes + c.answered
	for _, row := range slices.Sorted(maps.Keys(c.rows)) {
		state, before := own.State([]byte(row)), len(entries)
		if state.Within(c.told) {
			continue
		}
		if entries = appendSaved(entries, []byte(row), maker.Of(state)); !state.WrittenBy(l.writers) {
			spare -= len(entries) - before
		}
		if spare < 0 || len(entries) > mostToldBytes || head.Lacks(state) {
			return nil
		}
	}
	l.clear(c)
	c.told = c.told.Union(news)
	return appendSaved(entries, wholeKey(key), news.Append(nil))
}

// appendRows puts such entries among a message's results.
func appendRows(results, entries []byte) []byte {
	return wire.AppendBytes(append(wire.AppendUint(results, 0), givesRows), entries)
}
