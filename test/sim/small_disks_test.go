package sim

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"atoll/internal/data/record"
	"atoll/internal/data/refusal"
	"atoll/internal/island/order"
	"atoll/internal/island/room"
	"atoll/internal/storage/disk"
)

const tightDisk = 12 << 20

// limitDisks gives the machines disks of these sizes, and has them measure those each second, as a process does.
func (b bench) limitDisks(sizes ...int64) {
	for i, m := range b.machines {
		m.Disk.SetCapacity(sizes[i])
		space := disk.Space{Total: sizes[i], Free: sizes[i] - m.Disk.Used()}
		names, _ := m.Disk.List()
		for _, name := range names {
			if info, err := m.Disk.Stat(name); err == nil && space.Part(name) != nil {
				*space.Part(name) += info.Size
			}
		}
		if m.Node != nil {
			m.Node.Measured(room.Machine{Memory: 1 << 30, Disk: space})
		}
	}
	b.After(time.Second, func() { b.limitDisks(sizes...) })
}

// writeUntilFull counts the writes that are saved, up to some number. No other refusal may end them.
func (b bench) writeUntilFull(most int, op func(i int) record.Op) (saved int) {
	b.t.Helper()
	for tries := 0; saved < most && tries < 3; {
		switch o := b.try("a-0", op(saved)); {
		case o.Fate == order.Saved:
			saved, tries = saved+1, 0
		case o.Reason.Code != refusal.StoreFull:
			b.t.Fatalf("write %d: %s%s", saved, o.Reason, b.Describe())
		default:
			tries++
			b.Run(time.Second)
		}
	}
	return saved
}

// noisyPhoto does not compress.
func noisyPhoto(i int) record.Op {
	op := photo("photo", i)
	_, _ = rand.NewChaCha8([32]byte{byte(i), byte(i >> 8)}).Read(op.Value)
	return op
}

func (b bench) deletePhotos(count int) {
	for i := range count {
		b.del("a-0", fmt.Sprint("photo", i))
	}
	b.Run(3 * time.Second)
}

func withDefaultCheckpoints() Options {
	o := idle()
	o.CheckpointBytes = 32 << 20
	return o
}

func TestOverwritesThatCompressWorseFillNoDisk(t *testing.T) {
	t.Parallel()
	unjudged(t, fastTrio, withDefaultCheckpoints(), func(b bench) {
		b.limitDisks(tightDisk, tightDisk, tightDisk)
		count := b.writeUntilFull(400, func(i int) record.Op { return photo("photo", i) })
		if saved := b.writeUntilFull(count, noisyPhoto); count < 400 || saved < 100 {
			b.t.Errorf("%d values were saved, and %d replaced", count, saved)
		}
		b.deletePhotos(count / 3)
		b.save("a-0", noisyPhoto(count))
	})
}

func TestAHistoryThatHasFilledTheDisksAgesOut(t *testing.T) {
	t.Parallel()
	o := withDefaultCheckpoints()
	o.HistoryAge = 16 * time.Second
	unjudged(t, fastTrio, o, func(b bench) {
		b.limitDisks(tightDisk, tightDisk, tightDisk)
		replace := func(i int) record.Op { return record.ReplaceOp([]byte("k"), noisyPhoto(i).Value) }
		b.add("a-0", "count", 1)
		b.writeUntilFull(2, replace)
		b.Run(8 * time.Second)
		saved := b.writeUntilFull(1000, replace)
		for range 30 {
			b.add("a-0", "count", 1)
			b.Run(time.Second)
		}
		if again := b.writeUntilFull(250, replace); saved < 250 || again < 250 {
			b.t.Errorf("%d values were replaced, and %d once those had aged out", saved, again)
		}
	})
}

func TestAKeeperWhoseDiskWasTooSmallComesBackOnceTheStoreFits(t *testing.T) {
	t.Parallel()
	unjudged(t, fastTrio, withDefaultCheckpoints(), func(b bench) {
		b.limitDisks(2*tightDisk, 2*tightDisk, tightDisk/3)
		count := b.writeUntilFull(200, noisyPhoto)
		b.Run(10 * time.Second)
		b.deletePhotos(count - 1)
		b.await(time.Minute, "every node has the host's data", func(m *Machine) bool {
			return m.Node.Store() != nil && m.Node.Store().Stats().Fingerprint == b.Machine("a-0").Node.Store().Stats().Fingerprint
		})
	})
}
