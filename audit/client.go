package main

import (
	"errors"
	"strings"
)

var errNoToken = errors.New("no token")

// A client is one connection at a time, with the ops that it has sent.
type client struct {
	mesh          *mesh
	node, session int
	conn          *conn
	token         string
	ops           []*op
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
	if c.conn, err = dial(c.mesh.nodes[c.node].Resp); err != nil {
		return false
	}
	if c.token == "" {
		c.newSession()
	} else if r, err := c.conn.do("ATOLL.SESSION", c.token); err != nil || r.failed {
		c.close()
	}
	return c.conn != nil
}

func (o *op) args() []string {
	switch o.Cmd {
	case "get":
		return []string{"ATOLL.GET", o.Key}
	case "peek":
		return []string{"ATOLL.PEEK", o.Key}
	case "swap":
		return []string{"SET", o.Key, o.Arg, "GET"}
	case "cas":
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
	switch {
	case r.failed:
		o.Status, o.Error, _ = strings.Cut(r.text, " ")
	case !o.write():
		o.Value, o.Version = r.field("value"), r.field("version")
	case o.Cmd == "swap":
		o.Prev = r.text
	case o.Cmd == "incr":
		o.Value = r.text
	case o.Cmd == "cas" && r.text == "", o.Cmd == "del" && r.text == "0":
		o.Status = unmet
	}
}

// send runs ops as one pipeline, with a receipt after each write. A roaming client also
// asks for its token, so that it can move on even if the node dies.
func (c *client) send(roams bool, ops ...*op) {
	if c.conn == nil {
		return
	}
	start := c.mesh.now()
	for _, o := range ops {
		o.Session, o.Node, o.Start = c.session, c.node, start
		c.conn.queue(o.args()...)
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
		if err == nil {
			r, err = c.conn.read()
		}
		o.End = c.mesh.now()
		if err != nil {
			o.Status, o.Error = lost, err.Error()
			continue
		}
		o.take(r)
		if o.write() {
			if r, err = c.conn.read(); err == nil && o.saved() {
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
