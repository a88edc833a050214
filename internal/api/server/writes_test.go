package server

import (
	"strings"
	"testing"
)

func TestMSet(t *testing.T) {
	long := strings.Repeat("x", 2000)
	start(t, Config{}).dial().script(
		"MSET a 1 b 2 a 3", "+OK",
		"MGET a b", "[3 2]",
		"MSET a 4 b", "-"+arityError("mset"),
		"MSET a 4 "+long+" 5", "-"+errKeyTooLarge,
		"MSET b "+long, "+OK",
		"GET a", "3",
	)
}

func TestAnMSetWaitsForAnEarlierReadOfAnyOfItsKeys(t *testing.T) {
	f := start(t, Config{})
	c := f.dial()
	f.stall()
	c.send("SET b 1", "GET b", "MSET a 2 b 2", "GET b")
	f.awaitOps(1)
	f.resume()
	c.expect("+OK", "1", "+OK", "2")
}

func TestWritesAtAVersion(t *testing.T) {
	f := start(t, Config{})
	c := f.dial()
	version := func() string { return f.store.Inspect([]byte("a")).Version }
	c.script("ATOLL.SETIF a  1", "+OK", "ATOLL.SETIF a  2", "nil")
	first := version()
	// The value comes back, and the version does not.
	c.script("SET a 1", "+OK", "ATOLL.SETIF a "+first+" 2", "nil", "ATOLL.DELIF a "+first, "nil", "GET a", "1")
	c.script("ATOLL.DELIF a "+version(), ":1")
	c.script("ATOLL.DELIF a "+version(), ":0", "ATOLL.SETIF a  3", "nil", "ATOLL.SETIF a "+version()+" 3", "+OK", "GET a", "3")
}
