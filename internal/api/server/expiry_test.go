package server

import "testing"

func TestDeadlinesWaitForTheFeatureLevel(t *testing.T) {
	const refusal = "-ERR expiry needs feature level 1, and the mesh has 0; upgrade or forget these nodes: n7"
	c := start(t, Config{}).dial()
	for _, command := range []string{"SET a 1 EX 10", "SETEX a 10 1", "PEXPIREAT a 1", "PERSIST a", "ATOLL.ONCE id GETEX a PX 5", "ATOLL.FILLUNTIL a 1 5"} {
		c.send(command)
		c.expect(refusal)
	}
	c.send("SET a 1", "TTL a", "TTL b")
	c.expect("+OK", ":-1", ":-2")
}
