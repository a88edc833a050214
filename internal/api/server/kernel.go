package server

import (
	"cmp"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// These questions to the kernel never wait, so the runtime is not told of them. Telling it would wake its
// monitor thread for each write, which nodes that share a machine cannot afford. An error gives zeros.

func queuedBytes(fd uintptr, which uint) int {
	var bytes int32
	_, _, _ = unix.RawSyscall(unix.SYS_IOCTL, fd, uintptr(which), uintptr(unsafe.Pointer(&bytes)))
	return int(bytes)
}

func pollNow(fd uintptr, events int16) int16 {
	asked, noWait := unix.PollFd{Fd: int32(fd), Events: events}, unix.Timespec{}
	_, _, _ = unix.RawSyscall6(unix.SYS_PPOLL, uintptr(unsafe.Pointer(&asked)), 1, uintptr(unsafe.Pointer(&noWait)), 0, 0, 0)
	return asked.Revents
}

func infoOf(fd uintptr) (info unix.TCPInfo) {
	size := uint32(unsafe.Sizeof(info))
	_, _, _ = unix.RawSyscall6(unix.SYS_GETSOCKOPT, fd, unix.IPPROTO_TCP, unix.TCP_INFO, uintptr(unsafe.Pointer(&info)), uintptr(unsafe.Pointer(&size)), 0)
	return info
}

// askForStamps has the kernel note when each of a socket's packets comes. It does so for packets
// that come before that call only if some other socket has asked.
func askForStamps(fd uintptr) {
	on := int32(1)
	_, _, _ = unix.RawSyscall6(unix.SYS_SETSOCKOPT, fd, unix.SOL_SOCKET, unix.SO_TIMESTAMPNS, uintptr(unsafe.Pointer(&on)), unsafe.Sizeof(on), 0)
}

// receiveStamped reads, and says when the last of that input came, if the kernel knows.
func receiveStamped(fd uintptr, buf []byte, flags uintptr) (n int, came time.Time, _ unix.Errno) {
	var stamp struct {
		unix.Cmsghdr
		unix.Timespec
	}
	vector := unix.Iovec{Base: &buf[0]}
	vector.SetLen(len(buf))
	message := unix.Msghdr{Iov: &vector, Iovlen: 1, Control: (*byte)(unsafe.Pointer(&stamp))}
	message.SetControllen(int(unsafe.Sizeof(stamp)))
	read, _, errno := unix.RawSyscall(unix.SYS_RECVMSG, fd, uintptr(unsafe.Pointer(&message)), flags)
	if errno != 0 {
		return 0, came, errno
	}
	if stamp.Level == unix.SOL_SOCKET && stamp.Type == unix.SCM_TIMESTAMPNS {
		came = time.Unix(stamp.Unix())
	}
	return int(read), came, 0
}

// sendNow writes as much as the kernel takes at once.
func sendNow(fd uintptr, b []byte) (int, unix.Errno) {
	n, _, errno := unix.RawSyscall6(unix.SYS_SENDTO, fd, uintptr(unsafe.Pointer(&b[0])), uintptr(len(b)), unix.MSG_DONTWAIT|unix.MSG_NOSIGNAL, 0, 0)
	return max(0, int(n)), errno
}

// unpolledCopy gives another file for a socket. Go's poller leaves it alone, because it blocks while it is made.
func unpolledCopy(conn syscall.Conn) (*os.File, error) {
	raw, err := conn.SyscallConn()
	if err != nil {
		return nil, err
	}
	var copied int
	if closed := raw.Control(func(fd uintptr) { copied, err = unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, 0) }); closed != nil || err != nil {
		return nil, cmp.Or(closed, err)
	}
	_, _ = unix.FcntlInt(uintptr(copied), unix.F_SETFL, 0) // cannot fail
	file := os.NewFile(uintptr(copied), "app")
	_, _ = unix.FcntlInt(uintptr(copied), unix.F_SETFL, unix.O_NONBLOCK)
	return file, nil
}
