package node

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	hugePage = 2 << 20
	// A smaller heap gains little, and a cache's never gets this large.
	leastHugeHeap = 64 << 20
	// Giving memory back splits huge pages, so they are made again now and then.
	gatherPeriod = 30 * time.Second
)

// A gatherer puts a busy keeper's heap in huge pages. With small ones, much of
// a key's lookup in a large store is the processor's walk through page tables.
type gatherer struct {
	due, lookAt time.Duration
	live        uint64 // at the last pass
	running     atomic.Bool
}

func (g *gatherer) step(now time.Duration) {
	if now < g.lookAt {
		return
	}
	g.lookAt = now + calmPeriod
	live := readHeapUse().live
	if live >= leastHugeHeap && (now >= g.due || live > g.live+g.live/8) && g.running.CompareAndSwap(false, true) {
		g.due, g.live = now+gatherPeriod, live
		go func() {
			gatherPages()
			g.running.Store(false)
		}()
	}
}

// gatherPages makes a huge page of each stretch that is resident throughout, so
// it costs no memory. It does nothing before Linux 6.1.
func gatherPages() {
	maps, _ := os.ReadFile("/proc/self/maps")
	resident := make([]byte, hugePage/os.Getpagesize())
	for line := range strings.Lines(string(maps)) {
		var at, end uintptr
		if _, err := fmt.Sscanf(line, "%x-%x rw-p 00000000 00:00 0", &at, &end); err != nil {
			continue
		}
		for at = (at + hugePage - 1) &^ (hugePage - 1); at+hugePage <= end; at += hugePage {
			_, _, errno := unix.Syscall(unix.SYS_MINCORE, at, hugePage, uintptr(unsafe.Pointer(&resident[0])))
			if errno == 0 && !slices.Contains(resident, 0) {
				_, _, _ = unix.Syscall(unix.SYS_MADVISE, at, hugePage, unix.MADV_COLLAPSE) // small pages work too
			}
		}
	}
}
