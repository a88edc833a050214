package auditor

import (
	"errors"
	"slices"
	"strconv"
	"strings"
	"time"
)

var errNoToken = errors.New("no token")

// A client is one connection at a time, with the ops that it has sent.
type client struct {
	mesh          *mesh
	node, session int
	conn          *conn
	dialed        time.Duration
	token         string
	web           bool
	ops, scans    []*op
	accounts      []*account
}

func (c *client) newSession() { c.session, c.token = int(c.mesh.serial.Add(1)), "" }

func (c *client) close() {
	if c.conn != nil {
		c.conn.Close()
		c.conn = nil
	}
}

// connect brings the session's token along, if it has one.
func (c *client) connect() bool {
	if c.conn != nil {
		return true
	}
	var err error
	addr := c.mesh.nodes[c.node].Resp
	if c.web {
		addr = c.mesh.nodes[c.node].HTTP
	}
	if c.conn, err = c.mesh.nodes[c.node].dial(addr); err != nil {
		return false
	}
	c.conn.patience, c.dialed = c.mesh.patience, c.mesh.now()
	if c.token == "" {
		c.newSession()
	} else if c.web {
		return true // each request carries the token
	} else if r, err := c.conn.do("ATOLL.SESSION", c.token); err != nil || r.failed {
		c.close()
	}
	return c.conn != nil
}

func (o *op) args() []string {
	if key, field, is := fieldOf(o.Key); is && o.Cmd == "get" {
		return []string{"HGET", key, field}
	} else if is && o.Cmd == "incr" {
		return []string{"HINCRBY", key, field, o.Arg}
	}
	switch o.Cmd {
	case "add", "remove", "members":
		return o.collectionArgs()
	case "push", "pop", "items":
		return o.queueArgs()
	case "xadd", "xread", "xrange", "xgroup", "xreadgroup", "xack":
		return o.logArgs()
	case "publish":
		return []string{"PUBLISH", o.Key, o.Arg}
	case "setpx":
		return []string{"SET", o.Key, o.Arg, "PX", strconv.FormatInt(o.Life.Milliseconds(), 10)}
	case "persist":
		return []string{"PERSIST", o.Key}
	case "supply":
		return []string{"ATOLL.STOCK", o.Key, "", strconv.FormatInt(o.Units, 10)}
	case "take":
		args := []string{"ATOLL.TAKE", o.Key, strconv.FormatInt(o.Units, 10)}
		if o.named() {
			return append([]string{"ATOLL.ONCE", o.ID}, args...)
		}
		return args
	case "get":
		return []string{"ATOLL.GET", o.Key}
	case "peek":
		return []string{"ATOLL.PEEK", o.Key}
	case "swap":
		return []string{"SET", o.Key, o.Arg, "GET"}
	case "once":
		return []string{"ATOLL.ONCE", o.ID, "INCR", o.Key}
	case "outcome":
		return []string{"ATOLL.OUTCOME", o.ID, "SINCE", strconv.Itoa(int(o.Start.Seconds()) + 1)} // no ID is older than the run
	case "mset":
		args := []string{"MSET"}
		for _, key := range members(o.Key) {
			args = append(args, key, o.Arg)
		}
		return args
	case "mget":
		return append([]string{"MGET"}, members(o.Key)...)
	case "losers":
		return []string{"ATOLL.CONFLICTS", o.Key}
	case "restore", "dismiss", "delif":
		if o.Prev != "" {
			return []string{"ATOLL.RESTOREIF", o.Key, o.Prev, o.If}
		}
		return []string{"ATOLL." + strings.ToUpper(o.Cmd), o.Key, o.If}
	case "setif":
		return []string{"ATOLL.SETIF", o.Key, o.If, o.Arg}
	case "cas":
		if o.If != "" {
			return []string{"ATOLL.SETIF", o.Key, o.If, o.Arg}
		}
		if o.Prev == "" {
			return []string{"SET", o.Key, o.Arg, "NX"}
		}
		return []string{"SET", o.Key, o.Arg, "IFEQ", o.Prev}
	case "del":
		return []string{"DEL", o.Key}
	case "incr":
		return []string{"INCRBY", o.Key, o.Arg}
	}
	return []string{"SET", o.Key, o.Arg}
}

func (o *op) take(r reply) {
	o.Status = ok
	code, _, _ := strings.Cut(r.text, " ")
	_, _, isField := fieldOf(o.Key)
	switch {
	case r.failed && slices.Contains([]string{"NOSTOCK", "NOSHARE", "NOGROUP", "BUSYGROUP"}, code), r.failed && strings.Contains(r.text, "does not say which entries"),
		r.failed && detour.MatchString(r.text):
		o.Status, o.Error = unmet, r.text
	case r.failed:
		o.Status, o.Error, _ = strings.Cut(r.text, " ")
		if o.Status == uncertain && o.ID == "" {
			o.ID, _, _ = strings.Cut(o.Error, " ")
		}
	case o.Cmd[0] == 'x':
		o.takeLog(r)
	case o.Cmd == "mget", o.Cmd == "balance", o.Cmd == "items":
		o.List = r.texts()
	case o.Cmd == "members":
		o.List = trios(r.texts())
	case o.Cmd == "losers":
		for _, l := range r.list {
			o.List = append(o.List, l.field("version"), l.field("value"))
		}
	case o.Cmd == "pop" && r.text != "", o.Cmd == "incr", o.Cmd == "once", o.Cmd == "outcome", o.Cmd == "take", o.Cmd == "supply", isField:
		o.Value = r.text
	case !o.write():
		o.Value, o.Version = r.field("value"), r.field("version")
	case o.Cmd == "swap":
		o.Prev = r.text
	case r.text == "" && r.list == nil, r.text == "0":
		o.Status = unmet
	}
}

// send runs ops as one pipeline, with a receipt after each write. A roaming client also
// asks for its token, so that it can move on even if the node dies.
func (c *client) send(roams bool, ops ...*op) {
	if c.conn == nil || len(ops) == 0 {
		return
	}
	defer c.mesh.doubts.note(ops)
	for _, o := range ops {
		o.Dialed = c.dialed
	}
	if c.web {
		c.sendWeb(ops)
		return
	}
	start := c.mesh.now()
	for _, o := range ops {
		o.Session, o.Node, o.Start, o.Roams = c.session, c.node, start, roams
		for _, args := range o.commands() {
			c.conn.queue(args...)
		}
		if o.write() {
			c.conn.queue("ATOLL.RECEIPT")
		}
	}
	if roams {
		c.conn.queue("ATOLL.SESSION")
	}
	c.conn.flush()
	c.ops = append(c.ops, ops...)

	var r reply
	var err error
	for _, o := range ops {
		for range o.commands() {
			if err == nil {
				r, err = c.conn.read()
			}
		}
		o.End = c.mesh.now()
		if err != nil {
			o.Status, o.Error = lost, err.Error()
			continue
		}
		o.take(r)
		if o.write() {
			if r, err = c.conn.read(); err == nil && o.saved() && !o.Repeat {
				o.Epoch, o.Host, o.Standby = r.field("epoch"), r.field("host"), r.field("standby")
				c.mesh.latest.Store(o)
			}
		}
	}
	if roams && err == nil {
		if r, err = c.conn.read(); err == nil && !r.failed {
			c.token = r.text
			return
		}
		err = errNoToken
	}
	if err != nil {
		c.close()
		if ops[0].Status != lost {
			c.token = "" // it does not cover these answers, so the session ends here
		}
	}
}
