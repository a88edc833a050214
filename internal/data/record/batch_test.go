package record_test

import (
	"bytes"
	"fmt"
	"reflect"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
	"atoll/internal/data/record/recordtest"
	"atoll/internal/data/wire"
)

// combine puts a whole history in one batch, so that states lack their entries' dots.
func combine(steps []recordtest.Step) (record.Batch, []record.Answer, int) {
	b := record.NewBuilder(steps[len(steps)/2].Write.Dot)
	var answers []record.Answer
	for i, s := range steps {
		b.Add(s.Op.Key, s.After, s.Hidden)
		if i%3 == 1 {
			answers = append(answers, record.Answer{Ticket: uint64(i % 11), Seq: uint64(i), Results: []record.Result{steps[i-1].Result, s.Result}})
			b.Answer(answers[len(answers)-1])
		}
	}
	size := b.Size()
	return b.Finish(), answers, size
}

func TestBatchRoundTrip(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		steps := recordtest.Draw(t)
		built, answers, size := combine(steps)
		b, err := record.ParseBatch(built.Data)
		if err != nil || b.Range != built.Range || b.Range.Len() != uint64(len(steps)) {
			t.Fatalf("parsed %v of %v: %v", b.Range, built.Range, err)
		}
		if len(b.Data) > size || len(b.Data) < size-48 {
			t.Fatalf("Size was %d for %d bytes", size, len(b.Data))
		}
		if got := slices.Collect(b.Answers); !reflect.DeepEqual(got, answers) {
			t.Fatalf("answers are %v, want %v", got, answers)
		}
		for i, e := range slices.Collect(b.Entries) {
			s := steps[i]
			if e.Dot.Seq != b.Range.First+uint64(i) || !bytes.Equal(e.Key, s.Op.Key) ||
				fmt.Sprint(e.State, e.Hidden) != fmt.Sprint(s.After, s.Hidden) {
				t.Fatalf("entry %d is %v, want %v", i, e, s.After)
			}
		}
		cut := rapid.IntRange(0, len(b.Data)-1).Draw(t, "cut")
		for _, bad := range [][]byte{b.Data[:cut], append(b.Data, 0)} {
			if _, err := record.ParseBatch(bad); err == nil {
				t.Fatalf("parsed %d bytes of a batch of %d", len(bad), len(b.Data))
			}
		}
	})
}

func TestOpAndStateRoundTrip(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		op, state := recordtest.DrawOp(t), drawState(t, recordtest.Draw(t))
		r := wire.NewReader(state.Append(op.Append(nil)))
		if got, want := fmt.Sprint(record.ReadOp(r), record.ReadState(r)), fmt.Sprint(op, state); got != want || r.Done() != nil {
			t.Fatalf("read %s, want %s: %v", got, want, r.Done())
		}
	})
}

func TestLimits(t *testing.T) {
	key, value := make([]byte, record.MaxKeyBytes+1), make([]byte, record.MaxValueBytes+1)
	for i, c := range []struct {
		op   record.Op
		want error
	}{
		{record.Op{Key: key[1:], Value: value[1:]}, nil},
		{record.Op{Key: key}, record.ErrKeyTooLong},
		{record.Op{Value: value}, record.ErrValueTooLong},
	} {
		r := wire.NewReader(c.op.Append(nil))
		record.ReadOp(r)
		h, b := newHost(1), record.NewBuilder(frontier.Dot{Origin: 1, Seq: 1})
		h.do(1, c.op)
		b.Add(c.op.Key, h.state, nil)
		_, parseErr := record.ParseBatch(b.Finish().Data)
		if ok := c.want == nil; c.op.Check() != c.want || (r.Done() == nil) != ok || (parseErr == nil) != (c.want != record.ErrKeyTooLong) { // a join can pass any limit on a value
			t.Errorf("case %d: Check gave %v, ReadOp %v, ParseBatch %v", i, c.op.Check(), r.Done(), parseErr)
		}
	}
}

// feedBatch is n writes of 12-byte keys and 35-byte values, each a request of its own from
// one of 60 nodes, on keys that were also written under some earlier origins.
func feedBatch(n, earlierOrigins int) record.Batch {
	const stamp = 1_800_000_000_000
	var past record.State
	for i := range earlierOrigins {
		past, _, _ = past.Apply(set(""), record.Write{Dot: frontier.Dot{Origin: frontier.Origin(2 + i), Seq: 1_000_000}})
	}
	b := record.NewBuilder(frontier.Dot{Origin: 1, Seq: 5_000_000})
	for i := range n {
		state, _, r := past.Apply(set(fmt.Sprintf("%035d", i)), record.Write{Dot: b.Next(), Stamp: stamp + int64(i/30), Writer: 1 << 31})
		b.Add(fmt.Appendf(nil, "pos:%08d", i), state, nil)
		b.Answer(record.Answer{Ticket: uint64(i % 60), Seq: 100_000, Results: []record.Result{r}})
	}
	return b.Finish()
}

func TestTheFeedStaysSmall(t *testing.T) {
	if size := len(feedBatch(30, 0).Data); size > 30*72 {
		t.Fatalf("30 writes take %d bytes", size)
	}
}

func BenchmarkParseBatch(b *testing.B) {
	for _, c := range [][2]int{{1, 0}, {30, 0}, {300, 0}, {30, 3}, {30, 20}} {
		b.Run(fmt.Sprintf("writes=%d/earlierOrigins=%d", c[0], c[1]), func(b *testing.B) {
			data := feedBatch(c[0], c[1]).Data
			b.ReportAllocs()
			for b.Loop() {
				if _, err := record.ParseBatch(data); err != nil {
					b.Fatal(err)
				}
			}
			b.ReportMetric(float64(len(data))/float64(c[0]), "B/write")
		})
	}
}

func exampleSteps(seed int) []recordtest.Step { return rapid.Custom(recordtest.Draw).Example(seed) }

func FuzzParseBatch(f *testing.F) {
	for seed := range 8 {
		b, _, _ := combine(exampleSteps(seed))
		f.Add(b.Data)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		b, err := record.ParseBatch(data)
		if err != nil {
			return
		}
		var joined record.State
		again := record.NewBuilder(frontier.Dot{Origin: b.Range.Origin, Seq: b.Range.First})
		for e := range b.Entries {
			joined = record.Join(joined, e.State)
			joined.Conflicts(e.Hidden)
			again.Add(e.Key, joined, e.Hidden)
		}
		for a := range b.Answers {
			again.Answer(a)
		}
		if got, err := record.ParseBatch(again.Finish().Data); err != nil || got.Range != b.Range {
			t.Fatalf("rebuilt %v as %v: %v", b.Range, got.Range, err)
		}
	})
}

func FuzzReadOpAndState(f *testing.F) {
	for _, s := range exampleSteps(1) {
		f.Add(s.After.Append(s.Op.Append(nil)))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		r := wire.NewReader(data)
		op, state := record.ReadOp(r), record.ReadState(r)
		if r.Err() != nil {
			return
		}
		state.Apply(op, record.Write{Dot: frontier.Dot{Origin: 1, Seq: 1}})
		r = wire.NewReader(state.Append(op.Append(nil)))
		if got, want := fmt.Sprint(record.ReadOp(r), record.ReadState(r)), fmt.Sprint(op, state); got != want || r.Done() != nil {
			t.Fatalf("read %s, want %s: %v", got, want, r.Done())
		}
	})
}
