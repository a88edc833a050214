package main

import (
	"encoding/binary"
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"atoll/internal/drill/netmodel"
	"atoll/internal/drill/scenario"
	"atoll/internal/sim/agenda"
)

// Both ends are at near, and each sees the other at far.
const (
	near, far  = "10.9.0.1", "10.9.0.2"
	serverPort = 7000
	// The model adds this much to a payload.
	headerBytes = 28
)

// A wire is the drill's network model behind a TUN device. It turns each packet
// round by swapping its addresses, which leaves the checksums right.
type wire struct {
	mu    sync.Mutex
	model *netmodel.Network
}

func emulate() *wire {
	sc := must(scenario.Parse(fmt.Appendf(nil, `
name: rivals
seed: %d
duration: 60s
sites:
  - {name: a, nodes: 1, ram_gib: [1], lan: {rtt: 1ms, mbit: 10000}}
  - {name: b, nodes: 1, ram_gib: [1], lan: {rtt: 1ms, mbit: 10000}}
links:
  - {name: ab, between: [a, b], kind: radio, rtt: %v, jitter: %v, loss: 0.02, burst: 2, mbit: %v}
load:
  writes_per_s: 1
  reads_per_s: 1
  classes:
    - {prefix: k, keys: 10, op: set, value_bytes: [8, 8], write_share: 1, read_share: 1, zipf: 0.5, local: 0.5}
`, *seed, *rtt, *jitter, *mbit)))
	tun, request := must(unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_NONBLOCK, 0)), must(unix.NewIfreq("rivals"))
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	check(unix.IoctlIfreq(tun, unix.TUNSETIFF, request))
	for _, args := range []string{"addr add " + near + "/24 dev rivals", "link set rivals mtu 1400 txqueuelen 10000 up"} {
		check(exec.Command("ip", strings.Fields(args)...).Run())
	}
	w := &wire{model: netmodel.New(sc)}
	go w.carry(tun)
	return w
}

func (w *wire) carry(tun int) {
	var due agenda.Agenda
	var now time.Duration
	buffer, start := make([]byte, 2048), time.Now()
	for {
		for due.Next(&now, time.Since(start)) {
		}
		n, err := unix.Read(tun, buffer)
		if err != nil {
			_, _ = unix.Ppoll([]unix.PollFd{{Fd: int32(tun), Events: unix.POLLIN}}, &unix.Timespec{Nsec: 100_000}, nil)
			continue
		}
		if buffer[0] != 0x45 { // IPv4 with no options
			continue
		}
		packet := slices.Concat(buffer[:12], buffer[16:20], buffer[12:16], buffer[20:n])
		route := netmodel.Route{From: 0, To: 1}
		if binary.BigEndian.Uint16(packet[20:]) == serverPort {
			route.From, route.To = 1, 0
		}
		w.mu.Lock()
		queued, delay, fate := w.model.Depart(now, route, n-headerBytes)
		w.mu.Unlock()
		if fate == netmodel.Passed {
			due.Add(now+queued+delay, func() { must(unix.Write(tun, packet)) })
		}
	}
}

func (w *wire) reset() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.model.ResetUsage()
}

func (w *wire) usage() netmodel.Usage {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.model.LinkUsage(0)
}
