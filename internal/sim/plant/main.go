// Plant shows that the simulator's net has no holes. It builds the simulator once
// for each of a list of bugs, and counts the seeds that catch it. Run it from
// the module's root:
//
//	go run ./internal/sim/plant -seeds 400
package main

import (
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
)

func main() {
	seeds := flag.Int("seeds", 400, "seeds to run for each bug; 0 only builds")
	dir := flag.String("dir", filepath.Join(os.TempDir(), "atoll-plant"), "where the programs go")
	flag.Parse()
	missed := false
	for _, b := range bugs {
		program, err := b.build(*dir)
		if err != nil {
			log.Fatalf("%s: %v", b.name, err)
		}
		if *seeds == 0 {
			continue
		}
		// It is meant to fail, so only its output counts.
		out, _ := exec.Command(program, "-test.run", "TestChaos", "-seeds", fmt.Sprint(*seeds)).CombinedOutput()
		caught := len(regexp.MustCompile(`(?m)^ +chaos_test.go:\d+: seed \d+:`).FindAll(out, -1))
		fmt.Printf("%-34s caught by %d of %d seeds\n", b.name, caught, *seeds)
		missed = missed || caught == 0
	}
	if missed {
		os.Exit(1)
	}
}

// planted is the bug's file, with the bug in it.
func (b bug) planted(root string) (string, error) {
	source, err := os.ReadFile(filepath.Join(root, "internal", b.file))
	if n := strings.Count(string(source), b.right); err == nil && n != 1 {
		err = fmt.Errorf("%s has %q %d times, not once", b.file, b.right, n)
	}
	return strings.Replace(string(source), b.right, b.wrong, 1), err
}

// build uses an overlay, so the checkout stays as it is.
func (b bug) build(dir string) (program string, err error) {
	source, err := b.planted(".")
	if err != nil {
		return "", err
	}
	base, err := filepath.Abs(filepath.Join(dir, b.name))
	if err != nil {
		return "", err
	}
	overlay, _ := json.Marshal(map[string]any{"Replace": map[string]string{filepath.Join("internal", b.file): base + ".planted"}})
	if err := errors.Join(os.MkdirAll(dir, 0o755), os.WriteFile(base+".planted", []byte(source), 0o644), os.WriteFile(base+".json", overlay, 0o644)); err != nil {
		return "", err
	}
	if out, err := exec.Command("go", "test", "-c", "-vet=off", "-overlay", base+".json", "-o", base+".test", "./internal/sim").CombinedOutput(); err != nil {
		return "", fmt.Errorf("%w\n%s", err, out)
	}
	return base + ".test", nil
}
