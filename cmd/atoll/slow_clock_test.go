package main

import (
	"encoding/json"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"atoll/client"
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

func (s *slowMesh) deadline(flags ...string) time.Time {
	var row struct {
		Expires time.Time `json:"atoll_expires"`
	}
	meshtest.Must(s.t, json.Unmarshal([]byte(s.run(append([]string{"export", "-", "--format", "jsonl"}, flags...)...)), &row))
	return row.Expires
}

func TestABackupOfAMeshWithASlowClockKeepsEachKeysTimeLeft(t *testing.T) {
	s, backup := newSlowMesh(t), filepath.Join(t.TempDir(), "backup")
	s.run("backup", backup)
	expectDelay := func(want time.Duration) {
		s.run("del", "login")
		s.run("restore", backup, "--prefix", "log")
		s.expectMoved(want, "--clock", "mesh")
	}
	expectDelay(0) // in the mesh as it was
	s.setWalls("0s", 0)
	expectDelay(48 * time.Hour) // in one whose clock agrees with the walls
}

func (s *slowMesh) expectQuestion(args ...string) {
	if _, err := s.try("", args...); err == nil || !strings.Contains(err.Error(), "--clock wall or --clock mesh") {
		s.t.Errorf("%v gave %v, and did not ask which clock is right", args, err)
	}
}

func (s *slowMesh) expectMoved(want time.Duration, flags ...string) {
	if got := s.deadline(flags...).Sub(s.first); (got - want).Abs() > time.Minute {
		s.t.Errorf("with %v the deadline has moved by %v, want %v", flags, got, want)
	}
}

func TestAnExportAndAnImportAskWhichClockIsRight(t *testing.T) {
	s, file := newSlowMesh(t), filepath.Join(t.TempDir(), "keys.csv")
	s.expectQuestion("export", file)
	s.expectMoved(0, "--clock", "mesh")
	s.expectMoved(48*time.Hour, "--clock", "wall")
	s.run("export", file, "--clock", "wall")
	s.run("del", "login")
	s.run("export", "-") // with no deadline left, nothing is in doubt
	s.expectQuestion("import", file)
	s.run("import", file, "--clock", "wall")
	s.expectMoved(0, "--clock", "mesh")
}

func TestARestoreFromAFastClockAsksWhichIsRight(t *testing.T) {
	s, backup := newSlowMesh(t), filepath.Join(t.TempDir(), "backup")
	s.setWalls("0s", 0)
	s.setWalls("-30m", 2)
	s.run("backup", backup)
	s.setWalls("0s", 0)
	s.run("del", "login")
	s.expectQuestion("restore", backup)
	s.run("restore", backup, "--clock", "wall")
	s.expectMoved(-30 * time.Minute)
}

func TestAStreamsDeadlineMovesWithTheOthers(t *testing.T) {
	s, file := newSlowMesh(t), filepath.Join(t.TempDir(), "keys.jsonl")
	s.run("del", "login")
	app, err := client.New(client.Options{Addrs: s.mesh.Addrs("hq-0")})
	meshtest.Must(t, err)
	defer app.Close()
	for _, command := range [][]any{{"XADD", "log", "*", "what", "fire"}, {"EXPIRE", "log", 3600}} {
		_, err := app.Do(t.Context(), command...)
		meshtest.Must(t, err)
	}
	s.run("export", file, "--clock", "wall")
	s.run("del", "log")
	s.run("import", file, "--clock", "wall")
	if left, err := app.Do(t.Context(), "TTL", "log"); err != nil || left.(int64) < 3000 || left.(int64) > 3600 {
		t.Errorf("the stream has %v s left (%v), want about an hour", left, err)
	}
}
