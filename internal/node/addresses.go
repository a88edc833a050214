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
	"sync"
	"time"
)

// DefaultMeshPort is the UDP port of an address that names none.
const DefaultMeshPort = 7379

const (
	addressRecheck = 5 * time.Second
	// resolveTimeout is how long a start waits for names. Later lookups take as long as the resolver needs to try all its servers.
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

// lookUp finds a host's addresses. Tests replace it.
var lookUp = net.DefaultResolver.LookupNetIP

// resolve looks addresses up, all at once, so that a slow name cannot use up the
// others' time. With an error, it still returns those that it found.
func resolve(ctx context.Context, addresses []string) ([]netip.AddrPort, error) {
	found, errs := make([][]netip.AddrPort, len(addresses)), make([]error, len(addresses))
	var lookups sync.WaitGroup
	for i, address := range addresses {
		lookups.Go(func() { found[i], errs[i] = resolveOne(ctx, address) })
	}
	lookups.Wait()
	return slices.Concat(found...), errors.Join(errs...)
}

func resolveOne(ctx context.Context, address string) (found []netip.AddrPort, err error) {
	host, port, err := SplitAddress(address)
	if err != nil {
		return nil, err
	}
	ips, err := lookUp(ctx, "ip", host)
	slices.SortFunc(ips, netip.Addr.Compare) // name servers shuffle them
	for _, ip := range ips {
		found = append(found, netip.AddrPortFrom(ip.Unmap(), port))
	}
	return found, err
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

// watchAddresses tells the core and the beacons as interfaces come and go, and as this node's names resolve anew.
// It must hear of a new address at once: the search for the others has only 2 s before a split is real.
func (l *loop) watchAddresses(ctx context.Context, cfg Config) {
	changed, err := interfaceChanges(ctx)
	if err != nil {
		cfg.Log.Warn("cannot watch this machine's interfaces, so a new address is noticed late", "error", err)
	}
	addresses, setLANs := l.addresses, l.beaconsFor(ctx, cfg)
	for tick := time.Tick(addressRecheck); ; {
		setLANs(addresses)
		select {
		case <-ctx.Done():
			return
		case <-tick:
		case <-changed:
			time.Sleep(interfaceGap)
		}
		if found, err := advertised(ctx, cfg.Advertise, l.udp.local); isNews(addresses, found, err) {
			addresses = found
			cfg.Log.Info("addresses changed", "addresses", found)
			l.post(func(time.Duration) { l.node.SetAddresses(found) })
		}
	}
}

// watchSeeds tells the core as their names resolve anew. That can take long, most of all when the network has changed.
func (l *loop) watchSeeds(ctx context.Context, cfg Config) {
	seeds := l.seeds
	for tick := time.Tick(addressRecheck); ; {
		select {
		case <-ctx.Done():
			return
		case <-tick:
		}
		if found, err := l.resolveSeeds(ctx, cfg.Seeds); isNews(seeds, found, err) {
			seeds = found
			cfg.Log.Info("seeds changed", "seeds", found)
			l.post(func(time.Duration) { l.node.SetSeeds(found) })
		}
	}
}

func (l *loop) resolveSeeds(ctx context.Context, seeds []string) ([]netip.AddrPort, error) {
	found, err := resolve(ctx, seeds)
	l.seedErr.Store(&err)
	return found, err
}

// isNews reports whether found should replace known. A lookup that failed in
// part counts only for what it adds.
func isNews(known, found []netip.AddrPort, err error) bool {
	if err != nil {
		return slices.ContainsFunc(found, func(addr netip.AddrPort) bool { return !slices.Contains(known, addr) })
	}
	return !slices.Equal(known, found)
}
