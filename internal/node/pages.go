package node

import (
	"os"
	"reflect"
	"runtime/debug"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// On a crowded machine each pass of the loop must look up all its pages again, which is cheaper if they are huge.
// But the kernel may stop a process while it makes one. So a node asks only as it starts, before anybody can wait for it.
// journal/decisions/huge-pages-at-the-start.md has the figures.

const (
	hugePage = 2 << 20
	// hugePages hold most of a cache's heap.
	hugePages = 6
	// A machine that takes longer is short of them, and the start goes on.
	hugePagesWait = 250 * time.Millisecond
)

// enlargeHeap must come before the process opens a port. A kernel that is set to "always" needs no asking.
var enlargeHeap = sync.OnceFunc(func() {
	if strings.Contains(hugePageSetting("enabled"), "[madvise]") && hugePageSetting("hpage_pmd_size") == strconv.Itoa(hugePage) {
		fillWithHugePages(nextHeapPages(), bootTime)
	}
})

func hugePageSetting(name string) string {
	text, _ := os.ReadFile("/sys/kernel/mm/transparent_hugepage/" + name) // a kernel without them has none
	return strings.TrimSpace(string(text))
}

// nextHeapPages finds the addresses that Go will use as its heap grows. It takes them for given
// back, so it will not break them up to give them back before it has used them.
func nextHeapPages() (first uintptr) {
	block := reflect.ValueOf(make([]byte, (hugePages+1)*hugePage)).Pointer()
	debug.FreeOSMemory()
	return (block + hugePage - 1) &^ (hugePage - 1)
}

// fillWithHugePages changes no byte. It is only a help, so it gives up at any error. Kernels before 5.14 refuse.
func fillWithHugePages(first uintptr, now func() time.Duration) {
	advise := func(at, size, advice uintptr) bool {
		_, _, errno := unix.Syscall(unix.SYS_MADVISE, at, size, advice)
		return errno == 0
	}
	const size = hugePages * hugePage
	// While the advice stands, any page fault there may wait for the kernel to compact its memory.
	defer advise(first, size, unix.MADV_NOHUGEPAGE)
	ok, deadline := advise(first, size, unix.MADV_HUGEPAGE), now()+hugePagesWait
	for at := first; ok && at < first+size && now() < deadline; at += hugePage {
		ok = advise(at, 1, unix.MADV_POPULATE_WRITE)
	}
}
