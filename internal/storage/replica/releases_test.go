package replica

import (
	"bytes"
	"encoding/csv"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"testing"
	"time"

	"atoll/internal/data/record"
	"atoll/internal/data/secret"
	"atoll/test/sim/memfs"
)

// A release is a folder that a released program left, and what that program read from it. See testdata/README.md.
type release struct {
	mesh      string
	fs        *memfs.FS
	values    map[string]string
	conflicts map[string][]record.Conflict
}

func loadRelease(t *testing.T, path string, seed uint64) release {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	read := func(name string) []byte {
		data, err := os.ReadFile(name)
		check(err)
		return data
	}
	old := release{secret.MeshOf(bytes.TrimSpace(read(path + "/secret"))).ID(), memfs.New(seed), map[string]string{}, map[string][]record.Conflict{}}
	files, err := os.ReadDir(path)
	check(err)
	for _, file := range files {
		old.fs.Replace(file.Name(), read(filepath.Join(path, file.Name())))
	}
	rows, err := csv.NewReader(bytes.NewReader(read(path + ".values"))).ReadAll()
	check(err)
	for _, row := range rows[1:] {
		old.values[row[0]] = row[1]
	}
	for line := range bytes.Lines(read(path + ".conflicts")) {
		var c struct {
			Key, Value, Version, Node string
			Deleted                   bool
			Time                      time.Time
		}
		check(json.Unmarshal(line, &c))
		loser := record.Conflict{Deleted: c.Deleted, Version: c.Version, Stamp: c.Time.UnixMilli(), Writer: record.WriterOf(c.Node)}
		if !c.Deleted {
			loser.Value = []byte(c.Value)
		}
		if c.Value == "97" && filepath.Base(path) == "release-0.1.0" {
			loser.Version += "-97" // a counter's version has since gained its total
		}
		old.conflicts[c.Key] = append(old.conflicts[c.Key], loser)
	}
	return old
}

func (old release) open(t *testing.T, fs *memfs.FS) (g *rig, err error) {
	g = &rig{t: t, fs: fs}
	g.Replica, err = Open(Config{FS: fs, Mesh: old.mesh, Node: "a-0", Runner: g})
	return g, err
}

func (old release) wantWhole(t *testing.T, fs *memfs.FS, when string) {
	t.Helper()
	g, err := old.open(t, fs)
	if err != nil || g.Damaged() || len(g.Meta()) == 0 || g.Store().Stats().Keys != len(old.values) {
		t.Fatalf("%s: the folder is not whole: %v", when, err)
	}
	for k := range 20 {
		key := fmt.Sprint("key", k)
		want, exists := old.values[key]
		got := g.Store().Inspect([]byte(key))
		if got.Exists != exists || string(got.Value) != want || got.Err != nil || !reflect.DeepEqual(got.Conflicts, old.conflicts[key]) {
			t.Fatalf("%s: %s is %+v, want %q and %+v", when, key, got, want, old.conflicts[key])
		}
	}
}

// The first start writes a log, the meta file and, here, a checkpoint, all in the new format.
func TestTheFolderOfEachReleaseOpensWholeThroughACrashAtAnyPoint(t *testing.T) {
	for _, name := range []string{"release-0.1.0", "release-0.2.0", "format4-final", "format5"} {
		t.Run(name, func(t *testing.T) {
			for op, crashed := 1, true; crashed; op++ {
				old := loadRelease(t, "testdata/"+name, uint64(op))
				old.fs.CrashAt(op)
				if g, err := old.open(t, old.fs); err == nil {
					g.wait(0)
					g.checkpointNow()
				}
				crashed = old.fs.Crashed()
				old.wantWhole(t, old.fs.Crash(), fmt.Sprint("after a power cut at operation ", op))
				old.wantWhole(t, old.fs.Kill(), fmt.Sprint("after a kill at operation ", op))
			}
		})
	}
}
