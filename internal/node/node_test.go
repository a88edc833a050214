package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"atoll/internal/storage/disk"
	"atoll/internal/storage/replica"
)

func testLoop(t *testing.T, listen string) *loop {
	l, err := newLoop(listen, slog.New(slog.DiscardHandler))
	if err != nil {
		t.Skipf("cannot listen on %s: %v", listen, err)
	}
	t.Cleanup(l.close)
	return l
}

// untilDone calls look at once and after each wake-up of the loop, until it reports true.
func untilDone(t *testing.T, l *loop, look func() bool) {
	t.Helper()
	late := time.AfterFunc(5*time.Second, l.waits.Close)
	if l.waits.Run(func() bool { return !look() }); !late.Stop() {
		t.Fatal("the loop was not woken")
	}
}

func TestPacketsCrossInBatches(t *testing.T) {
	for _, listen := range []string{"127.0.0.1:0", "[::1]:0"} {
		t.Run(listen, func(t *testing.T) {
			a, b := testLoop(t, listen), testLoop(t, listen)
			const count = 2*batchPackets + 5
			for i := range count {
				a.udp.send(netip.AddrPortFrom(b.udp.local.Addr(), 0), []byte("refused by the kernel"))
				a.udp.send(b.udp.local, fmt.Append(nil, i))
			}
			a.udp.flush()
			got := 0
			untilDone(t, b, func() bool {
				for full := true; full; {
					packets := b.udp.receive()
					for _, p := range packets {
						if p.addr != a.udp.local || string(p.data) != fmt.Sprint(got) {
							t.Fatalf("packet %d is %q from %v", got, p.data, p.addr)
						}
						got++
					}
					full = len(packets) >= batchPackets
				}
				return got == count
			})
		})
	}
}

func TestAlarmRingsEachTimeAndIsPrecise(t *testing.T) {
	l := testLoop(t, "127.0.0.1:0")
	var late []time.Duration
	for range 200 {
		due := bootTime() + 200*time.Microsecond
		untilDone(t, l, func() bool {
			now := bootTime()
			if err := errors.Join(l.alarm.set(now, now+time.Minute), l.alarm.set(now, due)); err != nil {
				t.Fatal(err)
			}
			return now >= due
		})
		late = append(late, bootTime()-due)
	}
	slices.Sort(late)
	t.Logf("late by %v at the median", late[len(late)/2])
	// A busy machine delays most rings, but a millisecond timer delays them all.
	if tenth := late[len(late)/10]; tenth > 600*time.Microsecond {
		t.Fatalf("nine rings in ten were over %v late", tenth)
	}
}

func TestLanesKeepOrderAndRunApart(t *testing.T) {
	l := testLoop(t, "127.0.0.1:0")
	hung := make(chan struct{})
	defer close(hung)
	l.Run(replica.BulkLane, func() { <-hung }, nil)
	var ran, done []int
	for i := range 100 {
		l.Run(replica.LogLane, func() { ran = append(ran, i) }, func(time.Duration) { done = append(done, i) })
	}
	untilDone(t, l, func() bool {
		for _, event := range l.inbox.take() {
			event.do(0)
		}
		return len(done) == 100
	})
	if !slices.IsSorted(ran) || !slices.Equal(ran, done) {
		t.Fatal(ran, done)
	}
}

func TestEqualMachinesTie(t *testing.T) {
	for usableMiB, wantMiB := range map[uint64]uint64{430: 512, 3790: 4096, 5800: 6144, 15_310: 16384, 15_930: 16384, 16384: 16384, 64_200: 65536} {
		if got := installedRAM(usableMiB<<20) >> 20; got != wantMiB {
			t.Errorf("%d MiB usable counts as %d, want %d", usableMiB, got, wantMiB)
		}
	}
}

func TestResolve(t *testing.T) {
	got, err := resolve(t.Context(), []string{"127.0.0.2", "::1", "127.0.0.1:x", "[::1]:9", "localhost:8"})
	for _, want := range []string{"127.0.0.2:7379", "[::1]:7379", "[::1]:9", "127.0.0.1:8"} {
		if !slices.Contains(got, netip.MustParseAddrPort(want)) {
			t.Errorf("%v lacks %s", got, want)
		}
	}
	if err == nil {
		t.Error("a bad port passed")
	}
}

func TestNamesThatDoNotResolveDoNotStopTheNode(t *testing.T) {
	usual := lookUp
	defer func() { lookUp = usual }()
	lookUp = func(context.Context, string, string) ([]netip.Addr, error) { return nil, errors.New("no name server") }
	folder, err := disk.OS(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	defer folder.Close()
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	err = Run(ctx, Config{FS: folder, ID: "a", Site: "main", Secret: []byte("0123456789abcdef"), Listen: "127.0.0.1:0", RESP: "127.0.0.1:0",
		Seeds: []string{"seed.invalid"}, Advertise: []string{"self.invalid"}, Log: slog.New(slog.DiscardHandler)}, stop)
	if err != nil {
		t.Fatal(err)
	}
}

func TestAppPortsNeedAPasswordOffLoopback(t *testing.T) {
	for _, tc := range []struct {
		cfg Config
		ok  bool
	}{
		{Config{RESP: "127.0.0.1:1", HTTP: "[::1]:2", Pprof: true}, true},
		{Config{RESP: ":1"}, false},
		{Config{RESP: "0.0.0.0:1"}, false},
		{Config{RESP: "127.0.0.1:1", HTTP: ":2"}, false},
		{Config{RESP: ":1", HTTP: ":2", Password: "x"}, true},
		{Config{RESP: ":1", HTTP: ":2", Password: "x", Pprof: true}, false},
	} {
		if _, _, err := appAddresses(tc.cfg); (err == nil) != tc.ok {
			t.Errorf("%+v: %v", tc.cfg, err)
		}
	}
}

func TestWallClockFollowsItsFile(t *testing.T) {
	file := filepath.Join(t.TempDir(), "offset")
	wall := wallClock(file)
	for _, offset := range []time.Duration{-time.Hour, 3 * time.Hour} {
		if err := os.WriteFile(file, []byte(offset.String()+"\n"), 0o600); err != nil {
			t.Fatal(err)
		}
		if got := time.Until(wall()).Round(time.Minute); got != offset {
			t.Errorf("offset %v, want %v", got, offset)
		}
	}
}

func TestAStartThatFailsRemembersNothing(t *testing.T) {
	taken, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer taken.Close()
	for _, cfg := range []Config{{RESP: taken.Addr().String()}, {RESP: "127.0.0.1:0", HTTP: taken.Addr().String()}} {
		folder, err := disk.OS(t.TempDir())
		if err != nil {
			t.Fatal(err)
		}
		defer folder.Close()
		cfg.FS, cfg.ID, cfg.Site, cfg.Secret, cfg.Listen, cfg.Log = folder, "a", "main", []byte("0123456789abcdef"), "127.0.0.1:0", slog.New(slog.DiscardHandler)
		remembered := false
		cfg.BeforeServing = func() error { remembered = true; return nil }
		ctx, stop := context.WithCancel(t.Context())
		if err := Run(ctx, cfg, stop); err == nil || remembered {
			t.Errorf("the start ended with %v; remembered: %v", err, remembered)
		}
	}
}
