package faults

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"atoll/cmd/atoll/settings"
)

// awaitMended waits until the node has mended each loss that it has noticed.
func (n *node) awaitMended() {
	await(n.t, patience, n.id+" to mend its folder", func() bool {
		log := n.log.String()
		return strings.LastIndex(log, "whole again") >= strings.LastIndex(log, "has lost files")
	})
}

// Each node in turn loses files under load. Then all crash, and each disk alone must have all that was saved.
func TestFilesAreTakenFromARunningNode(t *testing.T) {
	newestLog := func(dir string) string {
		logs, _ := filepath.Glob(filepath.Join(dir, "log-*"))
		return slices.Max(logs)
	}
	t.Parallel()
	for name, harm := range map[string]func(dir string) error{
		"the log is deleted":    func(dir string) error { return os.Remove(newestLog(dir)) },
		"the log is emptied":    func(dir string) error { return os.Truncate(newestLog(dir), 0) },
		"the folder is removed": os.RemoveAll,
		"the folder is moved":   func(dir string) error { return os.Rename(dir, dir+".old") },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := startKeepers(t, 3)
			tr := m.startTraffic()
			for _, n := range slices.Backward(m) { // a keeper, the standby, the host
				must(t, harm(n.dir))
				tr.awaitWrites(outage, m...)
				n.awaitMended()
			}
			tr.verify()
			for _, n := range m {
				n.kill()
			}
			for _, n := range m {
				if _, err := os.Stat(filepath.Join(n.dir, settings.File)); err != nil {
					t.Error(err)
				}
				// A node that is alone only peeks, and so shows what its own disk had.
				conn := n.start().dial()
				await(t, patience, n.id+" to start", func() bool { return n.infos() != nil })
				for _, c := range tr.clients {
					for _, key := range c.saved {
						reply, err := conn.Do(t.Context(), "ATOLL.PEEK", key).Result()
						if must(t, err); reply.(map[any]any)["value"] != key {
							t.Fatalf("the disk of %s lacks %s", n.id, key)
						}
					}
				}
				if conn.Close(); strings.Contains(n.log.String(), "damaged") {
					t.Errorf("the folder of %s is damaged", n.id)
				}
				n.kill()
			}
		})
	}
}

func TestAHostThatCannotGetItsFolderBackGivesUpItsDuty(t *testing.T) {
	t.Parallel()
	m := startKeepers(t, 3)
	tr, host := m.startTraffic(), m[0]
	// A file takes the folder's place, in one step.
	must(t, os.WriteFile(host.dir+".old", nil, 0o600))
	must(t, unix.Renameat2(unix.AT_FDCWD, host.dir, unix.AT_FDCWD, host.dir+".old", unix.RENAME_EXCHANGE))
	m.outlastDisk(tr, 0)
	must(t, os.Remove(host.dir))
	host.awaitMended()
	tr.verify()
}
