package feed

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
	"atoll/internal/data/wire"
	"atoll/internal/mesh/link"
	"atoll/internal/storage/replica"
	"atoll/test/sim/memfs"
)

const stepTime = 10 * time.Millisecond

// A tree is Feeds on real replicas. A message or a disk job takes a step.
type tree struct {
	t     *testing.T
	now   time.Duration
	nodes []*node
	later []func()
	next  map[frontier.Origin]uint64
}

type node struct {
	*Feed
	tree       *tree
	id         string
	stalled    bool // its links carry nothing away
	starved    bool // that is no fault of theirs
	tight      bool
	commands   float64 // a second
	linkPaused bool
	queue      []message
	inTrains   int
	sent       map[byte]int      // bytes, by kind
	owed       frontier.Frontier // by its reads
	foreign    frontier.Frontier
	above      frontier.Frontier
	standby    string
	roundTrip  time.Duration     // of its links
	gaps       frontier.Frontier // left for a parcel
}

type message struct {
	to    string
	class link.Class
	data  []byte
}

// newChain makes nodes "a", "b" and so on, each the parent of the next.
func newChain(t *testing.T, size int) (*tree, []*node) {
	w := &tree{t: t, now: time.Minute, next: map[frontier.Origin]uint64{}}
	for i := range size {
		n := &node{tree: w, id: string(rune('a' + i)), sent: map[byte]int{}}
		r, err := replica.Open(replica.Config{FS: memfs.New(1), Mesh: "mesh", Node: n.id, Runner: w,
			Applied: func(now time.Duration, b record.Batch) { n.Publish(now, b) }})
		if err != nil {
			t.Fatal(err)
		}
		n.Feed = New(Config{Links: n, Replica: r, Urgent: func(record.Batch) bool { return false }, CanWait: func(time.Duration) bool { return len(n.owed) == 0 },
			Owed: func() frontier.Frontier { return n.owed }, Synced: func(peer string, _ frontier.Range) bool { return peer == n.standby },
			Commands: func() uint64 { return uint64(n.commands * w.now.Seconds()) }, Above: func(span frontier.Range) bool { return n.above.HasRange(span) }})
		if w.nodes = append(w.nodes, n); i > 0 {
			n.SetParent(w.now, w.nodes[i-1].id)
		}
	}
	w.run(time.Second)
	return w, w.nodes
}

func (w *tree) Run(_ replica.Lane, job func(), done func(time.Duration)) {
	w.later = append(w.later, func() { job(); done(w.now) })
}

func (n *node) Send(peer string, class link.Class, msg []byte) {
	n.queue = append(n.queue, message{peer, class, msg})
	n.sent[msg[0]] += len(msg)
}

func (n *node) SendInTrain(peer string, msg []byte) {
	n.Send(peer, link.Feed, msg)
	n.inTrains++
}

func (n *node) Queued(peer string, class link.Class) (size int) {
	for _, m := range n.queue {
		if m.to == peer && m.class == class {
			size += len(m.data)
		}
	}
	return size
}

func (n *node) Discard(peer string, class link.Class, unwanted func([]byte) bool) {
	n.queue = slices.DeleteFunc(n.queue, func(m message) bool { return m.to == peer && m.class == class && unwanted(m.data) })
}

func (n *node) Narrow(peer string) bool {
	return n.stalled && !n.starved && n.Queued(peer, link.Feed) > 0
}

func (n *node) Tight(string) bool { return n.tight }

func (n *node) SetPaused(_ string, paused bool) { n.linkPaused = paused }

func (n *node) Peer(string) (link.Info, bool) { return link.Info{MinRTT: n.roundTrip}, true }

func (w *tree) run(d time.Duration) {
	for end := w.now + d; w.now < end; w.now += stepTime {
		due := w.later
		w.later = nil
		for _, do := range due {
			do()
		}
		for _, n := range w.nodes {
			for _, gap := range n.Step(w.now, nil, n.foreign) {
				n.gaps = n.gaps.Union(gap.Lacks)
			}
			if n.Replica.Step(w.now); !n.stalled {
				n.transmit()
			}
		}
	}
}

func (n *node) transmit() {
	w := n.tree
	for _, m := range n.queue {
		w.later = append(w.later, func() {
			if err := w.nodes[m.to[0]-'a'].Message(w.now, n.id, m.data); err != nil {
				w.t.Fatal(err)
			}
		})
	}
	n.queue = nil
}

func (w *tree) cut(parent, child *node) {
	parent.LinkDown(child.id)
	child.LinkDown(parent.id)
}

// batch is an origin's next record, with a value that does not shrink.
func (w *tree) batch(origin frontier.Origin, size int) record.Batch {
	w.next[origin]++
	builder := record.NewBuilder(frontier.Dot{Origin: origin, Seq: w.next[origin]})
	op := record.Op{Kind: record.Set, Key: fmt.Append(nil, origin, "/", w.next[origin]), Value: make([]byte, size)}
	rand.NewChaCha8([32]byte{byte(w.next[origin])}).Read(op.Value)
	state, hidden, _ := record.State{}.Apply(op, record.Write{Dot: builder.Next(), Stamp: 1})
	builder.Add(op.Key, state, hidden)
	return builder.Finish()
}

// save commits batches as a host would, one in each step.
func (n *node) save(origin frontier.Origin, batches, size int) (records frontier.Frontier) {
	for range batches {
		b := n.tree.batch(origin, size)
		n.Replica.Add(n.tree.now, b, true)
		n.tree.run(stepTime)
		records = records.Add(b.Range)
	}
	return records
}

func (w *tree) wantHeld(records frontier.Frontier, nodes ...*node) {
	w.t.Helper()
	for _, n := range nodes {
		if !n.Replica.Held().Covers(records) {
			w.t.Fatalf("%s holds %v, and not %v", n.id, n.Replica.Held(), records)
		}
	}
}

func (n *node) batchBytes() int {
	return n.sent[wire.KindBatch] + n.sent[wire.KindPackedBatch] + n.sent[wire.KindLateBatch]
}

func TestABatchCrossesEachLinkOnce(t *testing.T) {
	w, nodes := newChain(t, 4)
	records := nodes[0].save(1, 20, 2000)
	w.run(time.Second)
	w.wantHeld(records, nodes...)
	want, _ := nodes[0].Replica.Store().Get(nil, []byte("1/20"))
	for i, n := range nodes {
		if got, _ := n.Replica.Store().Get(nil, []byte("1/20")); len(got) == 0 || !bytes.Equal(got, want) {
			t.Errorf("%s has another value", n.id)
		}
		if passed := n.batchBytes() / 2000; passed != 20*min(1, 3-i) || n.HasChildren() != (i < 3) || len(n.gaps) > 0 {
			t.Errorf("%s passed on %d batches, and wants a parcel of %v", n.id, passed, n.gaps)
		}
	}
}

func TestNoBatchCirclesWhenTreesDiffer(t *testing.T) {
	w, nodes := newChain(t, 4)
	nodes[0].SetParent(w.now, "c")
	w.run(time.Second)
	records := nodes[0].save(1, 1, 2000)
	w.run(2 * recentAge)
	w.wantHeld(records, nodes...)
	for _, n := range nodes {
		if passed := n.batchBytes() / 2000; passed > 2 {
			t.Errorf("%s sent the batch %d times, with two neighbours to send it to", n.id, passed)
		}
	}
}

func TestAStandbyIsNotSentABatchThatItHasSynced(t *testing.T) {
	w, nodes := newChain(t, 3)
	b := w.batch(1, 2000)
	nodes[0].standby = "b"
	nodes[1].Replica.Hold(w.now, b, func(time.Duration) {})
	if w.run(time.Second); nodes[1].Replica.Held() != nil || nodes[2].Replica.Held() != nil {
		t.Fatal("a batch was shown before the host had synced it")
	}
	nodes[0].Replica.Add(w.now, b, true)
	w.run(time.Second)
	if w.wantHeld(frontier.Of(b.Range), nodes...); nodes[0].batchBytes() > 0 {
		t.Error("the batch crossed the link again")
	}
}

func TestARecentGapIsFilledBothWaysAndAnOldOneIsLeftForAParcel(t *testing.T) {
	for _, age := range []time.Duration{time.Second, recentAge + time.Second} {
		w, nodes := newChain(t, 4)
		w.cut(nodes[1], nodes[2])
		above, below := nodes[0].save(1, 30, 50_000), nodes[3].save(2, 3, 10)
		w.run(age)
		nodes[2].SetParent(w.now, "b")
		if w.run(time.Second); age < recentAge {
			w.wantHeld(above.Union(below), nodes...)
			above, below = nil, nil
		}
		if !slices.Equal(nodes[2].gaps, above) || !slices.Equal(nodes[1].gaps, below) {
			t.Errorf("after %v, parcels must bring %v down and %v up", age, nodes[2].gaps, nodes[1].gaps)
		}
	}
}

func TestAGapThatReadsWaitForPassesARelayWithNoCopy(t *testing.T) {
	w, nodes := newChain(t, 3)
	host, relay, leaf := nodes[0], nodes[1], nodes[2]
	w.cut(host, relay)
	host.save(1, 5, 10)
	w.run(recentAge + time.Second)
	leaf.owed = host.save(1, 2, 10)
	relay.SetParent(w.now, "a")
	w.run(time.Second)
	w.wantHeld(leaf.owed, leaf)
}

func TestAStandbyFillsAnOldGapFromItsTailOnceReadsWait(t *testing.T) {
	w, nodes := newChain(t, 2)
	w.cut(nodes[0], nodes[1])
	b := w.batch(1, 10)
	nodes[1].Replica.Hold(w.now, b, func(time.Duration) {})
	nodes[0].Replica.Add(w.now, b, true)
	w.run(recentAge + time.Second)
	nodes[1].SetParent(w.now, "a")
	if w.run(time.Second); nodes[1].Replica.Held() != nil {
		t.Fatal("it did not wait for the host's copy")
	}
	nodes[1].owed = frontier.Of(b.Range)
	w.run(time.Second)
	w.wantHeld(nodes[1].owed, nodes[1])
}

func TestASlowNeighboursQueueIsBoundedAndItCatchesUp(t *testing.T) {
	const size = 60_000
	w, nodes := newChain(t, 2)
	nodes[0].stalled = true
	records := nodes[0].save(1, 3*maxQueuedBytes/2/size, size)
	if queued := nodes[0].Queued("b", link.Feed); queued > maxQueuedBytes+10*size {
		t.Errorf("%d bytes wait for the link", queued)
	}
	nodes[0].stalled = false
	w.run(2 * time.Second)
	w.wantHeld(records, nodes[1])
	late := nodes[0].sent[wire.KindLateBatch]
	records = nodes[0].save(1, 5, 10)
	w.run(time.Second)
	if w.wantHeld(records, nodes[1]); nodes[0].sent[wire.KindLateBatch] > late {
		t.Error("the live feed did not start again")
	}
}

func TestAChildThatMovesIsFedOnlyByItsNewParent(t *testing.T) {
	w, nodes := newChain(t, 3)
	nodes[2].SetParent(w.now, "a")
	w.run(time.Second)
	records := nodes[0].save(1, 5, 10)
	w.run(time.Second)
	if w.wantHeld(records, nodes...); nodes[1].InTree("c") || nodes[1].batchBytes() > 0 {
		t.Error("the old parent still feeds it")
	}
}
