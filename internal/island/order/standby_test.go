package order

import (
	"testing"
	"time"

	"atoll/internal/data/epoch"
	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
	"atoll/test/testpace"
)

// bulky is a batch of one record of the largest size.
func bulky(origin frontier.Origin, seq uint64) record.Batch {
	builder := record.NewBuilder(frontier.Dot{Origin: origin, Seq: seq})
	op := record.Op{Kind: record.Set, Key: []byte("k"), Value: make([]byte, record.MaxValueBytes)}
	state, _, _ := record.State{}.Apply(op, record.Write{Dot: builder.Next(), Stamp: 1})
	builder.Add(op.Key, state, nil)
	return builder.Finish()
}

// fillTail gives the standby batches of an earlier epoch, up to a load.
func (f *office) fillTail(load float64) (records frontier.Frontier) {
	for seq := uint64(1); f.tail.TailLoad() < load; seq++ {
		b := bulky(9, seq)
		f.tail.Hold(f.now, b, nil)
		records = records.Add(b.Range)
		f.turn()
	}
	return records
}

// show feeds the standby what its host has saved.
func (f *office) show() {
	for _, b := range f.applied {
		f.tail.Add(f.now, b, true)
	}
}

func TestAStandbyHandsOverATailOfAnyLength(t *testing.T) {
	testpace.Long(t)
	for _, load := range []float64{maxTailLoad, 1} {
		f := newOffice(t, 2, epoch.Parent{})
		records := f.fillTail(load)
		for turns := 0; !f.host.Replica.Held().Covers(records); turns++ {
			if turns == 500 || f.standby.Sealed() {
				t.Fatalf("load %v: the host has %v of %v; sealed: %v", load, f.host.Replica.Held(), records, f.standby.Sealed())
			}
			f.offerTail(f)
			f.turn()
			f.show()
		}
	}
}

func TestAStandbyWithABacklogSyncsAProposalAtOnce(t *testing.T) {
	f := newOffice(t, 1)
	total := f.increment()
	seq := uint64(1)
	for range 8 { // half as many syncs as the backlog needs
		for f.tail.Add(f.now, bulky(9, seq), true) {
			seq++
		}
		for small := uint64(1); f.tail.Add(f.now, tiny(seq<<16+small), true); small++ {
		}
		f.turn()
	}
	if *total != 1 || f.standby.Sealed() {
		t.Errorf("the increment gave %d; sealed: %v", *total, f.standby.Sealed())
	}
}

func tiny(seq uint64) record.Batch {
	builder := record.NewBuilder(frontier.Dot{Origin: 8, Seq: seq})
	builder.Add([]byte("k"), record.State{}, nil)
	return builder.Finish()
}

func TestAStandbyThatRefusesAProposalSeals(t *testing.T) {
	testpace.Long(t)
	f := newOffice(t, 1)
	f.fillTail(1)
	total := f.increment()
	if f.settle(); *total != 0 || !f.host.Sealed() || len(f.standby.Seal()) > 0 {
		t.Errorf("the increment gave %d; the host is sealed: %v; the marks are %v", *total, f.host.Sealed(), f.standby.Seal())
	}
}

func TestAStandbyThatCannotShowWhatItConfirmedSeals(t *testing.T) {
	f := newOffice(t, 1)
	f.fillTail(maxTailLoad)
	first := f.increment()
	f.settle()
	second, began := f.increment(), f.now
	for !f.host.Sealed() && f.now-began < time.Minute {
		f.turn()
	}
	if took := f.now - began; *first != 1 || *second != 0 || took < stalledAfter || took > stalledAfter+time.Second {
		t.Errorf("the increments gave %d and %d, and the epoch went on for %v", *first, *second, took)
	}
}
