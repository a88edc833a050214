package server

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"atoll/internal/api/watch"
	"atoll/internal/data/glob"
	"atoll/internal/data/record"
)

// popLines has one job wake one of a node's blocked clients. A key's line takes its notices, and calls its first
// client. One that has been served calls as many more as it has left members. The host has the island's lines.
type popLines struct {
	server *Server
	ticks  atomic.Uint64 // orders the lines' news and the starts of tries
	mu     sync.Mutex    // guards the lines, and the since of each popper
	byKey  map[popKey]*popLine
}

type popKey struct {
	of  record.Type
	key string
}

// A popLine is due while it has news from after the start of the last try that found its key empty.
type popLine struct {
	popKey
	poppers []*popper
	watcher *watch.Watcher
	timer   *time.Timer
	inForce bool   // the watcher was, at the last step
	stale   bool   // its notices have stopped
	epoch   uint64 // whose host has been told of the poppers

	news, checked uint64
	filled        bool          // the news is of members, and not just of missed notices
	restsTo       time.Duration // the first is not called before this
	movedAt       time.Duration // when a try was last answered, or the line became due or empty
	helpers       int           // how many were called since, as the first did not come
	streak        int           // rises with each client that is served; see leastCalled
}

// A popper is a connection in those lines.
type popper struct {
	keys   []popKey
	since  int64  // its place, or 0 while it is in none
	began  uint64 // the tick of its last try
	wake   func()
	called atomic.Int32 // until its next try has ended
}

// What a popper is called for. A try that only looks leaves no doubt if its answer is lost.
const (
	toLook = 1 + iota
	toTake
)

const (
	// secondTry is how long a line relies on its first client, or on notices that have stopped.
	secondTry  = time.Second
	maxHelpers = 64
	// leastCalled may try at once. That grows while they are served, since other nodes' clients may be ahead of them.
	leastCalled = 16
)

func (l *popLines) join(p *popper, since int64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if p.since == since {
		return
	}
	l.removeLocked(p)
	p.since = since
	for _, key := range p.keys {
		line := l.byKey[key]
		if line == nil {
			line = &popLine{popKey: key, epoch: l.server.backend.Status().Tag}
			line.timer, l.byKey[key] = time.AfterFunc(secondTry, func() { l.review(line) }), line
			l.watchLocked(line)
		}
		at, _ := slices.BinarySearchFunc(line.poppers, since, func(other *popper, since int64) int { return cmp.Or(cmp.Compare(other.since, since), -1) })
		line.poppers = slices.Insert(line.poppers, at, p)
	}
}

func (l *popLines) watchLocked(line *popLine) {
	line.inForce, line.watcher = false, l.server.hub.Notices(func() { go l.review(line) })
	line.watcher.Want(glob.NewSet(glob.Quote(line.key)))
}

func (l *popLines) leave(p *popper) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.removeLocked(p)
	l.stepAllLocked(p)
}

func (l *popLines) removeLocked(p *popper) {
	for i := 0; p.since != 0 && i < len(p.keys); i++ {
		line := l.byKey[p.keys[i]]
		at := slices.Index(line.poppers, p)
		if line.poppers = slices.Delete(line.poppers, at, at+1); len(line.poppers) == 0 {
			line.movedAt = l.server.backend.Now()
		}
	}
	p.since = 0
}

// served follows a try that has taken members from a key. It has left so many for later clients, or -1 for none at all.
func (l *popLines) served(p *popper, at int, left int64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.removeLocked(p)
	for i, key := range p.keys[:at+1] {
		if line := l.byKey[key]; line != nil {
			l.noteLocked(line, p, i == at && left >= 0)
		}
	}
	if line := l.byKey[p.keys[at]]; line != nil {
		line.restsTo, line.streak = 0, line.streak+1
		line.call(min(int(max(left, 0)), leastCalled+line.streak), toTake)
	}
	l.stepAllLocked(p)
}

// unserved follows a try that has taken nothing. Of the keys after the first that has members, it may have looked at none.
func (l *popLines) unserved(p *popper, results []record.Result) {
	l.mu.Lock()
	defer l.mu.Unlock()
	p.called.Store(0)
	sawMembers := false
	for i, key := range p.keys {
		if results[i].Existed || !sawMembers {
			l.noteLocked(l.byKey[key], p, results[i].Existed)
		}
		sawMembers = sawMembers || results[i].Existed
	}
	for _, key := range p.keys {
		l.byKey[key].streak /= 2
	}
	if sawMembers { // they are kept for others, who may not come
		l.restLocked(p)
	}
	l.stepAllLocked(p)
}

// refused follows a try that has no results.
func (l *popLines) refused(p *popper) {
	l.mu.Lock()
	defer l.mu.Unlock()
	p.called.Store(0)
	for _, key := range p.keys {
		l.tellLocked(l.byKey[key])
	}
	l.restLocked(p)
	l.stepAllLocked(p)
}

// hasNews reports whether any of the keys of a waiting popper has been written since a tick.
func (l *popLines) hasNews(p *popper, since uint64) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return p.since != 0 && slices.ContainsFunc(p.keys, func(key popKey) bool { return l.byKey[key].news > since })
}

func (l *popLines) restLocked(p *popper) {
	for _, key := range p.keys {
		if line := l.byKey[key]; line.poppers[0] == p {
			line.restsTo = l.server.backend.Now() + lagRetry
		}
	}
}

func (l *popLines) noteLocked(line *popLine, p *popper, hasMembers bool) {
	if line.movedAt, line.helpers = l.server.backend.Now(), 0; hasMembers {
		l.tellLocked(line)
		line.filled = true
	} else if line.checked = max(line.checked, p.began); !line.isDue() {
		line.filled = false
	}
}

// tellLocked makes a line due.
func (l *popLines) tellLocked(line *popLine) {
	if !line.isDue() {
		line.movedAt = l.server.backend.Now()
	}
	line.news = l.ticks.Add(1)
}

func (line *popLine) isDue() bool { return line.news > line.checked }

func (line *popLine) call(count int, purpose int32) {
	for _, p := range line.poppers[:min(count, len(line.poppers))] {
		if p.called.Load() < purpose {
			p.called.Store(purpose)
			p.wake()
		}
	}
}

func (l *popLines) review(line *popLine) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.byKey[line.popKey] == line {
		l.stepLocked(line)
	}
}

func (l *popLines) stepAllLocked(p *popper) {
	for _, key := range p.keys {
		if line := l.byKey[key]; line != nil {
			l.stepLocked(line)
		}
	}
}

// hearLocked empties a line's watcher.
func (l *popLines) hearLocked(line *popLine) {
	for u := line.watcher.Next(); u != nil; u = line.watcher.Next() {
		switch wasDue := line.isDue(); {
		case u.Kind == watch.Stale:
			line.stale = true
		case u.Kind != watch.Changed:
			if line.stale = false; u.Kind == watch.Ended {
				l.watchLocked(line)
			}
			l.tellLocked(line)
		case string(u.Key) != line.key:
		case u.Event.Removes(): // a pop that another node has run leaves nothing to try for, as a rule
			if l.tellLocked(line); line.filled || !wasDue {
				line.checked, line.filled = line.news, false
			}
		default:
			if l.tellLocked(line); u.Event.Type() == line.of {
				line.restsTo = 0
			}
			line.filled = true
		}
	}
	if !line.inForce && line.watcher.InForce() {
		line.inForce = true
		l.tellLocked(line)
	}
}

// stepLocked calls those of a line that should try now, and sees to its next step.
func (l *popLines) stepLocked(line *popLine) {
	l.hearLocked(line)
	now := l.server.backend.Now()
	if len(line.poppers) == 0 && now >= line.movedAt+watcherKept {
		line.watcher.Close()
		delete(l.byKey, line.popKey)
		return
	}
	if epoch := l.server.backend.Status().Tag; epoch != 0 && epoch != line.epoch { // the next host must learn their places
		line.epoch = epoch
		line.call(len(line.poppers), toLook)
	}
	if line.stale && len(line.poppers) > 0 && !line.isDue() && now >= line.movedAt+secondTry {
		l.tellLocked(line)
	}
	next := line.movedAt + secondTry
	switch purpose := int32(toLook + bit(line.filled)); {
	case len(line.poppers) == 0:
		next = line.movedAt + watcherKept
	case !line.isDue() && !line.stale:
		return
	case !line.isDue():
	case now < line.restsTo:
		next = line.restsTo
	case now >= next:
		line.helpers, line.movedAt, next = min(2*line.helpers+1, maxHelpers), now, now+secondTry
		line.call(1+line.helpers, purpose)
	default:
		line.call(1, purpose)
	}
	line.timer.Reset(next - now)
}
