package main

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"atoll/internal/data/level"
	"atoll/internal/data/status"
	"atoll/test/drill/meshtest"
)

const threeSites = `
name: three-sites
duration: 1s
sites:
  - {name: base, nodes: 4, ram_gib: [64, 32, 16, 2], lan: {rtt: 1ms, mbit: 1000}}
  - {name: mill, nodes: 2, ram_gib: [12, 10], lan: {rtt: 1ms, mbit: 1000}}
  - {name: camp, nodes: 2, ram_gib: [8, 4], lan: {rtt: 1ms, mbit: 1000}}
links:
  - {name: tunnel, between: [base, mill], kind: tunnel, rtt: 6ms, mbit: 200}
  - {name: radio, between: [base, camp], kind: radio, rtt: 6ms, mbit: 200}
`

// nextRelease builds the program with one more file, which raises its wire version and its level.
func nextRelease(t *testing.T) string {
	root, err := exec.Command("go", "list", "-f", "{{.Dir}}", "atoll/internal/data/level").Output()
	meshtest.Must(t, err)
	overlay, _ := json.Marshal(map[string]any{"Replace": map[string]string{filepath.Join(strings.TrimSpace(string(root)), "next.go"): fileWith(t, "next.go",
		"package level\nfunc init() { This.NewestWire++; This.Reads++ }\n")}})
	binary := filepath.Join(t.TempDir(), "atoll")
	if out, err := exec.Command("go", "build", "-buildvcs=false", "-overlay", fileWith(t, "overlay.json", string(overlay)), "-o", binary, "atoll/cmd/atoll").CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	return binary
}

func (u user) level() status.Level {
	var s status.Status
	out, _ := u.try("", "status", "--json")
	_ = json.Unmarshal([]byte(out), &s) // a node that is starting has none
	return s.Level
}

// counting is an app on each node that adds to one counter, and never retries.
type counting struct {
	apps   map[string]*sync.Mutex // held to keep a node's app away while the node restarts
	mu     sync.Mutex
	totals map[string][]int64 // the answers, by node
	stop   func()
}

func startCounting(t *testing.T, m *meshtest.Mesh) *counting {
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	c := &counting{apps: map[string]*sync.Mutex{}, totals: map[string][]int64{}, stop: func() { cancel(); running.Wait() }}
	t.Cleanup(c.stop)
	for _, n := range m.Nodes() {
		app, client := new(sync.Mutex), redis.NewClient(&redis.Options{Addr: n.RESP, MaxRetries: -1, PoolSize: 1})
		c.apps[n.ID] = app
		running.Go(func() {
			defer client.Close()
			for ; ctx.Err() == nil; time.Sleep(5 * time.Millisecond) {
				app.Lock()
				total, err := client.Incr(context.Background(), "beds").Result()
				app.Unlock()
				if err != nil {
					t.Errorf("a write on %s failed: %v", n.ID, err)
					return
				}
				c.mu.Lock()
				c.totals[n.ID] = append(c.totals[n.ID], total)
				c.mu.Unlock()
			}
		})
	}
	return c
}

func (c *counting) answers(ids ...string) (totals []int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, id := range ids {
		totals = append(totals, c.totals[id]...)
	}
	return totals
}

func TestARollingUpgradeFailsNoWrite(t *testing.T) {
	present, err := meshtest.Binary()
	meshtest.Must(t, err)
	next, installed := nextRelease(t), filepath.Join(t.TempDir(), "atoll")
	meshtest.Must(t, os.Symlink(present, installed))
	m, err := meshtest.LaunchWith(installed, threeSites, false)
	meshtest.Must(t, err)
	defer m.Close()
	m.Split(t)
	inTouch, camp := []string{"base-0", "base-1", "base-2", "base-3", "mill-0", "mill-1"}, []string{"camp-0", "camp-1"}
	all, old := slices.Concat(inTouch, camp), int(level.This.Reads)
	at := func(id string) user { return user{t, m.Addr(id)} }
	settle := func(ids ...string) {
		for _, id := range ids {
			at(id).run("status", "--wait", "1m")
		}
	}
	settle(all...)
	load := startCounting(t, m)
	defer load.stop()
	install := func(binary string, ids ...string) {
		meshtest.Must(t, os.Remove(installed))
		meshtest.Must(t, os.Symlink(binary, installed))
		for _, id := range ids {
			func() {
				load.apps[id].Lock()
				defer load.apps[id].Unlock()
				meshtest.Must(t, m.Restart(id))
				settle(id)
			}()
		}
	}

	install(next, inTouch...)
	at("mill-1").await("Yet to be upgraded: camp-0, camp-1.", "status")
	at("mill-1").expect(fmt.Sprintf("level %d of %d; this node can still go back", old, old+1), "status")
	install(present, "base-0")
	totals := load.answers(inTouch...)
	if slices.Sort(totals); len(slices.Compact(slices.Clone(totals))) != len(totals) {
		t.Error("two writes got one total, so the island has had two hosts")
	}

	m.Fault(t, "{do: heal}")
	at("camp-1").await("8 of 8 nodes", "status")
	settle(all...)
	install(next, camp...)
	meshtest.Await(t, "only base-0 to hold the level", func() bool { return slices.Equal(at("camp-1").level().Older, []string{"base-0"}) })
	install(next, "base-0")
	for _, id := range all {
		meshtest.Await(t, id+" to have the next level", func() bool { return at(id).level().Mesh == old+1 })
	}
	load.stop()
	for _, id := range all {
		at(id).await(fmt.Sprintln(len(load.answers(all...))), "get", "beds")
	}
	t.Logf("%d writes", len(load.answers(all...)))

	m.Fault(t, "{do: kill, node: base-2}")
	out, err := exec.CommandContext(t.Context(), present, append([]string{"serve", "--dir", m.Nodes()[2].Dir}, anyLoopbackPorts...)...).CombinedOutput()
	if err == nil || !strings.Contains(string(out), level.ErrTooOld.Error()) {
		t.Errorf("going back after the rise gave %v: %s", err, out)
	}
}

func TestTheNodesThatAnOldFolderKnowsHoldTheLevelUntilTheyAreForgotten(t *testing.T) {
	dir := t.TempDir()
	meshtest.Must(t, os.CopyFS(dir, os.DirFS("../../internal/storage/replica/testdata/format4")))
	flags := append([]string{"--secret-file", successorOf(t, "only-for-the-format-4-fixture")}, anyLoopbackPorts...)
	old := serveNode(t, append([]string{"--dir", dir}, flags...)...)
	added := serveNode(t, append([]string{"--dir", t.TempDir(), "--id", "new", "--site", "hq", "--ram-gib", "1", "--seed", old.mesh}, flags...)...)
	u := user{t, added.Options().Addr}
	u.run("status", "--wait", "1m")
	held := u.level()
	if held.Mesh != 0 || len(held.Older) == 0 {
		t.Fatalf("the level is %+v", held)
	}
	u.run(append([]string{"forget"}, held.Older...)...)
	meshtest.Await(t, "the level to rise", func() bool { return u.level().Mesh == int(level.This.Reads) })
}
