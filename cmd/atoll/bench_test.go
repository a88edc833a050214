package main

import (
	"bufio"
	"crypto/rand"
	"fmt"
	"io"
	mathrand "math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"atoll/client"
	"atoll/test/drill/meshtest"
)

const (
	fullKeys, conflictedKeys = 2_000_000, 200_000

	oneSite = "{name: one, duration: 1s, sites: [{name: base, nodes: 5, ram_gib: [64, 32, 16, 2], lan: {rtt: 1ms, mbit: 1000}}]}"
)

// fullKey has 24 bytes. Neighbouring numbers give keys that are far apart.
func fullKey(i int) string { return fmt.Sprintf("position:team:%010d", i*1_299_709%fullKeys) }

func writeFullSheet(b *testing.B) string {
	file, err := os.Create(filepath.Join(b.TempDir(), "keys.csv"))
	meshtest.Must(b, err)
	defer file.Close()
	out, value := bufio.NewWriter(file), make([]byte, 31)
	fmt.Fprintln(out, "key,value")
	for i := range fullKeys {
		rand.Read(value)
		fmt.Fprintf(out, "%s,v-%x\n", fullKey(i), value)
	}
	meshtest.Must(b, out.Flush())
	return file.Name()
}

// timeCommand runs the program once, and prints its time and its peak memory.
func timeCommand(b *testing.B, addr string, args ...string) {
	binary, err := meshtest.Binary()
	meshtest.Must(b, err)
	var notes strings.Builder
	cmd, began := exec.Command(binary, append(args, "--resp", addr)...), time.Now()
	if cmd.Stderr = &notes; cmd.Run() != nil {
		b.Fatalf("%q: %s", args, &notes)
	}
	fmt.Printf("%-45s %-10s %8.3f s %4d MiB\n", b.Name(), args[0], time.Since(began).Seconds(), cmd.ProcessState.SysUsage().(*syscall.Rusage).Maxrss>>10)
}

// BenchmarkFullSize imports 2 million keys of 24 + 64 bytes into three keepers
// and two caches, and times the commands and the HTTP port. It prints its own table.
func BenchmarkFullSize(b *testing.B) {
	m, err := meshtest.Launch(oneSite, true)
	meshtest.Must(b, err)
	sheet, backup := writeFullSheet(b), filepath.Join(b.TempDir(), "backup")
	timeCommand(b, m.Addr(meshtest.Keeper), "import", sheet)
	onEachRole := func(name string, job func(b *testing.B, resp, http string)) {
		for _, n := range m.Nodes() {
			if role := map[string]string{meshtest.Keeper: "keeper", meshtest.Cache: "cache"}[n.ID]; role != "" {
				b.Run(name+"/"+role, func(b *testing.B) { job(b, n.RESP, "http://"+n.HTTP) })
			}
		}
	}
	onEachRole("files", func(b *testing.B, addr, _ string) {
		timeCommand(b, addr, "status")
		timeCommand(b, addr, "export")
		timeCommand(b, addr, "backup", backup, "--force")
		timeCommand(b, addr, "restore", backup, "--discard")
		timeCommand(b, addr, "restore", backup, "--overwrite")
	})
	onEachRole("http", timeHTTP)
	onEachRole("conflicts", func(b *testing.B, addr, _ string) {
		addConflicts(b, addr)
		timeCommand(b, addr, "conflicts")
	})
}

// addConflicts is harmless to repeat.
func addConflicts(b *testing.B, addr string) {
	c, err := client.New(client.Options{Addrs: []string{addr}})
	meshtest.Must(b, err)
	defer c.Close()
	written := time.Date(2020, 1, 1, 0, 0, 0, 0, time.UTC)
	commands := make([][]any, conflictedKeys)
	for i := range commands {
		version := fmt.Sprintf("%016x-%016x-%016x-%016x", written.UnixMilli(), 1, i+1, 0)
		commands[i] = []any{"ATOLL.ADDCONFLICT", fullKey(i), version, written.Format(time.RFC3339), "base-0", "lost"}
	}
	for _, reply := range c.DoMany(b.Context(), commands...) {
		meshtest.Must(b, reply.Err)
	}
}

func timeHTTP(b *testing.B, _, base string) {
	web := &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 32}}
	defer web.CloseIdleConnections()
	for _, job := range []struct{ name, method, path, body string }{
		{"get", "GET", "/v1/keys/", ""},
		{"put", "PUT", "/v1/keys/", strings.Repeat("v", 64)},
		{"page", "GET", "/v1/keys?values&prefix=", ""},
	} {
		ask := func() error {
			key := fullKey(mathrand.N(fullKeys))
			if job.name == "page" {
				key = key[:len(key)-2]
			}
			request, _ := http.NewRequest(job.method, base+job.path+key, strings.NewReader(job.body))
			reply, err := web.Do(request)
			if err != nil {
				return err
			}
			defer reply.Body.Close()
			if body, err := io.ReadAll(reply.Body); err != nil || reply.StatusCode >= 300 {
				return fmt.Errorf("%s: %s %v", reply.Status, body, err)
			}
			return nil
		}
		for _, callers := range []int{1, 32} {
			b.Run(fmt.Sprintf("%s/callers=%d", job.name, callers), func(b *testing.B) {
				var all errgroup.Group
				all.SetLimit(callers)
				for range b.N {
					all.Go(ask)
				}
				meshtest.Must(b, all.Wait())
			})
		}
	}
	began := time.Now()
	reply, err := web.Get(base + "/v1/watch")
	meshtest.Must(b, err)
	defer reply.Body.Close()
	for lines := bufio.NewScanner(reply.Body); lines.Text() != "event: synced"; {
		if !lines.Scan() {
			b.Fatal("the watch ended early", lines.Err())
		}
	}
	fmt.Printf("%-45s %-10s %8.3f s\n", b.Name(), "watch", time.Since(began).Seconds())
}
