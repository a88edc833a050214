package order

import (
	"bytes"
	"math/rand/v2"
	"testing"
	"time"

	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
	"atoll/internal/data/record/recordtest"
)

// withHistory gives the host's key "k" so many sealed conflicts, of a block each.
func (f *office) withHistory(count int) (file *recordtest.HistoryFile, oldest record.Conflict) {
	own, b := f.host.Replica.Store(), recordtest.Conflicts(frontier.Dot{Origin: 9, Seq: 1}, count, 7000, "k")
	own.Apply(b)
	oldest, file = own.Inspect([]byte("k")).Conflicts[count-1], new(recordtest.HistoryFile)
	if _, err := own.Seal(frontier.Of(b.Range), file); err != nil {
		f.t.Fatal(err)
	}
	return file, oldest
}

// submit hands the host a request. The outcome has no results until it is answered as saved.
func (f *office) submit(q *Requester, ops ...record.Op) *Outcome {
	o := new(Outcome)
	q.Submit(f.now, &Request{Ops: ops, Deadline: f.now + time.Minute, Done: func(got Outcome) { *o = got }})
	q.Step(f.now, Route{Confirmed: true, HostHolds: q.Replica.Seen()})
	return o
}

func TestAHostReadsNoHistoryOnItsLoop(t *testing.T) {
	f := newOffice(t, 1)
	file, oldest := f.withHistory(1500)
	other := NewRequester(RequesterConfig{Replica: f.host.Replica, Rand: rand.New(rand.NewPCG(7, 7)), SendUp: f.requester.SendUp})
	other.Follow(f.host.Opening)
	restored := f.submit(f.requester, resolve(record.Restore, oldest.Version))
	swap := set("k", "later")
	swap.WantOld = true
	behind := f.submit(f.requester, swap)
	f.submit(other, set("elsewhere", "1"))
	if f.host.Step(f.now, true); file.Reads.Load() > 0 || len(f.host.unsynced) != 1 || f.host.unsynced[0].batch.Range.Len() != 1 {
		t.Fatalf("a step read %d blocks, and proposed %+.0v", file.Reads.Load(), f.host.unsynced)
	}
	if f.settle(); len(restored.Results) != 1 || len(behind.Results) != 1 || !bytes.Equal(behind.Results[0].Old, oldest.Value) {
		t.Errorf("the restore gave %+v, and the write behind it %+.20v", restored, behind)
	}
}

func TestAnOpWhoseHistoryTakesTooLongSucceedsWhenSentAgain(t *testing.T) {
	f := newOffice(t, 1)
	_, oldest := f.withHistory(16_000)
	for _, want := range []record.Status{record.Unreadable, record.Applied, record.Skipped} {
		o := f.submit(f.requester, resolve(record.Dismiss, oldest.Version))
		f.settle()
		if f.settle(); len(o.Results) != 1 || o.Results[0].Status != want {
			t.Fatalf("got %+v, want status %d", o, want)
		}
	}
}
