package node

import (
	"context"
	"errors"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// interfaceGap lets a burst of changes count as one, as when containers start.
const interfaceGap = 100 * time.Millisecond

// interfaceChanges signals when an interface or an address of this machine comes or goes, until ctx ends.
func interfaceChanges(ctx context.Context) (<-chan struct{}, error) {
	fd, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_RAW|unix.SOCK_CLOEXEC|unix.SOCK_NONBLOCK, unix.NETLINK_ROUTE)
	if err != nil {
		return nil, err
	}
	news := os.NewFile(uintptr(fd), "netlink")
	if err := unix.Bind(fd, &unix.SockaddrNetlink{Family: unix.AF_NETLINK, Groups: unix.RTMGRP_LINK | unix.RTMGRP_IPV4_IFADDR | unix.RTMGRP_IPV6_IFADDR}); err != nil {
		news.Close()
		return nil, err
	}
	context.AfterFunc(ctx, func() { news.Close() })
	changed := make(chan struct{}, 1)
	go func() {
		var unread [1]byte
		for {
			if _, err := news.Read(unread[:]); err != nil && !errors.Is(err, unix.ENOBUFS) { // an overflow is news too
				return
			}
			select {
			case changed <- struct{}{}:
			default:
			}
		}
	}()
	return changed, nil
}
