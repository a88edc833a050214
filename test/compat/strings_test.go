package compat

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"

	"atoll/test/drill/meshtest"
)

var awkwardFloats = []string{"0.1", "-0.1", "10.50", "5.0e3", "1e-17", "-1e-18", "1e30", ".5", "5.", "+2", "0x1p-2", "1p2", "0b1", "1_0", "1e", ".",
	"inf", "-Infinity", "nan", "1e4932", "1e4933", "1e-4900", "1e-5000", "1e999999999999", "1e999999999", "1e-999999999", "3.14159265358979323846264", "17179869184.5"}

// stringCommand is like randomCommand, for the commands that edit, copy and move values.
func stringCommand(r *rand.Rand, prefix string) []string {
	args := strings.Fields(pick(r, "SETNX k v", "GETSET k v", "GETDEL k", "DELIFEQ k v", "MSETNX k v", "MSETNX k v k v", "APPEND k v", "SETRANGE k i v",
		"INCRBYFLOAT k f", "INCRBYFLOAT k f", "INCRBYFLOAT k v", "SET k f", "STRLEN k", "GETRANGE k i i", "SUBSTR k i i", "UNLINK k k", "TOUCH k k", "TYPE k",
		"RENAME k k", "RENAMENX k k", "COPY k k", "COPY k k REPLACE", "COPY k k DB d", "COPY k k db d replace", "KEYS k",
		"MSETEX 2 k v k v o", "MSETEX 2 k v k v o EX 100000", "MSETEX 1 k v PX 0", "MSETEX i k v", "LCS k k", "LCS k k l l", "LCS k k IDX l MINMATCHLEN i",
		"GET k", "MGET k k k", "INCR k", "SET k v EX 100000", "TTL k"))
	for i, arg := range args {
		switch arg {
		case "k":
			args[i] = prefix + pick(r, "a", "b", "A")
		case "v":
			args[i] = pick(r, pick(r, awkwardValues...), pick(r, "1", "2", "3"))
		case "f":
			args[i] = pick(r, pick(r, awkwardFloats...), fmt.Sprint(r.NormFloat64()*100))
		case "i":
			args[i] = pick(r, fmt.Sprint(r.IntN(5)), fmt.Sprint(r.IntN(20)-10), pick(r, "0", "-1", "x", "1000", "-1000", "-9223372036854775808"))
		case "o":
			args[i] = pick(r, "NX", "XX", "KEEPTTL", "GET")
		case "l":
			args[i] = pick(r, "LEN", "IDX", "WITHMATCHLEN")
		case "d":
			args[i] = pick(r, "0", "0", "1", "x")
		}
	}
	return sometimesMangled(r, prefix, args)
}

// compareRandom sends both servers the same pipelines, each of which is some calls of next.
func compareRandom(t *testing.T, rounds int, next func(r *rand.Rand, prefix string) []string) {
	compareOnEach(t, func(t *testing.T, connect func() pair, prefix string) {
		both := connect()
		for seed := range *seeds {
			r := rand.New(rand.NewPCG(seed, 0))
			for round := range rounds {
				commands := make([][]string, 1+r.IntN(20))
				for i := range commands {
					commands[i] = next(r, fmt.Sprint(prefix, seed, ":"))
				}
				if !both.agree(commands...) {
					t.Fatalf("seed %d, pipeline %d: %.80q", seed, round, commands)
				}
			}
		}
	})
}

func TestRandomEditsAndMovesGetValkeysReplies(t *testing.T) { compareRandom(t, 60, stringCommand) }

func TestKeysAndRandomKeyReadPastAPage(t *testing.T) {
	onEachServer(t, func(t *testing.T, addr, p string) {
		ctx, r := t.Context(), redis.NewClient(&redis.Options{Addr: addr})
		defer r.Close()
		var keys []string
		for i := range 9000 {
			keys = append(keys, fmt.Sprintf("%s%04d", p, i))
		}
		for some := range slices.Chunk(keys, 500) {
			must(t, r.MSet(ctx, slices.Sorted(slices.Values(slices.Repeat(some, 2)))).Err())
		}
		for some := range slices.Chunk(keys[:5000], 500) {
			must(t, r.Unlink(ctx, some...).Err())
		}
		got, err := r.Keys(ctx, p+"*").Result()
		must(t, err)
		slices.Sort(got)
		expect(t, "KEYS", slices.Equal(got, keys[5000:]), true)
		drawn := map[string]bool{}
		for range 100 {
			key, err := r.RandomKey(ctx).Result()
			must(t, err)
			expect(t, "EXISTS "+key, r.Exists(ctx, key).Val(), 1)
			drawn[key] = true
		}
		expect(t, "over 10 different random keys", len(drawn) > 10, true)
	})
}

func TestWhatRedisWouldRunIsRefusedWithItsReason(t *testing.T) {
	meshtest.OnEachRole(t, func(t *testing.T, _, addr string) {
		w, prefix := dial(t, addr, 2), meshtest.Prefix(t)
		for _, step := range [][2]string{{"HEXPIRE ~k 5 FIELDS 1 f", "no deadline of its own"}, {"FLUSHDB", "-NOPERM"}, {"FLUSHALL ASYNC", "-NOPERM"},
			{"SETRANGE ~k 65536 x", "limit is 65536"}, {"SETRANGE ~k 65535 x", ":65536"}, {"APPEND ~k x", "limit is 65536"}, {"STRLEN ~k", ":65536"}, {"LCS ~k ~k", "too large"}} {
			if got := w.pipeline(words(step[0], prefix))[0]; !strings.Contains(got, step[1]) {
				t.Errorf("%s gave %q, want %q in it", step[0], got, step[1])
			}
		}
	})
}

// Each edit logs the whole value, so one request could not take them all.
func TestAPipelineOfEditsOfALargeValueIsSaved(t *testing.T) {
	compareOnEach(t, func(t *testing.T, connect func() pair, prefix string) {
		connect().agree(append([][]string{words("SETRANGE ~k 60000 x", prefix)}, slices.Repeat([][]string{words("APPEND ~k y", prefix)}, 60)...)...)
	})
}

func TestEditsAndMovesRunOnceUnderAnID(t *testing.T) {
	meshtest.OnEachRole(t, func(t *testing.T, _, addr string) {
		w, prefix := dial(t, addr, 2), meshtest.Prefix(t)
		for _, step := range [][2]string{{"APPEND ~a 1", ":1\r\n"}, {"INCRBYFLOAT ~a 0.5", "$3\r\n1.5\r\n"}, {"RENAME ~a ~b", "+OK\r\n"},
			{"RENAME ~a ~b", "-ERR no such key\r\n"}, {"MSETNX ~a 1 ~c 2", ":1\r\n"}, {"GETDEL ~b", "$3\r\n1.5\r\n"}} {
			once := words(fmt.Sprint("ATOLL.ONCE id", rand.Uint64(), " ", step[0]), prefix)
			for _, got := range w.pipeline(once, once) {
				expect(t, step[0], got, step[1])
			}
		}
	})
}
