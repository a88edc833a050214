package compat

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/gomodule/redigo/redis"

	"atoll/test/drill/meshtest"
)

var fuzzFor = flag.Duration("fuzz-for", 0, "go on with odd arguments for so long, with further seeds")

// smallMesh has three keepers and two caches.
const smallMesh = `
name: small
duration: 1s
sites:
  - {name: base, nodes: 5, ram_gib: [64, 32, 16, 2], lan: {rtt: 1ms, mbit: 1000}}
`

// onOwnMesh runs a test on a keeper and on a cache at once, and fails it if a node has crashed.
func onOwnMesh(t *testing.T, test func(t *testing.T, addr string)) {
	m, err := meshtest.Launch(smallMesh, true)
	must(t, err)
	t.Cleanup(func() {
		for _, crash := range m.Crashed() {
			t.Error(crash)
		}
		m.Close()
	})
	for role, id := range map[string]string{"keeper": "base-2", "cache": "base-4"} {
		t.Run(role, func(t *testing.T) {
			t.Parallel()
			info := dial(t, m.Addr(id), 2)
			meshtest.Await(t, id+" to be a "+role, func() bool { return strings.Contains(info.together([]string{"INFO", "atoll"}), "atoll_role:"+role) })
			test(t, m.Addr(id))
		})
	}
}

// An app sends commands in any of the forms that a write can take, and repeats those that a busy machine has refused.
type app struct {
	t    *testing.T
	addr string
	conn redis.Conn

	snapshot string // its last
}

func newApp(t *testing.T, addr string) *app {
	conn, err := redis.Dial("tcp", addr, redis.DialReadTimeout(meshtest.Patience))
	must(t, err)
	t.Cleanup(func() { conn.Close() })
	return &app{t: t, addr: addr, conn: conn}
}

// do gives the last reply to a pipeline, which may be a redis.Error. It fails the test unless that is a final one.
func (a *app) do(commands ...[]string) (reply any) {
	a.t.Helper()
	for end := time.Now().Add(10 * time.Second); ; time.Sleep(200 * time.Millisecond) {
		for _, command := range commands {
			_ = a.conn.Send(command[0], redis.Args{}.AddFlat(command[1:])...) // a failure sticks
		}
		replies, err := redis.Values(a.conn.Do(""))
		if err != nil {
			a.t.Fatalf("%.100q: %v", commands[:min(len(commands), 4)], err)
		}
		refusal, _ := replies[len(replies)-1].(redis.Error)
		if code, _, _ := strings.Cut(string(refusal), " "); code != "TRYAGAIN" && code != "STALE" && code != "UNCERTAIN" {
			return replies[len(replies)-1]
		} else if time.Now().After(end) {
			a.t.Fatalf("%.100q always gets %s", commands[:min(len(commands), 4)], refusal)
		}
	}
}

func inTransaction(commands ...[]string) [][]string {
	return slices.Concat([][]string{{"MULTI"}}, commands, [][]string{{"EXEC"}})
}

func underAnID(command []string) []string {
	return append([]string{"ATOLL.ONCE", fmt.Sprintf("%016x", rand.Uint64())}, command...)
}

var oddArguments = append(strings.Fields(`inf -inf +inf nan 1e308 -1e308 1e-320 0.1 ( (1 [ [a - + * $ > = ~ 0-0 0-1 1-1 1-* -1-1 18446744073709551615
	18446744073709551615-18446744073709551615 2147483648 -2147483649 4294967296 9007199254740993 281474976710656 253402300800000 9223372036854775 -9223372036854775
	65535 65536 1024 100000 1000000000 1000000001 180 -180 85.05112878 90 [a-  \ *?[^ 9999-12-31T23:59:59Z 0001-01-01T00:00:00Z IF= IF=x`),
	slices.Concat(awkwardValues, []string{strings.Repeat("x", 1024), strings.Repeat("*a", 2048), strings.Repeat("1", 65536), "\xff\x00\xfe\xa7\x01"})...)

// These change their connection, or may never be answered.
var needOwnConnection = strings.Fields(`SUBSCRIBE PSUBSCRIBE SSUBSCRIBE UNSUBSCRIBE PUNSUBSCRIBE SUNSUBSCRIBE MULTI EXEC DISCARD WATCH HELLO AUTH RESET QUIT
	CLIENT ATOLL.WATCH ATOLL.SESSION ATOLL.CARRYOUT ATOLL.CARRYIN BLOCK BLPOP BRPOP BLMPOP BLMOVE BRPOPLPUSH BZPOPMIN BZPOPMAX BZMPOP`)

func examples(t *testing.T) (lines []string) {
	text, err := os.ReadFile("testdata/examples.txt")
	must(t, err)
	return slices.DeleteFunc(strings.Split(strings.TrimSpace(string(text)), "\n"), func(line string) bool { return line[0] == '#' })
}

// No argument may crash a node, leave a command unanswered, or get it refused as if it could succeed later.
func TestEveryCommandEndsWhateverItsArguments(t *testing.T) {
	lines := examples(t)
	onOwnMesh(t, func(t *testing.T, addr string) {
		a := newApp(t, addr)
		names, err := redis.Strings(a.do([]string{"COMMAND", "LIST"}), nil)
		must(t, err)
		for _, name := range names {
			if !slices.ContainsFunc(lines, func(line string) bool { return strings.EqualFold(strings.Fields(line)[0], name) }) {
				t.Errorf("testdata/examples.txt has no %s", name)
			}
		}
		for seed, end := uint64(0), time.Now().Add(*fuzzFor); seed < 2**seeds || time.Now().Before(end); seed++ {
			a.fuzz(rand.New(rand.NewPCG(seed, uint64(len(t.Name())))), fmt.Sprint(t.Name(), seed, ":"), lines)
		}
	})
}

// fuzz sends each example once, in any order and with a few changes.
func (a *app) fuzz(r *rand.Rand, prefix string, lines []string) {
	var real *strings.Replacer
	var recent [][]string
	for i, at := range r.Perm(len(lines)) {
		if i%40 == 0 {
			real = a.makeKeys(prefix)
		}
		command := words(real.Replace(lines[at]), prefix)
		for range r.IntN(4) {
			command = changed(r, command, words(real.Replace(pick(r, lines...)), prefix))
		}
		if slices.ContainsFunc(command, func(word string) bool { return slices.Contains(needOwnConnection, word) }) {
			a.sendAndLeave(command)
			continue
		}
		recent = append(recent[max(len(recent)-2, 0):], command)
		switch form := r.IntN(9); {
		case form == 0:
			a.do(inTransaction(words("HSET ~h t 1", prefix), command, command)...)
		case form == 1:
			a.do(underAnID(command))
		case form == 3:
			a.do(inTransaction(recent...)...)
		case form == 4:
			a.do(withID.wrap(recent)...)
		case form == 5:
			a.do(recent...)
		case form == 2:
			keys := words("~s ~n ~h ~e ~z ~g ~x ~q ~b ~d", prefix)
			a.do(slices.Concat([]string{"EVAL", "return {redis.pcall(unpack(ARGV))}", fmt.Sprint(len(keys))}, keys, command))
		default:
			a.do(command)
		}
	}
}

// makeKeys gives each key of the examples its type again, and returns what puts real values in them.
func (a *app) makeKeys(prefix string) *strings.Replacer {
	a.do(sentences("DEL ~n ~h ~e ~z ~g ~x ~q; RPUSH ~q a b c a; MSET ~s text ~n 5; HSET ~h a 1 b 2; SADD ~e a b c; ZADD ~z 1 a 2 b 3 c; GEOADD ~g 13.3 38.1 a 15 37.5 b; "+
		"XGROUP CREATE ~x g 0 MKSTREAM; ATOLL.STOCK ~b base 5", prefix)...)
	entry, _ := redis.String(a.do(words("XADD ~x * f v", prefix)), nil)
	a.do(words("XREADGROUP GROUP g c STREAMS ~x >", prefix))
	version := "none"
	if fields, _ := redis.Values(a.do(words("ATOLL.GET ~s", prefix)), nil); len(fields) > 3 {
		version = fmt.Sprintf("%s", fields[3])
	}
	a.do([]string{"ATOLL.RELEASE", a.snapshot})
	a.snapshot, _ = redis.String(a.do([]string{"ATOLL.SNAPSHOT"}), nil)
	return strings.NewReplacer("ENTRY", entry, "VERSION", version, " SNAPSHOT", " "+a.snapshot)
}

// changed alters one argument of a command. It may take a word from another.
func changed(r *rand.Rand, command, other []string) []string {
	word := pick(r, pick(r, oddArguments...), pick(r, oddArguments...), pick(r, other...))
	switch at, how := 1+r.IntN(len(command)), r.IntN(8); {
	case how == 0 || at == len(command) && how < 3:
		return slices.Insert(command, at, word)
	case at == len(command):
	case how == 1:
		return slices.Delete(command, at, at+1)
	case how == 2:
		return append(command, command[at:]...)
	default:
		command[at] = word
	}
	return command
}

func (a *app) sendAndLeave(command []string) {
	conn, err := redis.Dial("tcp", a.addr, redis.DialReadTimeout(50*time.Millisecond))
	must(a.t, err)
	defer conn.Close()
	_, _ = conn.Do(command[0], redis.Args{}.AddFlat(command[1:])...) // the next command shows a crash
	if command[0] == "CLIENT" {                                      // it may have ended the other
		a.conn.Close()
		a.conn = newApp(a.t, a.addr).conn
	}
}
