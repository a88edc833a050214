package node

import (
	"bytes"
	"math/rand/v2"
	"os"
	"reflect"
	"sync/atomic"
	"time"
	"unsafe"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

const (
	hugePage = 2 << 20
	// smallHeap is the largest that is enlarged. A larger one is a keeper's, or is left from a burst.
	smallHeap = 32 << 20
	// Go breaks up a huge page to give back a part of it, so there are more rounds, further and further apart.
	firstRoundGap, longestRoundGap = 8 * time.Second, 2 * time.Minute
	// longestPageGap spreads the copying, which all the nodes of a machine may begin at once.
	longestPageGap = 4 * time.Second
)

// An enlarger has the kernel put the program, and a small heap, in huge pages. On a crowded machine each pass
// of the loop must look up all its pages again. Elsewhere that costs little, so the memory is not spent.
// journal/decisions/cold-passes.md has the figures.
type enlarger struct {
	due, gap time.Duration
	busy     atomic.Bool
}

func (e *enlarger) step(now time.Duration, crowded bool) {
	if !crowded || now < e.due || e.busy.Swap(true) {
		return
	}
	e.gap = min(max(2*e.gap, firstRoundGap), longestRoundGap)
	e.due = now + e.gap
	go func() {
		enlargePages()
		e.busy.Store(false)
	}()
}

// enlargePages is only a help, so it gives up at any error. Kernels before 6.1 refuse.
func enlargePages() {
	setting, err := os.ReadFile("/sys/kernel/mm/transparent_hugepage/enabled")
	if err != nil || bytes.Contains(setting, []byte("[never]")) {
		return
	}
	program, heap := ownMappings()
	for _, m := range program {
		m.collapse()
	}
	for _, page := range heap.worthEnlarging() {
		page.collapse()
		time.Sleep(rand.N(longestPageGap))
	}
}

// A stretch is a range of this process's addresses.
type stretch struct{ start, end uintptr }

// ownMappings finds the program's code and constants, which all its processes share, and the heap.
func ownMappings() (program []stretch, heap stretch) {
	self, err := procfs.Self()
	if err != nil {
		return nil, heap
	}
	maps, _ := self.ProcMaps()
	path, _ := self.Executable()
	for _, m := range maps {
		if m.Pathname == path && m.Inode != 0 && !m.Perms.Write {
			program = append(program, stretch{m.StartAddr, m.EndAddr})
		} else if onHeap := reflect.ValueOf(maps[0]).Pointer(); m.StartAddr <= onHeap && onHeap < m.EndAddr {
			heap = stretch{m.StartAddr, m.EndAddr}
		}
	}
	return program, heap
}

// worthEnlarging lists the huge pages of a small heap that are at least half in use. The rest of each is the price.
func (s stretch) worthEnlarging() (pages []stretch) {
	if s.end-s.start > smallHeap {
		return nil
	}
	resident := make([]byte, hugePage/os.Getpagesize())
	for at := (s.start + hugePage - 1) &^ (hugePage - 1); at+hugePage <= s.end; at += hugePage {
		_, _, errno := unix.Syscall(unix.SYS_MINCORE, at, hugePage, uintptr(unsafe.Pointer(&resident[0])))
		if errno == 0 && 2*bytes.Count(resident, []byte{1}) >= len(resident) {
			pages = append(pages, stretch{at, at + hugePage})
		}
	}
	return pages
}

func (s stretch) collapse() {
	_, _, _ = unix.Syscall(unix.SYS_MADVISE, s.start, s.end-s.start, unix.MADV_COLLAPSE)
}
