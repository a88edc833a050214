package faults

import (
	"bufio"
	"context"
	"fmt"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
)

func TestANodeIsPolledWhileItRestarts(t *testing.T) {
	t.Parallel()
	for name, rank := range map[string]int{"host": 0, "keeper": 2, "cache": 3} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := startMesh(t, "auto", "auto", "auto", "cache")
			tr, polled := m.startTraffic(), m[rank]
			ctx, cancel := context.WithCancel(t.Context())
			var pollers sync.WaitGroup
			defer pollers.Wait()
			defer cancel()

			var highest, served atomic.Int64 // over all connections
			poll := func(conn *redis.Client, _ int) error {
				least := highest.Load()
				got, err := readCounter(conn, m[1].id)
				if err == nil {
					if served.Add(1); int64(got) < least {
						t.Errorf("the counter went back from %d to %d", least, got)
					}
					highest.CompareAndSwap(least, max(least, int64(got)))
				}
				return err
			}
			pollers.Go(func() { polled.repeat(ctx, poll) })
			pollers.Go(func() {
				polled.repeat(ctx, func(*redis.Client, int) error {
					conn := polled.dial()
					defer conn.Close()
					return poll(conn, 0)
				})
			})
			for _, signal := range []syscall.Signal{syscall.SIGKILL, syscall.SIGTERM, syscall.SIGKILL} {
				polled.signal(signal)
				if <-polled.exited; signal == syscall.SIGTERM && polled.status != nil {
					t.Errorf("a clean stop ended with %v", polled.status)
				}
				want := served.Load() + 20
				polled.start()
				await(t, patience, "reads after the restart", func() bool { return served.Load() >= want })
			}
			tr.verify()
		})
	}
}

func TestTheHostIsFrozen(t *testing.T) {
	t.Parallel()
	m := startMesh(t, "auto", "auto", "auto", "cache")
	tr, host := m.startTraffic(), m[0]
	ctx, oldEpoch := t.Context(), host.info("epoch")
	held, err := net.Dial("tcp", host.ip+respPort)
	must(t, err)
	defer held.Close()
	other := m[2].dial()
	defer other.Close()
	must(t, other.Set(ctx, "beds", 1, 0).Err())

	host.signal(syscall.SIGSTOP)
	tr.awaitWrites(outage, m[1:]...)
	must(t, other.Set(ctx, "beds", 100, 0).Err())
	time.Sleep(staleAfter)
	fmt.Fprint(held, "MGET beds\r\nINCR beds\r\nATOLL.RECEIPT\r\nQUIT\r\n") // waits for it to wake
	host.signal(syscall.SIGCONT)

	must(t, held.SetReadDeadline(time.Now().Add(patience)))
	var replies string
	for lines := bufio.NewScanner(held); lines.Scan(); {
		replies += lines.Text() + " "
	}
	fresh := strings.HasPrefix(replies, "*1 $3 100 ") || strings.HasPrefix(replies, "-STALE ")
	ordered := strings.Contains(replies, " :101 ") || strings.Contains(replies, " -TRYAGAIN ") || strings.Contains(replies, " -UNCERTAIN ")
	if !fresh || !ordered || strings.Contains(replies, " "+oldEpoch+" ") {
		t.Errorf("the woken host of epoch %s answered %q", oldEpoch, replies)
	}
	tr.verify()
}

func TestTheBestNodeRebootsEveryFewSeconds(t *testing.T) {
	t.Parallel()
	m := startKeepers(t, 3)
	tr, best := m.startTraffic(), m[0]
	for reboot := range 6 {
		best.kill()
		tr.awaitWrites(outage, m[1:]...)
		best.start()
		for end := time.Now().Add(2 * time.Second); time.Now().Before(end); time.Sleep(20 * time.Millisecond) {
			if reboot > 2 && m[2].info("host") == best.id {
				t.Fatalf("it still takes over at reboot %d", reboot+1)
			}
		}
	}
	tr.verify()
}

func TestCachesOutliveTheirKeepers(t *testing.T) {
	t.Parallel()
	m := startMesh(t, "keeper", "keeper", "keeper", "cache", "cache")
	tr, ctx := m.startTraffic(), t.Context()
	if role, print := m[4].info("role"), m[4].info("fingerprint"); role != "cache" || print != "" {
		t.Errorf("a cache has role %q and fingerprint %q", role, print)
	}
	m[2].kill()
	tr.awaitWrites(outage, m[3:]...)
	m[0].kill()
	m[1].kill()
	tr.awaitWrites(outage, m[3:]...)

	conn := m[4].dial()
	defer conn.Close()
	pipe := conn.Pipeline()
	set, lostAdd, add := pipe.Set(ctx, "beds", 1, 0), pipe.Incr(ctx, "old"), pipe.Incr(ctx, "beds")
	lostGet, get := pipe.Get(ctx, "old"), pipe.Get(ctx, "beds")
	pipe.Exec(ctx)
	if set.Err() != nil || add.Val() != 2 || get.Val() != "2" || !hasCode(lostAdd.Err(), "TRYAGAIN no") || !hasCode(lostGet.Err(), "STALE no") {
		t.Errorf("with no keeper: %v; %v; %v; %v; %v", set, lostAdd, add, lostGet, get)
	}
	for _, n := range m[:3] {
		n.start()
	}
	tr.verify()
}
