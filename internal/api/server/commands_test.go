package server

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"

	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
)

func TestStrings(t *testing.T) {
	start(t, Config{}).dial().script(
		"GET a", "nil",
		"SET a 1 XX", "nil",
		"SET a 1 nx", "+OK",
		"SET a 2 NX", "nil",
		"SET a 2 NX GET", "1",
		"SET a 2 GET XX", "1",
		"SET a 3 IFEQ 1", "nil",
		"SET a 3 IFEQ 1 GET", "2",
		"SET a 3 IFEQ 2", "+OK",
		"SET b 1 IFEQ 1", "nil",
		"SET b  GET", "nil",
		"mget a b c", "[3  nil]",
		"EXISTS a a b c", ":3",
		"DEL a a c b", ":2",
		"EXISTS a b", ":0",
		"SET a 1 NX XX", "-"+errSyntax,
		"SET a 1 NX IFEQ 1", "-"+errSyntax,
		"SET a 1 IFEQ 1 XX", "-"+errSyntax,
		"SET a 1 IFEQ", "-"+errSyntax,
		"SET a 1 EX 10 KEEPTTL", "-"+errSyntax,
		"GET", "-ERR wrong number of arguments for 'get' command",
		"PFADD a 1 x\r\ny", "-ERR unknown command 'PFADD', with args beginning with: 'a' '1' 'x  y' ",
		"GET a", "nil",
	)
}

func TestCounters(t *testing.T) {
	start(t, Config{}).dial().script(
		"INCR n", ":1", "INCRBY n 10", ":11", "DECR n", ":10", "DECRBY n -5", ":15", "GET n", "15",
		"INCRBY n 01", "-"+errNotInteger,
		"INCRBY n 9223372036854775807", "-ERR increment or decrement would overflow",
		"DECRBY n -9223372036854775808", "-ERR decrement would overflow",
		"SET n x", "+OK", "INCR n", "-"+errNotInteger,
	)
}

func TestHandshakes(t *testing.T) {
	start(t, Config{}).dial().script(
		"PING", "+PONG", "PING x", "x", "ECHO y", "y",
		"SELECT 0", "+OK", "SELECT 1", "-ERR DB index is out of range",
		"CLIENT SETINFO LIB-NAME x", "+OK", "CLIENT MAINT_NOTIFICATIONS on", "-ERR unknown subcommand...",
		"CLIENT GETNAME", "nil", "CLIENT SETNAME a\nb", "-"+errClientName,
		"CONFIG GET save", "[save ]", "CONFIG GET append*", "[appendfsync always appendonly yes]", "CONFIG SET save x", "-ERR...",
		"COMMAND INFO get nope", "[[get :2 [+readonly] :1 :1 :1 [+@fast +@read +@string] [] [] []] nil]",
		"COMMAND DOCS del nope", "[del [summary Deletes keys. group generic]]",
		"AUTH x", "-ERR AUTH <password> called without...",
		"HELLO 4", "-NOPROTO...", "HELLO 3 BAD", "-ERR Syntax...", "HELLO", "[server atoll version 7.2.0 proto :2...",
		"HELLO 3 SETNAME me", "{server atoll version 7.2.0 proto :3...", "CLIENT GETNAME", "me",
		"INFO persistence", "txt:# Persistence\r\nloading:0\r\n",
		"RESET", "+RESET", "CONFIG GET nope", "[]",
		"QUIT", "+OK", "SET a 1", "EOF",
	)
}

func TestAtollCommands(t *testing.T) {
	f := start(t, Config{})
	c := f.dial()
	c.script("HELLO 3", "{...", "ATOLL.RECEIPT", "nil", "SET k old", "+OK",
		"ATOLL.RECEIPT", "{epoch e1 host n2 standby n3}",
		"ATOLL.STATUS", "{node n1 site hq role keeper host n2 standby n3 epoch e1 members :3 has_copy :1 detours :0}")
	loser := f.store.Inspect([]byte("k")).Version
	f.apply(record.Op{Kind: record.Set, Key: []byte("k"), Value: []byte("new")}, frontier.Dot{Origin: 2, Seq: 1}, record.State{})
	c.script("ATOLL.GET k", "{value new version "+f.store.Inspect([]byte("k")).Version+" conflicts :1}",
		"ATOLL.CONFLICTS k", "[{value old version "+loser+" time 1970-01-01T00:00:01.000Z node n1}]",
		"ATOLL.CONFLICTS other", "[]")
	f.stale.Store(true)
	f.hopeless.Store(true)
	c.script("GET k", "-STALE ...", "ATOLL.GET k", "-STALE ...", "ATOLL.PEEK k", "{value new age_ms :7}")
}

func TestPassword(t *testing.T) {
	f := start(t, Config{Password: "sesame"})
	big := strings.Repeat("v", 8<<10)
	f.dial().script(
		"GET a", "-NOAUTH...", "SET a 1", "-NOAUTH...", "PING", "-NOAUTH...", "HELLO 3", "-NOAUTH...", "AUTH "+big, "-NOAUTH...",
		"AUTH wrong", "-WRONGPASS...", "AUTH admin sesame", "-WRONGPASS...", "HELLO 3 AUTH default wrong", "-WRONGPASS...",
		"SET a 1", "-NOAUTH...", "AUTH sesame", "+OK", "SET a "+big+" NX", "+OK",
		"RESET", "+RESET", "DEL a", "-NOAUTH...",
	)
	f.dial().script("HELLO 2 AUTH default sesame", "[server...", "GET a", big)
}

func TestHTTPRunsNothing(t *testing.T) {
	f := start(t, Config{})
	c := f.dial()
	fmt.Fprint(c, "POST / HTTP/1.1\r\nHost: localhost\r\n\r\nSET a 1\r\n")
	c.expect("-ERR Protocol error...", "EOF")
	c = f.dial()
	fmt.Fprint(c, "GET a\r\nSET a 'b c'\nGET a\r\n")
	c.CloseWrite()
	c.expect("nil", "+OK", "b c", "EOF")
}

func TestGoRedis(t *testing.T) {
	for _, protocol := range []int{2, 3} {
		f, ctx := start(t, Config{Password: "sesame"}), t.Context()
		rdb := redis.NewClient(&redis.Options{Addr: f.addr, Protocol: protocol, Password: "sesame", ClientName: "test"})
		defer rdb.Close()
		pipe := rdb.Pipeline()
		pipe.Set(ctx, "n", 40, 0)
		sum, missing := pipe.IncrBy(ctx, "n", 2), pipe.Get(ctx, "none")
		if _, err := pipe.Exec(ctx); sum.Val() != 42 || !errors.Is(missing.Err(), redis.Nil) {
			t.Fatal(sum, missing, err)
		}
		tx := rdb.TxPipeline()
		tx.Incr(ctx, "n")
		if _, err := tx.Exec(ctx); err != nil {
			t.Fatal(err)
		}
		if got := rdb.Get(ctx, "n"); got.Val() != "43" {
			t.Fatal(got)
		}
		if got := rdb.Command(ctx); !got.Val()["get"].ReadOnly {
			t.Fatal(got)
		}
		if got := rdb.InfoMap(ctx); got.Item("Atoll", "atoll_keys") != "1" {
			t.Fatal(got)
		}
	}
}

func TestGetDoesNotAllocate(t *testing.T) {
	f := start(t, Config{})
	c := f.dial()
	c.script("SET key value", "+OK")
	request, reply := encode("GET key"), make([]byte, 64)
	if allocs := testing.AllocsPerRun(500, func() { c.Write(request); c.Read(reply) }); allocs > 0 {
		t.Fatalf("%v allocations for a GET", allocs)
	}
}

func TestTimeNeverGivesOneMomentTwice(t *testing.T) {
	c := start(t, Config{}).dial()
	c.send(slices.Repeat([]string{"TIME"}, 2000)...)
	told := map[string]bool{}
	for range 2000 {
		told[c.reply()] = true
	}
	if len(told) != 2000 {
		t.Errorf("2,000 commands got %d times", len(told))
	}
}
