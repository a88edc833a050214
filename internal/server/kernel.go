package server

import (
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

func epollNow(fd int, room []unix.EpollEvent) []unix.EpollEvent {
	n, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(fd), uintptr(unsafe.Pointer(&room[0])), uintptr(len(room)), 0, 0, 0)
	if errno != 0 {
		return nil
	}
	return room[:n]
}
