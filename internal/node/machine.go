package node

import (
	cryptorand "crypto/rand"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"runtime"
	"runtime/debug"

	"golang.org/x/sys/unix"
)

func newRand() *rand.ChaCha8 {
	var seed [32]byte
	cryptorand.Read(seed[:])
	return rand.NewChaCha8(seed)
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

// ballast is never touched, so it takes no real memory. It only keeps a small
// heap from being collected all the time.
var ballast []byte

// TuneRuntime suits the process to a large store without pointers, where a
// collection costs little and spare heap costs much. GOGC and GOMAXPROCS win.
func TuneRuntime() {
	if os.Getenv("GOGC") == "" {
		ballast = make([]byte, 64<<20)
		runtime.KeepAlive(ballast)
		debug.SetGCPercent(25)
	}
	if os.Getenv("GOMAXPROCS") == "" {
		// With one, a checkpoint would hold up the loop. Past eight, idle threads only spin.
		runtime.GOMAXPROCS(min(max(runtime.GOMAXPROCS(0), 2), 8))
	}
}
