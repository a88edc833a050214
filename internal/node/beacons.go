package node

import (
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"atoll/internal/mesh/beacon"
)

// lans maps this node's addresses on local networks to the names of their interfaces.
type lans map[netip.Prefix]string

// findLANs picks, of the advertised addresses, those that the socket listens on and that can broadcast.
// Loopback cannot, so the nodes of a local mesh meet only over its emulated links.
func findLANs(advertised []netip.AddrPort, local netip.Addr) lans {
	if local.IsLoopback() {
		return nil
	}
	found := lans{}
	interfaces, _ := net.Interfaces() // watchAddresses tries again
	for _, device := range interfaces {
		if device.Flags&(net.FlagUp|net.FlagBroadcast|net.FlagLoopback) != net.FlagUp|net.FlagBroadcast {
			continue
		}
		addrs, _ := device.Addrs()
		for _, addr := range addrs {
			own, _ := netip.ParsePrefix(addr.String())
			named := slices.ContainsFunc(advertised, func(a netip.AddrPort) bool { return a.Addr() == own.Addr() })
			if named && !own.IsSingleIP() && (local.IsUnspecified() || local == own.Addr()) {
				found[own] = device.Name
			}
		}
	}
	return found
}

// broadcast sends on the interface that has an address. No router passes the packet on. One that fails is lost like any other.
func (on lans) broadcast(from netip.Addr, packet []byte) {
	to := &net.UDPAddr{IP: net.IPv4bcast, Port: beacon.Port}
	for own, device := range on {
		if own.Addr() == from && from.Is6() {
			to.IP, to.Zone = net.IPv6linklocalallnodes, device
		}
	}
	if conn, err := net.DialUDP("udp", &net.UDPAddr{IP: from.AsSlice()}, to); err == nil {
		_, _ = conn.Write(packet)
		conn.Close()
	}
}

// listenForBeacons shares the port with the machine's other nodes.
func listenForBeacons(ctx context.Context) (net.PacketConn, error) {
	shared := net.ListenConfig{Control: func(_, _ string, raw syscall.RawConn) (err error) {
		failed := raw.Control(func(fd uintptr) { err = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_REUSEADDR, 1) })
		return errors.Join(failed, err)
	}}
	return shared.ListenPacket(ctx, "udp", ":"+strconv.Itoa(beacon.Port))
}

// beaconsFor returns a function that takes the advertised addresses. The beacons start once there is a network for them.
func (l *loop) beaconsFor(ctx context.Context, cfg Config) func(advertised []netip.AddrPort) {
	var latest chan lans
	return func(advertised []netip.AddrPort) {
		if !cfg.Beacons {
			return
		}
		found := findLANs(advertised, l.udp.local.Addr())
		if latest == nil {
			if len(found) == 0 {
				return
			}
			latest = make(chan lans, 1)
			go l.findPeers(ctx, cfg, latest)
		}
		select {
		case <-latest: // it is out of date
		default:
		}
		latest <- found
	}
}

type heardBeacon struct {
	from   netip.Addr
	packet []byte
}

// readBeacons passes on what comes to conn, until ctx ends.
func readBeacons(ctx context.Context, conn net.PacketConn, heard chan<- heardBeacon) {
	for ctx.Err() == nil {
		packet := make([]byte, beacon.Size+1)
		if size, from, err := conn.ReadFrom(packet); err == nil {
			select {
			case heard <- heardBeacon{from.(*net.UDPAddr).AddrPort().Addr().Unmap(), packet[:size]}:
			case <-ctx.Done():
			}
		}
	}
}

// findPeers sends and hears beacons until ctx ends. It has one question at most in the loop's inbox, however many come.
func (l *loop) findPeers(ctx context.Context, cfg Config, latest <-chan lans) {
	conn, err := listenForBeacons(ctx)
	if err != nil {
		cfg.Log.Warn("cannot listen for beacons, so new nodes need a seed", "error", err)
		return
	}
	context.AfterFunc(ctx, func() { conn.Close() })
	heard := make(chan heardBeacon)
	go readBeacons(ctx, conn, heard)
	var random rand.ChaCha8
	var networks lans
	finder := beacon.New(beacon.Config{Secret: cfg.Secret, OldSecret: cfg.OldSecret, Boot: l.node.Boot(), Port: l.udp.local.Port(), Rand: &random,
		Send: func(from netip.Addr, packet []byte) { networks.broadcast(from, packet) },
		Dial: func(to netip.AddrPort) { l.post(func(now time.Duration) { l.node.Dial(now, to) }) },
		InIsland: func(boot uint64) bool {
			answer := make(chan bool, 1)
			l.post(func(time.Duration) { answer <- l.node.InIsland(boot) })
			select {
			case is := <-answer:
				return is
			case <-ctx.Done():
				return true
			}
		}})
	for {
		reseed(&random)
		now, island := bootTime(), l.node.Status()
		next := finder.Step(now, island.Members == 1 || island.Blank || island.Absent > 0)
		select {
		case <-ctx.Done():
			return
		case <-time.After(next - now):
		case networks = <-latest:
			finder.SetNetworks(bootTime(), slices.SortedFunc(maps.Keys(networks), netip.Prefix.Compare))
		case b := <-heard:
			finder.Receive(bootTime(), b.from, b.packet)
		}
	}
}
