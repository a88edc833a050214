package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// The reply to a pop may be the only copy of a job. So a pop never goes without its ID, and a call whose context
// has ended still takes its reply. One that blocks leaves an ID in doubt to the later turns of any such call.

// A taking says whether a command's reply may hold what it has taken.
type taking uint8

const (
	takesNothing taking = iota
	takesEntries        // they stay pending, unless it has NOACK
	takesJobs
	awaitsJobs // a node puts back what such a pop could not pass on
)

var takings = map[string]taking{"XREADGROUP": takesEntries}

func init() {
	for how, names := range map[taking]string{
		takesJobs:  "LPOP RPOP LMPOP SPOP ZPOPMIN ZPOPMAX ZMPOP LMOVE RPOPLPUSH BLMOVE BRPOPLPUSH",
		awaitsJobs: "BLPOP BRPOP BLMPOP BZPOPMIN BZPOPMAX BZMPOP",
	} {
		for name := range strings.FieldsSeq(names) {
			takings[name] = how
		}
	}
}

func (k *call) takes() bool { return k.taking != takesNothing }

// isPop reports whether the call must keep its ID.
func (k *call) isPop() bool { return k.taking >= takesJobs }

// leavesDoubt reports whether the call ends at a doubt, for doubtedPops to settle.
func (k *call) leavesDoubt() bool {
	return k.blocks && !k.ownID && (k.taking == awaitsJobs && k.once || k.taking == takesEntries)
}

// awaitTaken is for calls that take, once their context has ended. A node ends the wait of a client that will send no more.
func (c *Client) awaitTaken(cn *conn, calls []*call, answered <-chan struct{}) {
	if socket, ok := cn.socket.(interface{ CloseWrite() error }); ok && calls[0].blocks {
		cn.leaving.Store(true)
		_ = socket.CloseWrite() // the read meets any error
	}
	select {
	case <-answered:
	case <-time.After(lingerFor):
	}
}

// tookNothing reports whether replies need no token to cover them.
func tookNothing(replies []Reply) bool {
	return !slices.ContainsFunc(replies, func(r Reply) bool { return r.Value != nil || errors.Is(r.Err, ErrUncertain) })
}

// A doubtedPop is a turn that may have taken a job or entries. It holds up no other, since a split may keep it in doubt for long.
type doubtedPop struct {
	*call
	name    string // its command, but for the timeout
	since   time.Time
	dueAt   time.Time
	settled atomic.Bool
}

type doubtedPops struct {
	mu  sync.Mutex
	all []*doubtedPop // oldest first, without those being asked about
}

func nameOfPop(command []any, timeAt int) string {
	return fmt.Sprintf("%q", wordsOf(slices.Delete(slices.Clone(command), timeAt, timeAt+1)))
}

func (d *doubtedPops) add(p *doubtedPop) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.all = append(d.all, p)
}

// expired reports that no call has asked about p for long, or that the island may have forgotten its ID.
func (p *doubtedPop) expired() bool { return p.forgotten() || since(p.since) > 2*trustIDsFor }

// take removes the first that a test holds for, or gives nil.
func (d *doubtedPops) take(is func(*doubtedPop) bool) *doubtedPop {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.all = slices.DeleteFunc(d.all, (*doubtedPop).expired)
	at := slices.IndexFunc(d.all, is)
	if at < 0 {
		return nil
	}
	p := d.all[at]
	d.all = slices.Delete(d.all, at, at+1)
	return p
}

// leaveToApp is for an ID that the app has had in an error, and now repeats by itself.
func (d *doubtedPops) leaveToApp(id string) {
	d.take(func(p *doubtedPop) bool { return p.id == id })
}

// settlePop asks about an earlier turn of the same command, if one is due. It gives that turn's job,
// or its doubt if the answer cannot be had, or neither.
func (c *Client) settlePop(ctx context.Context, command []any, timeAt int) Reply {
	const longestPause = 5 * time.Second
	name := sync.OnceValue(func() string { return nameOfPop(command, timeAt) })
	p := c.doubtedPops.take(func(p *doubtedPop) bool { return time.Since(p.dueAt) >= 0 && p.name == name() })
	if p == nil {
		return Reply{}
	}
	for before := done; p.stage != before && (p.stage == settling || p.stage == replaying); {
		before = p.stage
		c.attempt(ctx, time.Now().Add(c.opts.ReplyTimeout), []*call{p.call}, nil)
	}
	if (p.stage == settling || p.stage == replaying) && since(p.since) < trustIDsFor {
		p.dueAt = time.Now().Add(min(time.Since(p.since)/2, longestPause))
		c.doubtedPops.add(p)
		return Reply{}
	}
	c.markInboxes([][]any{command})
	if p.settled.Store(true); p.reply.Value == nil && !errors.Is(p.reply.Err, ErrUncertain) {
		return Reply{}
	}
	return *p.reply
}
