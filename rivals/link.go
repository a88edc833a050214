package main

import (
	cryptorand "crypto/rand"
	"math/rand/v2"
	"net"
	"net/netip"
	"time"

	"atoll/internal/link"
)

// An end runs a link.Endpoint on a socket.
type end struct {
	*link.Endpoint
	jobs chan func(now time.Duration)
	up   chan struct{}
	got  func([]byte)
}

func (e *end) LinkUp(time.Duration, string)                              { close(e.up) }
func (e *end) LinkDown(time.Duration, string)                            { panic("the link dropped") }
func (e *end) Message(_ time.Duration, _ string, _ link.Class, m []byte) { e.got(m) }
func (e *end) Observed(time.Duration, netip.AddrPort)                    {}
func (e *end) Refused(time.Duration, netip.AddrPort, error)              {}

func newEnd(id string, port int, secret string, got func([]byte)) *end {
	socket := must(net.ListenUDP("udp4", &net.UDPAddr{IP: net.ParseIP(near), Port: port}))
	e := &end{jobs: make(chan func(time.Duration), 1024), up: make(chan struct{}), got: got}
	e.Endpoint = link.New(link.Config{ID: id, Boot: 1, Secret: []byte(secret), Handler: e,
		Rand: rand.NewChaCha8([32]byte([]byte(cryptorand.Text() + cryptorand.Text()))),
		Send: func(to netip.AddrPort, packet []byte) { must(socket.WriteToUDPAddrPort(packet, to)) }})
	go func() {
		for {
			packet := make([]byte, link.MaxPacket)
			n, from, err := socket.ReadFromUDPAddrPort(packet)
			check(err)
			e.jobs <- func(now time.Duration) { e.Receive(now, from, packet[:n]) }
		}
	}()
	go func() {
		for start, timer := time.Now(), time.NewTimer(0); ; timer.Reset(e.Step(time.Since(start)) - time.Since(start)) {
			select {
			case job := <-e.jobs:
				job(time.Since(start))
			case <-timer.C:
			}
		}
	}()
	return e
}

func overLink(got func([]byte)) func([]byte) {
	secret := cryptorand.Text()
	newEnd("server", serverPort, secret, got)
	client := newEnd("client", 0, secret, nil)
	for {
		client.jobs <- func(now time.Duration) {
			client.Expect(now, float64(*rate**size))
			client.Dial(now, "server", []netip.AddrPort{netip.MustParseAddrPort(dialTo)})
		}
		select {
		case <-client.up:
			return func(msg []byte) { client.jobs <- func(time.Duration) { client.Send("server", link.Feed, msg) } }
		case <-time.After(2 * time.Second):
		}
	}
}
