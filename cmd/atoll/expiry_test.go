package main

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"atoll/test/drill/meshtest"
)

func TestDeadlinesOutlastBackupsAndExports(t *testing.T) {
	meshtest.OnEachRole(t, func(t *testing.T, _, addr string) {
		u, p := user{t, addr}, meshtest.Prefix(t)
		rows := `{"key":"gone","value":"x","atoll_expires":"2001-01-01T00:00:00Z"}` + "\n" + `{"key":"plain","value":"x"}` + "\n"
		for i := range 700 { // more than one command takes
			rows += fmt.Sprintf(`{"key":"timed%03d","value":"%d","atoll_expires":"2100-01-01T00:00:%02d.123Z"}`+"\n", i, i, i%60)
		}
		u.expect("Wrote 701 keys. Left out 1 key that had expired.", "import", fileWith(t, "keys.jsonl", rows), "--add-prefix", p)
		export := func() string { return u.run("export", "-", "--format", "jsonl", "--prefix", p) }
		want, backup := export(), filepath.Join(t.TempDir(), "backup")
		if strings.Count(want, "atoll_expires") != 700 || !strings.Contains(want, `"value":"61","atoll_expires":"2100-01-01T00:00:01.123Z"`) {
			t.Fatalf("the export is %.500s", want)
		}
		u.run("backup", backup, "--prefix", p)
		sheet := fileWith(t, "keys.csv", u.run("export", "-", "--format", "csv", "--prefix", p))
		for _, load := range [][]string{{"restore", backup}, {"restore", backup, "--overwrite"}, {"restore", backup, "--discard"}, {"import", sheet}} {
			u.run("del", p+"timed007")
			if len(load) > 2 || load[0] == "import" {
				u.run("set", p+"timed008", "other")
				u.run("set", p+"plain", "other", "--ttl", "1h")
				u.expect(`"expires_at":"20`, "get", p+"plain", "--json")
			}
			if u.run(load...); export() != want {
				t.Errorf("after %s the export differs", load)
			}
		}
		u.expectFailure("is not a time", "import", fileWith(t, "bad.jsonl", `{"key":"k","value":"v","atoll_expires":"soon"}`))
	})
}

func TestAWrongWallClockChangesNoDeadlineInABackup(t *testing.T) {
	m, err := meshtest.Launch(twoNodes, false)
	meshtest.Must(t, err)
	defer m.Close()
	right, wrong := user{t, m.Addr("hq-0")}, user{t, m.Addr("hq-1")}
	m.Fault(t, "{do: clock, node: hq-1, offset: -48h}")
	right.run("set", "login", "v", "--ttl", "1h")
	meshtest.Await(t, "the wall clock to step", func() bool {
		seen, err := wrong.try("", "get", "login", "--json")
		return err == nil && !strings.Contains(seen, time.Now().UTC().Add(time.Hour).Format(`"2006-01-02T`))
	})
	want := right.run("export", "-", "--format", "jsonl")
	for _, through := range [][2]user{{wrong, right}, {right, wrong}} {
		backup := filepath.Join(t.TempDir(), "backup")
		through[0].run("backup", backup)
		through[1].run("del", "login")
		through[1].run("restore", backup)
		through[1].expect(want, "export", "-", "--format", "jsonl")
	}
}

// The host takes over a second to end so many.
func TestAnExportLeavesOutOverdueValues(t *testing.T) {
	m, err := meshtest.Launch(twoNodes, false)
	meshtest.Must(t, err)
	defer m.Close()
	u, deadline := user{t, m.Addr("hq-0")}, time.Now().Add(5*time.Second)
	var rows strings.Builder
	for i := range 60_000 {
		fmt.Fprintf(&rows, `{"key":"%d","value":"","atoll_expires":%q}`+"\n", i, deadline.Format(time.RFC3339Nano))
	}
	u.run("import", fileWith(t, "keys.jsonl", rows.String()))
	time.Sleep(time.Until(deadline.Add(300 * time.Millisecond)))
	if got := u.run("export", "-", "--format", "jsonl"); strings.Contains(got, "atoll_expires") {
		t.Errorf("the export has %.200s", got)
	}
}
