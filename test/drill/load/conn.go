package load

import (
	"io"
	"os"
	"slices"
	"time"

	"atoll/test/drill/check"

	"golang.org/x/sys/unix"
)

// maxPending bounds the commands in flight on a connection to a frozen node.
const maxPending = 1 << 16

// conn is a non-blocking, pipelined connection of one worker.
type conn struct {
	fd      int // -1 once closed
	node    int
	session *check.Session
	roamer  *roamer // nil if the connection stays with its node

	out, in []byte        // not yet sent; the start of a reply
	sent    bool          // some byte has left
	worked  bool          // it has served a read or saved a write
	dirty   bool          // it is in the worker's list to flush
	heard   time.Duration // when it was opened, or last got a byte
	pending []command
	head    int // pending[head:] await their replies
}

// purpose is why a command was sent.
type purpose uint8

const (
	forRead    purpose = iota
	forCompare         // the read with which a compare-and-set begins
	forWrite
	forReceipt
	forToken // ATOLL.SESSION, before a move
	forAdopt // ATOLL.SESSION token, after one
	forAuth
	forName // CLIENT SETINFO
)

type command struct {
	purpose purpose
	op      check.Op
	task    task
}

func (c *conn) waiting() int { return len(c.pending) - c.head }

func (c *conn) pop() command {
	cmd := c.pending[c.head]
	if c.head++; c.head*2 >= len(c.pending) {
		c.pending, c.head = c.pending[:copy(c.pending, c.pending[c.head:])], 0
	}
	return cmd
}

// dial opens a connection that continues a session, or begins one if session
// is nil. It returns nil if the node has just refused one.
func (w *worker) dial(node int, session *check.Session) *conn {
	if w.now < w.nodes[node].redialAt {
		return nil
	}
	fd, err := w.poller.dial(w.g.addrs[node])
	if err != nil {
		w.fatal = err
		return nil
	}
	if session == nil {
		session = new(check.Session)
	}
	c := &conn{fd: fd, node: node, session: session, heard: w.now}
	w.conns[fd] = c
	if password := w.g.Nodes[node].Password; password != "" {
		c.out = appendWords(c.out, "AUTH", password)
		w.push(c, command{purpose: forAuth})
	}
	return c
}

// push notes a command whose bytes the caller has put in c.out.
func (w *worker) push(c *conn, cmd command) {
	cmd.op.Start, cmd.op.Node = w.now, uint16(c.node)
	c.pending = append(c.pending, cmd)
	w.markDirty(c)
}

func (w *worker) markDirty(c *conn) {
	if !c.dirty {
		c.dirty, w.dirty = true, append(w.dirty, c)
	}
}

// flush sends what each connection has gathered, in one call each.
func (w *worker) flush() {
	for i := 0; i < len(w.dirty); i++ { // a failure can add to the list
		c := w.dirty[i]
		if c.dirty = false; c.fd < 0 || len(c.out) == 0 {
			continue
		}
		switch n, err := transfer(unix.SYS_SENDTO, c.fd, c.out); err {
		case nil:
			c.sent, c.out = true, c.out[:copy(c.out, c.out[n:])]
		case unix.EAGAIN: // the poller says when there is room
		default:
			w.lose(c, err)
		}
	}
	w.dirty = w.dirty[:0]
}

// ready handles the poller's news of a socket.
func (w *worker) ready(fd int, readable, closed bool) {
	c := w.conns[fd]
	if c == nil {
		return
	}
	if len(c.out) > 0 {
		w.markDirty(c)
	}
	for more := readable || closed; more && c.fd >= 0; {
		n, err := transfer(unix.SYS_RECVFROM, fd, w.buffer)
		w.readClock()
		switch {
		case err == unix.EAGAIN:
			return
		case err != nil:
			w.lose(c, err)
		case n == 0:
			w.lose(c, io.EOF)
		default:
			w.receive(c, w.buffer[:n])
		}
		more = closed || n == len(w.buffer) // a short read has emptied the socket
	}
}

func (w *worker) receive(c *conn, data []byte) {
	c.heard = w.now
	if len(c.in) > 0 {
		c.in = append(c.in, data...)
		data = c.in
	}
	for len(data) > 0 && c.fd >= 0 {
		r, rest, err := parseReply(data)
		if err == errIncomplete {
			break
		}
		if err != nil || c.waiting() == 0 {
			w.oddity(c.node, "unasked or malformed bytes", reply{kind: data[0], text: data[1:]})
			w.lose(c, errMalformed)
			return
		}
		cmd := c.pop()
		w.answered(c, &cmd, r)
		data = rest
	}
	c.in = append(c.in[:0], data...)
}

func (w *worker) close(c *conn) {
	delete(w.conns, c.fd)
	unix.Close(c.fd)
	c.fd = -1
	n := &w.nodes[c.node]
	n.conns = slices.DeleteFunc(n.conns, func(other *conn) bool { return other == c })
}

// lose closes a connection that has failed, and settles what was in flight on it.
func (w *worker) lose(c *conn, cause error) {
	n := &w.nodes[c.node]
	if !c.sent {
		n.redialAt = w.now + redialPause
	}
	if !n.dropped {
		n.dropped = true
		drop := Incident{At: w.now, Node: c.node, Detail: cause.Error()}
		if w.g.Timeout > 0 {
			drop.Silent = w.now - c.heard
		}
		w.log.Drops = append(w.log.Drops, drop)
	}
	w.abandon(c)
}

// loseSilent gives up the connections that owe an answer, and have said nothing for too long.
func (w *worker) loseSilent() {
	for _, c := range w.conns {
		if c.waiting() > 0 && w.now-max(c.heard, c.pending[c.head].op.Start) > w.g.Timeout {
			w.lose(c, os.ErrDeadlineExceeded)
		}
	}
}

func (w *worker) abandon(c *conn) {
	w.close(c)
	if c.roamer != nil {
		w.strand(c)
	}
	for c.waiting() > 0 {
		cmd := c.pop()
		w.unanswered(c, &cmd)
	}
}
