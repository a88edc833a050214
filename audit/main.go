// Audit tests Atoll's documented promises from the outside, under load and faults.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
)

func main() {
	binary := flag.String("atoll", "", "the binary to test (default: build ./cmd/atoll)")
	seeds := flag.String("seeds", "1,2,3", "seeds, separated by commas")
	roles := flag.String("roles", "auto,keeper", "values for --role, separated by commas")
	dir := flag.String("dir", "", "where to keep records and logs (default: a new temporary folder)")
	recheck := flag.String("recheck", "", "check this record.json again, and run nothing")
	atOnce := flag.Int("parallel", 6, "how many meshes to run at once; each needs about three cores")
	flag.Parse()

	var held bool
	var err error
	if *recheck != "" {
		held, err = checkFile(*recheck)
	} else {
		held, err = runAll(*binary, *dir, strings.Split(*seeds, ","), strings.Split(*roles, ","), max(1, *atOnce))
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "audit:", err)
		os.Exit(2)
	}
	if !held {
		os.Exit(1)
	}
}

func checkFile(path string) (bool, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return false, err
	}
	var r record
	if err := json.Unmarshal(text, &r); err != nil {
		return false, err
	}
	return check(&r).report(path), nil
}

func runAll(binary, dir string, seeds, roles []string, atOnce int) (held bool, err error) {
	if dir == "" {
		if dir, err = os.MkdirTemp("", "audit"); err != nil {
			return false, err
		}
	}
	if binary == "" {
		binary = filepath.Join(dir, "atoll")
		if out, err := exec.Command("go", "build", "-o", binary, "atoll/cmd/atoll").CombinedOutput(); err != nil {
			return false, fmt.Errorf("build: %w: %s", err, out)
		}
	}
	held = true
	var runs errgroup.Group
	var printing sync.Mutex
	runs.SetLimit(atOnce)
	for _, text := range seeds {
		seed, err := strconv.ParseUint(text, 10, 64)
		if err != nil {
			return false, errors.Join(err, runs.Wait())
		}
		for _, role := range roles {
			folder := filepath.Join(dir, role+"-"+text)
			runs.Go(func() error {
				r, err := run(binary, folder, role, seed)
				if err != nil {
					return fmt.Errorf("%s: %w", folder, err)
				}
				c := check(r)
				printing.Lock()
				defer printing.Unlock()
				held = c.report(folder) && held
				return nil
			})
		}
	}
	err = runs.Wait()
	return held, err
}

// run makes one record, in a folder that must be new: old data would look like invented values.
func run(binary, dir, role string, seed uint64) (*record, error) {
	if err := os.MkdirAll(filepath.Dir(dir), 0o755); err != nil {
		return nil, err
	}
	if err := os.Mkdir(dir, 0o755); err != nil {
		return nil, err
	}
	m, err := startMesh(binary, dir, role)
	if err != nil {
		return nil, err
	}
	defer m.stop()

	r := &record{Nodes: m.nodes}
	ctx, stop := context.WithCancel(context.Background())
	l := startLoad(ctx, m, seed)
	l.done.Go(func() {
		for ctx.Err() == nil {
			before := time.Now()
			time.Sleep(10 * time.Millisecond)
			r.Late = max(r.Late, time.Since(before)-10*time.Millisecond)
		}
	})
	ears := startListeners(m)
	defer ears.stop()
	s := storm{m, rand.New(rand.NewPCG(seed, 0))}
	r.Examples = s.playExamples()
	s.run(seed)
	stop()
	l.done.Wait()
	if m.err != nil {
		return nil, m.err
	}
	r.Phases, r.Stops, r.Ops = m.phases, m.stops, m.scripted
	for _, c := range l.clients {
		r.Ops, r.Scans = append(r.Ops, c.ops...), append(r.Scans, c.scans...)
	}
	r.converge()
	m.wait(settle) // the last node to start may still be taking over
	r.Ops = append(r.Ops, m.askAll()...)
	ears.stop()
	r.Streams, r.Ops = ears.streams, append(r.Ops, ears.reads...)
	r.askNodes(l.clients)

	text, err := json.Marshal(r)
	if err != nil {
		return nil, err
	}
	return r, os.WriteFile(filepath.Join(dir, "record.json"), text, 0o644)
}

// report prints the verdict on each promise, and says whether all held.
func (c *checker) report(name string) bool {
	r := c.record
	answers := map[string]int{}
	for _, o := range r.Ops {
		answers[o.Status]++
	}
	fmt.Printf("%s: %d commands %v; compared %.1f s after the last; own timer up to %d ms late\n",
		name, len(r.Ops), answers, r.Agreed.Seconds(), r.Late.Milliseconds())
	for _, promise := range promises {
		broken := c.broken[promise]
		fmt.Printf("  %-10s %9d tested %6d broken\n", promise, c.tested[promise], len(broken))
		for _, evidence := range broken[:min(3, len(broken))] {
			fmt.Print("      ", evidence)
		}
	}
	if len(c.broken) > 0 {
		for _, p := range r.Phases {
			fmt.Printf("  %7.3f s %s\n", p.From.Seconds(), p.Event)
		}
	}
	return len(c.broken) == 0
}
