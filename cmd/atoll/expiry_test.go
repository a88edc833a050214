package main

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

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
