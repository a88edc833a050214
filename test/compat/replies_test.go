package compat

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"

	"atoll/test/drill/meshtest"
)

var seeds = flag.Uint64("seeds", 3, "how many random sequences to compare with Valkey")

// words splits a command at spaces. "" is an empty argument, and ~ the prefix of keys.
func words(line, prefix string) []string {
	args := strings.Fields(strings.ReplaceAll(line, "~", prefix))
	for i, arg := range args {
		args[i] = strings.ReplaceAll(arg, `""`, "")
	}
	return args
}

func TestChosenCommandsGetValkeysReplies(t *testing.T) {
	script, err := os.ReadFile("testdata/commands.txt")
	must(t, err)
	compareOnEach(t, func(t *testing.T, connect func() pair, prefix string) {
		both := connect()
		for line := range strings.Lines(string(script)) {
			if args := words(line, prefix); len(args) > 0 && args[0] != "#" {
				both.agree(args)
			}
		}
	})
}

var awkwardValues = []string{"", "0", "1", "-1", "7", "007", "+1", "-0", " 1", "1 ", "1.5", "1e3", "0x10", "beds", "NX", "GET",
	"\x00", "\r\n", "\xff\xfe", "é", "9223372036854775807", "9223372036854775806", "-9223372036854775808",
	"-9223372036854775807", "9223372036854775808", "4611686018427387904", strings.Repeat("9", 300)}

func pick(r *rand.Rand, from ...string) string { return from[r.IntN(len(from))] }

// randomCommand is mostly well formed, on a few keys, so that commands meet each other's values.
func randomCommand(r *rand.Rand, prefix string) []string {
	shape := pick(r, "GET k", "GET k", "MGET k k k", "EXISTS k k", "DEL k", "DEL k k k", "SET k v", "SET k v o", "SET k v o o",
		"SET k v IFEQ v", "SET k v o IFEQ v", "MSET k v", "MSET k v k v k v", "INCR k", "DECR k", "INCRBY k v", "DECRBY k v", "ECHO v")
	args := strings.Fields(shape)
	for i, arg := range args {
		switch arg {
		case "k":
			args[i] = prefix + pick(r, "", "a", "b", "A", "\x00\r\n")
		case "v":
			args[i] = pick(r, pick(r, awkwardValues...), pick(r, "1", "2", "3"))
		case "o":
			args[i] = pick(r, "NX", "XX", "GET", "nx", "xx", "get", "bad")
		}
	}
	return sometimesMangled(r, prefix, args)
}

func sometimesMangled(r *rand.Rand, prefix string, args []string) []string {
	switch r.IntN(20) {
	case 0:
		args = args[:len(args)-1]
	case 1:
		args = append(args, prefix+"extra")
	case 2:
		args[0] = strings.ToLower(args[0])
	}
	return args
}

func TestRandomPipelinesGetValkeysReplies(t *testing.T) { compareRandom(t, 12, randomCommand) }

func TestNotificationsAreValkeysBytes(t *testing.T) {
	compareOnEach(t, func(t *testing.T, connect func() pair, prefix string) {
		writer := connect()
		for _, subscribe := range []string{"SUBSCRIBE __keyspace@0__:~k", "PSUBSCRIBE __keyspace@0__:~*", "PSUBSCRIBE __key*__:~[j-l]"} {
			listener := connect()
			listener.agree(words(subscribe, prefix))
			for _, step := range [][2]string{{"SET ~k 1", "set"}, {"INCR ~k", "incrby"}, {"DECRBY ~k 5", "incrby"},
				{"SET ~k 2 NX", ""}, {"MSET ~k 3", "set"}, {"SET ~k 3", "set"}, {"DEL ~k", "del"}, {"DEL ~k", ""}, {"INCR ~k", "incrby"}, {"DEL ~k", "del"}} {
				if writer.agree(words(step[0], prefix)); step[1] != "" {
					end := "\n" + step[1] + "\r\n"
					expect(t, subscribe+", "+step[0], listener.atoll.readThrough(end), listener.valkey.readThrough(end))
				}
			}
			listener.agree([]string{"PING"}) // nothing else has come
		}
	})
}

// Valkey compares the ends of a range as C chars, whose sign depends on the processor.
var highRange = regexp.MustCompile(`[^\x00-\x7f]-|-[^\x00-\x7f]`)

// Cursors and order differ between servers, so this compares whole scans as sets.
func TestScansFindValkeysKeys(t *testing.T) {
	valkey := startValkey(t)
	meshtest.OnEachRole(t, func(t *testing.T, _, addr string) {
		ctx, prefix, r := t.Context(), meshtest.Prefix(t), rand.New(rand.NewPCG(1, 0))
		text := func(parts ...string) string {
			text := prefix
			for range r.IntN(5) {
				text += pick(r, parts...)
			}
			return text
		}
		var pairs []any
		for range 400 {
			pairs = append(pairs, text("a", "b", "c", "B", "-", "*", "[", "]", "^", `\`, "\x00", "\xff", "é"), "v")
		}
		var servers []*redis.Client
		var grown []int64
		for _, addr := range []string{addr, valkey} {
			server := redis.NewClient(&redis.Options{Addr: addr})
			defer server.Close()
			before := server.DBSize(ctx).Val()
			must(t, server.MSet(ctx, pairs...).Err())
			must(t, server.Del(ctx, pairs[0].(string), pairs[2].(string)).Err())
			servers, grown = append(servers, server), append(grown, server.DBSize(ctx).Val()-before)
		}
		expect(t, "the growth of DBSIZE", grown[0], grown[1])
		for range 50 * *seeds {
			pattern := text("a", "b", "*", "*", "?", "[", "]", "^", "-", `\`, "[ab]", "[^a]", "[a-c]", "[c-a]", `\*`, "\xff", "é")
			if highRange.MatchString(pattern) {
				continue
			}
			count, found := 1+r.Int64N(200), [2][]string{}
			for i, server := range servers {
				keys := server.Scan(ctx, 0, pattern, count).Iterator()
				found[i] = slices.Sorted(keys.Vals(ctx))
				must(t, keys.Err())
			}
			expect(t, fmt.Sprintf("SCAN MATCH %q", pattern), fmt.Sprintf("%q", found[0]), fmt.Sprintf("%q", slices.Compact(found[1])))
		}
	})
}
