package server

import "atoll/internal/data/record"

const errClientName = "ERR Client names cannot contain spaces, newlines or special characters."

func (c *conn) hello(args [][]byte) {
	proto := c.proto()
	if len(args) > 1 {
		var ok bool
		if proto, ok = record.ParseInt(args[1]); !ok {
			c.out.Error("ERR Protocol version is not an integer or out of range")
			return
		}
	}
	if proto != 2 && proto != 3 {
		c.out.Error("NOPROTO unsupported protocol version")
		return
	}
	if !c.helloOptions(args[min(2, len(args)):]) {
		return
	}
	c.out.RESP3, c.library = proto == 3, true
	c.out.Map(7)
	c.textField("server", "atoll")
	c.textField("version", redisVersion)
	c.intField("proto", proto)
	c.intField("id", c.id)
	c.textField("mode", "standalone")
	c.textField("role", "master")
	c.out.Text("modules")
	c.out.Array(0)
}

// helloOptions applies AUTH and SETNAME, and replies only if it fails.
func (c *conn) helloOptions(options [][]byte) bool {
	var credentials [][]byte
	name := []byte(c.name)
	for len(options) > 0 {
		switch {
		case named(options[0], "auth") && len(options) >= 3:
			credentials, options = options[1:3], options[3:]
		case named(options[0], "setname") && len(options) >= 2:
			name, options = options[1], options[2:]
		default:
			c.out.Error("ERR Syntax error in HELLO option '" + excerpt(options[0]) + "'")
			return false
		}
	}
	if credentials != nil && !c.logIn(credentials[0], credentials[1]) {
		return false
	}
	if !c.authed {
		c.out.Error(errNoAuth)
		return false
	}
	return c.setName(name)
}

func (c *conn) proto() int64 {
	if c.out.RESP3 {
		return 3
	}
	return 2
}

// setName replies only if the name is not allowed.
func (c *conn) setName(name []byte) bool {
	if !isOneWord(name) {
		c.out.Error(errClientName)
		return false
	}
	c.name = string(name)
	return true
}

// reset keeps what the session has seen here: forgetting could let a key go backwards.
// A ceiling, or a token that this node cannot honour, would only refuse the connection's next user.
func (c *conn) reset([][]byte) {
	if c.authed { // a stranger's time runs on
		c.opened = c.now
	}
	c.name, c.out.RESP3, c.ceiling = "", false, 0
	if !c.holdsToken() {
		c.taken.There, c.taken.Elsewhere, c.brought = nil, nil, nil
		c.taken.Overwrites = c.taken.Overwrites.Unsettled()
	}
	c.logOut()
	c.stopListening()
	c.out.Status("RESET")
}
