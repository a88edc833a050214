// Package auditor has the audit's clients, faults and checks. It imports nothing of Atoll.
package auditor

import (
	"errors"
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

// Plays names the sets of faults.
var Plays = []string{"episodes", "stalls", "mishaps", "jams", "errands"}

// CheckFile prints the verdict on a record, and says whether it passed.
func CheckFile(path, faults string, skew time.Duration) (bool, error) {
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

// RunAll makes and checks a record for each play, seed and role.
func RunAll(binary, dir string, plays, seeds, roles []string, atOnce int) (held bool, err error) {
	if slices.ContainsFunc(plays, func(play string) bool { return !slices.Contains(Plays, play) }) {
		return false, fmt.Errorf("-plays takes %s", strings.Join(Plays, ", "))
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
		case "errands":
			r.Errands = s.runErrands()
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
