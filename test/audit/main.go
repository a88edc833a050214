// Audit tests Atoll's documented promises from the outside, under load and faults.
package main

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
)

var allPlays = []string{"episodes", "stalls", "mishaps", "jams"}

func main() {
	binary := flag.String("atoll", "", "the binary to test (default: build ./cmd/atoll)")
	seeds := flag.String("seeds", "1,2,3", "seeds, separated by commas")
	roles := flag.String("roles", "auto,keeper", "values for --role, separated by commas")
	plays := flag.String("plays", strings.Join(allPlays, ","), "which sets of faults to play, separated by commas")
	dir := flag.String("dir", "", "where to keep records and logs (default: a new temporary folder)")
	atOnce := flag.Int("parallel", 6, "how many meshes to run at once; each needs about three cores")
	nodes := flag.String("nodes", "", "only record, from the running mesh in this nodes.json; its password is $ATOLL_PASSWORD")
	length := flag.Duration("for", 150*time.Second, "with -nodes: how long the load runs")
	recheck := flag.String("recheck", "", "check this record.json, and run nothing")
	faults := flag.String("faults", "", "with -recheck: the file of faults that struck a run made with -nodes")
	skew := flag.Duration("skew", 100*time.Millisecond, "with -faults: the most that its clock differs from the record's")
	flag.Parse()

	held := true
	var err error
	switch {
	case flag.NArg() > 0:
		err = fmt.Errorf("unexpected argument %q", flag.Arg(0))
	case *recheck != "":
		held, err = checkFile(*recheck, *faults, *skew)
	case *faults != "":
		err = errors.New("-faults goes with -recheck")
	case *nodes != "":
		err = recordRemote(*nodes, os.Getenv("ATOLL_PASSWORD"), *dir, *length)
	default:
		held, err = runAll(*binary, *dir, strings.Split(*plays, ","), strings.Split(*seeds, ","), strings.Split(*roles, ","), max(1, *atOnce))
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "audit:", err)
		os.Exit(2)
	}
	if !held {
		os.Exit(1)
	}
}

func checkFile(path, faults string, skew time.Duration) (bool, error) {
	r, err := readRecord(path)
	if err != nil {
		return false, err
	}
	if r.Remote != (faults != "") {
		return false, errors.New("a record made with -nodes needs -faults, and no other takes it")
	}
	if r.Remote {
		text, err := os.ReadFile(faults)
		if err != nil {
			return false, err
		}
		if err := r.applyFaults(string(text), skew); err != nil {
			return false, fmt.Errorf("%s: %w", faults, err)
		}
	}
	return check(r).report(path), nil
}

func runAll(binary, dir string, plays, seeds, roles []string, atOnce int) (held bool, err error) {
	if slices.ContainsFunc(plays, func(play string) bool { return !slices.Contains(allPlays, play) }) {
		return false, fmt.Errorf("-plays takes %s", strings.Join(allPlays, ", "))
	}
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
		for _, play := range plays {
			for _, role := range roles {
				folder := filepath.Join(dir, play+"-"+role+"-"+text)
				runs.Go(func() error {
					r, err := run(binary, folder, role, play, seed)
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
	}
	err = runs.Wait()
	return held, err
}

// run makes one record, in a folder that must be new: old data would look like invented values.
func run(binary, dir, role, play string, seed uint64) (*record, error) {
	if err := os.MkdirAll(filepath.Dir(dir), 0o755); err != nil {
		return nil, err
	}
	if err := os.Mkdir(dir, 0o755); err != nil {
		return nil, err
	}
	scenario := meshFile
	if play == "jams" {
		scenario = withDeepQueue(scenario)
	}
	m, err := startMesh(binary, dir, role, scenario)
	if err != nil {
		return nil, err
	}
	defer m.stop()
	r, err := m.observe(seed, func(r *record) {
		s := storm{m, rand.New(rand.NewPCG(seed, 0))}
		r.Stalls = play != "episodes"
		switch play {
		case "stalls":
			r.Lacking = s.runStalls(seed)
		case "mishaps":
			r.Lacking = s.runMishaps()
		case "jams":
			r.Jams = true
			s.runJams(seed)
		default:
			r.Examples = s.playExamples()
			s.run(seed)
		}
	})
	if err != nil {
		return nil, err
	}
	return r, r.write(dir)
}
