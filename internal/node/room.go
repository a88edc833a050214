package node

import (
	"context"
	"fmt"
	"os"
	"runtime/metrics"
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
	m := room.Machine{Memory: usableMemory(machine), Store: cfg.MaxStore}
	if cfg.Dir == "" {
		return m, nil
	}
	space, err := disk.SpaceOf(cfg.Dir)
	if err == nil {
		m.Disk = space
	}
	return m, err
}

// machineMemory is the lesser of the machine's RAM and the cgroup's limit.
func machineMemory() uint64 {
	least := uint64(1 << 60)
	for _, provider := range []memlimit.Provider{memlimit.FromSystem, memlimit.FromCgroup} {
		if bytes, err := provider(); err == nil && bytes > 0 {
			least = min(least, bytes)
		}
	}
	return least
}

// usableMemory is as much of the machine's as the process's own limits leave to Go.
func usableMemory(machine uint64) int64 {
	least := machine
	// These limits count mappings that hold nothing, such as most of a thread's stack.
	var all, data, other uint64
	statm, _ := os.ReadFile("/proc/self/statm") // without it they are taken whole
	_, _ = fmt.Sscan(string(statm), &all, &other, &other, &other, &other, &data)
	mapped := []metrics.Sample{{Name: "/memory/classes/total:bytes"}}
	metrics.Read(mapped)
	for resource, pages := range map[int]uint64{unix.RLIMIT_AS: all, unix.RLIMIT_DATA: data} {
		var limit unix.Rlimit
		_ = unix.Getrlimit(resource, &limit) // it fails only for an unknown resource
		taken := pages * uint64(os.Getpagesize())
		taken -= min(taken, mapped[0].Value.Uint64())
		least = min(least, limit.Cur-min(taken, limit.Cur))
	}
	return int64(max(least, 1<<20))
}
