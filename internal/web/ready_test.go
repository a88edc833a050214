package web_test

import (
	"testing"

	"atoll/internal/drill/meshtest"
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
