package faults

import (
	"encoding/json"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"atoll/internal/data/status"
)

func (n *node) fetch(path string) []byte {
	reply, err := http.Get("http://" + n.ip + httpPort + path)
	must(n.t, err)
	defer reply.Body.Close()
	body, err := io.ReadAll(reply.Body)
	must(n.t, err)
	return body
}

func (n *node) warns(code string) bool {
	var s status.Status
	must(n.t, json.Unmarshal(n.fetch("/v1/status"), &s))
	return slices.ContainsFunc(s.Warnings, func(w status.Warning) bool { return w.Code == code })
}

func (n *node) save(key, value string) {
	n.t.Helper()
	conn := n.dial()
	defer conn.Close()
	await(n.t, patience, n.id+" to save "+key, func() bool { return conn.Set(n.t.Context(), key, value, 0).Err() == nil })
}

// awaitValues waits until the node gives a key's value, and then its history.
func (n *node) awaitValues(key string, want ...any) {
	n.t.Helper()
	conn := n.dial()
	defer conn.Close()
	await(n.t, patience, n.id+" to give the values of "+key, func() bool {
		got := []any{conn.Get(n.t.Context(), key).Val()}
		losers, _ := conn.Do(n.t.Context(), "ATOLL.CONFLICTS", key).Slice()
		for _, loser := range losers {
			got = append(got, loser.(map[any]any)["value"])
		}
		return slices.Equal(got, want)
	})
}

func (m mesh) each(do func(*node)) {
	for _, n := range m {
		do(n)
	}
}

func TestASiteBootsIn1970AndThenWithTheRightTime(t *testing.T) {
	t.Parallel()
	m := newMesh(t, "keeper", "keeper", "keeper", "keeper")
	base, camp, offset := m[:2], m[2:], filepath.Join(t.TempDir(), "offset")
	m.each(func(n *node) { n.flags = []string{"--history-age", "720h"} })
	camp.each(func(n *node) { n.flags = append(n.flags, "--clock-offset-file", offset) })
	m.start()
	base.each((*node).kill) // so the camp is cut off
	bootCamp := func(wallError time.Duration) {
		camp.each((*node).kill)
		must(t, os.WriteFile(offset, []byte(wallError.String()), 0o600))
		camp.each(func(n *node) { n.start() })
		camp[1].save("k", "earlier")
	}
	bootCamp(-time.Since(time.Unix(0, 0)))
	await(t, outage, "a warning", func() bool { return camp[1].warns("wrong_clock") })
	if metric := `atoll_warning{code="wrong_clock"} 1`; !strings.Contains(string(camp[1].fetch("/metrics")), metric) {
		t.Errorf("the metrics lack %s", metric)
	}
	bootCamp(0)
	camp.each((*node).kill)
	base.each(func(n *node) { n.start() })
	base[1].save("k", "later")
	camp.each(func(n *node) { n.start() })
	m.each(func(n *node) { n.awaitValues("k", "later", "earlier") })
	await(t, outage, "the warning to end", func() bool { return base[0].info("members") == strconv.Itoa(len(m)) && !base[0].warns("wrong_clock") })
}
