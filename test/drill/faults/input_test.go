package faults

import (
	"bufio"
	"fmt"
	"net"
	"strings"
	"testing"
	"time"
)

func TestHugeCommandsAreRefusedInBoundedMemory(t *testing.T) {
	const mib, sentMiB, mostMiB = 1 << 20, 128, 32
	amidTraffic(t, func(m mesh) {
		host := m[0]
		before := host.peakMiB()
		conn, err := net.Dial("tcp", host.ip+respPort)
		must(t, err)
		defer conn.Close()
		must(t, conn.SetDeadline(time.Now().Add(patience)))
		replies := bufio.NewReader(conn)
		const argument = "$1016\r\n"
		for _, c := range []struct{ start, eachMiB, end, want string }{
			{fmt.Sprintf("*3\r\n$3\r\nSET\r\n$1\r\nk\r\n$%d\r\n", sentMiB*mib), strings.Repeat("v", mib), "\r\n", "-ERR value too large"},
			{fmt.Sprintf("*%d\r\n$3\r\nDEL\r\n", 1+sentMiB*1024), strings.Repeat(argument+strings.Repeat("k", 1016)+"\r\n", 1024), "", "-ERR too many arguments"},
			{"GET k\r\n", "", "", "$-1"},
		} {
			fmt.Fprint(conn, c.start)
			for range sentMiB {
				fmt.Fprint(conn, c.eachMiB)
			}
			fmt.Fprint(conn, c.end)
			if reply, err := replies.ReadString('\n'); !strings.HasPrefix(reply, c.want) {
				t.Fatalf("got %q and %v, want %q", reply, err, c.want)
			}
		}
		if grown := host.peakMiB() - before; grown > mostMiB {
			t.Errorf("two commands of %d MiB grew the node by %d MiB", sentMiB, grown)
		}
	})
}
