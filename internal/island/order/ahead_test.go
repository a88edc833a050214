package order

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
	"atoll/internal/data/refusal"
	"atoll/internal/mesh/link"
)

var large = string(make([]byte, record.MaxValueBytes))

// withLargeLosers gives the host so many keys that two islands have set to large values, and an op for each.
func (f *office) withLargeLosers(count int, op record.Op) (ops []record.Op) {
	for i := range count {
		op.Key = fmt.Append(nil, i)
		ops = append(ops, op)
	}
	for _, origin := range []frontier.Origin{8, 9} {
		in := newIsland(f.t, origin)
		for _, op := range ops {
			f.host.store.Apply(in.order(f.t, []record.Op{set(string(op.Key), large)}))
		}
	}
	return ops
}

func (f *office) await(o *Outcome) *Outcome {
	for turns := 0; o.Results == nil && !o.Reason.Given() && turns < 1000; turns++ {
		f.turn()
	}
	return o
}

func TestOldDataThatDoesNotFitGoesAheadOfItsRequest(t *testing.T) {
	for name, op := range map[string]record.Op{"deletes": {Kind: record.Del}, "failed conditions": {Cond: record.IfAbsent}} {
		t.Run(name, func(t *testing.T) {
			f := newOffice(t, 1)
			ops := append(f.withLargeLosers(70, op), incr("n", 1), set("new", large), record.Op{Key: []byte("new"), Cond: record.IfAbsent})
			o := f.await(f.submit(f.requester, ops...))
			if o.Fate != Saved || len(o.Results) != len(ops) || o.Results[70].Number != 1 || o.Results[72].Status != record.Skipped {
				t.Fatalf("got %+v", o)
			}
			follower := newIsland(t, 2).store
			for _, b := range f.applied {
				if follower.Apply(b); len(b.Data) > link.LargeMessage/2 {
					t.Errorf("a batch of %d bytes", len(b.Data))
				}
			}
			for _, op := range ops[:70] {
				if info := follower.Inspect(op.Key); info.Exists != (op.Kind != record.Del) || len(info.Conflicts) != 1 || string(info.Conflicts[0].Value) != large {
					t.Fatalf("the log alone gives key %s %d conflicts, and a value: %t", op.Key, len(info.Conflicts), info.Exists)
				}
			}
			if value, _ := follower.Get(nil, []byte("new")); string(value) != large {
				t.Errorf("the request's own write has %d bytes", len(value))
			}
		})
	}
}

func TestARequestIsNotAnsweredPastAGapInItsOldData(t *testing.T) {
	f, behind := newOffice(t, 1), newOffice(t, 1)
	ops := f.withLargeLosers(40, record.Op{Cond: record.IfAbsent})
	f.await(f.submit(f.requester, ops...))
	behind.requester.SendUp = func(time.Duration, []byte) {}
	o := behind.submit(behind.requester, ops...) // under the same ticket
	for _, b := range f.applied[1:] {
		behind.host.Replica.Add(behind.now, b, true)
	}
	if behind.settle(); len(behind.applied) != len(f.applied)-1 || o.Results != nil || o.Reason.Given() {
		t.Errorf("after %d batches it got %+v", len(behind.applied), o)
	}
}

func TestAHostSealedAmidOldDataHasNotOrderedTheRequest(t *testing.T) {
	f := newOffice(t, 1)
	f.submit(f.requester, f.withLargeLosers(40, record.Op{Kind: record.Del})...)
	f.turn()
	if marks := f.host.Seal(); marks[f.requester.current.ticket].Has(1) || f.host.next.Seq == 1 {
		t.Errorf("marks %v at %v", marks, f.host.next)
	}
}

func TestARequestThatCanNeverFitIsRefusedForGood(t *testing.T) {
	f := newOffice(t, 1)
	dels := f.withLargeLosers(MaxOldBytes/len(large)+1, record.Op{Kind: record.Del})
	var replaces []record.Op
	for _, op := range dels[:40] {
		replaces = append(replaces, record.ReplaceOp(op.Key, nil))
	}
	for _, ops := range [][]record.Op{dels, replaces} {
		if o := f.await(f.submit(f.requester, ops...)); o.Reason.Code != refusal.Oversized {
			t.Errorf("got %+v", o)
		}
	}
	if slices.ContainsFunc(dels, func(op record.Op) bool { v, _ := f.host.store.Get(nil, op.Key); return !bytes.Equal(v, []byte(large)) }) {
		t.Error("a key has changed")
	}
}

func TestLargeValuesCanBeDeletedBeforeAProofNamesThem(t *testing.T) {
	f := newOffice(t, 1)
	var dels []record.Op
	for i := range 40 {
		f.await(f.submit(f.requester, set(fmt.Sprint(i), large)))
		dels = append(dels, record.Op{Kind: record.Del, Key: fmt.Append(nil, i)})
	}
	o := new(Outcome)
	f.requester.Submit(f.now, &Request{Ops: dels, Deadline: f.now + time.Minute, Done: func(got Outcome) { *o = got }})
	if f.requester.Step(f.now, Route{Confirmed: true}); f.await(o).Fate != Saved || len(o.Results) != len(dels) {
		t.Errorf("got %+v", o)
	}
}
