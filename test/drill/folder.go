package drill

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"atoll/test/drill/scenario"

	"golang.org/x/sys/unix"
)

const (
	// ScenarioFile is the copy of its scenario that a drill leaves in its folder.
	ScenarioFile = "drill.yaml"
	// ownedFile names what a drill made in its folder, one entry a line.
	ownedFile = "drill.files"
)

// claimFolder readies a folder for a new mesh. It removes what an earlier drill
// made there, and nothing else: a drill wipes disks, so it must never adopt a
// mesh that someone cares about. noteFiles records what has been made since.
func claimFolder(dir string, sc *scenario.Scenario) (noteFiles func(), err error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	folder, err := os.Open(dir)
	if err != nil {
		return nil, err
	}
	defer folder.Close()
	if err := unix.Flock(int(folder.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil { // a running mesh holds this lock
		return nil, fmt.Errorf("another process is using %s: %w", dir, err)
	}
	names, err := folder.Readdirnames(0)
	if err != nil {
		return nil, err
	}
	owned, _ := os.ReadFile(filepath.Join(dir, ownedFile)) // without it, nothing is the drill's
	var others []string
	for _, name := range names {
		switch {
		case name == ownedFile, slices.Contains(strings.Split(string(owned), "\n"), name):
			if err := os.RemoveAll(filepath.Join(dir, name)); err != nil {
				return nil, err
			}
		case sc.NodeIndex(name) >= 0, name == "secret":
			return nil, fmt.Errorf("%s holds a mesh that no drill made; give the drill another folder", dir)
		default:
			others = append(others, name)
		}
	}
	noteFiles = func() {
		var made []string
		entries, _ := os.ReadDir(dir)
		for _, entry := range entries {
			if !slices.Contains(others, entry.Name()) {
				made = append(made, entry.Name())
			}
		}
		// If this fails, the next drill refuses the folder, which is safe.
		os.WriteFile(filepath.Join(dir, ownedFile), []byte(strings.Join(made, "\n")), 0o644)
	}
	return noteFiles, os.WriteFile(filepath.Join(dir, ScenarioFile), sc.YAML(), 0o644)
}
