// Package netns gives a test a network of its own, from which no packet can leave.
package netns

import (
	"os/exec"
	"runtime"
	"strings"
	"testing"

	"golang.org/x/sys/unix"
)

// Enter moves the test's thread, which ends with it, to a new network. Only the sockets and processes that the calling goroutine
// then makes are in it. Its interface "modem" has 192.0.2.1/24, and packets for the rest of that range wait for neighbours that never answer.
func Enter(t *testing.T) {
	runtime.LockOSThread()
	if err := unix.Unshare(unix.CLONE_NEWNET); err != nil {
		t.Skip("needs a network namespace: ", err)
	}
	IP(t, "link set lo up", "link add modem type veth peer name wire", "address add 192.0.2.1/24 dev modem", "link set modem up", "link set wire up")
}

// IP runs commands of ip(8), after Enter. The test is skipped if the machine cannot.
func IP(t *testing.T, commands ...string) {
	ip := exec.Command("ip", "-batch", "-")
	ip.Stdin = strings.NewReader(strings.Join(commands, "\n") + "\n")
	if out, err := ip.CombinedOutput(); err != nil {
		t.Skipf("needs a virtual interface: %v: %s", err, out)
	}
}
