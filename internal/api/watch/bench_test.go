package watch_test

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	redigo "github.com/gomodule/redigo/redis"

	"atoll/test/drill/meshtest"
)

const (
	benchKeys = 2_000_000
	oneSite   = "{name: one, duration: 1s, sites: [{name: base, nodes: 5, ram_gib: [64, 32, 16, 2], lan: {rtt: 1ms, mbit: 1000}}]}"
)

// keyOf has 24 bytes. Neighbouring numbers give keys that are far apart.
func keyOf(i int) string { return fmt.Sprintf("position:team:%010d", i*1_299_709%benchKeys) }

// A rig is three keepers and two caches on loopback, with 2 million keys.
type rig struct {
	*testing.B
	*meshtest.Mesh
}

func (r rig) dial(id string) redigo.Conn {
	conn, err := redigo.Dial("tcp", r.Addr(id))
	meshtest.Must(r, err)
	r.Cleanup(func() { conn.Close() })
	return conn
}

func (r rig) stream(id string, command, arg string) redigo.Conn {
	conn := r.dial(id)
	meshtest.Must(r, conn.Send(command, arg))
	meshtest.Must(r, conn.Flush())
	return conn
}

// write sets n keys through the host, from 64 connections that each send 32 at a time.
func (r rig) write(n int) (perSecond float64) {
	var (
		next    atomic.Int64
		writers sync.WaitGroup
		began   = time.Now()
	)
	for range 64 {
		conn, value := r.dial("base-0"), make([]byte, 64)
		writers.Go(func() {
			defer conn.Close()
			for end := int(next.Add(32)); end <= n; end = int(next.Add(32)) {
				for i := end - 32; i < end; i++ {
					rand.Read(value)
					conn.Send("SET", keyOf(i), value)
				}
				if _, err := redigo.Strings(conn.Do("")); err != nil {
					r.Error(err)
				}
			}
		})
	}
	writers.Wait()
	return float64(n) / time.Since(began).Seconds()
}

func (r rig) scan(conn redigo.Conn, command, pattern string, count int) (keys int) {
	for cursor := ""; cursor != "0"; {
		reply, err := redigo.Values(conn.Do(command, max(cursor, "0"), "MATCH", pattern, "COUNT", count))
		meshtest.Must(r, err)
		cursor, keys = string(reply[0].([]byte)), keys+len(reply[1].([]any))
	}
	return keys
}

func (r rig) memory(id string) string {
	info, err := redigo.String(r.dial(id).Do("INFO", "server"))
	meshtest.Must(r, err)
	status, err := os.ReadFile("/proc/" + regexp.MustCompile(`process_id:(\d+)`).FindStringSubmatch(info)[1] + "/status")
	meshtest.Must(r, err)
	found := regexp.MustCompile(`VmHWM:\s*(\d+) kB\s*VmRSS:\s*(\d+)`).FindSubmatch(status)
	peak, _ := strconv.Atoi(string(found[1]))
	now, _ := strconv.Atoi(string(found[2]))
	return fmt.Sprintf("%d MiB, peak %d", now>>10, peak>>10)
}

// timed prints the median time of n runs of do, which must each give want.
func (r rig) timed(what string, n, want int, do func() int) {
	var times []time.Duration
	for range n {
		began := time.Now()
		if got := do(); got != want {
			r.Fatalf("%s gave %d, want %d", what, got, want)
		}
		times = append(times, time.Since(began))
	}
	slices.Sort(times)
	fmt.Printf("%-50s %v\n", what, times[n/2].Round(time.Microsecond))
}

func (r rig) untilSynced(conn redigo.Conn) (values int) {
	for ; ; values++ {
		event, err := redigo.Values(conn.Receive())
		if meshtest.Must(r, err); len(event) == 1 {
			return values
		}
	}
}

func (r rig) timeReads(role, id string) {
	conn := r.dial(id)
	r.timed(role+": SCAN of a 100-key prefix", 200, 100, func() int { return r.scan(conn, "SCAN", "position:team:00012345*", 100) })
	r.timed(role+": SCAN of all keys, COUNT 1000", 1, benchKeys, func() int { return r.scan(conn, "SCAN", "*", 1000) })
	r.timed(role+": SCAN of all keys for a suffix", 1, 2, func() int { return r.scan(conn, "SCAN", "*123456", 1000) })
	r.timed(role+": ATOLL.CONFLICTED, none", 20, 0, func() int { return r.scan(conn, "ATOLL.CONFLICTED", "*", 100) })
	r.timed(role+": DBSIZE", 200, benchKeys, func() int { n, _ := redigo.Int(conn.Do("DBSIZE")); return n })
	for _, w := range []struct {
		prefix     string
		runs, keys int
	}{{"position:team:00012345", 50, 100}, {"", 1, benchKeys}} {
		r.timed(fmt.Sprintf("%s: ATOLL.WATCH of %d keys", role, w.keys), w.runs, w.keys, func() int {
			watch := r.stream(id, "ATOLL.WATCH", w.prefix)
			defer watch.Close()
			return r.untilSynced(watch)
		})
	}
	subscriber := r.stream(id, "SUBSCRIBE", "__keyspace@0__:"+keyOf(0))
	defer subscriber.Close()
	set := func() int { n, _ := redigo.Bytes(conn.Do("SET", keyOf(0), make([]byte, 64), "GET")); return len(n) }
	notice := func() int { parts, _ := redigo.Values(subscriber.Receive()); return len(parts) }
	notice()
	r.timed(role+": SET, then its notification", 300, 64+3, func() int { return set() + notice() })
	subscriber.Close()
	watch := r.stream(id, "ATOLL.WATCH", keyOf(0))
	r.untilSynced(watch)
	r.timed(role+": SET, then its value in a watch", 300, 64+4, func() int {
		old := set()
		event, _ := redigo.Values(watch.Receive())
		return old + len(event)
	})
	watch.Close()
	r.timed(role+": SET alone", 300, 64, set)
}

func fullRig(b *testing.B) rig {
	m, err := meshtest.Launch(oneSite, true)
	meshtest.Must(b, err)
	r := rig{b, m}
	r.write(benchKeys)
	return r
}

func (r rig) timeAllReads() {
	r.timed("keeper: first SCAN", 1, 1, func() int { return r.scan(r.dial("base-1"), "SCAN", keyOf(1), 10) })
	r.timed("cache: first SCAN", 1, 1, func() int { return r.scan(r.dial(meshtest.Cache), "SCAN", keyOf(1), 10) })
	r.timeReads("keeper", meshtest.Keeper)
	r.timeReads("cache", meshtest.Cache)
}

// BenchmarkReads is the part of BenchmarkFullSize that times scans and watches.
func BenchmarkReads(b *testing.B) { fullRig(b).timeAllReads() }

// BenchmarkFullSize prints its own table. Run it with -benchtime 1x.
func BenchmarkFullSize(b *testing.B) {
	r := fullRig(b)
	memory := func(when string) {
		fmt.Printf("%-50s keeper %s; cache %s\n", when, r.memory(meshtest.Keeper), r.memory(meshtest.Cache))
	}
	const rest = 16 * time.Second // until garbage is given back
	const writes = 640_000
	r.write(writes)
	memory("just written, never scanned")
	time.Sleep(rest)
	memory("at rest, never scanned")
	r.timeAllReads()
	time.Sleep(rest)
	memory("at rest, after the scans")

	for _, load := range []struct {
		what, node, pattern string
		count               int
		reading             bool
	}{
		{what: "no subscriber"},
		{"1,000 of one key each, on the host", "base-0", "", 1000, true},
		{"1 of all keys, on the host", "base-0", "*", 1, true},
		{"1 of all keys, on a cache", meshtest.Cache, "*", 1, true},
		{"100 of all keys that never read, on a cache", meshtest.Cache, "*", 100, false},
		{what: "no subscriber"},
	} {
		var (
			conns []redigo.Conn
			heard atomic.Int64
		)
		for i := range load.count {
			conn := r.stream(load.node, "PSUBSCRIBE", "__keyspace@0__:"+cmp.Or(load.pattern, keyOf(i)))
			_, err := conn.Receive()
			meshtest.Must(b, err)
			if conns = append(conns, conn); load.reading {
				go func() {
					for _, err := conn.Receive(); err == nil; _, err = conn.Receive() {
						heard.Add(1)
					}
				}()
			}
		}
		rate := r.write(writes)
		time.Sleep(3 * time.Second)
		fmt.Printf("%-50s %.0f writes/s, %d notifications\n", load.what, rate, heard.Load())
		for _, conn := range conns {
			conn.Close()
		}
	}
	memory("just written, after all that")

	watch := r.stream(meshtest.Cache, "ATOLL.WATCH", keyOf(0))
	r.untilSynced(watch)
	r.timed("cache: a change just after its keeper is killed", 1, 4, func() int {
		r.Fault(b, "{do: kill, node: "+meshtest.Keeper+"}")
		_, err := r.dial("base-0").Do("DEL", keyOf(0))
		meshtest.Must(b, err)
		event, _ := redigo.Values(watch.Receive())
		return len(event)
	})
}

// BenchmarkMerge times a merge of 200,000 keys as the watchers of the other site see it.
func BenchmarkMerge(b *testing.B) {
	const changed = 200_000
	m, err := meshtest.Launch(twoSitesWithCaches, false)
	meshtest.Must(b, err)
	r, watches := rig{b, m}, map[string]redigo.Conn{}
	m.Split(b)
	for role, id := range map[string]string{"keeper": "camp-2", "cache": "camp-3"} {
		meshtest.Await(b, id+" to serve", func() bool { _, err := r.dial(id).Do("DBSIZE"); return err == nil })
		watches[role] = r.stream(id, "ATOLL.WATCH", "")
		r.untilSynced(watches[role])
	}
	r.write(changed)
	m.Fault(b, "{do: heal}")
	var readers sync.WaitGroup
	healed := time.Now()
	for role, watch := range watches {
		readers.Go(func() {
			ends := 0
			for keys := map[string]bool{}; len(keys) < changed; {
				event, err := redigo.Strings(watch.Receive())
				if _, stale := err.(redigo.Error); stale { // it fell behind, and starts again as an app would
					ends++
					err = errors.Join(watch.Send("ATOLL.WATCH", ""), watch.Flush())
				}
				if err != nil {
					b.Errorf("%s: %v", role, err)
					return
				}
				if len(event) > 1 {
					keys[event[1]] = true
				}
			}
			b.ReportMetric(float64(ends), role+"-ends")
			b.ReportMetric(time.Since(healed).Seconds(), role+"-s")
		})
	}
	readers.Wait()
}
