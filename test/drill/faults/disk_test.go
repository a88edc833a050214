package faults

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"atoll/internal/storage/disk"

	"golang.org/x/sys/unix"
)

func TestADamagedLog(t *testing.T) {
	t.Parallel()
	for name, harm := range map[string]func(log []byte, middle int) []byte{
		"cut short": func(log []byte, middle int) []byte { return log[:middle] },
		"flipped bit": func(log []byte, middle int) []byte {
			// The zeros between frames hold nothing, so a flip there is no damage.
			log[middle+slices.IndexFunc(log[middle:], func(b byte) bool { return b != 0 })] ^= 4
			return log
		},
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
			must(t, os.WriteFile(slices.Max(logs), harm(log, disk.GuardsEnd+(len(bytes.TrimRight(log, disk.Filler))-disk.GuardsEnd)/10), 0o600))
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
			tr, full := m.startTraffic(), m[rank]
			full.limitFiles(0)
			m.outlastDisk(tr, rank)
			full.limitFiles(unix.RLIM_INFINITY)
			tr.verify()
		})
	}
}

func TestASyncHangsOrFails(t *testing.T) {
	t.Parallel()
	for rank, duty := range []string{"host", "standby"} {
		for _, trouble := range []string{"hangs", "fails"} {
			t.Run(duty+" "+trouble, func(t *testing.T) {
				t.Parallel()
				gate, m := newSyncGate(t), newMesh(t, "auto", "auto", "auto")
				m[rank].syncs = gate
				tr, broken := m.start().startTraffic(), &gate.hung
				if trouble == "fails" {
					broken = &gate.failing
				}
				broken.Store(true)
				m.outlastDisk(tr, rank)
				broken.Store(false)
				tr.verify()
			})
		}
	}
}

// outlastDisk checks that the others go on without a leader whose disk has just failed.
func (m mesh) outlastDisk(tr *traffic, rank int) {
	failed, others := m[rank], slices.Delete(slices.Clone(m), rank, rank+1)
	tr.awaitWrites(outage, others...)
	if n := others[0]; n.info("host") == failed.id || n.info("standby") == failed.id {
		tr.t.Errorf("%s still counts on the disk of %s", n.id, failed.id)
	}
	time.Sleep(staleAfter + time.Second) // it must refuse reads, or be right
	tr.awaitWrites(outage, others...)
}
