package faults

import (
	"bufio"
	"fmt"
	"net"
	"os"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// Not parallel: it takes all the processor that there is.
func TestLoadPastTheWriteCapacity(t *testing.T) {
	t.Run("a library is refused", func(t *testing.T) { overload(t, true) })
	t.Run("a bulk load is slowed", func(t *testing.T) { overload(t, false) })
}

func overload(t *testing.T, library bool) {
	const mostMiB, length = 512, 4 * time.Second
	m := startKeepers(t, 3)
	undisturbed := m.expectUndisturbed()
	var clients sync.WaitGroup
	var sent atomic.Int64
	var mu sync.Mutex
	replies := map[string]int{}
	for i := range 16 {
		conn, err := net.Dial("tcp", m[i%2*2].ip+respPort)
		must(t, err)
		defer conn.Close()
		must(t, conn.SetDeadline(time.Now().Add(length+patience)))
		if library {
			fmt.Fprint(conn, "CLIENT SETINFO LIB-NAME test\r\n")
			if reply, err := bufio.NewReader(conn).ReadString('\n'); reply != "+OK\r\n" {
				t.Fatal(reply, err)
			}
		}
		clients.Go(func() {
			value := strings.Repeat(strconv.Itoa(i%10), 8<<10)
			command := fmt.Appendf(nil, "*3\r\n$3\r\nSET\r\n$2\r\n%02d\r\n$%d\r\n%s\r\n", i, len(value), value)
			for end := time.Now().Add(length); time.Now().Before(end); {
				conn.Write(command)
				sent.Add(1)
			}
			conn.(*net.TCPConn).CloseWrite()
		})
		clients.Go(func() {
			lines := bufio.NewScanner(conn)
			for lines.Scan() {
				code, _, _ := strings.Cut(lines.Text(), " ")
				mu.Lock()
				replies[code]++
				mu.Unlock()
			}
			if err := lines.Err(); err != nil {
				t.Error(err)
			}
		})
	}
	clients.Wait()
	t.Log(replies)
	if answered := replies["+OK"] + replies["-TRYAGAIN"] + replies["-UNCERTAIN"]; answered != int(sent.Load()) {
		t.Errorf("%d of %d writes were answered", answered, sent.Load())
	}
	if library && replies["-TRYAGAIN"] == 0 || replies["+OK"] == 0 || replies["-UNCERTAIN"] > replies["-TRYAGAIN"] {
		t.Errorf("want saves, and TRYAGAIN for the excess: %v", replies)
	}
	for _, n := range m {
		peak := n.peakMiB()
		if t.Logf("%s peaked at %d MiB", n.id, peak); peak > mostMiB {
			t.Errorf("that is over %d", mostMiB)
		}
	}
	m.startTraffic().verify()
	undisturbed()
}

func (n *node) peakMiB() (peak int) {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", n.process.Pid))
	must(n.t, err)
	_, rest, _ := strings.Cut(string(status), "VmHWM:")
	_, err = fmt.Sscan(rest, &peak)
	must(n.t, err)
	return peak >> 10
}
