package node

import (
	cryptorand "crypto/rand"
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"

	"golang.org/x/sys/unix"
)

// reseed comes with each turn of the loop. A machine that is resumed twice from one snapshot
// would otherwise draw the same salts, keys and origins twice. Not every hypervisor tells the kernel's
// source of that, but the two hardly run in step to the nanosecond.
func reseed(r *rand.ChaCha8) {
	var seed [32]byte
	cryptorand.Read(seed[:])
	binary.LittleEndian.PutUint64(seed[:], uint64(bootTime()))
	r.Seed(seed)
}

func machineRAM() (uint64, error) {
	var info unix.Sysinfo_t
	if err := unix.Sysinfo(&info); err != nil {
		return 0, fmt.Errorf("read the machine's RAM: %w", err)
	}
	return installedRAM(uint64(info.Totalram) * uint64(info.Unit)), nil
}

// installedRAM rounds up to 2, 3, 4, 6, 8, 12, 16 ... times a power of two.
// Kernels and firmware each keep a different share, and equal machines should tie.
func installedRAM(usable uint64) uint64 {
	for size := uint64(64 << 20); size < math.MaxUint64/4; size *= 2 {
		if usable <= size {
			return size
		}
		if usable <= size+size/2 {
			return size + size/2
		}
	}
	return usable
}
