package server

// multi refuses, and has writes refused until the transaction's end: clients
// send them without waiting, and then report that none was applied.
func (c *conn) multi([][]byte) {
	c.inMulti = true
	c.out.Error("ERR transactions are not supported: writes are refused until EXEC or DISCARD")
}

func (c *conn) exec([][]byte) {
	if c.endMulti("EXEC") {
		c.out.Error("EXECABORT Transaction discarded because of previous errors.")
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
