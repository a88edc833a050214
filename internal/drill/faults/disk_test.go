package faults

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestADamagedLog(t *testing.T) {
	t.Parallel()
	for name, harm := range map[string]func(log []byte, middle int) []byte{
		"cut short":   func(log []byte, middle int) []byte { return log[:middle] },
		"flipped bit": func(log []byte, middle int) []byte { log[middle] ^= 4; return log },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := startKeepers(t, 3)
			tr, host := m.startTraffic(), m[0]
			time.Sleep(staleAfter) // so that serving without the lost part would be caught
			host.kill()
			logs, err := filepath.Glob(filepath.Join(host.dir, "log-*"))
			must(t, err)
			log, err := os.ReadFile(slices.Max(logs))
			must(t, err)
			must(t, os.WriteFile(slices.Max(logs), harm(log, len(bytes.TrimRight(log, "\x00"))/10), 0o600))
			host.start().awaitLog("damaged")
			tr.verify()
		})
	}
}

func TestTheHostReturnsEmptyToAnIslandOfTwo(t *testing.T) {
	t.Parallel()
	m := startKeepers(t, 2)
	tr, host := m.startTraffic(), m[0]
	time.Sleep(staleAfter) // so that serving from the empty disk would be caught
	host.kill()
	must(t, os.RemoveAll(host.dir))
	host.start()
	tr.awaitWrites(outage, m[1])
	tr.verify()
}

// limitFiles makes every write past a size fail, as on a full disk.
func (n *node) limitFiles(size uint64) {
	var limit unix.Rlimit
	must(n.t, unix.Prlimit(n.process.Pid, unix.RLIMIT_FSIZE, nil, &limit))
	limit.Cur = min(size, limit.Max)
	must(n.t, unix.Prlimit(n.process.Pid, unix.RLIMIT_FSIZE, &limit, nil))
}

func TestADiskFills(t *testing.T) {
	t.Parallel()
	for rank, duty := range []string{"host", "standby"} {
		t.Run(duty, func(t *testing.T) {
			t.Parallel()
			m := startKeepers(t, 3)
			tr, full, others := m.startTraffic(), m[rank], slices.Delete(slices.Clone(m), rank, rank+1)
			full.limitFiles(0)
			tr.awaitWrites(outage, others...)
			if n := others[0]; n.info("host") == full.id || n.info("standby") == full.id {
				t.Errorf("%s still counts on the full disk", n.id)
			}
			time.Sleep(staleAfter + time.Second) // it must refuse reads, or be right
			tr.awaitWrites(outage, others...)
			full.limitFiles(unix.RLIM_INFINITY)
			tr.verify()
		})
	}
}
