package mesh

import (
	"os"

	"golang.org/x/sys/unix"

	"atoll/test/drill/cores"
)

// shareHugePages has the kernel cache the nodes' program in huge pages, which each node then maps as such.
//
// A real node keeps its processor's table of pages. One in a crowd loses that at every turn, and spends 7% of its time
// filling it again. A node must not ask for this itself, since the call can stop a running process for seconds.
// See journal/decisions/processors-back.md.
func (m *Mesh) shareHugePages() error {
	if len(m.nodes) > cores.Crowd {
		cacheInHugePages(m.opts.Binary)
	}
	return nil
}

// cacheInHugePages is only a help, and many kernels and file systems refuse it.
func cacheInHugePages(path string) {
	file, err := os.Open(path)
	if err != nil {
		return
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return
	}
	_ = file.Sync() // pages that a build has just written would be refused
	if program, err := unix.Mmap(int(file.Fd()), 0, int(info.Size()), unix.PROT_READ|unix.PROT_EXEC, unix.MAP_PRIVATE); err == nil {
		_ = unix.Madvise(program, unix.MADV_COLLAPSE)
		_ = unix.Munmap(program)
	}
}
