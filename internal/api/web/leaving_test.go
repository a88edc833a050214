package web_test

import (
	"bufio"
	"fmt"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"atoll/test/drill/meshtest"
)

// send writes one request on a connection of its own.
func (c caller) send(line, body string) *net.TCPConn {
	conn, err := net.Dial("tcp", strings.TrimPrefix(c.base, "http://"))
	meshtest.Must(c.t, err)
	c.t.Cleanup(func() { conn.Close() })
	_, err = fmt.Fprintf(conn, "%s HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\n\r\n%s", line, len(body), body)
	meshtest.Must(c.t, err)
	return conn.(*net.TCPConn)
}

func statusOn(t *testing.T, conn *net.TCPConn) int {
	response, err := http.ReadResponse(bufio.NewReader(conn), nil)
	meshtest.Must(t, err)
	defer response.Body.Close()
	return response.StatusCode
}

func TestAClientThatClosesItsSideAsItSendsIsServed(t *testing.T) {
	onEachRole(t, func(t *testing.T, c caller, p string) {
		for line, want := range map[string]int{"PUT /v1/keys/" + p + "a": 204, "GET /v1/keys/" + p + "b": 404, "GET /v1/status": 200} {
			served := 0
			for range 10 {
				conn := c.send(line, "")
				if meshtest.Must(t, conn.CloseWrite()); statusOn(t, conn) == want {
					served++
				}
			}
			if served < 10 {
				t.Errorf("%s got %d in only %d of 10 tries", line, want, served)
			}
		}
	})
}

func TestTheWriteOfAClientThatGaveUpRunsButNotAfterItsNext(t *testing.T) {
	t.Parallel()
	m := meshtest.Start(t)
	c := callerOf(t, m, meshtest.Keeper)
	c.await(204, "", "PUT /v1/keys/beds", "first")
	m.Pause(t, meshtest.Keeper, 200*time.Millisecond) // too short for the node to distrust its input anyway
	time.Sleep(20 * time.Millisecond)
	const keys = 10 // the woken node takes the requests in any order
	var next []*net.TCPConn
	c.send("PUT /v1/keys/beds", "abandoned").Close()
	for i := range keys {
		line := fmt.Sprint("PUT /v1/keys/cots", i)
		c.send(line, "abandoned").Close()
		next = append(next, c.send(line, "next"))
	}
	for _, conn := range next {
		if got := statusOn(t, conn); got != http.StatusNoContent {
			t.Errorf("the next write got %d", got)
		}
	}
	c.await(200, "abandoned", "GET /v1/keys/beds", "")
	time.Sleep(time.Second)
	for i := range keys {
		c.expect(200, `"value":"next"`, fmt.Sprint("GET /v1/keys/cots", i), "")
	}
}
