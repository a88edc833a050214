package compat

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/gomodule/redigo/redis"
)

var (
	importedKeys = []string{"hash", "set", "zset", "list", "stream", "shifty", "h0", "h1", "q0", "q1", "x0", "x1", "s0", "s1"}
	readOfType   = map[string][]any{"hash": {"HGETALL"}, "set": {"SMEMBERS"}, "zset": {"ZRANGE", 0, -1, "WITHSCORES"}, "list": {"LRANGE", 0, -1},
		"stream": {"XRANGE", "-", "+"}, "string": {"GET"}, "none": {"GET"}}
	secondHalves = regexp.MustCompile(`-\d+`)
)

// contents is all that an app can tell of a key, but for the second halves of IDs and the exact deadline.
func (m *migration) contents(addr, key string) string {
	conn, err := redis.Dial("tcp", addr)
	must(m.t, err)
	defer conn.Close()
	key = m.prefix + key
	do := func(name string, args ...any) any {
		reply, err := conn.Do(name, args...)
		must(m.t, err)
		return reply
	}
	if addr != m.source { // what went before is owed to later reads of this session
		do("SET", m.prefix+"fence", 1)
	}
	kind := do("TYPE", key).(string)
	read := readOfType[kind]
	value := do(read[0].(string), append([]any{key}, read[1:]...)...)
	if texts, _ := redis.Strings(value, nil); kind == "hash" || kind == "set" {
		value = slices.SortedFunc(slices.Chunk(texts, map[string]int{"hash": 2, "set": 1}[kind]), slices.Compare)
	}
	text := fmt.Sprintf("a %s that lives for %d times 10,000 s: %s", kind, (do("TTL", key).(int64)+9999)/10_000, value)
	if kind == "stream" {
		for _, listed := range do("XINFO", "GROUPS", key).([]any) {
			group := listed.([]any)
			text += fmt.Sprintf("; %s has yet to get %d", group[1], len(do("XRANGE", key, fmt.Sprintf("(%s", group[7]), "+").([]any)))
		}
		return secondHalves.ReplaceAllString(text, "")
	}
	return text
}

// churn gives commands that change all the keys, as the server's apps would.
func churn(r *rand.Rand, prefix string) [][]string {
	return sentences(strings.ReplaceAll(strings.ReplaceAll(`HSET ~hash # $; HDEL ~hash $; SADD ~set #; SREM ~set $; ZADD ~zset $ #; ZREM ~zset $; RPUSH ~list #; LPOP ~list;
		XADD ~stream MAXLEN 1200 * n #; HSET ~h0 a #; DEL ~h1; HSET ~h1 # $; LPUSH ~q0 #; LTRIM ~q0 0 5; RPUSH ~q1 #; LPOP ~q1; XADD ~x0 MAXLEN 3 * n #; SET ~s0 #; SET ~s1 # EX 50000`,
		"#", fmt.Sprint(r.IntN(2000))), "$", fmt.Sprint(r.IntN(2000))), prefix)
}

// Each run is cut off while apps write to the server. The next, with those stopped, must leave an exact copy.
func TestAnImportUnderLoadIsExactAfterACutAnywhere(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			m, r := newMigration(t), rand.New(rand.NewPCG(seed, 0))
			for _, line := range []string{"HSET ~hash # v", "SADD ~set #", "ZADD ~zset # #", "RPUSH ~list #", "XADD ~stream * n #"} {
				m.fill(1200, line)
			}
			m.valkey.pipeline(sentences("EXPIRE ~list 50000; EXPIRE ~set 50000; XGROUP CREATE ~x1 g 0 MKSTREAM; XGROUP CREATE ~stream g $; RPUSH ~q1 a b", m.prefix)...)
			for round := range 4 {
				m.ask(m.valkey, "DEL ~shifty")
				m.fill(600, pick(r, "HSET ~shifty # v", "RPUSH ~shifty #", "XADD ~shifty * n #", "SET ~shifty #"))
				m.valkey.pipeline(churn(r, m.prefix)...)
				m.runCut(r, round%2 == 1)
				for _, key := range importedKeys {
					if round > 0 && m.ask(m.atoll, "EXISTS ~"+key) != ":1\r\n" {
						t.Errorf("%s is missing after a cut", key)
					}
				}
				m.succeeds(m.source)
				m.expectCopies(importedKeys...)
			}
		})
	}
}

// runCut ends the link to the server or the process, after a random number of bytes. Apps write before each request to the server.
func (m *migration) runCut(r *rand.Rand, whileReading bool, flags ...string) {
	left, apps, appsRand := int64(r.IntN(300_000)), dial(m.t, m.source, 2), rand.New(rand.NewPCG(r.Uint64(), 0))
	var passed atomic.Int64
	cut := func(b []byte) bool { return passed.Add(int64(len(b))) < left }
	load := func([]byte) bool { return apps.pipeline(churn(appsRand, m.prefix)...) != nil }
	var sent, answered tap = cut, nil
	if whileReading {
		sent, answered = nil, cut
	}
	direct := m.node
	m.node = m.tapped(direct, sent, nil)
	_, _ = m.run(m.tapped(m.source, load, answered), append(flags, "--retry-for", "0s")...) // it may end before its cut
	m.node = direct
}

func (m *migration) expectCopies(keys ...string) {
	m.t.Helper()
	for _, key := range keys {
		if got, want := m.contents(m.node, key), m.contents(m.source, key); got != want {
			m.t.Fatalf("%s has %d bytes, not %d:\n%.200q\n%.200q", key, len(got), len(want), got, want)
		}
	}
}

// cutAt runs an import whose link to the mesh ends at a key's second write.
func (m *migration) cutAt(key string, flags ...string) {
	m.t.Helper()
	var writes atomic.Int64
	direct, load := m.node, fmt.Sprintf("ATOLL.LOAD\r\n$%d\r\n%s\r\n", len(m.prefix+key), m.prefix+key)
	m.node = m.tapped(direct, func(b []byte) bool { return writes.Add(int64(strings.Count(string(b), load))) < 3 }, nil)
	m.fails(key+`" differs`, m.source, append(flags, "--retry-for", "0s")...)
	m.node = direct
}

func TestASecondRunFinishesWhatItMustOtherwiseKeep(t *testing.T) {
	for key, add := range map[string]string{"list": "RPUSH ~list #", "stream": "XADD ~stream * n #"} {
		for _, grown := range []int{0, 5} {
			t.Run(fmt.Sprint(key, grown), func(t *testing.T) {
				t.Parallel()
				m := newMigration(t)
				m.fill(2500, add)
				m.valkey.pipeline(sentences("XGROUP CREATE ~stream g 0; EXPIRE ~"+key+" 50000", m.prefix)...)
				m.cutAt(key, "--keep-existing")
				m.fill(grown, add)
				m.succeeds(m.source, "--keep-existing")
				m.expectCopies(key)

				before := m.contents(m.node, key)
				m.fill(1, add)
				m.succeeds(m.source, "--keep-existing")
				expect(t, "a finished key is kept", m.contents(m.node, key) == before, true)
			})
		}
	}
}

func TestASecondRunKeepsWhatAppsHaveAddedToAPart(t *testing.T) {
	for key, c := range map[string][2]string{"list": {"RPUSH ~list #", "LLEN ~list"}, "stream": {"XADD ~stream * n #", "XLEN ~stream"}} {
		m := newMigration(t)
		m.fill(2500, c[0])
		m.cutAt(key, "--keep-existing")
		m.ask(m.atoll, c[0])
		m.succeeds(m.source, "--keep-existing")
		expect(t, c[1], m.ask(m.atoll, c[1]), ":2501\r\n")
	}
}

func TestASecondRunKeepsTheGroupThatAnAppHasMadeOnAPart(t *testing.T) {
	for name, c := range map[string]struct{ onServer, complaint, length string }{
		"the same stream":          {"PING", "", ":2500\r\n"},
		"a group of the same name": {"XGROUP CREATE ~stream crew $", `its group "crew" stays`, ":2500\r\n"},
		"a grown stream":           {"XADD ~stream * n more", "a part of another value", ""},
		"another type":             {"DEL ~stream; RPUSH ~stream a", "a part of another value", ""},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := newMigration(t)
			m.fill(2500, "XADD ~stream * n #")
			m.cutAt("stream", "--keep-existing")
			m.ask(m.atoll, "XGROUP CREATE ~stream crew 0")
			m.ask(m.atoll, "XREADGROUP GROUP crew worker COUNT 10 STREAMS ~stream >")
			pending := m.ask(m.atoll, "XPENDING ~stream crew")
			m.valkey.pipeline(sentences(c.onServer, m.prefix)...)
			if c.complaint == "" {
				m.succeeds(m.source, "--keep-existing")
			} else {
				m.fails(c.complaint, m.source, "--keep-existing")
			}
			expect(t, "the pending entries", m.ask(m.atoll, "XPENDING ~stream crew"), pending)
			if c.length != "" {
				expect(t, "the length", m.ask(m.atoll, "XLEN ~stream"), c.length)
				rest := m.ask(m.atoll, "XREADGROUP GROUP crew worker STREAMS ~stream >")
				expect(t, "the entries that the group had yet to get", strings.Count(rest, "\r\nn\r\n"), 2490)
			}
		})
	}
}

func TestASecondRunKeepsAnItemThatAnAppHasSet(t *testing.T) {
	m := newMigration(t)
	m.fill(2500, "RPUSH ~list #")
	m.cutAt("list", "--keep-existing")
	m.ask(m.atoll, "LSET ~list 0 app")
	m.succeeds(m.source, "--keep-existing")
	m.ask(m.valkey, "LSET ~list 0 app")
	m.expectCopies("list")
}

func TestAPartOfAStreamIsKnownWithoutItsMark(t *testing.T) {
	m := newMigration(t)
	m.fill(2500, "XADD ~stream * n #")
	m.cutAt("stream", "--keep-existing")
	m.ask(m.atoll, "PERSIST ~stream")
	m.fails("whose deadline an app has changed", m.source, "--keep-existing")

	m.succeeds(m.source)
	last := regexp.MustCompile(`\d+-\d+`).FindString(m.ask(m.atoll, "XREVRANGE ~stream + - COUNT 1"))
	for _, removal := range []string{"XTRIM ~stream MAXLEN 100", "XDEL ~stream " + last} {
		m.ask(m.atoll, removal)
		m.succeeds(m.source, "--keep-existing")
	}
	expect(t, "a whole stream that apps have shortened", m.ask(m.atoll, "XLEN ~stream"), ":99\r\n")
}

func TestACutImportHasRemovedNoMemberOfALargeKey(t *testing.T) {
	for key, c := range map[string][2]string{"hash": {"HSET ~hash # old", "HKEYS ~hash"}, "list": {"RPUSH ~list #", "LRANGE ~list 0 -1"}} {
		m := newMigration(t)
		m.ask(m.atoll, strings.Replace(c[0], "#", "own", 1))
		m.fill(2500, c[0])
		m.cutAt(key)
		_, members := m.atoll.lastReply([][]string{words(c[1], m.prefix)})
		expect(t, "the old member of the "+key, slices.ContainsFunc(members, func(m string) bool { return strings.Contains(m, "own") }), true)
	}
}
