// Package testpace keeps the packages of one "go test" from starving each other. Tests in real time take a stall of
// a few hundred milliseconds for a fault, while those in virtual time use every core that they can get.
// A package calls one of these in its TestMain.
package testpace

import (
	"errors"
	"fmt"
	"net"
	"os"
	"runtime"
	"strconv"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

const coresEach = 8 // for a package in real time

var turn net.Listener // held until the process ends

// RealTime waits until few enough other packages are running in real time.
func RealTime() {
	const inherited = "PACE_HAS_TURN" // by a fuzzer's workers, and any other copy that a test starts
	if os.Getenv(inherited) != "" {
		return
	}
	os.Setenv(inherited, "yes")
	turns := (runtime.NumCPU() + coresEach - 1) / coresEach
	for i := 0; turn == nil; i++ {
		var err error
		// The kernel frees an abstract name however its holder ends.
		if turn, err = net.Listen("unix", fmt.Sprintf("@atoll-tests-%d-%d", os.Getppid(), i%turns)); errors.Is(err, unix.EADDRINUSE) {
			time.Sleep(20 * time.Millisecond)
		} else if err != nil {
			panic(err)
		}
	}
}

// VirtualTime has the process take only the processor time that no other wants.
func VirtualTime() {
	threads, _ := os.ReadDir("/proc/self/task")
	for _, thread := range threads { // later ones inherit it
		id, _ := strconv.Atoi(thread.Name())
		_ = unix.SchedSetAttr(id, &unix.SchedAttr{Policy: unix.SCHED_IDLE}, 0) // only a help
	}
}

// Long leaves a test out of test/quick.
func Long(t *testing.T) {
	if testing.Short() {
		t.Skip("too long for -short")
	}
}
