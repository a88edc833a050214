// Package loadtest is a perfect mesh for testing the test bench: several
// loopback listeners over one map, whose answers a test can override.
package loadtest

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
)

// Hook sees each command first. It may block, call apply for the true reply,
// and return any reply. "" closes the connection.
type Hook func(node int, args []string, apply func() string) string

// Mesh is a set of fake nodes, of which the first is always host.
type Mesh struct {
	IDs, Addrs []string
	hook       atomic.Pointer[Hook]

	mu     sync.Mutex
	values map[string]string
	writes int
}

// Start listens for each ID until the test ends.
func Start(t testing.TB, ids ...string) *Mesh {
	m := &Mesh{IDs: ids, values: map[string]string{}}
	m.SetHook(func(_ int, _ []string, apply func() string) string { return apply() })
	for node := range ids {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { listener.Close() })
		m.Addrs = append(m.Addrs, listener.Addr().String())
		go func() {
			for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
				go m.serve(node, conn)
			}
		}()
	}
	return m
}

// SetHook replaces the hook.
func (m *Mesh) SetHook(hook Hook) { m.hook.Store(&hook) }

func (m *Mesh) serve(node int, conn net.Conn) {
	defer conn.Close()
	in, out := bufio.NewReader(conn), bufio.NewWriter(conn)
	for {
		args, err := readCommand(in)
		if err != nil {
			return
		}
		reply := (*m.hook.Load())(node, args, func() string { return m.apply(node, args) })
		if reply == "" {
			return
		}
		if out.WriteString(reply); in.Buffered() == 0 {
			out.Flush()
		}
	}
}

func readCommand(in *bufio.Reader) ([]string, error) {
	length := func() (int, error) {
		line, err := in.ReadSlice('\n')
		if err != nil {
			return 0, err
		}
		return strconv.Atoi(strings.TrimSpace(string(line[1:])))
	}
	count, err := length()
	args := make([]string, count)
	for i := 0; i < count && err == nil; i++ {
		var size int
		if size, err = length(); err == nil {
			arg := make([]byte, size+2)
			_, err = io.ReadFull(in, arg)
			args[i] = string(arg[:size])
		}
	}
	return args, err
}

// Bulk encodes a string.
func Bulk(s string) string { return "$" + strconv.Itoa(len(s)) + "\r\n" + s + "\r\n" }

// Map encodes names and values, of which the values are encoded already.
func Map(pairs ...string) string {
	reply := fmt.Sprintf("*%d\r\n", len(pairs))
	for i := 0; i < len(pairs); i += 2 {
		reply += Bulk(pairs[i]) + pairs[i+1]
	}
	return reply
}

const null = "$-1\r\n"

func (m *Mesh) apply(node int, args []string) string {
	m.mu.Lock()
	defer m.mu.Unlock()
	switch args[0] {
	case "ATOLL.STATUS", "ATOLL.RECEIPT":
		return Map("node", Bulk(m.IDs[node]), "role", Bulk("keeper"), "host", Bulk(m.IDs[0]), "standby", Bulk(m.IDs[1]),
			"epoch", Bulk("1"), "members", fmt.Sprintf(":%d\r\n", len(m.IDs)))
	case "ATOLL.SESSION":
		return Bulk("token")
	case "INFO":
		return Bulk(fmt.Sprintf("# Atoll\r\natoll_settled:1\r\natoll_fingerprint:%d\r\n", m.writes))
	}
	key := args[1]
	value, exists := m.values[key]
	read := null
	if exists {
		read = Bulk(value)
	}
	switch args[0] {
	case "GET":
		return read
	case "ATOLL.GET":
		return Map("value", read, "version", Bulk("v"), "conflicts", ":0\r\n")
	case "SET":
		if len(args) == 4 && exists || len(args) == 5 && value != args[4] {
			return null
		}
		m.values[key], m.writes = args[2], m.writes+1
		return "+OK\r\n"
	case "DEL":
		if !exists {
			return ":0\r\n"
		}
		delete(m.values, key)
		m.writes++
		return ":1\r\n"
	case "INCRBY":
		old, _ := strconv.Atoi(value)
		delta, _ := strconv.Atoi(args[2])
		m.values[key], m.writes = strconv.Itoa(old+delta), m.writes+1
		return ":" + m.values[key] + "\r\n"
	}
	return "-ERR unknown command\r\n"
}
