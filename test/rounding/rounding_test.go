// Package rounding checks that nodes give the same answers and make the same records, whatever their processors.
package rounding

import (
	"io/fs"
	"os"
	"os/exec"
	"regexp"
	"strconv"
	"strings"
	"testing"
)

const root = "../.."

var (
	// spared matches the tests, and the files whose floating-point numbers decide only rates, waits and figures for operators.
	spared = regexp.MustCompile(`_test\.go$|/recordtest/|^internal/(mesh|node|api/meter|island/credit)/|` +
		`^internal/(api/server/admission|island/(election/standing|feed/pack|order/(admission|allowance))|role/member/(mergelog|origins))\.go$`)
	// inexact matches a use of a function of package math whose last bits depend on the processor.
	inexact = regexp.MustCompile(`(?m)^(?:[^/\n]|/[^/\n])*\b(math\.(?:A?(?i:sin|cos|tan)h?|Sincos|Atan2|Exp\w*|Log|Log1\w+|Log2|Pow|Cbrt|Hypot|Erf\w*|L?[Gg]amma|[JY][01n]))\b`)
	fused   = regexp.MustCompile(`\(atoll/([^()]+\.go):(\d+)\)\s+FN?M(ADD|SUB)[DS]\s`)
)

func source(t *testing.T, name string) string {
	text, err := fs.ReadFile(os.DirFS(root), name)
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}

func TestNoAnswerRestsOnAnInexactFunction(t *testing.T) {
	err := fs.WalkDir(os.DirFS(root), "internal", func(name string, _ fs.DirEntry, err error) error {
		if err == nil && strings.HasSuffix(name, ".go") && !spared.MatchString(name) {
			for _, use := range inexact.FindAllStringSubmatch(source(t, name), -1) {
				t.Errorf("%s uses %s, which differs between processors; see package trig", name, use[1])
			}
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
}

func TestNoAnswerRestsOnAProductThatTheCompilerMayFuse(t *testing.T) {
	build := exec.Command("go", "build", "-trimpath", "-gcflags=-S", "./internal/...", "./client/...", "./cmd/atoll/bulk/...")
	build.Dir, build.Env = root, append(os.Environ(), "GOOS=linux", "GOARCH=arm64", "CGO_ENABLED=0")
	assembly, err := build.CombinedOutput()
	if err != nil {
		t.Fatalf("%v: %s", err, assembly[max(0, len(assembly)-2000):])
	}
	asked := 0
	for line := range strings.Lines(string(assembly)) {
		if !strings.Contains(line, "\tFM") && !strings.Contains(line, "\tFNM") { // the pattern alone is slow
			continue
		}
		at := fused.FindStringSubmatch(line)
		if at == nil || spared.MatchString(at[1]) {
			continue
		}
		number, _ := strconv.Atoi(at[2])
		if strings.Contains(strings.Split(source(t, at[1]), "\n")[number-1], "math.FMA(") {
			asked++
		} else {
			t.Errorf("%s:%d has a product that arm64 fuses with a sum; put float64() round it", at[1], number)
		}
	}
	if asked == 0 {
		t.Error("found not even the fused products that the source asks for")
	}
}
