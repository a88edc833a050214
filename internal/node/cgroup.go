package node

import (
	"io/fs"
	"math"
	"path"
	"strconv"
	"strings"
)

// memoryHigh is the least memory.high of this process's cgroup and its parents, as systemd's MemoryHigh sets it.
// Past that the kernel slows a process until it looks dead, so it is as much a limit as memory.max.
func memoryHigh(root fs.FS) uint64 {
	least := uint64(math.MaxUint64)
	groups, _ := fs.ReadFile(root, "proc/self/cgroup") // a file that is missing sets no limit
	for line := range strings.Lines(string(groups)) {
		group, unified := strings.CutPrefix(strings.TrimSpace(line), "0::")
		if !unified {
			continue
		}
		const top = "sys/fs/cgroup"
		for dir := path.Join(top, group); strings.HasPrefix(dir, top); dir = path.Dir(dir) {
			text, _ := fs.ReadFile(root, dir+"/memory.high")
			if bytes, err := strconv.ParseUint(strings.TrimSpace(string(text)), 10, 64); err == nil {
				least = min(least, bytes)
			}
		}
	}
	return least
}
