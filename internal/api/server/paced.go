package server

import (
	"errors"
	"runtime"
	"time"

	"atoll/internal/data/refusal"
	"atoll/internal/role/cache"
	"atoll/internal/storage/store"
)

// gateWidth is how many connections may be through one gate. Thousands at once would leave the node's loop no processor.
const gateWidth = 2

// wordEvery is how often a listing of conflicts looks whether a merge has opened.
const wordEvery = 10 * time.Millisecond

var errBusy, errOnItsWay = errors.New(refusal.ReaderBusy.String()), errors.New(refusal.OnItsWay.String())

// gates bound the scans, large reads of members and reads of history that connections do on the node's own copy. A read of
// history has its first turn at one gate and the rest at another, so a short one never waits for a long one.
type gates struct{ scans, fresh, long, members chan struct{} }

func newGates() gates {
	gate := func() chan struct{} { return make(chan struct{}, gateWidth) }
	return gates{gate(), gate(), gate(), gate()}
}

// A paced store is the source of one such command. It gives up at the command's deadline.
type paced struct {
	*store.Store
	c        *conn
	part     store.Part
	deadline time.Duration
}

// through runs turn until it reports true, or else reports that time has run out.
func (p paced) through(gate chan struct{}, turn func() bool) (inTime bool) {
	c := p.c
	defer func() { c.now = c.server.backend.Now() }() // the commands behind this one may be late by now
	select {
	case gate <- struct{}{}:
	default:
		timeout := time.NewTimer(p.deadline - c.server.backend.Now())
		defer timeout.Stop()
		select {
		case gate <- struct{}{}:
		case <-timeout.C:
			return false
		}
	}
	defer func() { <-gate }()
	for c.server.backend.Now() < p.deadline {
		if turn() {
			return true
		}
		runtime.Gosched() // a quiet node has one thread
	}
	return false
}

// readHistory is through for both of a history's gates.
func (p paced) readHistory(turn func() bool) (inTime bool) {
	var done bool
	return p.through(p.c.server.gates.fresh, func() bool { done = turn(); return true }) && (done || p.through(p.c.server.gates.long, turn))
}

// Inspect waits for word of a new loser's log; see store.Inspection.Early.
func (p paced) Inspect(key []byte) store.Info {
	p.c.leave()
	for {
		info, early := p.inspect(key)
		if !early {
			return info
		}
		time.Sleep(wordEvery)
		if p.c.now = p.c.server.backend.Now(); p.c.now >= p.deadline {
			return store.Info{Err: errOnItsWay}
		}
	}
}

func (p paced) inspect(key []byte) (_ store.Info, early bool) {
	part := p.part
	part.Now = p.c.now
	if part.Room = maxReplyBytes; part.Paged {
		part.Room = cache.PageBytes
	}
	i := p.BeginInspection(key, part)
	if b := p.c.server.backend; part.Take { // if the Gate has changed since before, the command runs again
		p.JudgeSnapshot(i.Snapshot, b.Gate().Parts(b.Seen()))
	}
	if i.Short() {
		i.Turn()
	} else if !p.readHistory(i.Turn) {
		return store.Info{Err: errBusy}, false
	}
	if part.Guards {
		p.judgeVersion(key, &i.Info)
	}
	return i.Info, i.Early && !part.Take
}

// judgeVersion comes after a key's version has been read; see fresh.Gate.LacksRows.
func (p paced) judgeVersion(key []byte, info *store.Info) {
	b, coming := p.c.server.backend, false
	if info.Partial, coming = b.Gate().LacksRows(p.Store, key, b.Seen()); coming {
		info.Err = errOnItsWay
	}
}

func (p paced) Query(q store.Query) (store.Page, error) {
	p.c.leave()
	if !q.Listing.Sorted() {
		return p.Store.Query(q)
	}
	var search *store.Search
	why := errBusy
	if !p.through(p.c.server.gates.scans, func() bool {
		if !p.Sort() {
			why = errors.New(refusal.StillSorting.String())
			return false
		}
		search = p.BeginSearch(q)
		return true
	}) {
		return store.Page{}, why
	}
	if !search.Done() && !p.readHistory(search.Turn) {
		return store.Page{}, errBusy
	}
	return search.Page, search.Err
}
