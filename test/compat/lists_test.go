package compat

import (
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/gomodule/redigo/redis"

	"atoll/internal/api/resp"
	"atoll/test/drill/meshtest"
)

var (
	listShapes = []string{"LPUSH q m", "LPUSH q m m m", "RPUSH q m m", "RPUSH q m m m m", "LPUSHX q m", "RPUSHX q m m", "LINSERT q BEFORE m m", "LINSERT q after m v", "LINSERT q e m m",
		"LSET q j v", "LREM q i m", "LTRIM q i i", "LPOP q", "RPOP q", "LPOP q i", "RPOP q i", "LMPOP 2 q q e", "LMPOP i q q e COUNT i", "LMOVE q q e e", "RPOPLPUSH q q",
		"LLEN q", "LRANGE q 0 -1", "LRANGE q 0 -1", "LRANGE q i i", "LINDEX q j", "LPOS q m", "LPOS q m RANK i", "LPOS q m COUNT i RANK i", "LPOS q m MAXLEN i COUNT 0"}
	blockingShapes = []string{"BLPOP q q 0.001", "BRPOP q 0.001", "BLMPOP 0.001 2 q q e COUNT i", "BLMOVE q q e e 0.001", "BRPOPLPUSH q q 0.001",
		"BZPOPMIN z z 0.001", "BZPOPMAX z 0.001", "BZMPOP 0.001 2 z z MAX COUNT i"}
)

func TestRandomListCommandsGetValkeysReplies(t *testing.T) {
	compareRandom(t, 60, commandOn(listShapes))
}

func TestRandomBlockingPopsGetValkeysReplies(t *testing.T) {
	compareRandom(t, 8, commandOn(blockingShapes, listShapes[1:4], listShapes[1:4], sortedShapes[1:3], sortedShapes[1:3]))
}

func TestRandomListCommandsInScriptsGetValkeysReplies(t *testing.T) {
	compareRandom(t, 15, func(r *rand.Rand, prefix string) []string {
		script := []string{"EVAL", "local r = redis.pcall(unpack(ARGV)) return type(r) == 'table' and r.err or r", "8"}
		return slices.Concat(script, words("~h1 ~h2 ~s1 ~s2 ~z1 ~z2 ~q1 ~q2", prefix), shaped(r, prefix, pick(r, slices.Concat(listShapes, blockingShapes)...)))
	})
}

func TestChosenListCommandsGetValkeysReplies(t *testing.T) {
	compareOnEach(t, func(t *testing.T, connect func() pair, prefix string) {
		both := connect()
		both.agree(sentences(`RPUSH ~q a; EXPIRE ~q 100000; RPOPLPUSH ~q ~q; TTL ~q; LMOVE ~q ~q LEFT LEFT; TTL ~q; SET ~s v; LMOVE ~q ~s LEFT LEFT; LMOVE ~none ~s LEFT LEFT;
			BLPOP ~q ~s 0; BLPOP ~q ~s 0; BLPOP ~q -1; BLPOP ~q x; BLPOP ~q ""; BLPOP ~q nan; BLPOP ~q 1e30; BLPOP ~q inf; BLMPOP x 0 ~q LEFT; BLMPOP x 1 ~q LEFT; BLMPOP 1 2 ~q LEFT; BLMOVE ~q ~r UP LEFT x;
			RPUSH ~q a b a; LPOP ~q 0; LPOP ~none 0; LPOP ~q 1 2; LPOP ~q 9223372036854775807; RPUSH ~q a b a; LPOS ~q a RANK -9223372036854775808; LPOS ~q a RANK 9223372036854775807;
			LREM ~q -9223372036854775808 a; LRANGE ~q -9223372036854775808 9223372036854775807; LINDEX ~q x; LSET ~q x v; LPOS ~q a COUNT; LPOS ~q count; LPOS ~q a COUNT x;
			COPY ~q ~r; LPUSH ~r l; RPUSH ~r r; RENAME ~r ~q; LRANGE ~q 0 -1; LTRIM ~q 9223372036854775807 0; EXISTS ~q`, prefix)...)
		large := strings.Repeat("x", 64<<10)
		both.agree([]string{"RPUSH", prefix + "q", large, large}, words("RPOPLPUSH ~q ~r", prefix), words("BLPOP ~q 0", prefix))
	})
}

// send starts a pipeline that may block, and gives what reads all its replies.
func (w *wire) send(line, prefix string) (replies func() string) {
	var out resp.Writer
	for _, command := range sentences(line+"; PING "+endMark, prefix) {
		encode(&out, command)
	}
	_, err := w.conn.Write(out.Buf)
	must(w.t, err)
	return func() string {
		return strings.TrimSuffix(w.readThrough(endMark+"\r\n"), fmt.Sprintf("$%d\r\n%s\r\n", len(endMark), endMark))
	}
}

// block sends a command, and returns once that has found nothing. other is a connection to the same server.
func (w *wire) block(other *wire, line, prefix string) (replies func() string) {
	id := strings.Trim(w.pipeline([]string{"CLIENT", "ID"})[0], ":\r\n")
	replies = w.send(line, prefix)
	meshtest.Await(w.t, line+" to block", func() bool {
		return strings.Contains(other.pipeline([]string{"CLIENT", "LIST", "ID", id})[0], "flags=b")
	})
	return replies
}

func TestBlockedPopsWakeAsValkeysDo(t *testing.T) {
	compareOnEach(t, func(t *testing.T, connect func() pair, prefix string) {
		workers, writers := connect(), connect()
		for _, step := range [][2]string{
			{"BLPOP ~other ~q 0; LLEN ~q; LPOP ~q", "RPUSH ~q a b"},
			{"BRPOP ~other ~q 0", "SET ~q text; DEL ~q; LPUSH ~q c"},
			{"BLMPOP 0 1 ~q RIGHT COUNT 2; DEL ~q ~other", "RPUSH ~r a b c; RENAME ~r ~q"},
			{"BLMOVE ~q ~r LEFT RIGHT 0; LRANGE ~r 0 -1", "MULTI; RPUSH ~q gone; DEL ~q; EXEC; RPUSH ~q d"},
			{"BRPOPLPUSH ~q ~other 0; LPOP ~q", "SET ~other text; RPUSH ~q e"},
			{"BZPOPMIN ~z 0; BZPOPMAX ~z 0", "ZADD ~z 1.5 a 2 b"},
			{"BZMPOP 0 2 ~q ~z MAX COUNT 5", "ZADD ~z 1 a 2 b"},
		} {
			var replies [2]string
			for i, worker := range []*wire{workers.atoll, workers.valkey} {
				writer := []*wire{writers.atoll, writers.valkey}[i]
				read := worker.block(writer, step[0], prefix)
				writer.together(sentences(step[1], prefix)...)
				replies[i] = read()
			}
			expect(t, step[0], replies[0], replies[1])
		}
	})
}

func popped(key, item string) string {
	return fmt.Sprintf("*2\r\n$%d\r\n%s\r\n$%d\r\n%s\r\n", len(key), key, len(item), item)
}

var workerNodes = []string{farKeeper, "base-0", meshtest.Cache, meshtest.Keeper, "base-0", farKeeper}

func TestBlockedClientsAreServedInTurnOnAllNodes(t *testing.T) {
	m, err := meshtest.Calm()
	must(t, err)
	prefix, producer := meshtest.Prefix(t), dial(t, m.Addr("base-0"), 2)
	var reads []func() string
	for _, id := range workerNodes {
		reads = append(reads, dial(t, m.Addr(id), 2).block(dial(t, m.Addr(id), 2), "BLPOP ~q 0", prefix))
	}
	for i, read := range reads {
		producer.pipeline(words(fmt.Sprint("RPUSH ~q ", i), prefix))
		expect(t, "the client on "+workerNodes[i], read(), popped(prefix+"q", fmt.Sprint(i)))
	}
}

func TestAClientThatHasGoneTakesNoItem(t *testing.T) {
	m, err := meshtest.Calm()
	must(t, err)
	prefix, producer := meshtest.Prefix(t), dial(t, m.Addr("base-0"), 2)
	for _, id := range workerNodes[:3] {
		other := dial(t, m.Addr(id), 2)
		for round := range 6 {
			leaves, item := dial(t, m.Addr(id), 2), fmt.Sprint(round)
			leaves.block(other, "BLPOP ~q 0", prefix)
			must(t, leaves.conn.Close())
			producer.pipeline(words("RPUSH ~q "+item, prefix))
			expect(t, "the next client on "+id, other.send("BLPOP ~q 0", prefix)(), popped(prefix+"q", item))
		}
	}
}

// The pop is saved, since its client was there when it began. The item comes back.
func TestAnItemGoesBackIfItsClientLeavesDuringThePop(t *testing.T) {
	m, err := meshtest.Calm()
	must(t, err)
	prefix, w := meshtest.Prefix(t), dial(t, m.Addr(farKeeper), 2)
	w.pipeline(words("RPUSH ~q a b", prefix), words("ZADD ~z 1.5 a", prefix))
	for _, pop := range []string{"BLPOP ~q 0", "BZPOPMIN ~z 0", "ATOLL.ONCE ~id BLMPOP 0 1 ~q RIGHT COUNT 2"} {
		key := "q"
		if strings.Contains(pop, "~z") {
			key = "z"
		}
		version := func() string { return w.pipeline(words("ATOLL.GET ~"+key, prefix))[0] }
		before := version()
		conn, err := net.Dial("tcp", m.Addr(farKeeper))
		must(t, err)
		must(t, corked(conn)) // so the close comes with the command
		_, err = fmt.Fprintf(conn, "%s\r\n", strings.Join(words(pop, prefix), " "))
		must(t, err)
		must(t, conn.Close())
		meshtest.Await(t, pop+" to be undone", func() bool {
			return version() != before && w.together(sentences("LRANGE ~q 0 -1; ZSCORE ~z a", prefix)...) == "*2\r\n$1\r\na\r\n$1\r\nb\r\n$3\r\n1.5\r\n"
		})
	}
}

func TestAClientThatClosesOnlyItsSendingSideGetsItsItem(t *testing.T) {
	meshtest.OnEachRole(t, func(t *testing.T, _, addr string) {
		prefix, w := meshtest.Prefix(t), dial(t, addr, 2)
		w.pipeline(words("RPUSH ~q a", prefix))
		read := w.send("BLPOP ~q 0", prefix)
		must(t, w.conn.(*net.TCPConn).CloseWrite())
		expect(t, "BLPOP", read(), popped(prefix+"q", "a"))
		expect(t, "LLEN", dial(t, addr, 2).pipeline(words("LLEN ~q", prefix))[0], ":0\r\n")
	})
}

func TestAPopBlocksUnderAnIDAndRunsOnce(t *testing.T) {
	meshtest.OnEachRole(t, func(t *testing.T, _, addr string) {
		prefix, w, other := meshtest.Prefix(t), dial(t, addr, 2), dial(t, addr, 2)
		pop := strings.Join(underAnID([]string{"BLPOP ~q 0"}), " ")
		read := w.block(other, pop, prefix)
		other.pipeline(words("RPUSH ~q a b", prefix))
		expect(t, "the pop", read(), popped(prefix+"q", "a"))
		expect(t, "its resend", w.send(pop+"; LLEN ~q", prefix)(), popped(prefix+"q", "a")+":1\r\n")
	})
}

func TestWorkersOnEveryNodeGetEachItemOnceAndInOrder(t *testing.T) {
	m, err := meshtest.Calm()
	must(t, err)
	const items = 120
	key, got := meshtest.Prefix(t), make([][]int, 2*len(workerNodes))
	var workers sync.WaitGroup
	for i := range got {
		a := newApp(t, m.Addr(workerNodes[i/2]))
		workers.Go(func() {
			for {
				pair, err := redis.Values(a.do([]string{"BRPOP", key, "0"}), nil)
				if err != nil {
					t.Error(err)
					return
				}
				item, _ := redis.Int(pair[1], nil)
				if item >= items {
					return
				}
				got[i] = append(got[i], item)
			}
		})
	}
	producer := newApp(t, m.Addr(meshtest.Cache))
	for item := range items + len(got) {
		producer.do([]string{"LPUSH", key, fmt.Sprint(item)})
	}
	workers.Wait()
	for i := range got {
		expect(t, fmt.Sprint("the order of ", got[i]), slices.IsSorted(got[i]), true)
	}
	all := slices.Sorted(slices.Values(slices.Concat(got...)))
	expect(t, "the count of pops, and of items", [2]int{len(all), len(slices.Compact(all))}, [2]int{items, items})
}

func corked(conn net.Conn) (err error) {
	raw, err := conn.(*net.TCPConn).SyscallConn()
	if err == nil {
		_ = raw.Control(func(fd uintptr) { err = syscall.SetsockoptInt(int(fd), syscall.IPPROTO_TCP, syscall.TCP_CORK, 1) }) // it is open
	}
	return err
}
