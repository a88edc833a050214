package node

import (
	"fmt"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// bootTime reads CLOCK_BOOTTIME. Go's own monotonic clock stops while the
// machine sleeps, which would let a proof of freshness outlive a closed lid.
//
// Only Go's clocks can be read without a system call. A sleep moves its wall clock
// away from its monotonic one, so the kernel is asked after any such move, and once a second.
func bootTime() time.Duration {
	now := time.Now()
	return boot.at(now.Sub(processStart), time.Duration(now.UnixNano()))
}

var (
	processStart = time.Now()
	boot         = bootClock{measure: func() time.Duration { return readClock(unix.CLOCK_BOOTTIME) - time.Since(processStart) }}
)

// A bootClock gives the boot clock from the monotonic one.
type bootClock struct {
	measure func() time.Duration // how far the boot clock is ahead, or less if the thread is held up
	mu      sync.Mutex           // for measuring

	ahead, wallAhead, until atomic.Int64
}

func (c *bootClock) at(monotonic, wall time.Duration) time.Duration {
	wallAhead := wall - monotonic
	if (wallAhead-time.Duration(c.wallAhead.Load())).Abs() > time.Millisecond || int64(monotonic) >= c.until.Load() {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.ahead.Store(max(c.ahead.Load(), int64(c.measure()), int64(c.measure())))
		c.wallAhead.Store(int64(wallAhead))
		c.until.Store(int64(monotonic + time.Second))
	}
	return monotonic + time.Duration(c.ahead.Load())
}

// bootID is empty where the kernel's is hidden. Each start then counts as a reboot.
func bootID() string {
	id, _ := os.ReadFile("/proc/sys/kernel/random/boot_id")
	return string(id)
}

func readClock(clock uintptr) time.Duration {
	var ts unix.Timespec
	if _, _, errno := unix.RawSyscall(unix.SYS_CLOCK_GETTIME, clock, uintptr(unsafe.Pointer(&ts)), 0); errno != 0 {
		panic("read a clock: " + errno.Error())
	}
	return time.Duration(ts.Nano())
}

// wallClock is the time of day, plus the duration in offsetFile if there is one.
func wallClock(offsetFile string) func() time.Time {
	if offsetFile == "" {
		return time.Now
	}
	path, _ := unix.BytePtrFromString(offsetFile)
	return func() time.Time {
		// A missing or garbled file means no offset.
		var room [64]byte
		offset, _ := time.ParseDuration(strings.TrimSpace(string(readQuietly(path, room[:]))))
		return time.Now().Add(offset)
	}
}

// readQuietly reads a short file that the kernel has in memory. The runtime is not told, so its monitor thread sleeps on.
func readQuietly(path *byte, room []byte) []byte {
	here := unix.AT_FDCWD
	fd, _, errno := unix.RawSyscall(unix.SYS_OPENAT, uintptr(here), uintptr(unsafe.Pointer(path)), unix.O_RDONLY|unix.O_CLOEXEC)
	if errno != 0 {
		return nil
	}
	n, _, _ := unix.RawSyscall(unix.SYS_READ, fd, uintptr(unsafe.Pointer(&room[0])), uintptr(len(room)))
	_, _, _ = unix.RawSyscall(unix.SYS_CLOSE, fd, 0, 0)
	return room[:max(0, int(n))]
}

// An alarm rings at a time on the boot clock. It is a timerfd, because an idle
// Go runtime rounds its own timers up to a whole millisecond.
type alarm struct {
	fd  uintptr
	due time.Duration
}

func newAlarm() (*alarm, error) {
	fd, err := unix.TimerfdCreate(unix.CLOCK_BOOTTIME, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("make a timer: %w", err)
	}
	return &alarm{fd: uintptr(fd)}, nil
}

func (a *alarm) close() { unix.Close(int(a.fd)) }

// alarmSlack is how early an alarm may ring. A needless wake-up costs far more
// than the system call that puts it off, but not on a loop that is awake anyway.
const alarmSlack = time.Millisecond

// set makes the alarm ring at next or a little sooner.
func (a *alarm) set(now, next time.Duration) error {
	if now < a.due && a.due <= next && next-a.due < alarmSlack {
		return nil
	}
	a.due = min(next, now+time.Hour)
	spec := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(max(1, a.due-bootTime())))}
	if _, _, errno := unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, a.fd, 0, uintptr(unsafe.Pointer(&spec)), 0, 0, 0); errno != 0 {
		return fmt.Errorf("set the timer: %w", errno)
	}
	return nil
}
