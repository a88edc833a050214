package node

import (
	"fmt"
	"os"
	"reflect"
	"runtime/debug"
	"slices"
	"strings"
	"testing"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

func needHugePages(t *testing.T) {
	_, _, errno := unix.Syscall(unix.SYS_MADVISE, 0, 0, unix.MADV_POPULATE_WRITE)
	if hugePageSetting("hpage_pmd_size") != fmt.Sprint(hugePage) || errno != 0 {
		t.Skip("this kernel has no such pages, or cannot fill them")
	}
}

// unusedPages is as nextHeapPages, but nothing else can touch them.
func unusedPages(t *testing.T) uintptr {
	needHugePages(t)
	memory, err := unix.Mmap(-1, 0, (hugePages+1)*hugePage, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { unix.Munmap(memory) })
	return (reflect.ValueOf(memory).Pointer() + hugePage - 1) &^ (hugePage - 1)
}

// filled counts those that begin in memory. Whether they are huge is up to the machine.
func filled(t *testing.T, first uintptr) (n int) {
	for i := range uintptr(hugePages) {
		var resident byte
		if _, _, errno := unix.Syscall(unix.SYS_MINCORE, first+i*hugePage, 1, uintptr(unsafe.Pointer(&resident))); errno != 0 {
			t.Fatal(errno)
		}
		n += int(resident & 1)
	}
	return n
}

// advised reports whether a page fault at an address would wait for a huge page.
func advised(t *testing.T, at uintptr) bool {
	maps, err := os.ReadFile("/proc/self/smaps")
	if err != nil {
		t.Fatal(err)
	}
	var start, end uintptr
	for line := range strings.Lines(string(maps)) {
		if words := strings.Fields(line); strings.Contains(words[0], "-") {
			fmt.Sscanf(words[0], "%x-%x", &start, &end)
		} else if words[0] == "VmFlags:" && start <= at && at < end {
			return slices.Contains(words, "hg")
		}
	}
	t.Fatalf("%x is not mapped", at)
	return false
}

func TestNoPageFaultWaitsForAHugePageAfterTheStart(t *testing.T) {
	first, asked := unusedPages(t), false
	fillWithHugePages(first, func() time.Duration { asked = advised(t, first); return 0 })
	if n := filled(t, first); !asked || n != hugePages {
		t.Errorf("asked for huge pages: %v; filled %d", asked, n)
	}
	for i := range uintptr(hugePages) {
		if advised(t, first+i*hugePage) {
			t.Errorf("the advice still stands for page %d", i)
		}
	}
}

func TestASlowHugePageIsTheLast(t *testing.T) {
	first := unusedPages(t)
	fillWithHugePages(first, func() time.Duration { return time.Duration(filled(t, first)) * hugePagesWait })
	if n := filled(t, first); n != 1 || advised(t, first) {
		t.Errorf("filled %d; the advice still stands: %v", n, advised(t, first))
	}
}

// This rests on how Go uses its heap, so a new version of Go may end the gain.
func TestGoKeepsTheHugePagesAndUsesThem(t *testing.T) {
	needHugePages(t)
	first := nextHeapPages()
	fillWithHugePages(first, func() time.Duration { return 0 })
	if debug.FreeOSMemory(); filled(t, first) < hugePages/2 {
		t.Errorf("Go has kept only %d", filled(t, first))
	}
	var blocks [][]byte
	for at := uintptr(0); at < first; {
		blocks = append(blocks, make([]byte, hugePage/2))
		if at = reflect.ValueOf(blocks[len(blocks)-1]).Pointer(); at >= first+hugePages*hugePage {
			t.Fatalf("the heap grows at %x, past the pages at %x", at, first)
		}
	}
}
