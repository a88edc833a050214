package replica

import (
	"log/slog"
	"strings"
	"testing"

	"atoll/test/sim/memfs"
)

func TestAStartReportsALostMetaFile(t *testing.T) {
	start := func(fs *memfs.FS) string {
		var log strings.Builder
		if _, err := Open(Config{FS: fs, Mesh: "mesh", Node: "node", Log: slog.New(slog.NewTextHandler(&log, nil))}); err != nil {
			t.Fatal(err)
		}
		return log.String()
	}
	for _, name := range []string{"meta", "meta.spare"} {
		fs := memfs.New(1)
		if log := start(fs) + start(fs); strings.Contains(log, "WARN") {
			t.Errorf("a sound folder logs %s", log)
		}
		fs.Unlink(name)
		if log := start(fs); !strings.Contains(log, "WARN") || !strings.Contains(log, "file "+name+":") {
			t.Errorf("without %s, a start logs %q", name, log)
		}
	}
}
