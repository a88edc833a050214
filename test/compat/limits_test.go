package compat

import (
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/gomodule/redigo/redis"

	"atoll/internal/api/resp"
)

var slowLimits = flag.Bool("slow-limits", false, "also test the limit that takes 20 s to reach")

// A form is a way to send commands as one write.
type form uint8

const (
	bare form = 1 << iota
	inMulti
	withID
	anyForm = bare | inMulti | withID
)

func (f form) String() string {
	return map[form]string{bare: "plain", inMulti: "in a transaction", withID: "under an ID"}[f]
}

func (f form) wrap(commands [][]string) [][]string {
	switch {
	case f == inMulti:
		return inTransaction(commands...)
	case len(commands) > 1:
		packed := []string{"ATOLL.EXEC"}
		for _, command := range commands {
			packed = append(append(packed, fmt.Sprint(len(command))), command...)
		}
		commands = [][]string{packed}
	}
	if f == withID {
		return [][]string{underAnID(commands[0])}
	}
	return commands
}

// A limit is one of docs/commands.md. use gives commands on a new key that come to n.
type limit struct {
	name    string
	n       int
	slack   int // by which it may be passed
	forms   form
	prepare func(key string, n int) [][]string // may be nil
	use     func(key string, n int) [][]string
}

func one(command ...string) [][]string { return [][]string{command} }

func text(n int) string { return strings.Repeat("x", n) }

func numbered(n int, format string) (args []string) {
	for i := range n {
		args = append(args, strings.Fields(strings.ReplaceAll(format, "#", fmt.Sprint(i)))...)
	}
	return args
}

// inParts gives commands that have some arguments between them, so many each.
func inParts(args []string, each int, start ...string) (commands [][]string) {
	for some := range slices.Chunk(args, each) {
		commands = append(commands, slices.Concat(start, some))
	}
	return commands
}

// filling gives values for MSET that come to n bytes, and a command that reads them.
func filling(key string, n int) (sets [][]string, get []string) {
	for get = []string{"MGET"}; n > 0; n -= 65536 {
		get = append(get, fmt.Sprint(key, n))
		sets = append(sets, []string{"SET", get[len(get)-1], text(min(n, 65536))})
	}
	return sets, get
}

func manyMembers(key string, n int) [][]string { return inParts(numbered(n, "# #"), 1022, "ZADD", key) }

func limits(isCache bool) (all []limit) {
	mgetValues := 16 << 20 / 65010
	if isCache {
		mgetValues = 2 << 20 / 65000
	}
	sized := func(name string, n int, forms form, line string) {
		all = append(all, limit{name: name + " in " + line, n: n, forms: forms, use: func(key string, n int) [][]string {
			r := strings.NewReplacer("LONGKEY", key+text(max(n-len(key), 0)), "TEXT", text(n), "MEMBER", text(4096), "VALUE", text(65536), "LAST", fmt.Sprint(n-1), "NUMBER", fmt.Sprint(n))
			return one(words(r.Replace(line), key)...)
		}})
	}
	for _, line := range []string{"SET LONGKEY VALUE", "INCR LONGKEY", "HSET LONGKEY MEMBER VALUE", "ZADD LONGKEY 1 VALUE", "XADD LONGKEY * f v", "ATOLL.STOCK LONGKEY base 1"} {
		sized("a key", 1024, anyForm, line)
	}
	for _, line := range []string{"SET ~ TEXT", "APPEND ~ TEXT", "SETRANGE ~ LAST x", "HSET ~ f TEXT", "ZADD ~ 1 TEXT", "GEOADD ~ 1 1 TEXT"} {
		sized("a value", 65536, anyForm, line)
	}
	for _, line := range []string{"HSET ~ TEXT v", "HINCRBY ~ TEXT 1", "SADD ~ TEXT"} {
		sized("a member", 4096, anyForm, line)
	}
	sized("units", 1_000_000_000, anyForm, "ATOLL.STOCK ~ base NUMBER")
	sized("a channel", 2112, bare|inMulti, "PUBLISH TEXT x")

	for _, name := range []string{"DEL", "SADD"} {
		keys := func(key string, n int) [][]string { return one(append([]string{name}, numbered(n, key+"#")...)...) }
		all = append(all, limit{name: "arguments of " + name, n: 1024, forms: bare | inMulti, use: keys},
			limit{name: "arguments of " + name + ", and the ID's two", n: 1022, forms: withID, use: keys})
	}
	asSent := func(f form) func(string, int) [][]string {
		return func(key string, n int) [][]string {
			command := []string{"MSET", key + "a", text(65536), key + "b", text(65536), key + "c", text(60000)}
			var sent resp.Writer
			encode(&sent, f.wrap(one(command...))[0])
			command[6] = text(60000 + n - len(sent.Buf))
			return one(command...)
		}
	}
	read := func(key string, n int) [][]string {
		_, get := filling(key, n)
		return [][]string{get, {"SET", key, "1"}}
	}
	fill := func(key string, n int) [][]string { sets, _ := filling(key, n); return sets }
	of := func(line string) func(string, int) [][]string {
		return func(key string, _ int) [][]string { return sentences(line, key) }
	}
	script := func(source string) func(string, int) [][]string {
		return func(key string, n int) [][]string { return one("EVAL", source, "1", key, fmt.Sprint(n)) }
	}
	if *slowLimits {
		all = append(all, limit{name: "members looked at", n: 100_000, forms: bare, prepare: manyMembers, use: of("ZRANGE ~ 0 -1")})
	}
	return append(all,
		limit{name: "bytes of a command", n: 192 << 10, forms: bare | inMulti, use: asSent(bare)},
		limit{name: "bytes of a command, and its ID", n: 192 << 10, forms: withID, use: asSent(withID)},
		limit{name: "commands", n: 1024, forms: inMulti, use: func(key string, n int) [][]string { return slices.Repeat(one("INCR", key), n) }},
		limit{name: "keys", n: 1024, forms: inMulti, use: func(key string, n int) [][]string { return inParts(numbered(n, key+"# v"), 100, "MSET") }},
		limit{name: "keys of hashes", n: 1024, forms: inMulti, use: func(key string, n int) [][]string { return inParts(numbered(n, key+"# f v"), 3, "HSET") }},
		limit{name: "keys and members", n: 12288, forms: inMulti, use: func(key string, n int) [][]string { return inParts(numbered(n-13, "#"), 1000, "SADD", key) }},
		limit{name: "a transaction's reply", n: 512 << 10, forms: bare | inMulti, prepare: fill, use: read},
		limit{name: "a reply under an ID", n: 64 << 10, slack: 2 << 10, forms: withID, prepare: fill, use: read},
		limit{name: "members removed", n: 10_000, forms: anyForm, prepare: manyMembers, use: of("ZREMRANGEBYRANK ~ 0 -1")},
		limit{name: "members copied", n: 10_000, forms: anyForm, prepare: manyMembers, use: of("COPY ~ ~copy")},
		limit{name: "a reply to MGET", n: mgetValues, forms: bare, prepare: func(key string, n int) [][]string {
			return inParts(numbered(n, key+"-# "+text(65000)), 4, "MSET")
		},
			use: func(key string, n int) [][]string {
				return one(append([]string{"MGET"}, numbered(n, key+"-#")...)...)
			}},
		limit{name: "members, each with a key of 1,000 bytes", n: 1000, slack: 50, forms: inMulti, use: func(key string, n int) [][]string {
			return inParts(numbered(n+24, "#"), 100, "SADD", key+text(1000-len(key)))
		}},
		limit{name: "members of 4 KiB removed", n: 240, slack: 16, forms: anyForm, use: of("ZREMRANGEBYRANK ~ 0 -1"), prepare: func(key string, n int) [][]string {
			return inParts(numbered(n, "1 #"+text(4090)), 80, "ZADD", key)
		}},
		limit{name: "a script's commands", n: 2000, slack: 2000, forms: anyForm, use: script("for i = 1, ARGV[1] do redis.call('INCR', KEYS[1]) end")},
		limit{name: "a script's rounds", n: 50_000, slack: 150_000, forms: anyForm, use: script("local n = 0 for i = 1, ARGV[1] do n = n + i end")},
		limit{name: "a script's reply", n: 511 << 10, slack: 1 << 10, forms: bare | inMulti, use: script("return ('x'):rep(ARGV[1])")},
		limit{name: "LCS", n: 1024, forms: bare | inMulti, use: of("LCS ~a ~b LEN"), prepare: func(key string, n int) [][]string {
			return one("MSET", key+"a", text(1024), key+"b", text(n))
		}},
	)
}

// errorIn finds the first error in a reply.
func errorIn(reply any) string {
	list, _ := reply.([]any)
	for _, item := range list {
		if found := errorIn(item); found != "" {
			return found
		}
	}
	failure, _ := reply.(redis.Error)
	return string(failure)
}

func TestEachLimitHoldsAtItsValueAndNotPastIt(t *testing.T) {
	onOwnMesh(t, func(t *testing.T, addr string) {
		a, keys := newApp(t, addr), 0
		for _, l := range limits(strings.HasSuffix(t.Name(), "cache")) {
			for _, f := range []form{bare, inMulti, withID} {
				for n := l.n; n <= l.n+l.slack+1 && l.forms&f != 0; n += l.slack + 1 {
					keys++
					key := fmt.Sprint(t.Name()[len(t.Name())-1:], keys)
					if l.prepare != nil {
						for _, command := range l.prepare(key, n) {
							a.do(command)
						}
					}
					got := errorIn(a.do(f.wrap(l.use(key, n))...))
					if refused := strings.HasPrefix(got, "ERR") || strings.HasPrefix(got, "EXECABORT"); n == l.n && got != "" || n > l.n && !refused {
						t.Errorf("%s, %v, with %d: got %q", l.name, f, n, got)
					}
					if l.prepare != nil {
						a.do(words("DEL ~ ~copy", key))
					}
				}
			}
		}
		listener := dial(t, addr, 2)
		for _, command := range inParts(numbered(9_999, "c#"), 1000, "SUBSCRIBE") {
			listener.together(command)
		}
		for _, step := range [][2]string{{text(2113), "-ERR"}, {text(2112), "*3"}, {"more", "-ERR"}} {
			if got := listener.together([]string{"SUBSCRIBE", step[0]}); !strings.HasPrefix(got, step[1]) {
				t.Errorf("a further subscription, to a name of %d bytes, got %.100q", len(step[0]), got)
			}
		}
	})
}
