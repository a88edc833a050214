package store

import (
	"slices"

	"atoll/internal/data/collection"
	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
)

// tidying is a Tidier's notes on the hidden rows of one collection. A store that has never had one takes none.
type tidying struct {
	by    *attempt
	queue [record.Types]collection.Index // the rows that it has yet to look at
	// waiting has the others by the lives that may bring them back. So a life that an absent node holds costs no further look.
	waiting []waitingRows
	// final has the births of the overrun lives that nobody can renew any more. Until then their cells are listed from their rows, so that a renewal leaves no trace of them.
	final frontier.Frontier
	done  bool // the queue is empty, and all the ops on its rows have taken effect
	// archived says that it has been done, and no row has had a loser since. A busy key is seldom done.
	archived bool
}

type waitingRows struct {
	birth frontier.Dot
	terms record.Digest // of its life, at that look
	kind  record.Type
	names collection.Index
}

// An attempt lasts until one of its ops fails. It has a size, so that each has an address of its own.
type attempt struct{ _ byte }

func (t *tidying) bytes() (size int64) {
	for i := range t.queue {
		size += t.queue[i].Bytes()
	}
	for i := range t.waiting {
		size += t.waiting[i].names.Bytes()
	}
	return size
}

func (t *tidying) enqueue(kind record.Type, name []byte) {
	if t.done = false; t.by != nil {
		t.queue[kind].Add(name)
	}
}

// hide takes all of an index. That takes time only for the smaller of it and the hidden rows.
func (x *extras) hide(kind record.Type, shown *collection.Index) {
	if x.done, x.archived = false, false; x.by != nil {
		x.queue[kind].Take(shown.Clone())
	}
	x.hidden[kind].Take(shown)
}

// makeFinal has the losers of a life archived. It reports false if that has been asked for.
func (t *tidying) makeFinal(head *record.Head, births frontier.Frontier) bool {
	if t.final.Covers(births) {
		return false
	}
	t.final, t.done, t.archived = t.final.Union(births), false, false
	t.wake(head, births)
	return true
}

// wake puts the rows back in the queue that wait for some births, or whose lives a head has changed or dropped.
func (t *tidying) wake(head *record.Head, births frontier.Frontier) {
	still := t.waiting[:0]
	for i := range t.waiting {
		if w := &t.waiting[i]; head.Terms(w.birth) == w.terms && !births.Has(w.birth) {
			still = append(still, *w)
		} else {
			t.queue[w.kind].Take(&w.names)
			t.done, t.archived = false, false
		}
	}
	clear(t.waiting[len(still):])
	t.waiting = still
}

func (t *tidying) wait(head *record.Head, birth frontier.Dot, kind record.Type, name []byte) {
	for i := range t.waiting {
		if t.waiting[i].birth == birth {
			t.waiting[i].names.Add(name)
			return
		}
	}
	t.waiting = append(t.waiting, waitingRows{birth: birth, terms: head.Terms(birth), kind: kind})
	t.waiting[len(t.waiting)-1].names.Add(name)
}

// A Tidier goes round a store for its host's chores. They decide nothing: they archive what has lost, remove what is done with,
// and drop the lives that nobody can bring back. Its zero value is ready. A store may have only one at a time.
type Tidier struct {
	attempt *attempt
	failed  bool
	inRound bool
	key     string   // where the round goes on
	sentFor *members // the last for which the round has given ops

	stream string // where NextStreams goes on

	row     int            // where NextLives goes on
	holders record.Holders // at its last call
	looked  bool
}

// Next gives the next ops on hidden rows. It takes a bounded time, so there may be more even if it gives none.
// It begins another round only if told that all the ops of the last have ended.
func (w *Tidier) Next(s *Store, most int, mayBegin bool) (ops []record.Op) {
	s.mu.lock()
	defer s.mu.unlock()
	if !w.inRound {
		if w.failed && mayBegin {
			w.attempt, w.failed = nil, false
			return nil // which makes a pause
		}
		if !mayBegin {
			return nil
		}
		if w.key, w.sentFor = "", nil; w.attempt == nil {
			w.attempt = new(attempt)
		}
	}
	c, turn := &s.collections, tidyTurn{store: s, left: most}
	var done []*members
	w.inRound = false
	c.untidy.Ascend(w.key, func(key string) bool {
		w.key = key
		if w.inRound = turn.left <= 0; !w.inRound {
			m := c.byKey[key]
			c.bytes -= m.bytes()
			if w.inRound = !w.visit(m, &turn); m.done {
				done = append(done, m)
			}
			c.bytes += m.bytes()
		}
		return !w.inRound
	})
	for _, m := range done {
		c.setUntidy(m, false)
	}
	return turn.ops
}

// InRound reports whether Next has stopped short of the end.
func (w *Tidier) InRound() bool { return w.inRound }

// Failed says that an op of Next has not taken effect.
func (w *Tidier) Failed() { w.failed = true }

// Untidy reports whether Next may have work. It takes no lock.
func (s *Store) Untidy() bool { return s.collections.anyUntidy.Load() }

type tidyTurn struct {
	store *Store
	left  int
	ops   []record.Op
	loan  Loan
}

func (t *tidyTurn) add(op record.Op) {
	t.ops, t.left = append(t.ops, op), t.left-(len(op.Key)+len(op.Value))/64
}

// visit reports whether it has come to the end of a collection.
func (w *Tidier) visit(m *members, turn *tidyTurn) bool {
	if turn.left--; m.by != w.attempt {
		m.by, m.waiting = w.attempt, nil
		for t := range m.queue {
			m.queue[t] = *m.hidden[t].Clone()
		}
	}
	for t := range record.Types {
		for queue := &m.queue[t]; queue.Len() > 0; {
			if turn.left <= 0 {
				return false
			}
			var name []byte
			for first := range queue.From("") {
				name = []byte(first)
				break
			}
			if queue.Remove(name); turn.lookAtRow(m, t, name) {
				w.sentFor = m
			}
		}
	}
	m.done = w.sentFor != m
	m.archived = m.archived || m.done
	return true
}

// lookAtRow reports whether it has added an op.
func (t *tidyTurn) lookAtRow(m *members, kind record.Type, name []byte) bool {
	row := record.AppendRowKey(nil, kind, []byte(m.key), name)
	state := t.store.states.lend(&t.loan, row)
	t.left -= 1 + state.Size()/1024
	v := m.head.Judge(kind, state, nil)
	for _, birth := range v.Waits {
		m.wait(&m.head, birth, kind, name)
	}
	for _, op := range m.head.Unshelved(state, t.store.states.state) {
		t.add(op)
	}
	mayReturn := len(v.Overrun) > 0 && !slices.ContainsFunc(v.Overrun, m.final.Has)
	needed := v.Done || v.Hides && !mayReturn && len(m.head.Lost(kind, state)) > 0
	if needed {
		t.add(record.Op{Kind: record.Tidy, Key: row})
	}
	return needed
}
