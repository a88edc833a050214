package main

import (
	"fmt"
	"io"
	"net"
	"os/exec"
	"strings"
	"testing"
	"time"

	"atoll/internal/mesh/beacon"
	"atoll/test/drill/meshtest"
	"atoll/test/drill/netns"
)

// serveUnseeded starts two processes of a new mesh, which are in the caller's network, and returns the founder's log.
func serveUnseeded(t *testing.T, name string, flags ...string) *meshtest.Transcript {
	binary, err := meshtest.Binary()
	meshtest.Must(t, err)
	dirs, logs := []string{t.TempDir(), t.TempDir()}, make([]meshtest.Transcript, 2)
	meshtest.Must(t, prepareAtoll(t.Context(), io.Discard, "init", "--dir", dirs[0], "--id", name+"-0")())
	for i, dir := range dirs {
		serve := exec.CommandContext(t.Context(), binary, "serve", "--dir", dir, "--id", fmt.Sprint(name, "-", i), "--secret-file", dirs[0]+"/"+secretFile)
		serve.Args, serve.Stderr = append(append(serve.Args, anyLoopbackPorts...), flags...), &logs[i]
		meshtest.Must(t, serve.Start())
		t.Cleanup(func() { _ = serve.Wait() }) // it has been killed
	}
	return &logs[0]
}

func enterOwnNetwork(t *testing.T) {
	_, err := meshtest.Binary() // while modules can still be fetched
	meshtest.Must(t, err)
	netns.Enter(t)
}

func TestNodesFindEachOtherWithOnlyTheSecret(t *testing.T) {
	for family, changes := range map[string][]string{"IPv4": nil, "IPv6": {"address del 192.0.2.1/24 dev modem", "address add 2001:db8::1/64 dev modem nodad"}} {
		t.Run(family, func(t *testing.T) {
			enterOwnNetwork(t)
			netns.IP(t, changes...)
			ours, theirs := serveUnseeded(t, "ours", "--listen=:0"), serveUnseeded(t, "theirs", "--listen=:0")
			for _, log := range []*meshtest.Transcript{ours, theirs} {
				meshtest.Await(t, "a host", func() bool { return strings.Contains(log.String(), "host changed") })
			}
			if log := ours.String(); strings.Contains(log, "theirs") || strings.Contains(log, "refus") {
				t.Errorf("the two meshes have met:\n%s", log)
			}
		})
	}
}

func TestNodesOnLoopbackOrWithBeaconsOffSendNone(t *testing.T) {
	enterOwnNetwork(t)
	logs := []*meshtest.Transcript{
		serveUnseeded(t, "local"),
		serveUnseeded(t, "local", "--advertise=192.0.2.1"),
		serveUnseeded(t, "hidden", "--listen=:0", "--advertise=127.0.0.2"),
		serveUnseeded(t, "off", "--listen=:0", "--beacons=false"),
	}
	for _, log := range logs {
		meshtest.Await(t, "the ports", func() bool { return listeningLine.MatchString(log.String()) })
	}
	ear, err := net.ListenUDP("udp", &net.UDPAddr{Port: beacon.Port}) // which fails if a node listens for beacons
	meshtest.Must(t, err)
	defer ear.Close()
	meshtest.Must(t, ear.SetReadDeadline(time.Now().Add(2*time.Second)))
	if _, from, err := ear.ReadFrom(make([]byte, beacon.Size)); err == nil {
		t.Errorf("a beacon came from %v", from)
	}
	for _, log := range logs {
		if text := log.String(); strings.Contains(text, "beacons") || strings.Contains(text, "host changed") {
			t.Errorf("a node has used beacons:\n%s", text)
		}
	}
}
