package node

import (
	"log/slog"
	"math"
	"strings"
	"testing"
	"testing/fstest"

	"golang.org/x/sys/unix"
)

func TestTheLeastMemoryHighAboveAProcessCounts(t *testing.T) {
	for groups, want := range map[string]uint64{
		"0::/small/open\n":          1000,
		"0::/small/larger\n":        1000,
		"1:cpu:/\n0::/small/tiny\n": 10,
		"0::/\n":                    math.MaxUint64,
		"4:memory:/small\n":         math.MaxUint64,
	} {
		got := memoryHigh(fstest.MapFS{
			"proc/self/cgroup":                       {Data: []byte(groups)},
			"sys/fs/cgroup/small/memory.high":        {Data: []byte("1000\n")},
			"sys/fs/cgroup/small/open/memory.high":   {Data: []byte("max\n")},
			"sys/fs/cgroup/small/larger/memory.high": {Data: []byte("2000\n")},
			"sys/fs/cgroup/small/tiny/memory.high":   {Data: []byte("10\n")},
		})
		if got != want {
			t.Errorf("%q gives %d, want %d", groups, got, want)
		}
	}
}

func TestEitherSmallBufferIsNamed(t *testing.T) {
	for option, setting := range map[int]string{unix.SO_RCVBUF: "rmem_max", unix.SO_SNDBUF: "wmem_max"} {
		s, err := listenUDP("127.0.0.1:0", slog.New(slog.DiscardHandler))
		if err != nil {
			t.Fatal(err)
		}
		defer s.close()
		if err := unix.SetsockoptInt(int(s.fd), unix.SOL_SOCKET, option, 4096); err != nil {
			t.Fatal(err)
		}
		var said strings.Builder
		if s.warnOfSmallBuffers(slog.New(slog.NewTextHandler(&said, nil))); !strings.Contains(said.String(), setting) {
			t.Errorf("no word of %s in %q", setting, said.String())
		}
	}
}
