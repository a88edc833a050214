package node

import (
	"context"
	"fmt"
	"math"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"slices"
	"sync"
	"time"

	"github.com/KimMachineGun/automemlimit/memlimit"
	"golang.org/x/sys/unix"

	"atoll/internal/island/room"
	"atoll/internal/storage/disk"
)

const (
	measureEvery = time.Second
	// A cgroup's limit seldom changes, and takes many system calls to find.
	measureMachineEvery = 10 * time.Second
)

// watchRoom tells the core how much memory and disk there is. Both can change while a node runs.
func (l *loop) watchRoom(ctx context.Context, cfg Config) {
	machine := machineMemory()
	for tick, slowTick := time.Tick(measureEvery), time.Tick(measureMachineEvery); ; {
		select {
		case <-ctx.Done():
			return
		case <-slowTick:
			machine = machineMemory()
		case <-tick:
		}
		if m, err := measure(cfg, machine); err == nil { // or else the last figures stand
			l.post(func(time.Duration) { l.node.Measured(m) })
		}
	}
}

// measure gives the memory even with an error, which is the disk's.
func measure(cfg Config, machine uint64) (room.Machine, error) {
	m := room.Machine{Store: cfg.MaxStore}
	m.Memory, m.Stacks = usableMemory(machine)
	if cfg.Dir == "" {
		return m, nil
	}
	space, err := disk.SpaceOf(cfg.Dir)
	if err == nil {
		m.Disk = space
	}
	return m, err
}

// machineMemory is the least of the machine's RAM and the cgroup's limits.
func machineMemory() uint64 {
	least := min(1<<60, memoryHigh(os.DirFS("/")))
	for _, provider := range []memlimit.Provider{memlimit.FromSystem, memlimit.FromCgroup} {
		if bytes, err := provider(); err == nil && bytes > 0 {
			least = min(least, bytes)
		}
	}
	return least
}

// usableMemory is as much of the machine's as the process's own limits leave to Go.
// stacks is the part of that which more threads may take.
func usableMemory(machine uint64) (usable, stacks int64) {
	least := uint64(math.MaxInt64)
	for _, resource := range []int{unix.RLIMIT_AS, unix.RLIMIT_DATA} {
		var limit unix.Rlimit
		_ = unix.Getrlimit(resource, &limit) // it fails only for an unknown resource
		if limit.Cur != unix.RLIM_INFINITY {
			least = min(least, limit.Cur-min(takenBesideGo(resource), limit.Cur))
		}
	}
	usable = int64(max(min(least, machine), 1<<20))
	return usable, max(usable-(int64(least)-comingStacks()), 0)
}

// takenBesideGo is how much of a limit is gone. These limits count mappings that hold nothing, such as most of a thread's stack.
func takenBesideGo(resource int) uint64 {
	var pages, data, other uint64
	statm, _ := os.ReadFile("/proc/self/statm") // without it they are taken whole
	if _, _ = fmt.Sscan(string(statm), &pages, &other, &other, &other, &other, &data); resource == unix.RLIMIT_DATA {
		pages = data
	}
	mapped := []metrics.Sample{{Name: "/memory/classes/total:bytes"}}
	metrics.Read(mapped)
	taken := pages * uint64(os.Getpagesize())
	return taken - min(taken, mapped[0].Value.Uint64())
}

// comingStacks is what the threads that a merge starts will map. In a build with cgo, each has a whole stack of the C library's.
func comingStacks() int64 {
	const busyThreads, largest = 16, 8 << 20
	var stack unix.Rlimit
	if !usesCgo() || unix.Getrlimit(unix.RLIMIT_STACK, &stack) != nil {
		return 0
	}
	threads, _ := runtime.ThreadCreateProfile(nil)
	return int64(max(busyThreads-threads, 0)) * int64(min(stack.Cur, largest))
}

var usesCgo = sync.OnceValue(func() bool {
	info, ok := debug.ReadBuildInfo()
	return ok && slices.Contains(info.Settings, debug.BuildSetting{Key: "CGO_ENABLED", Value: "1"})
})
