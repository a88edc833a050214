package web_test

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"atoll/internal/api/guard"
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

// watchForStalls keeps asking the node's loop for its metrics. The function that it gives ends that, and reports
// whether the answers leave room for a stall.
func (c caller) watchForStalls() (mayHaveStalled func() bool) {
	ctx, stop := context.WithCancel(c.t.Context())
	begun, verdict := make(chan struct{}), make(chan bool, 1)
	go func() {
		var asked []time.Time
		stalled := false
		for more := true; more; time.Sleep(time.Millisecond) {
			asked, more = append(asked, time.Now()), ctx.Err() == nil
			if response, err := c.client.Get(c.base + "/metrics"); err == nil {
				_, _ = io.Copy(io.Discard, response.Body)
				response.Body.Close()
			} else if c.t.Context().Err() == nil {
				c.t.Error(err)
			}
			// The loop notes a pass only after it has answered, so two more answers may be on that pass's time.
			if stalled = stalled || time.Since(asked[max(0, len(asked)-3)]) > guard.Stall; len(asked) == 2 {
				close(begun)
			}
		}
		verdict <- stalled
	}()
	<-begun
	time.Sleep(guard.Stall) // for which an earlier stall counts
	return func() bool { stop(); return <-verdict }
}

// A node that has stalled drops such a write, and a busy machine can make a stall of the pause. Only that excuses a trial.
func TestTheWriteOfAClientThatGaveUpRunsButNotAfterItsNext(t *testing.T) {
	t.Parallel()
	m := meshtest.Start(t)
	c := callerOf(t, m, meshtest.Keeper)
	meshtest.Await(t, "a pause that is no stall", func() bool {
		path := "/v1/keys/" + meshtest.Prefix(t)
		c.await(204, "", "PUT "+path+"beds", "first")
		mayHaveStalled := c.watchForStalls()
		m.Pause(t, meshtest.Keeper, 200*time.Millisecond)
		time.Sleep(20 * time.Millisecond)
		const keys = 10 // the woken node takes the requests in any order
		var next []*net.TCPConn
		c.send("PUT "+path+"beds", "abandoned").Close()
		for i := range keys {
			line := fmt.Sprint("PUT ", path, "cots", i)
			c.send(line, "abandoned").Close()
			next = append(next, c.send(line, "next"))
		}
		for _, conn := range next {
			if got := statusOn(t, conn); got != http.StatusNoContent {
				t.Errorf("the next write got %d", got)
			}
		}
		time.Sleep(time.Second)
		excused := mayHaveStalled() && !strings.Contains(c.do("GET "+path+"beds", "").body, "abandoned")
		if excused {
			t.Log("the node may have stalled, and the write has not run")
		} else {
			c.await(200, "abandoned", "GET "+path+"beds", "")
			time.Sleep(time.Second)
		}
		for i := range keys {
			c.expect(200, `"value":"next"`, fmt.Sprint("GET ", path, "cots", i), "")
		}
		return !excused
	})
}
