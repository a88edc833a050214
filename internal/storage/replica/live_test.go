package replica

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
	"atoll/internal/storage/disk"
	"atoll/internal/storage/store"
)

// A live replica has a real folder, and jobs that run beside its loop.
type live struct {
	*Replica
	began   time.Time
	written atomic.Int64
	jobs    sync.WaitGroup
	dones   chan func(time.Duration)
}

func (l *live) Run(_ Lane, job func(), done func(time.Duration)) {
	l.jobs.Go(func() {
		job()
		l.dones <- done
	})
}

// A countingFS counts the bytes written to new files.
type countingFS struct {
	disk.FS
	written *atomic.Int64
}

type countingFile struct {
	disk.File
	written *atomic.Int64
}

func (c countingFS) Create(name string) (disk.File, error) {
	file, err := c.FS.Create(name)
	return countingFile{file, c.written}, err
}

func (c countingFile) WriteAt(b []byte, at int64) (int, error) {
	c.written.Add(int64(len(b)))
	return c.File.WriteAt(b, at)
}

func openLive(t testing.TB, dir string) *live { return openLiveWith(t, dir, 1<<40) }

func openLiveWith(t testing.TB, dir string, checkpointBytes int64) *live {
	fs, err := disk.OS(dir)
	if err != nil {
		t.Fatal(err)
	}
	l := &live{began: time.Now(), dones: make(chan func(time.Duration), Lanes)}
	if l.Replica, err = Open(Config{FS: countingFS{fs, &l.written}, Mesh: "mesh", Node: "node", Runner: l, CheckpointBytes: checkpointBytes}); err != nil {
		t.Fatal(err)
	}
	return l
}

func (l *live) close(t testing.TB) {
	l.jobs.Wait()
	if err := l.Close(); err != nil {
		t.Error(err)
	}
	l.cfg.FS.Close()
}

func (l *live) until(reached func() bool) {
	for !reached() {
		l.Step(time.Since(l.began))
		(<-l.dones)(time.Since(l.began))
	}
}

// save returns how long b took to be shown.
func (l *live) save(b record.Batch) time.Duration {
	start := time.Now()
	l.Add(time.Since(l.began), b, true)
	l.until(func() bool { return l.Held().HasRange(b.Range) })
	return time.Since(start)
}

// A writer makes batches that set random values under a fixed number of keys.
type writer struct {
	random    *rand.ChaCha8
	seq, keys uint64
}

func (w *writer) batch(s *store.Store, records int) record.Batch {
	builder := record.NewBuilder(frontier.Dot{Origin: 1, Seq: w.seq + 1})
	for range records {
		w.seq++
		op := record.Op{Kind: record.Set, Key: fmt.Appendf(nil, "pos:%08d", w.seq%w.keys), Value: make([]byte, 35)}
		_, _ = w.random.Read(op.Value)
		state, _, _ := s.State(op.Key).Apply(op, record.Write{Dot: builder.Next(), Stamp: int64(w.seq)})
		builder.Add(op.Key, state, nil)
	}
	return builder.Finish()
}

func filled(t testing.TB, dir string, keys uint64) (*live, *writer) {
	l, w := openLive(t, dir), &writer{random: rand.NewChaCha8([32]byte{}), keys: keys}
	for w.seq < keys {
		l.save(w.batch(l.Store(), 1000))
	}
	return l, w
}

// checkpointUnderLoad returns the waits of the writes made during a checkpoint.
func (l *live) checkpointUnderLoad(w *writer) (waits []time.Duration) {
	for l.checkpoint.phase = wanted; l.checkpoint.phase != resting; {
		waits = append(waits, l.save(w.batch(l.Store(), 10)))
	}
	return waits
}

func TestCheckpointAndParcelAreExactBesideLiveWrites(t *testing.T) {
	dir := t.TempDir()
	l, w := filled(t, dir, 20_000)
	l.checkpointUnderLoad(w)

	copied, want := store.New(), store.Stats{}
	prints := map[uint64]store.Stats{w.seq: l.Store().Stats()}
	l.BuildParcel(nil, func(_ time.Duration, p Parcel) {
		for _, chunk := range p.Chunks {
			if err := copied.Import(chunk); err != nil {
				t.Fatal(err)
			}
		}
		want = prints[p.Gives.Len()]
	})
	for copied.Stats().Keys == 0 {
		l.save(w.batch(l.Store(), 10))
		prints[w.seq] = l.Store().Stats()
	}
	if copied.Stats().Fingerprint != want.Fingerprint {
		t.Error("the parcel is not the join of what it gives")
	}
	l.close(t)

	next := openLive(t, dir)
	defer next.close(t)
	if next.Damaged() || !slices.Equal(next.Held(), l.Held()) || next.Store().Stats().Fingerprint != l.Store().Stats().Fingerprint {
		t.Errorf("after a restart: damaged %v, holds %v of %v", next.Damaged(), next.Held(), l.Held())
	}
}

// BenchmarkCheckpoint times a checkpoint, the writes beside it, and a restart.
func BenchmarkCheckpoint(b *testing.B) {
	for _, keys := range []uint64{500_000, 2_000_000} {
		b.Run(fmt.Sprint("keys=", keys), func(b *testing.B) {
			dir := b.TempDir()
			l, w := filled(b, dir, keys)
			var waits []time.Duration
			for b.Loop() {
				waits = append(waits, l.checkpointUnderLoad(w)...)
			}
			l.close(b)
			slices.Sort(waits)
			b.ReportMetric(float64(waits[len(waits)*99/100].Microseconds()), "write-p99-µs")
			b.ReportMetric(float64(waits[len(waits)-1].Microseconds()), "write-max-µs")
			start := time.Now()
			openLive(b, dir).close(b)
			b.ReportMetric(time.Since(start).Seconds(), "restart-s")
		})
	}
}
