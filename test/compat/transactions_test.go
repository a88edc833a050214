package compat

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"atoll/internal/api/lua"
	"atoll/internal/api/resp"
	"atoll/test/drill/meshtest"
)

// together sends commands with no PING between them, which a transaction would take in, and gives all their replies.
func (w *wire) together(commands ...[]string) string {
	var out resp.Writer
	for _, command := range commands[:len(commands)-1] {
		encode(&out, command)
	}
	_, err := w.conn.Write(out.Buf)
	must(w.t, err)
	return w.pipeline(commands[len(commands)-1])[0]
}

// sentences is words for commands with semicolons between them.
func sentences(line, prefix string) (commands [][]string) {
	for command := range strings.SplitSeq(line, ";") {
		commands = append(commands, words(command, prefix))
	}
	return commands
}

var nearlyFullTTL = regexp.MustCompile(`:999[0-9][0-9]\r`)

func (p pair) agreeTogether(commands ...[]string) {
	t := p.atoll.t
	t.Helper()
	replies := func(w *wire) string { return nearlyFullTTL.ReplaceAllString(w.together(commands...), ":100000\r") }
	if got, want := replies(p.atoll), replies(p.valkey); got != want {
		t.Fatalf("%q\n Atoll: %q\nValkey: %q", commands, got, want)
	}
}

func TestRandomTransactionsGetValkeysReplies(t *testing.T) {
	compareOnEach(t, func(t *testing.T, connect func() pair, prefix string) {
		both, other := connect(), connect()
		for seed := range *seeds {
			r, prefix := rand.New(rand.NewPCG(seed, 2)), fmt.Sprint(prefix, seed, ":")
			var commands [][]string
			line := func(lines ...string) { commands = append(commands, words(pick(r, lines...), prefix)) }
			some := func(most int, onlyReads bool) {
				for range r.IntN(most + 1) {
					switch command := stringCommand(r, prefix); {
					case onlyReads || r.IntN(5) == 0 || strings.EqualFold(command[0], "KEYS"):
						line("GET ~a", "MGET ~a ~b ~A", "TTL ~b", "EXISTS ~a ~b", "STRLEN ~A", "TYPE ~a", "GETRANGE ~b 0 x", "PING", "SELECT 0")
					case r.IntN(3) == 0:
						commands = append(commands, randomCommand(r, prefix))
					case r.IntN(8) == 0:
						line("EXPIRE ~a 100000", "PERSIST ~a", "EXPIRE ~b -1", "GETEX ~b EX 100000", "UNWATCH")
					default:
						commands = append(commands, command)
					}
				}
			}
			for range 60 {
				for range 1 + r.IntN(3) {
					line("WATCH ~a", "WATCH ~b ~A", "UNWATCH", "PING", "PING", "PING", "EXEC", "DISCARD")
					if some(1, false); r.IntN(3) == 0 {
						both.agreeTogether(commands...)
						commands = nil
						other.agreeTogether(stringCommand(r, prefix))
					}
					line("MULTI")
					some(6, r.IntN(4) == 0)
					line("EXEC", "EXEC", "EXEC", "EXEC", "exec", "DISCARD")
				}
				both.agreeTogether(commands...)
				commands = nil
			}
		}
	})
}

func TestAWatchedKeyThatComesBackOrExpiresHasChanged(t *testing.T) {
	compareOnEach(t, func(t *testing.T, connect func() pair, prefix string) {
		both := connect()
		for _, line := range []string{"WATCH ~k; SET ~k 1; DEL ~k", "SET ~k 1; WATCH ~k; INCR ~k; DECR ~k", "WATCH ~k; SET ~k 1; WATCH ~k", "SET ~k 1 PX 300; WATCH ~k"} {
			both.agreeTogether(sentences(line, prefix)...)
			if strings.Contains(line, "PX") {
				time.Sleep(310 * time.Millisecond)
			}
			both.agreeTogether(sentences("MULTI; SET ~j 1; EXEC; GET ~j", prefix)...)
		}
	})
}

func TestATransactionPastALimitChangesNothing(t *testing.T) {
	meshtest.OnEachRole(t, func(t *testing.T, _, addr string) {
		w, prefix, big := dial(t, addr, 2), meshtest.Prefix(t), strings.Repeat("v", 64<<10)
		w.together(words("SET ~big "+big, prefix))
		for _, c := range []struct {
			command string
			times   int
			want    string
		}{
			{"INCR ~n", 1024, "-ERR transaction too large"}, {"PING", 1024, "-ERR transaction too large"}, {"SET ~k " + big, 3, "-ERR transaction too large"},
			{"GET ~big", 9, "512 KiB in its reply"}, {"SETRANGE ~big 0 w", 40, "2 MiB of values that it edits"},
			{"SCAN 0", 1, "not allowed"}, {"ATOLL.ONCE id INCR ~n", 1, "not allowed"}, {"FLUSHDB", 1, "not allowed"},
		} {
			got := w.together(sentences("MULTI; INCR ~n;"+strings.Repeat(c.command+";", c.times)+"EXEC; EXISTS ~n", prefix)...)
			if !strings.Contains(got, c.want) || !strings.HasSuffix(got, "\r\n:0\r\n") {
				t.Errorf("%d of %.20s ended in %q", c.times, c.command, got[max(0, len(got)-300):])
			}
		}
		got := w.together(sentences(fmt.Sprint("ATOLL.ONCE id", rand.Uint64(), " ATOLL.EXEC 2 INCR ~n 3 MGET ~big ~big; EXISTS ~n"), prefix)...)
		expect(t, "a reply too large for an ID", strings.HasSuffix(got, "under an ID)\r\n:0\r\n"), true)
		got = w.together(sentences("MULTI;"+strings.Repeat("INCR ~n;", 1024)+"EXEC", prefix)...)
		expect(t, "the longest transaction", strings.HasSuffix(got, ":1023\r\n:1024\r\n"), true)
	})
}

// Clients on a keeper and a cache move amounts between two keys, by increments and under WATCH.
func TestRivalTransactionsLoseNothingAndShowNoHalf(t *testing.T) {
	var addrs []string
	meshtest.OnEachRole(t, func(_ *testing.T, _, addr string) { addrs = append(addrs, addr) })
	const each = 25
	ctx, p := t.Context(), meshtest.Prefix(t)
	var clients sync.WaitGroup
	for i, addr := range slices.Repeat(addrs, 3) {
		r := redis.NewClient(&redis.Options{Addr: addr})
		defer r.Close()
		move := func(tx *redis.Tx) error {
			b, _ := tx.Get(ctx, p+"b").Int()
			_, err := tx.TxPipelined(ctx, func(pipe redis.Pipeliner) error {
				pipe.Decr(ctx, p+"a")
				return pipe.Set(ctx, p+"b", b+1, 0).Err()
			})
			return err
		}
		clients.Go(func() {
			for range each {
				pipe := r.TxPipeline()
				if i < 2 {
					pipe.Decr(ctx, p+"a")
					pipe.Incr(ctx, p+"b")
				}
				for i >= 2 && errors.Is(r.Watch(ctx, move, p+"b"), redis.TxFailedErr) {
				}
				a, b := pipe.Get(ctx, p+"a"), pipe.Get(ctx, p+"b")
				if _, err := pipe.Exec(ctx); err != nil || a.Val() != "-"+b.Val() {
					t.Errorf("read %q and %q: %v", a.Val(), b.Val(), err)
				}
			}
		})
	}
	clients.Wait()
	expect(t, "the total", dial(t, addrs[0], 2).together(words("INCRBY ~b 0", p)), fmt.Sprintf(":%d\r\n", 3*len(addrs)*each))
}

func TestDjangosCacheAndSessions(t *testing.T) { testScript(t, python(t), "testdata/django_cache.py") }
func TestConnectRedis(t *testing.T)            { testScript(t, node(t), "testdata/connect_redis.js") }

func TestAUsersRightsHoldInsideATransaction(t *testing.T) {
	meshtest.OnEachRole(t, func(t *testing.T, _, addr string) {
		w, prefix := dial(t, addr, 2), meshtest.Prefix(t)
		w.together(words("SET ~secret 1", prefix), []string{"ACL", "SETUSER", "clerk", "reset", "on", ">p", "~" + prefix + "own*", "+@all", "-del", "+flushdb"}, words("AUTH clerk p", ""))
		for _, command := range []string{"GET ~secret", "COPY ~secret ~own2", "DEL ~own2", "FLUSHDB"} {
			packed := fmt.Sprint("ATOLL.EXEC 2 INCR ~own ", len(words(command, "")), " ", command)
			for _, line := range []string{"MULTI; INCR ~own;" + command + "; EXEC", packed, "ATOLL.ONCE id " + packed} {
				if got := w.together(sentences(line+"; KEYS *", prefix)...); !strings.HasSuffix(got, "\r\n*0\r\n") {
					t.Errorf("%s gave %q", line, got)
				}
			}
		}
	})
}

func TestATransactionLoadsScriptsAsInValkey(t *testing.T) {
	compareOnEach(t, func(t *testing.T, connect func() pair, prefix string) {
		both := connect()
		for i, line := range []string{
			"MULTI; SCRIPT LOAD source; EVALSHA name 1 ~n; SCRIPT EXISTS name; EXEC; EVALSHA name 1 ~n",
			"MULTI; SCRIPT LOAD source; EXEC; EVALSHA name 1 ~n",
			"MULTI; GET ~n; SCRIPT LOAD source; EXEC; EVALSHA name 1 ~n",
			"MULTI; SCRIPT LOAD source; DISCARD; SCRIPT EXISTS name",
			"WATCH ~n; INCR ~n; MULTI; SCRIPT LOAD source; EXEC; SCRIPT EXISTS name",
		} {
			source := fmt.Sprintf("return(redis.call('INCR',KEYS[1]))--%d%x", i, prefix)
			both.agreeTogether(sentences(strings.NewReplacer("source", source, "name", lua.NameOf([]byte(source))).Replace(line), prefix)...)
		}
	})
}
