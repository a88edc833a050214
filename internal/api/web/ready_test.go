package web_test

import (
	"crypto/tls"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"atoll/test/drill/meshtest"
)

func TestACacheThatRefusesReadsIsNotReady(t *testing.T) {
	t.Parallel()
	m := meshtest.Start(t)
	c := callerOf(t, m, meshtest.Cache)
	c.await(200, "ready", "GET /readyz", "")
	m.Fault(t, "{do: split, sides: [[base-3, base-4], [rest]]}")
	c.await(503, "no keeper", "GET /v1/keys/beds", "")
	c.expect(503, "no keeper", "GET /readyz", "")
	if s := c.awaitStatus("its warning", warns("no_keeper")); s.Serving || c.metric("atoll_ready") != 0 {
		t.Error("its status or its metrics say that it serves reads")
	}
	m.Fault(t, "{do: heal}")
	c.await(200, "ready", "GET /readyz", "")
}

func TestAStoppingNodeIsNotReady(t *testing.T) {
	nodes, c := securedMesh(t, "a", "b", "c")
	c.await(200, `"members":3`, "GET /v1/status", "", "Authorization", "Bearer "+password)
	c.await(200, "ready", "GET /readyz", "")
	// A reply that is not read keeps the node from ending at once.
	idler, err := tls.Dial("tcp", nodes[0].ports["resp"], c.client.Transport.(*http.Transport).TLSClientConfig)
	meshtest.Must(t, err)
	defer idler.Close()
	fmt.Fprintf(idler, "AUTH %q\r\nSET v %s\r\n%s", password, strings.Repeat("v", 60000), strings.Repeat("GET v\r\n", 400))
	time.Sleep(500 * time.Millisecond)
	go nodes[0].stop()
	c.await(503, "stopping", "GET /readyz", "")
}
