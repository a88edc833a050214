// Plant shows that the simulator's net has no holes. It builds the simulator once
// for each of a list of bugs, and counts the seeds that catch it. Run it from
// the module's root:
//
//	go run ./test/sim/plant -seeds 400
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
		if script := scripts[b.name]; script != "" && fails(program, script) {
			fmt.Printf("%-34s and by %s\n", "", script)
			caught++
		}
		missed = missed || caught == 0
	}
	if missed {
		os.Exit(1)
	}
}

func fails(program, test string) bool {
	out, _ := exec.Command(program, "-test.run", "^"+test+"$").CombinedOutput()
	return strings.Contains(string(out), "--- FAIL: "+test+" ")
}

// overlay writes the bug's file into dir, so the checkout at root stays as it is.
// It returns the go command's flag for using that file.
func (b bug) overlay(root, dir string) (string, error) {
	original, base := filepath.Join(root, "internal", b.file), filepath.Join(dir, b.name)
	source, err := os.ReadFile(original)
	if err != nil {
		return "", err
	}
	if n := strings.Count(string(source), b.right); n != 1 {
		return "", fmt.Errorf("%s has %q %d times, not once", b.file, b.right, n)
	}
	planted := strings.Replace(string(source), b.right, b.wrong, 1)
	list, _ := json.Marshal(map[string]any{"Replace": map[string]string{original: base + ".planted"}})
	return "-overlay=" + base + ".json",
		errors.Join(os.MkdirAll(dir, 0o755), os.WriteFile(base+".planted", []byte(planted), 0o644), os.WriteFile(base+".json", list, 0o644))
}

// build makes the simulator's test program, with the bug in it.
func (b bug) build(dir string) (program string, err error) {
	overlay, err := b.overlay(".", dir)
	if err != nil {
		return "", err
	}
	if program, err = filepath.Abs(filepath.Join(dir, b.name+".test")); err != nil {
		return "", err
	}
	return program, runGo("test", "-c", "-vet=off", overlay, "-o", program, "./test/sim")
}

func runGo(args ...string) error {
	if out, err := exec.Command("go", args...).CombinedOutput(); err != nil {
		return fmt.Errorf("%w\n%s", err, out)
	}
	return nil
}
