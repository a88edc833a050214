package client

import (
	"bytes"
	"context"
	"slices"
	"time"
)

// A write that gets no answer times the session's next write to its key ahead of the clock, and the host then
// refuses other apps' writes from far away. So a call whose context has ended still takes its answer, in the
// background. Until then the session's next writes to those keys wait, and Token counts the write as lost.

const (
	// lingerFor is how long such a call waits for its answer.
	lingerFor = 300 * time.Millisecond
	// heldFor is about the longest that a node holds a write to the key of a lost one. A call lingers
	// for that too, or each one that was cancelled in the wait would begin another.
	heldFor = 2 * time.Second
)

// exchangeWrites is exchange, for calls whose loss the session must know of.
func (c *Client) exchangeWrites(ctx context.Context, cn *conn, calls []*call, commands [][]any) ([]Reply, error) {
	stop := context.AfterFunc(ctx, cn.close)
	ifLost, resumed := cn.ifLost, c.offer(cn, commands) // the app may change its arguments once the call has returned
	if !stop() {
		cn.close()
		c.session.lose(lossOf(ifLost, calls))
		return nil, unreachable(cn.addr, ctx.Err())
	}
	var replies []Reply
	var err error
	answered := make(chan struct{})
	go func() {
		replies, err = c.collect(cn, resumed, len(commands))
		close(answered)
	}()
	select {
	case <-answered:
	case <-ctx.Done():
		if slices.ContainsFunc(calls, (*call).takes) {
			c.awaitTaken(cn, calls, answered)
		} else if c.linger(cn, lossOf(ifLost, calls), answered, &err) {
			return nil, unreachable(cn.addr, ctx.Err())
		}
		cn.close()
		<-answered
		if err == nil {
			return replies, unreachable(cn.addr, ctx.Err())
		}
	}
	if err != nil {
		cn.close()
	}
	if replies == nil {
		c.session.lose(lossOf(ifLost, calls))
	}
	return replies, err
}

// linger takes over a connection, unless the client has left its node or has too many such. err is set once answered is closed.
func (c *Client) linger(cn *conn, l *loss, answered <-chan struct{}, err *error) bool {
	if cn.stay == nil || !c.reenter(cn.stay) {
		return false
	}
	if !c.session.fear(l, cap(c.slots)) {
		cn.stay.calls.Done()
		return false
	}
	go func() {
		defer cn.stay.calls.Done()
		defer time.AfterFunc(lingerFor+c.session.heldUp(l), cn.close).Stop()
		<-answered
		if cn.close(); *err != nil {
			c.session.lose(l)
		}
		c.session.settle(l)
	}()
	return true
}

// fear adds a loss that may yet be answered, unless there are so many.
func (m *memory) fear(l *loss, most int) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	if len(m.feared) >= most {
		return false
	}
	l.settled, m.feared = make(chan struct{}), append(slices.Clip(m.feared), l)
	return true
}

// heldUp is for how much longer a node may hold the writes of l.
func (m *memory) heldUp(l *loss) (left time.Duration) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, earlier := range m.lost {
		if earlier.touches(l) {
			left = max(left, heldFor-time.Since(earlier.at))
		}
	}
	return left
}

func (m *memory) settle(l *loss) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.feared = slices.DeleteFunc(slices.Clone(m.feared), func(other *loss) bool { return other == l })
	close(l.settled)
}

// awaitCancelled returns once the token covers the cancelled writes to the calls' keys, or the calls are stopped.
func (c *Client) awaitCancelled(ctx context.Context, calls []*call) {
	c.session.mu.Lock()
	feared := c.session.feared
	c.session.mu.Unlock()
	if len(feared) == 0 || !anyWrite(calls) {
		return
	}
	next := lossOf("", calls)
	for _, l := range feared {
		if l.touches(next) {
			c.await(ctx, time.Time{}, l.settled, nil)
		}
	}
}

// touches reports whether two sets of writes may share a key.
func (l *loss) touches(other *loss) bool {
	return l.anyKey || other.anyKey || slices.ContainsFunc(other.keys, func(key []byte) bool {
		_, found := slices.BinarySearchFunc(l.keys, key, bytes.Compare)
		return found
	})
}
