package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"atoll/internal/data/status"
	"atoll/test/drill/meshtest"
)

func TestMain(m *testing.M) { meshtest.Main(m) }

// A user runs commands against one node.
type user struct {
	t    *testing.T
	addr string
}

// try returns a command's standard output.
func (u user) try(input string, args ...string) (string, error) {
	var out, notes bytes.Buffer
	root := newRootCommand()
	root.SetArgs(append(args, "--resp", u.addr))
	root.SetIn(strings.NewReader(input))
	root.SetOut(&out)
	root.SetErr(&notes)
	err := root.ExecuteContext(u.t.Context())
	return out.String(), err
}

func (u user) run(args ...string) string {
	u.t.Helper()
	out, err := u.try("", args...)
	if err != nil {
		u.t.Fatalf("%q: %v", args, err)
	}
	return out
}

func (u user) expect(want string, args ...string) {
	u.t.Helper()
	if out := u.run(args...); !strings.Contains(out, want) {
		u.t.Fatalf("%q printed %.2000q, want %q", args, out, want)
	}
}

func (u user) expectFailure(want string, args ...string) {
	u.t.Helper()
	if _, err := u.try("", args...); err == nil || !strings.Contains(err.Error(), want) {
		u.t.Fatalf("%q gave %v, want %q", args, err, want)
	}
}

func (u user) await(want string, args ...string) {
	u.t.Helper()
	meshtest.Await(u.t, fmt.Sprintf("%q to print %q", args, want), func() bool {
		out, _ := u.try("", args...)
		return strings.Contains(out, want)
	})
}

func fileWith(t *testing.T, name, content string) string {
	path := filepath.Join(t.TempDir(), name)
	meshtest.Must(t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

func TestKeyCommands(t *testing.T) {
	meshtest.OnEachRole(t, func(t *testing.T, _, addr string) {
		u, key := user{t, addr}, meshtest.Prefix(t)
		u.expectFailure("no such key", "get", key)
		u.expect("OK", "set", key, "12", "--if-absent")
		u.expectFailure("not saved", "set", key, "13", "--if-absent")

		var watched meshtest.Transcript
		ctx, stop := context.WithCancel(t.Context())
		watch, ended := prepareAtoll(ctx, &watched, "watch", key, "--resp", addr), make(chan error)
		go func() { ended <- watch() }()
		sees := func(text string) {
			eventually(t, text, func() bool { return strings.Contains(watched.String(), text) })
		}
		sees(key + "\t12\nUp to date")

		var entry struct{ Value, Version string }
		meshtest.Must(t, json.Unmarshal([]byte(u.run("get", key, "--json")), &entry))
		u.expect("OK", "set", key, "--file", fileWith(t, "value", "\x1b[2J\xff"), "--if-version", entry.Version)
		u.expectFailure("not saved", "set", key, "14", "--if-version", entry.Version)
		if got := u.run("get", key, "--raw"); entry.Value != "12" || got != "\x1b[2J\xff" {
			t.Fatalf("got %q, then %q", entry.Value, got)
		}
		sees(`"\x1b[2J\xff"`)
		u.expect("Deleted 1 key.", "del", key, key+"none")
		sees("(deleted)")
		stop()
		meshtest.Must(t, <-ended)
	})
}

func TestImportAndExport(t *testing.T) {
	meshtest.OnEachRole(t, func(t *testing.T, _, addr string) {
		u, prefix := user{t, addr}, meshtest.Prefix(t)
		var rows strings.Builder
		for i := range 2500 {
			value := fmt.Sprintf("=%d", i)
			if i < 40 { // together, more than a cache gives in one reply
				value = strings.Repeat("x", 64<<10)
			}
			fmt.Fprintf(&rows, "%04d;%s\r\n", i, value)
		}
		bad := fileWith(t, "bad.csv", "Key;Value\r\n"+rows.String()+"0050;other\r\n")
		u.expectFailure(`line 2502: the key "`+prefix+`0050" has another value on line 52`, "import", bad, "--add-prefix", prefix)
		if left := u.run("export", "--prefix", prefix, "--format", "jsonl"); left != "" {
			t.Fatalf("a bad file wrote %.100q", left)
		}
		u.expect("Wrote 2500 keys.", "import", fileWith(t, "good.csv", "Key;Value\r\n"+rows.String()), "--add-prefix", prefix)
		u.run("set", prefix+"\xff", "\x00\r\n")
		u.expect("0050,'=50,apostrophe\n", "export", "--prefix", prefix)

		want := u.run("export", "--prefix", prefix, "--format", "jsonl")
		for _, format := range []string{"csv", "jsonl"} {
			file := u.run("export", "--prefix", prefix, "--format", format)
			u.run("del", prefix+"0001", prefix+"2499", prefix+"\xff")
			out, err := u.try(file, "import", "-", "--keep-existing")
			if err != nil || !strings.Contains(out, "Wrote 3 keys. Left alone 2498") || u.run("export", "--prefix", prefix, "--format", "jsonl") != want {
				t.Fatalf("%s did not come back: %s%v", format, out, err)
			}
		}
		u.expectFailure("--force", "export", bad)
	})
}

// The story of a split, as an operator lives it.
func TestStatusConflictsForgetAndBackup(t *testing.T) {
	t.Parallel()
	m := meshtest.Start(t)
	base, camp := user{t, m.Addr(meshtest.Cache)}, user{t, m.Addr("camp-1")}
	base.expect("All is well.", "status", "--wait", "30s")
	base.expectFailure("stop it first", "forget", "camp-0")
	base.expectFailure("no node of that name", "forget", "camp-9")
	base.run("set", "gone", "old")
	camp.await("old", "get", "gone")

	m.Split(t)
	base.await("CUT OFF for", "status")
	for _, key := range []string{"beds", "cots", "gone", "tents"} {
		camp.run("set", key, "camp's")
		base.run("set", key, "base's")
	}
	base.run("del", "gone")
	camp.run("set", "water", "40")

	// Camp is taken for retired, and that outlasts a crash of the node that was told.
	base.expect("Forgot camp-1.", "forget", "camp-0", "camp-1")
	user{t, m.Addr("base-0")}.await("5 of 5 nodes", "status")
	base.expect("atoll forget --lost camp-0 camp-1", "status")
	base.expect("Wrote off the lost folder of camp-0.\nAn old folder may be running elsewhere", "forget", "--lost", "camp-0")
	m.Fault(t, "{do: kill, node: "+meshtest.Cache+"}")
	m.Fault(t, "{do: start, node: last}")
	base.await("5 of 5 nodes", "status")
	m.Fault(t, "{do: heal}")
	base.await("40", "get", "water")
	var s status.Status
	meshtest.Must(t, json.Unmarshal([]byte(base.run("status", "--json", "--wait", "30s")), &s))
	if s.Members != 7 || len(s.Nodes) != 7 {
		t.Fatalf("%d of %d nodes after the merge", s.Members, len(s.Nodes))
	}

	base.expect("beds = base's\n  lost: camp's\n    written on camp-1 at ", "conflicts", "b")
	base.expect("Restored.", "conflicts", "restore", "cots")
	base.expectFailure("nothing to do", "conflicts", "restore", "cots")
	base.expect("cots = camp's\n  lost: base's", "conflicts", "cots")
	base.expectFailure("cots has changed", "conflicts", "restore", "cots", "--if-version", "outdated")
	var seen struct{ Version string }
	meshtest.Must(t, json.Unmarshal([]byte(base.run("get", "cots", "--json")), &seen))
	base.expect("Restored.", "conflicts", "restore", "cots", "--if-version", seen.Version)
	base.expectFailure("has 0 conflicts", "conflicts", "restore", "cots")
	base.run("set", "cots", "camp's")
	base.expect("Dismissed.", "conflicts", "dismiss", "tents")
	base.expectFailure("has 0 conflicts", "conflicts", "dismiss", "tents")

	file := filepath.Join(t.TempDir(), "atoll.backup")
	base.run("backup", file)
	conflicts, values := base.run("conflicts", "--json"), base.run("export")
	other, err := meshtest.Launch("name: other\nduration: 1s\nsites: [{name: camp, nodes: 2, ram_gib: [2, 1], lan: {rtt: 1ms, mbit: 1000}}]", true)
	meshtest.Must(t, err)
	fresh := user{t, other.Addr("camp-1")}
	whole, _ := os.ReadFile(file)
	fresh.expectFailure("damaged", "restore", fileWith(t, "cut", string(whole[:len(whole)-1])))
	fresh.expectFailure("no such key", "get", "beds")
	fresh.expect("Wrote 4 keys and ", "restore", file)
	fresh.expect("Wrote 0 keys.", "restore", file)
	if gotConflicts, gotValues := fresh.run("conflicts", "--json"), fresh.run("export"); gotConflicts != conflicts || gotValues != values {
		t.Fatalf("restored\n%s%swant\n%s%s", gotValues, gotConflicts, values, conflicts)
	}

	// Newer data stays, unless it is told to go.
	base.run("set", "beds", "newer")
	base.run("set", "pumps", "2")
	base.run("del", "water")
	base.expect("Wrote 1 key. Left alone 3 keys", "restore", file)
	base.expect("beds,newer,\ncots,camp's,\npumps,2,\ntents,base's,\nwater,40,", "export")
	base.run("restore", file, "--overwrite")
	base.expect("beds,base's,\ncots,camp's,\npumps,2,", "export")
	base.expect("beds = base's\n  lost: newer\n", "conflicts", "beds")
	conflicts = base.run("conflicts")
	base.run("restore", file, "--overwrite")
	base.run("set", "beds", "unwanted")
	base.run("restore", file, "--discard")
	if got := base.run("conflicts"); got != conflicts {
		t.Errorf("the conflicts went from\n%sto\n%s", conflicts, got)
	}
}

// A crashingWriter is a file that has a node crash at the first write to it.
type crashingWriter struct {
	bytes.Buffer
	crash func()
}

func (w *crashingWriter) Write(p []byte) (int, error) {
	w.crash()
	return w.Buffer.Write(p)
}

func TestAnExportOutlastsItsNode(t *testing.T) {
	t.Parallel()
	m := meshtest.Start(t)
	u := user{t, m.Addr(meshtest.Keeper)}
	var want strings.Builder
	for i := range 20_000 { // more pages than are read ahead
		fmt.Fprintf(&want, `{"key":"%05d","value":"%[1]d"}`+"\n", i)
	}
	_, err := u.try(want.String(), "import", "-")
	meshtest.Must(t, err)
	out := &crashingWriter{crash: sync.OnceFunc(func() {
		m.Fault(t, "{do: kill, node: "+meshtest.Keeper+"}")
		m.Fault(t, "{do: start, node: last}")
	})}
	meshtest.Must(t, prepareAtoll(t.Context(), out, "export", "--format=jsonl", "--retry-for=40s", "--resp", u.addr)())
	if got := strings.TrimSuffix(out.String(), "Exported 20000 keys.\n"); got != want.String() {
		t.Fatalf("got %d lines", strings.Count(got, "\n"))
	}
}
