package node

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"strings"
	"time"
)

// DefaultMeshPort is the UDP port of an address that names none.
const DefaultMeshPort = 7379

const (
	addressRecheck = 5 * time.Second
	resolveTimeout = 3 * time.Second
)

// SplitAddress parses a mesh address, whose port is optional.
func SplitAddress(address string) (host string, port uint16, err error) {
	host, text, err := net.SplitHostPort(address)
	if err != nil {
		host, text = strings.Trim(address, "[]"), strconv.Itoa(DefaultMeshPort)
	}
	n, err := strconv.ParseUint(text, 10, 16)
	_, notIP := netip.ParseAddr(host)
	if err != nil || n == 0 || host == "" || notIP != nil && strings.ContainsAny(host, ":/ ") {
		return "", 0, fmt.Errorf("bad address %q: want HOST or HOST:PORT", address)
	}
	return host, uint16(n), nil
}

// resolve looks addresses up. With an error, it still returns those that it found.
func resolve(ctx context.Context, addresses []string) (found []netip.AddrPort, failed error) {
	ctx, cancel := context.WithTimeout(ctx, resolveTimeout)
	defer cancel()
	for _, address := range addresses {
		host, port, err := SplitAddress(address)
		var ips []netip.Addr
		if err == nil {
			ips, err = net.DefaultResolver.LookupNetIP(ctx, "ip", host)
		}
		slices.SortFunc(ips, netip.Addr.Compare) // name servers shuffle them
		for _, ip := range ips {
			found = append(found, netip.AddrPortFrom(ip.Unmap(), port))
		}
		failed = errors.Join(failed, err)
	}
	return found, failed
}

// advertised is where peers should look for the socket at local.
func advertised(ctx context.Context, given []string, local netip.AddrPort) ([]netip.AddrPort, error) {
	if len(given) > 0 {
		return resolve(ctx, given)
	}
	if !local.Addr().IsUnspecified() {
		return []netip.AddrPort{local}, nil
	}
	addrs, err := net.InterfaceAddrs()
	var found []netip.AddrPort
	for _, addr := range addrs {
		// Loopback and link-local addresses would mean something else to a peer.
		if prefix, err := netip.ParsePrefix(addr.String()); err == nil && prefix.Addr().IsGlobalUnicast() {
			found = append(found, netip.AddrPortFrom(prefix.Addr(), local.Port()))
		}
	}
	return found, err
}

// watchAddresses tells the core as interfaces come and go, and as names resolve anew.
func (l *loop) watchAddresses(ctx context.Context, cfg Config) {
	addresses := l.addresses
	for tick := time.Tick(addressRecheck); ; {
		select {
		case <-ctx.Done():
			return
		case <-tick:
		}
		if found, err := advertised(ctx, cfg.Advertise, l.udp.local); err == nil && !slices.Equal(found, addresses) {
			addresses = found
			cfg.Log.Info("addresses changed", "addresses", found)
			l.post(func(time.Duration) { l.node.SetAddresses(found) })
		}
	}
}
