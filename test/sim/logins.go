package sim

import (
	"fmt"
	"slices"
	"time"

	"atoll/internal/data/record"
	"atoll/internal/data/session"
	"atoll/internal/island/order"
	"atoll/internal/role/cache"
	"atoll/internal/storage/store"
)

// A login is a key with a deadline and one writer, which renews and reads it. So its life is known in true time:
// it must be there until its last saved renewal runs out, and gone once the last that can have been saved has.
// Beside the logins, all nodes count on a few keys that expire, for the checks of versions and of convergence.

const (
	// deadlineSlack covers drift, and a follower's clock being a message behind.
	deadlineSlack = 150 * time.Millisecond
	// A clock that has leapt this far is past any login's deadline, which must then be in the history.
	farLeap     = time.Minute
	longestLife = 5 * time.Second
	limitKeys   = 3
)

type logins struct {
	all               []*login
	stopped           bool
	leastOff, mostOff time.Duration // of the running mesh clocks, from the true time
	sampled           bool
}

type login struct {
	key       []byte
	token     session.Token
	notBefore time.Duration // it may not go sooner
	notAfter  time.Duration // nor stay longer
	unsure    int           // writes with no sure answer, which may have set any deadline
	early     time.Duration // the most by which its owner has missed it too soon
	gone      bool          // as a renewal has found
	lastSeen  time.Duration // when the last read began that found it
}

// startLogins adds keys with deadlines to the load, until stopLogins.
func (w *World) startLogins() {
	for _, m := range w.machines {
		w.After(w.upTo(time.Second), func() { w.nextLogin(m, nil) })
	}
	w.sampleClocks()
}

func (w *World) stopLogins() { w.logins.stopped = true }

func (w *World) sampleClocks() {
	l := &w.logins
	for _, m := range w.machines {
		if m.Node == nil {
			continue
		}
		if now, _, guessed := m.Node.Times(m.Clock()); !guessed {
			off := time.UnixMilli(now).Sub(wallAtZero.Add(w.now))
			if !l.sampled {
				l.leastOff, l.mostOff, l.sampled = off, off, true
			}
			l.leastOff, l.mostOff = min(l.leastOff, off), max(l.mostOff, off)
		}
	}
	w.After(pollEvery, w.sampleClocks)
}

// nextLogin takes one step for a node's app. The next is planned at once, since a node that dies gives no answer.
func (w *World) nextLogin(m *Machine, l *login) {
	if w.logins.stopped {
		return
	}
	life := pick(w.rand, 100*time.Millisecond, time.Second, longestLife)
	stays := m.index%2 == 1 // for long enough to be renewed on one side of a split, and end on the other
	if stays {
		life = longestLife / 2
	}
	op := record.Op{Kind: record.Expire, Timing: record.After | record.IfLater, Delta: life.Milliseconds()}
	switch {
	case !m.Running():
	case l == nil || l.gone || !stays && w.oneIn(8):
		l = &login{key: fmt.Append(nil, "login:", len(w.logins.all))}
		w.logins.all = append(w.logins.all, l)
		op.Kind, op.Timing, op.Value = record.Set, record.After, l.key
		w.renew(m, l, op)
	case w.oneIn(4) || stays && w.oneIn(3):
		w.renew(m, l, op)
	case w.oneIn(4):
		w.useLimit(m, life)
	case w.oneIn(3):
		w.readLogin(m, w.logins.all[max(0, len(w.logins.all)-1-w.rand.IntN(len(w.machines)))], false)
	default:
		w.readLogin(m, l, true)
	}
	pause := w.around(3 * w.Think)
	if stays {
		pause = min(pause, 200*time.Millisecond)
	}
	w.After(pause, func() { w.nextLogin(m, l) })
}

func (w *World) renew(m *Machine, l *login, op record.Op) {
	sent, life, process, notBefore := w.now, time.Duration(op.Delta)*time.Millisecond, m.id, l.notBefore
	op.Key = l.key
	l.unsure++
	m.Write(&order.Request{Ops: []record.Op{op}, Need: l.token.Need(process), Done: func(o order.Outcome) {
		if o.Fate != order.Uncertain {
			l.unsure, l.notAfter = l.unsure-1, max(l.notAfter, w.now+life)
		}
		if o.Fate == order.Saved && op.Kind == record.Expire && !o.Results[0].Existed {
			l.gone, l.early = true, max(l.early, notBefore-w.now)
		}
		if o.Fate == order.Saved && o.Results[0].Status == record.Applied {
			l.notBefore = max(l.notBefore, sent+life)
			l.token = l.token.Join(session.Token{Process: process, There: m.Node.Seen()})
		}
	}})
}

func (w *World) readLogin(m *Machine, l *login, own bool) {
	began, notBefore := w.now, l.notBefore
	read := &cache.Read{Keys: [][]byte{l.key}, Done: func(a cache.Answer) {
		switch {
		case a.Refusal.Given():
		case a.Infos[0].Exists:
			l.lastSeen = max(l.lastSeen, began)
		case own:
			l.early = max(l.early, notBefore-w.now)
		}
	}}
	if own {
		read.Need = l.token.Need(m.id)
	}
	m.Read(read)
}

func limitKey(n int) []byte { return fmt.Append(nil, "limit:", n) }

func (w *World) useLimit(m *Machine, life time.Duration) {
	key := limitKey(w.rand.IntN(limitKeys))
	count, expire := record.Op{Kind: record.Incr, Key: key, Delta: 1 + w.rand.Int64N(1<<20)}, record.Op{Kind: record.Expire, Key: key}
	set := record.Op{Key: key, Value: fmt.Append(nil, w.rand.IntN(1<<30)), Timing: record.After, Delta: life.Milliseconds()}
	if !w.oneIn(8) {
		expire.Timing, expire.Delta = record.After|pick(w.rand, 0, record.IfUntimed), life.Milliseconds()
	}
	m.Write(&order.Request{Ops: pick(w.rand, []record.Op{count, expire}, []record.Op{count}, []record.Op{expire}, []record.Op{set}), Done: func(order.Outcome) {
		m.Read(&cache.Read{Keys: [][]byte{key}, Done: func(cache.Answer) {}})
	}})
}

// expiring reports whether a value is overdue, or will be while the nodes are compared.
func (w *World) expiring() bool {
	return slices.ContainsFunc(w.machines, func(m *Machine) bool {
		if len(w.logins.all) == 0 || !m.Running() || m.Node.Store() == nil {
			return false
		}
		now, _, _ := m.Node.Times(m.Clock())
		return len(m.Node.Store().Overdue(w.timedKeys(), now+longestLife.Milliseconds())) > 0
	})
}

func (w *World) timedKeys() (keys [][]byte) {
	for n := range limitKeys {
		keys = append(keys, limitKey(n))
	}
	for _, l := range w.logins.all {
		keys = append(keys, l.key)
	}
	return keys
}

// judgeLogins allows for as much as the mesh clocks have been wrong.
func (w *World) judgeLogins(final *store.Store) {
	wrong := w.logins.mostOff - w.logins.leastOff
	for _, l := range w.logins.all {
		if late := l.lastSeen - l.notAfter; l.unsure == 0 && late > wrong+deadlineSlack {
			w.failf("expiry: %s was read %v after its deadline", l.key, late)
		}
		if wrong > farLeap && len(final.Inspect(l.key).Conflicts) > 0 {
			continue
		}
		if l.early > min(wrong, longestLife-time.Second)+deadlineSlack {
			w.failf("expiry: %s was missing %v before its deadline", l.key, l.early)
		}
	}
}
