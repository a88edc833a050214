package replica

import (
	"bytes"
	"strings"
	"testing"

	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
	"atoll/internal/storage/disk"
	"atoll/test/sim/memfs"
)

// logBytes is the name and content of the newest log.
func logBytes(t *testing.T, fs *memfs.FS) (newest string, data []byte) {
	names, _ := fs.List()
	for _, name := range names {
		if strings.HasPrefix(name, "log-") {
			newest = name
		}
	}
	file, err := fs.Open(newest)
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	size, _ := file.Size()
	data = make([]byte, size)
	_, _ = file.ReadAt(data, 0)
	return newest, data
}

func (g *rig) standBy(h history) {
	for _, b := range h {
		g.hold(b)
		g.wait(0)
		g.addAll(history{b})
	}
}

func TestAStandbyLogsEachBatchOnce(t *testing.T) {
	g, h := start(t, 20)
	g.standBy(h)
	_, log := logBytes(t, g.fs)
	for _, b := range h {
		if n := bytes.Count(log, b.Data); n != 1 {
			t.Fatalf("the log has %v %d times", b.Range, n)
		}
	}
	next := newRig(t, g.fs.Crash(), h, 0)
	next.wantKept(g)
	next.wantHeld(h.records())
}

func TestABadProposalInALogCostsItsBatchAndIsReported(t *testing.T) {
	g, h := start(t, 5)
	g.standBy(h)
	fs := g.fs.Kill()
	name, log := logBytes(t, fs)
	spoilGuards(fs, name)
	file, _ := fs.Reopen(name)
	_, _ = file.WriteAt([]byte("rotten"), int64(bytes.Index(log, h[4].Data)))
	next := newRig(t, fs, h, 0)
	if next.wantHeld(h[:4].records()); !next.Damaged() || next.Regained(true) {
		t.Fatal("the copy does not know what it lacks")
	}
	if next.addAll(h[4:]); !next.Regained(false) {
		t.Fatal("the copy is still damaged with every batch back")
	}
}

func TestOnlyTheTailKeepsAnswersOnDisk(t *testing.T) {
	g, _ := start(t, 0)
	batch := func(seq uint64, old string) record.Batch {
		b := record.NewBuilder(frontier.Dot{Origin: 1, Seq: seq})
		b.Add([]byte("key"), record.State{}, nil)
		b.Answer(record.Answer{Ticket: 7, Seq: seq, Results: []record.Result{{Existed: true, Old: []byte(old)}}})
		return b.Finish()
	}
	g.hold(batch(2, "proposed"))
	g.addAll(history{batch(1, "committed")})
	if _, log := logBytes(t, g.fs); !bytes.Contains(log, []byte("proposed")) || bytes.Contains(log, []byte("committed")) {
		t.Errorf("the log is %q", bytes.TrimRight(log, disk.Filler))
	}
}
