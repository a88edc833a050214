package server

// There are no transactions, but MULTI is answered as Redis would. A client sends
// a whole transaction at once, and some stop reading at an error to MULTI: they
// would hand the replies that are left to later commands.

const (
	errInMulti   = "ERR not run: transactions are not supported, and DISCARD ends this one"
	errExecAbort = "EXECABORT Transaction discarded because of: transactions are not supported"
)

func (c *conn) multi([][]byte) {
	if c.inMulti {
		c.out.Error("ERR MULTI calls can not be nested")
		return
	}
	c.inMulti = true
	c.out.Status("OK")
}

// permitInMulti refuses every command that Redis would queue.
func permitInMulti(k *call) {
	switch k.cmd.name {
	case "multi", "exec", "discard", "reset", "quit":
	default:
		k.refusal = errInMulti
	}
}

func (c *conn) exec([][]byte) {
	if c.endMulti("EXEC") {
		c.out.Error(errExecAbort)
	}
}

func (c *conn) discard([][]byte) {
	if c.endMulti("DISCARD") {
		c.out.Status("OK")
	}
}

func (c *conn) endMulti(by string) bool {
	if !c.inMulti {
		c.out.Error("ERR " + by + " without MULTI")
		return false
	}
	c.inMulti = false
	return true
}
