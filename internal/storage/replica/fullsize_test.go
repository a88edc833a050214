package replica

import (
	"fmt"
	"math/rand/v2"
	"os"
	"runtime"
	"runtime/debug"
	"syscall"
	"testing"
	"time"

	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
	"atoll/internal/data/record/recordtest"
)

// A keeper is a live replica that orders the writes of a large deployment.
type keeper struct {
	*live
	random *rand.Rand
	next   frontier.Dot
}

func (k *keeper) order(ops []record.Op) {
	b := recordtest.Order(k.Store().State, k.next, k.Held().Len(), ops)
	k.next.Seq = b.Range.Last + 1
	k.save(b)
}

func (k *keeper) write(n int) {
	for range n / 200 {
		k.order(recordtest.Writes(k.random, 200))
	}
}

func (k *keeper) build(have frontier.Frontier) (p Parcel) {
	k.BuildParcel(have, func(_ time.Duration, built Parcel) { p = built })
	for p.Chunks == nil {
		k.write(200)
	}
	return p
}

func (k *keeper) join(p Parcel) {
	k.AddParcel(0, p)
	k.until(func() bool { return k.Held().Covers(p.Gives) })
}

func (k *keeper) rest() { k.until(func() bool { return k.checkpoint.phase == resting }) }

func folderMiB(dir string) (size float64) {
	entries, _ := os.ReadDir(dir)
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil {
			size += float64(info.Size()) / (1 << 20)
		}
	}
	return size
}

func residentMiB() float64 {
	var size, pages int
	text, _ := os.ReadFile("/proc/self/statm")
	_, _ = fmt.Sscan(string(text), &size, &pages)
	return float64(pages*os.Getpagesize()) / (1 << 20)
}

func processorTime() time.Duration {
	var use syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &use)
	return time.Duration(use.Utime.Nano() + use.Stime.Nano())
}

// measure reports the time that work takes, and the peaks of memory and of the folder.
func measure(b *testing.B, name, dir string, work func()) {
	debug.FreeOSMemory()
	var memory, folder float64
	stop, start, used := make(chan bool), time.Now(), processorTime()
	go func() {
		for {
			memory, folder = max(memory, residentMiB()), max(folder, folderMiB(dir))
			select {
			case stop <- true:
				return
			case <-time.After(5 * time.Millisecond):
			}
		}
	}()
	work()
	<-stop
	b.Logf("%-24s %5.2f s  %5.2f processor s  %3.0f MiB resident  %3.0f MiB on disk",
		name, time.Since(start).Seconds(), (processorTime() - used).Seconds(), memory, folder)
}

// BenchmarkFullSize takes one keeper of 2 million keys through its largest jobs,
// with the collector set as in a node. Writes go flat out beside those that send.
func BenchmarkFullSize(b *testing.B) {
	ballast := make([]byte, 64<<20)
	defer runtime.KeepAlive(ballast)
	defer debug.SetGCPercent(debug.SetGCPercent(25))
	for b.Loop() {
		dir := b.TempDir()
		k := &keeper{openLiveWith(b, dir, 0), rand.New(rand.NewPCG(1, 1)), frontier.Dot{Origin: 1, Seq: 1}}
		for ops := range recordtest.Preload(k.random, 200) {
			k.order(ops)
		}
		const writes = 6_000_000
		before := k.written.Load()
		measure(b, "6 million writes", dir, func() { k.write(writes) })
		b.ReportMetric(float64(k.written.Load()-before)/writes, "disk-B/write")
		k.rest()
		measure(b, "checkpoint", dir, func() {
			k.checkpoint.phase = wanted
			k.rest()
		})
		k.close(b)
		k.live = nil
		measure(b, "restart after it", dir, func() { k.live = openLiveWith(b, dir, 0) })
		k.write(1_000_000)
		k.rest()
		k.close(b)
		k.live = nil
		measure(b, "and after 1M writes", dir, func() { k.live = openLiveWith(b, dir, 0) })

		var whole, changed Parcel
		measure(b, "build a whole store", dir, func() { whole = k.build(nil) })
		k.next = frontier.Dot{Origin: 2, Seq: 1}
		aside := park(b, &whole)
		k.write(700_000)
		measure(b, "build a merge", dir, func() { changed = k.build(whole.Gives) })
		k.rest()
		k.close(b)

		dir = b.TempDir()
		k.live = openLiveWith(b, dir, 0)
		measure(b, "join a whole store", dir, func() { k.join(aside()) })
		k.rest()
		measure(b, "join a merge", dir, func() { k.join(changed) })
		k.rest()
		k.close(b)
	}
}

// park moves p's chunks out of memory, and returns a function that fetches them.
func park(b *testing.B, p *Parcel) (fetch func() Parcel) {
	dir, count := b.TempDir(), len(p.Chunks)
	name := func(i int) string { return fmt.Sprint(dir, "/", i) }
	for i, chunk := range p.Chunks {
		if err := os.WriteFile(name(i), chunk, 0o600); err != nil {
			b.Fatal(err)
		}
	}
	p.Chunks = nil
	return func() Parcel {
		back := *p
		for i := range count {
			chunk, err := os.ReadFile(name(i))
			if err != nil {
				b.Fatal(err)
			}
			back.Chunks = append(back.Chunks, chunk)
		}
		return back
	}
}
