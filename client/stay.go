package client

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"atoll/internal/api/written"
)

// A stay is the client's time with one node. The session learns only from the present
// stay, which begins once the calls of the last have ended. So its node judges all that
// the session has seen, and the session cannot come to need both sides of a split.
type stay struct {
	index int // in Addrs
	addr  string
	begun chan struct{}  // closed once the last stay has no calls
	calls sync.WaitGroup // grows only while the stay is the client's
	idle  []*conn        // guarded by the client's mu

	probed atomic.Bool // now, or a moment ago

	present context.Context // ends when the client moves on
	leave   context.CancelFunc
	life    context.Context // its end closes the stay's connections
	cut     context.CancelFunc
}

func (c *Client) newStay(index int) *stay {
	s := &stay{index: index, addr: c.opts.Addrs[index], begun: make(chan struct{})}
	s.life, s.cut = context.WithCancel(c.life)
	s.present, s.leave = context.WithCancel(s.life)
	return s
}

// Addr is the address that the next call will try first.
func (c *Client) Addr() string {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.stay.addr
}

// enter counts a call in the present stay, and waits for that to begin. It gives nil if await does not succeed.
func (c *Client) enter(ctx context.Context, until time.Time) *stay {
	c.mu.Lock()
	s := c.stay
	s.calls.Add(1)
	c.mu.Unlock()
	if !c.await(ctx, until, s.begun, nil) {
		s.calls.Done()
		return nil
	}
	return s
}

// reenter counts a call in s, unless the client has moved on.
func (c *Client) reenter(s *stay) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if s == c.stay {
		s.calls.Add(1)
	}
	return s == c.stay
}

func (c *Client) takeIdle(s *stay) (cn *conn) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if last := len(s.idle) - 1; last >= 0 {
		cn, s.idle = s.idle[last], s.idle[:last]
	}
	return cn
}

func (c *Client) putBack(cn *conn) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if s := cn.stay; s == c.stay && len(s.idle) < cap(c.slots) {
		s.idle = append(s.idle, cn)
	} else {
		cn.close()
	}
}

func (c *Client) closeIdle(s *stay) {
	for cn := c.takeIdle(s); cn != nil; cn = c.takeIdle(s) {
		cn.close()
	}
}

// moveOn leaves a node for the next, if there is another. A silent node's
// other calls get only a moment more, since every new call waits for them.
func (c *Client) moveOn(s *stay, silent bool) {
	if nodes := len(c.opts.Addrs); nodes > 1 {
		if c.move(s, (s.index+1)%nodes); silent {
			time.AfterFunc(c.opts.ReplyTimeout/10, s.cut)
		}
	}
}

// move ends s, unless it has ended. So calls that fail together move once.
func (c *Client) move(s *stay, index int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if s != c.stay {
		return
	}
	next := c.newStay(index)
	c.stay = next
	s.leave()
	go func() {
		c.closeIdle(s)
		s.calls.Wait()
		close(next.begun)
		time.AfterFunc(resendFor+c.opts.ReplyTimeout, s.cut) // by then no write is being resent there
	}()
}

// scout tries a harmless command on the other nodes in turn, and moves the client to the first
// whose reply helps. The session learns nothing from them. So a command that no node can
// serve takes no other call away from a good node. The search may outlast the wait for it.
func (c *Client) scout(ctx context.Context, until time.Time, s *stay, command []any, helps func(Reply) bool) {
	nodes := len(c.opts.Addrs)
	if nodes == 1 {
		return
	}
	select {
	case c.scouts <- struct{}{}:
	default:
		return
	}
	ended := make(chan struct{})
	go func() {
		defer func() { <-c.scouts; close(ended) }()
		for i := 1; i < nodes && s.present.Err() == nil; i++ {
			index := (s.index + i) % nodes
			if reply, answered := c.try(s, index, command, false); answered && helps(reply) {
				c.move(s, index)
			}
		}
	}()
	c.await(ctx, until, ended, nil)
}

// probe judges a node for a call that was stopped before its answer. Calls with short deadlines would
// otherwise never see it fall silent, or refuse what it has held. It reads in the background. Only a session that has
// seen nothing learns from it: its first read waits for the host, and might never end within those deadlines.
func (c *Client) probe(s *stay, stopped *call) {
	first := c.session.blank()
	if len(c.opts.Addrs) == 1 && !first || s.probed.Swap(true) {
		return
	}
	own := likeIt(stopped) // now, since the app may change its arguments
	go func() {
		command, began := []any{"EXISTS", "atoll:probe"}, time.Now()
		reply, answered := c.try(s, s.index, command, first)
		if errors.Is(reply.Err, ErrForbidden) && own != nil {
			command, began = own, time.Now()
			reply, answered = c.try(s, s.index, command, first)
		}
		switch {
		case s.present.Err() != nil:
		case !answered:
			c.moveOn(s, time.Since(began) >= c.opts.ReplyTimeout)
		case !served(reply):
			c.scout(s.present, time.Time{}, s, command, served)
		}
		sleep(s.present, c.life, c.opts.ReplyTimeout/3)
		s.probed.Store(false)
	}()
}

// likeIt is a read that the user of a call may well have the right to, or nil.
func likeIt(k *call) (command []any) {
	words := wordsOf(k.command)
	if k.kind != read {
		if keys, _, _ := written.Keys(words); len(keys) > 0 {
			return []any{"EXISTS", keys[0]}
		}
		return nil
	}
	if slices.Contains(doMoreThanRead, strings.ToUpper(string(words[0]))) {
		return nil
	}
	command = []any{string(words[0])}
	for _, word := range words[1:] {
		command = append(command, word)
	}
	return command
}

// try sends a harmless command to a node, unless s ends first. The session can learn only from the node of s.
func (c *Client) try(s *stay, index int, command []any, learn bool) (_ Reply, answered bool) {
	var within *stay
	if learn && c.reenter(s) {
		defer s.calls.Done()
		within = s
	}
	cn, err := c.dial(s.present, c.opts.Addrs[index], within)
	if err != nil {
		return Reply{}, false
	}
	defer cn.close()
	if replies, _ := c.exchange(s.present, cn, [][]any{command}); replies != nil {
		return replies[0], true
	}
	return Reply{}, false
}

func served(r Reply) bool { return !passing(r.Err) }

func settles(r Reply) bool { return r.Value == string(Saved) || r.Value == string(NotSaved) }

// await waits until ready is closed or room takes an item; either may be nil. It fails
// if the call is stopped first, or its time is up. A zero until is no limit.
func (c *Client) await(ctx context.Context, until time.Time, ready <-chan struct{}, room chan<- struct{}) bool {
	select {
	case <-ready:
		return true
	case room <- struct{}{}:
		return true
	default:
	}
	var late <-chan time.Time
	if !until.IsZero() {
		late = time.After(time.Until(until))
	}
	select {
	case <-ready:
		return true
	case room <- struct{}{}:
		return true
	case <-late:
	case <-ctx.Done():
	case <-c.life.Done():
	}
	return false
}
