package faults

import (
	endian "encoding/binary"
	"hash/crc32"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"testing"

	"atoll/internal/storage/disk"
)

// amidTraffic runs a mistake beside a busy mesh, which must not notice.
func amidTraffic(t *testing.T, mistake func(m mesh)) {
	t.Parallel()
	m := startKeepers(t, 3)
	tr, undisturbed := m.startTraffic(), m.expectUndisturbed()
	mistake(m)
	tr.verify()
	undisturbed()
}

func TestTwoProcessesClaimOneID(t *testing.T) {
	amidTraffic(t, func(m mesh) {
		for _, original := range []*node{m[0], m[2]} {
			for _, seed := range []*node{original, m[1]} {
				newNode(t, original.id, secret, seed.ip+meshPort).start().awaitRefusal("another live process has this node's ID")
			}
		}
	})
}

func TestTwoProcessesClaimOneFolder(t *testing.T) {
	amidTraffic(t, func(m mesh) {
		second := newNode(t, m[0].id, secret, m[0].seeds...)
		second.dir = m[0].dir
		second.start().awaitRefusal("in use by another process")
	})
}

func TestAnotherMeshsSecret(t *testing.T) {
	amidTraffic(t, func(m mesh) {
		stranger := newNode(t, "stranger", "atoll-mesh-0123456789abcdef01234567-ANOTHERMESH7QW3KZ5XBJ2MVD6HPGU4ACYLRN3WT5EZK7QJXD2BC", m[0].ip+meshPort)
		stranger.ramGiB = 1024
		must(t, stranger.command("init").Run())
		expectShutOut(stranger.start(), m[0], "another mesh's secret")

		stranger.kill()
		stranger.secret = secret // the right one, for the wrong folder
		stranger.start().awaitRefusal("another mesh")
	})
}

func expectShutOut(stranger, member *node, cause string) {
	stranger.awaitLog(cause)
	member.awaitLog(cause)
	conn := stranger.dial()
	defer conn.Close()
	if _, err := readCounter(conn, member.id); !hasCode(err, "STALE") || stranger.ready() {
		stranger.t.Errorf("a node that is shut out serves: %v", err)
	}
}

func TestAnotherFormatVersion(t *testing.T) {
	amidTraffic(t, func(m mesh) {
		newer := newNode(t, "newer", secret, m[0].ip+meshPort)
		must(t, newer.command("init").Run())
		// The first frame is the same in all versions; see docs/internals/storage.md.
		path, table := filepath.Join(newer.dir, "meta"), crc32.MakeTable(crc32.Castagnoli)
		file, err := os.ReadFile(path)
		must(t, err)
		payload := file[20:][:endian.LittleEndian.Uint32(file)]
		payload[len("atoll")] = disk.Version + 1
		endian.LittleEndian.PutUint32(file[4:], crc32.Checksum(payload, table))
		endian.LittleEndian.PutUint32(file[16:], crc32.Checksum(file[:16], table))
		must(t, os.WriteFile(path, file, 0o600))

		newer.start().awaitRefusal("another format version")
		if after, err := os.ReadFile(path); err != nil || string(after) != string(file) {
			t.Errorf("the refused folder was changed: %v", err)
		}
	})
}

func TestAnotherWireVersion(t *testing.T) {
	amidTraffic(t, func(m mesh) {
		// A relay changes the version in each packet, so each end meets another.
		relay, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(netip.MustParseAddrPort(newAddress()+meshPort)))
		must(t, err)
		defer relay.Close()
		newer := newNode(t, "newer", secret, relay.LocalAddr().String())
		a, b := netip.MustParseAddrPort(newer.ip+meshPort), netip.MustParseAddrPort(m[0].ip+meshPort)
		go func() {
			for packet, other := make([]byte, 2048), map[netip.AddrPort]netip.AddrPort{a: b, b: a}; ; {
				n, from, err := relay.ReadFromUDPAddrPort(packet)
				if err != nil {
					return
				}
				packet[0]++
				relay.WriteToUDPAddrPort(packet[:n], other[from])
			}
		}()
		expectShutOut(newer.start(), m[0], "another wire version")
	})
}
