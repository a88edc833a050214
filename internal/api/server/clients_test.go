package server

import (
	"regexp"
	"strings"
	"testing"
)

func (c *client) matches(command, pattern string) {
	c.t.Helper()
	c.send(command)
	if got := c.reply(); !regexp.MustCompile(pattern).MatchString(got) {
		c.t.Fatalf("%s: got %q, want %s", command, got, pattern)
	}
}

func TestClientsAreListedAndKilled(t *testing.T) {
	f := start(t, Config{})
	app := f.dial()
	app.script("CLIENT SETNAME board", "+OK", "CLIENT SETINFO lib-name py", "+OK", "SET k v", "+OK")
	admin := f.dial()
	admin.matches("CLIENT LIST", `^id=1 .* name=board .* cmd=set user=default .*lib-name=py .*\nid=2 .* cmd=client .*\n$`)
	admin.matches("CLIENT LIST ID 2 7 TYPE normal", `^id=2 .*\n$`)
	admin.matches("CLIENT LIST TYPE pubsub", `^$`)
	for _, bad := range []string{"KILL ID x", "KILL COLOUR red", "KILL ID 1 USER", "KILL SKIPME perhaps", "KILL 10.0.0.1:1", "LIST TYPE odd"} {
		admin.matches("CLIENT "+bad, `ERR`)
	}
	admin.matches("CLIENT KILL USER default", `^:?1$`)
	admin.matches("CLIENT LIST", `^id=2 .*\n$`)
	if _, err := app.r.ReadByte(); err == nil || strings.Contains(err.Error(), "timeout") {
		t.Errorf("the killed connection read %v", err)
	}
}

func TestTheSlowLogIsShortAndHoldsNoPassword(t *testing.T) {
	c := start(t, Config{Password: "hunter2"}).dial()
	c.script("AUTH hunter2", "+OK", "CONFIG SET slowlog-max-len 2", "+OK", "CONFIG SET slowlog-log-slower-than 0", "+OK",
		"SET k "+strings.Repeat("v", 130), "+OK", "AUTH hunter2", "+OK")
	c.matches("SLOWLOG GET", `^\[\[:?2 \S+ \S+ \[auth\] .*\[:?1 .*\[SET k v{128}\.\.\. \(2 more bytes\)\][^[]*$`)
	c.script("ATOLL.ONCE id ACL SETUSER u >hunter3", "-ERR ...")
	c.matches("SLOWLOG GET 1", `\[atoll.once\]`)
	c.script("CONFIG SET requirepass hunter4", "-ERR ...")
	c.matches("SLOWLOG GET 1", `\[config\]`)
	c.script("CONFIG SET slowlog-log-slower-than -1", "+OK", "SLOWLOG RESET", "+OK")
	c.matches("SLOWLOG LEN", `^:?0$`)
}
