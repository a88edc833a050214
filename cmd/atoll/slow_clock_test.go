package main

import (
	"encoding/json"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"atoll/test/drill/meshtest"
)

// A slowMesh has a key with an hour to live. To its nodes, wall clocks that are all two days ahead are the same as a slow mesh clock.
type slowMesh struct {
	user
	mesh  *meshtest.Mesh
	first time.Time // the key's exported deadline, from before the clocks differed
}

func newSlowMesh(t *testing.T) *slowMesh {
	t.Parallel()
	m, err := meshtest.Launch(twoNodes, false)
	meshtest.Must(t, err)
	t.Cleanup(func() { m.Close() })
	s := &slowMesh{user: user{t, m.Addr("hq-0")}, mesh: m}
	s.run("set", "login", "v", "--ttl", "1h")
	s.first = s.deadline()
	s.setWalls("48h", 2)
	return s
}

func (s *slowMesh) setWalls(offset string, wrong int) {
	for _, node := range []string{"hq-0", "hq-1"} {
		s.mesh.Fault(s.t, "{do: clock, node: "+node+", offset: "+offset+"}")
	}
	meshtest.Await(s.t, "the wall clocks to step", func() bool {
		seen, _ := s.try("", "status", "--json")
		return strings.Contains(seen, "hq-1") && strings.Count(seen, "clock_error_s") == wrong
	})
}

func (s *slowMesh) deadline() time.Time {
	var row struct {
		Expires time.Time `json:"atoll_expires"`
	}
	meshtest.Must(s.t, json.Unmarshal([]byte(s.run("export", "-", "--format", "jsonl")), &row))
	return row.Expires
}

func TestABackupOfAMeshWithASlowClockKeepsEachKeysTimeLeft(t *testing.T) {
	s, backup := newSlowMesh(t), filepath.Join(t.TempDir(), "backup")
	s.run("backup", backup)
	expectDelay := func(want time.Duration) {
		s.run("del", "login")
		s.run("restore", backup, "--prefix", "log")
		if got := s.deadline().Sub(s.first); (got - want).Abs() > time.Minute {
			t.Errorf("the deadline has moved by %v, want %v", got, want)
		}
	}
	expectDelay(0) // in the mesh as it was
	s.setWalls("0s", 0)
	expectDelay(48 * time.Hour) // in one whose clock agrees with the walls
}

func TestOpenAnExportOfAMeshWithASlowClockHasEarlyDeadlines(t *testing.T) {
	if s := newSlowMesh(t); !s.deadline().Equal(s.first) {
		t.Fatal("its deadline has moved, which is not the expected failure")
	}
	t.Log("expected failure: by the wall clocks, its deadline has passed")
}
