package sim

import (
	"fmt"
	"testing"
	"time"

	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
	"atoll/internal/island/order"
	"atoll/internal/island/retry"
	"atoll/test/drill/scenario"
	"atoll/test/sim/memfs"
)

const pairAndThree = `
name: five
seed: 1
duration: 1s
sites:
  - {name: a, nodes: 2, ram_gib: [64, 32], lan: {rtt: 2ms, jitter: 0s, loss: 0, mbit: 200}}
  - {name: b, nodes: 3, ram_gib: [16, 8, 4], lan: {rtt: 2ms, jitter: 0s, loss: 0, mbit: 200}}
links:
  - {name: ab, between: [a, b], kind: radio, rtt: 10ms, jitter: 0s, loss: 0, mbit: 30}
`

// unjudged runs a script whose losses of disks would not pass the checker.
func unjudged(t *testing.T, mesh string, o Options, script func(b bench)) {
	if testing.Short() {
		t.Skip("slow")
	}
	sc, err := scenario.Parse([]byte(mesh))
	if err != nil {
		t.Fatal(err)
	}
	o.Log = logWriter()
	for seed := *firstSeed; seed < *firstSeed+scriptSeeds(); seed++ {
		w, err := New(sc, seed, o)
		if err != nil {
			t.Fatal(err)
		}
		script(bench{w, t})
	}
}

func (b bench) killAll(machines ...*Machine) {
	for _, m := range machines {
		b.Kill(m, true)
	}
}

func (b bench) startAll(disk scenario.Disk, machines ...*Machine) {
	for _, m := range machines {
		b.Start(m, disk)
	}
}

// savedSet gives the ID that a saved write would have had, had a cache lost its answer.
func (b bench) savedSet(node string) (id string, saved bool) {
	s := b.answerTo(b.send(node, record.Op{Key: []byte("k"), Value: []byte("v")}))
	return retry.ID(s.name, ""), s.Fate == order.Saved
}

// crowd gives a keeper far too many notes or books. They are of the present, and of
// records from common on, which all nodes hold, so that no parcel carries them.
func (b bench) crowd(m *Machine, topic record.Topic, common frontier.Dot, stamp int64) {
	add := func(dot frontier.Dot, key, note []byte) {
		batch := record.NewBuilder(dot)
		batch.Add(key, record.State{}, []record.Sibling{record.Holding(record.Write{Dot: dot, Stamp: stamp}, note)})
		m.Node.Store().Apply(batch.Finish())
	}
	if topic == record.OfReceipts {
		for i := range uint64(300) {
			add(frontier.Dot{Origin: common.Origin, Seq: common.Seq + 1 + i}, topic.Key(), []byte{0})
		}
		return
	}
	note := record.Note{Fact: record.Done, Results: []record.Result{{Old: make([]byte, record.MaxValueBytes)}}}.Append(nil)
	for i := range 130 << 20 / len(note) {
		add(common, record.KeyOfID(fmt.Append(nil, "filler-", i)), note)
	}
}

// passOnAfterALeap has site a write during a split, restart a day ahead, and get crowded.
// Then it gives b-1 and b-2 the write, and loses its disks. b-0 is down throughout.
func (b bench) passOnAfterALeap(topic record.Topic, write func()) {
	a, rest := b.machines[:2], b.machines[3:]
	for i := range 300 {
		b.set("a-0", "common", fmt.Sprint(i))
	}
	b.Run(time.Second)
	var common frontier.Range
	for _, r := range a[0].Node.Held() {
		if r.Len() > common.Len() {
			common = r
		}
	}
	b.killAll(b.machines[2])
	b.Do("{do: split, sides: [[a], [rest]]}")
	b.Run(5 * time.Second)
	write()
	b.killAll(a...)
	for _, m := range a {
		m.wallOffset = 24 * time.Hour
	}
	b.startAll(scenario.DiskKept, a...)
	b.Run(5 * time.Second)
	for _, m := range a {
		// Among the last records, where no real book begins: a filler there would make that one young.
		b.crowd(m, topic, frontier.Dot{Origin: common.Origin, Seq: common.Last - 300}, m.wall().UnixMilli())
	}
	b.Run(5 * time.Second)
	b.Do("{do: heal}")
	b.Run(10 * time.Second)
	for _, m := range rest {
		if !m.Node.Held().Covers(a[0].Node.Held()) {
			b.t.Fatalf("the merge has not ended:%s", b.Describe())
		}
	}
	b.killAll(a...)
	for _, m := range a {
		m.Disk, m.wallOffset = memfs.New(b.rand.Uint64()), 0
	}
}

func TestAnIDThatWasDroppedEarlyIsNeitherDeniedNorRunAgain(t *testing.T) {
	t.Parallel()
	o := idle()
	o.CheckpointBytes = 1 << 30
	unjudged(t, pairAndThree, o, func(b bench) {
		b.passOnAfterALeap(record.OfID, func() { b.expectOnce("a-1", "x", record.Ran, 1) })
		b.Mend()
		b.Run(10 * time.Second)
		b.mustForget("b-1", true, "a-0", "a-1")
		b.expectOutcome("b-1", "x", record.Unknown)
		b.expectOnce("b-1", "x", record.TooMany, 0)
		b.Run(record.Window + time.Minute)
		b.expectOnce("b-1", "y", record.Ran, 2)
		b.expectOutcome("b-1", "z", record.NotSaved)
	})
}

func TestAReceiptThatWasDroppedEarlyIsNotDeniedWhenTheClockFallsBack(t *testing.T) {
	unjudged(t, pairAndThree, idle(), func(b bench) {
		var id string
		b.passOnAfterALeap(record.OfReceipts, func() {
			var saved bool
			if id, saved = b.savedSet("a-1"); !saved {
				t.Fatal("the write was not saved")
			}
		})
		b.killAll(b.machines...)
		b.startAll(scenario.DiskKept, b.machines[:3]...) // b-0 leads, and has never seen the leap
		b.Run(10 * time.Second)
		b.Mend()
		b.Run(10 * time.Second)
		b.mustForget("b-1", true, "a-0", "a-1")
		b.awaitValues("k", "v")
		b.expectOutcome("b-1", id, record.Unknown)
	})
}

// behindAFailingDisk fills b-0's disk, and leaves b-1 and b-2 no other way to site a.
func (b bench) behindAFailingDisk(d time.Duration) (pair []*Machine, relay *Machine, others []*Machine) {
	pair, relay, others = b.machines[:2], b.machines[2], b.machines[3:]
	for _, m := range others {
		for _, leader := range pair {
			b.Cut(m, leader, true)
			b.Cut(leader, m, true)
		}
	}
	b.BreakDisk(relay, DiskFull, d)
	b.set("a-0", "early", "v")
	b.Run(time.Second)
	return pair, relay, others
}

// refound starts the mesh again from empty disks, with only its first nodes.
func (b bench) refound(nodes int) {
	b.killAll(b.machines...)
	for _, m := range b.machines {
		m.Disk = memfs.New(b.rand.Uint64())
	}
	if err := b.machines[0].found(); err != nil {
		b.t.Fatal(err)
	}
	b.startAll(scenario.DiskKept, b.machines[:nodes]...)
	b.Run(5 * time.Second)
}

func TestNoNodeJoinsOnTheWordOfAFailingDisk(t *testing.T) {
	unjudged(t, pairAndThree, idle(), func(b bench) {
		b.refound(3)
		pair, relay, newcomers := b.behindAFailingDisk(time.Minute)
		for _, m := range pair {
			b.BreakDisk(m, DiskHangs, time.Second)
		}
		b.startAll(scenario.DiskKept, newcomers...)
		b.Run(900 * time.Millisecond)
		b.killAll(pair[0], pair[1], relay)
		b.Run(5 * time.Second)
		id, saved := b.savedSet("b-1")
		b.killAll(newcomers...)
		b.startAll(scenario.DiskKept, pair[0], pair[1], relay)
		b.Run(5 * time.Second)
		if saved {
			b.expectOutcome("a-1", id, record.Unknown)
		}
	})
}

func TestANewNodeJoinsOnceTheDiskInItsWayWorks(t *testing.T) {
	unjudged(t, pairAndThree, idle(), func(b bench) {
		b.refound(3)
		_, _, newcomers := b.behindAFailingDisk(5 * time.Second)
		b.startAll(scenario.DiskKept, newcomers...)
		b.Run(5 * time.Second)
		b.awaitValues("early", "v")
	})
}

// The relay's disk has never had the names of those behind it.
func TestAFailingDiskDoesNotCutOffMembers(t *testing.T) {
	unjudged(t, pairAndThree, idle(), func(b bench) {
		relay := b.machines[2]
		b.killAll(relay)
		b.Start(relay, scenario.DiskEmpty)
		_, _, members := b.behindAFailingDisk(time.Minute)
		b.Run(10 * time.Second)
		for _, m := range members {
			if m.Node.Status().Host != "a-0" {
				t.Errorf("%s gets no proofs:%s", m.ID, b.Describe())
			}
		}
	})
}
