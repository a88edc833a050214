package node

import (
	"reflect"
	"slices"
	"testing"

	"golang.org/x/sys/unix"
)

func TestOnlyHalfUsedPagesOfASmallHeapAreEnlarged(t *testing.T) {
	memory, err := unix.Mmap(-1, 0, smallHeap+2*hugePage, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	if err != nil {
		t.Fatal(err)
	}
	defer unix.Munmap(memory)
	_ = unix.Madvise(memory, unix.MADV_NOHUGEPAGE) // a kernel that refuses has none
	base := reflect.ValueOf(memory).Pointer()
	start := (base + hugePage - 1) &^ (hugePage - 1)
	page := func(n uintptr) stretch { return stretch{start + n*hugePage, start + (n+1)*hugePage} }
	for n, used := range []int{hugePage, hugePage / 4, hugePage / 2, 0, hugePage, hugePage} {
		clear(memory[page(uintptr(n)).start-base:][:used])
	}
	// The heap has only a part of the first page, and of the last.
	heap := stretch{start + hugePage/2, page(5).end - hugePage/2}
	if got, want := heap.worthEnlarging(), []stretch{page(2), page(4)}; !slices.Equal(got, want) {
		t.Errorf("got %x, want %x", got, want)
	}
	if got := (stretch{start, start + smallHeap + hugePage}).worthEnlarging(); got != nil {
		t.Errorf("a large heap gives %x", got)
	}
}

func TestANodeFindsItsCodeAndItsHeap(t *testing.T) {
	program, heap := ownMappings()
	code := reflect.ValueOf(ownMappings).Pointer()
	if !slices.ContainsFunc(program, func(s stretch) bool { return s.start <= code && code < s.end }) || heap.start >= heap.end {
		t.Errorf("the code at %x is not in %x, or the heap %x is empty", code, program, heap)
	}
}
