package order

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
	"atoll/internal/data/session"
	"atoll/internal/data/wire"
	"atoll/internal/storage/store"
)

// BenchmarkCommands runs batches of 45 requests from 400 senders, as at 30,000 writes/s.
// It times all that a host does for one: decoding, ordering and joining it to the store.
func BenchmarkCommands(b *testing.B) {
	for _, keys := range []int{1000, 2_000_000} {
		in, rng := newTestSequencer(1, store.New()), rand.New(rand.NewPCG(1, 1))
		in.Roll = wholeMesh{}
		run := func(msg []byte) (size int) {
			u, _ := readBundle(wire.NewReader(msg))
			for in.begin(1e12); len(u.requests) > 0; {
				in.orderNext(&u)
			}
			batch, _ := in.finish()
			in.store.Apply(batch)
			in.Applied(batch)
			return len(batch.Data)
		}
		key, value := func() string { return fmt.Sprintf("key:%08d", rng.IntN(keys)) }, string(make([]byte, 35))
		for first := 0; first < keys; first += 1000 {
			var ops []record.Op
			for i := range 1000 {
				ops = append(ops, set(fmt.Sprintf("key:%08d", first+i), value))
			}
			run(encodeBundle(in.taken[1]+1, ops))
		}
		count := func() record.Op {
			return record.Op{Kind: record.Incr, Key: fmt.Appendf(nil, "sum:%08d", rng.IntN(keys)), Delta: 1}
		}
		var numbers [400]uint64
		for _, c := range []struct {
			name string
			ops  func() []record.Op
		}{
			{"SET with no receipt", func() []record.Op { return []record.Op{set(key(), value)} }},
			{"SET", func() []record.Op { return []record.Op{set(key(), value)} }},
			{"MSET of 10", func() (ops []record.Op) {
				for range 10 {
					ops = append(ops, set(key(), value))
				}
				return ops
			}},
			{"SETIF", func() []record.Op {
				op := set(key(), value)
				op.Cond, op.Match = record.IfVersion, []byte(in.store.State(op.Key).Version())
				return []record.Op{op}
			}},
			{"DISMISS", func() []record.Op { return []record.Op{{Kind: record.Dismiss, Key: []byte(key())}} }},
			{"OUTCOME", func() []record.Op {
				return []record.Op{{Kind: record.Ask, Key: record.Name{Sender: 1 + rng.Uint64N(400), Number: 1}.Key()}}
			}},
			{"INCR", func() []record.Op { return []record.Op{count()} }},
			{"SET EX", func() []record.Op { return []record.Op{inAnHour(set(key(), value))} }},
			{"INCR and EXPIRE", func() []record.Op {
				op := count()
				op.Key[0] = 't'
				return []record.Op{op, inAnHour(record.Op{Kind: record.Expire, Key: op.Key})}
			}},
			{"ONCE INCR", func() []record.Op { return once(fmt.Sprint(rng.Uint64()), count()) }},
			{"ONCE SET", func() []record.Op { return once(fmt.Sprint(rng.Uint64()), set(key(), value)) }},
		} {
			b.Run(fmt.Sprint(keys, " keys/", c.name), func(b *testing.B) {
				var msgs [][]byte
				for seq := 0; seq < b.N; seq += 45 {
					requests := make([][]record.Op, 45)
					for i := range requests {
						if requests[i] = c.ops(); c.name != "SET with no receipt" {
							sender := rng.IntN(len(numbers))
							numbers[sender]++
							requests[i][0].Name = record.Name{Sender: uint64(1 + sender), Number: numbers[sender]}
						}
					}
					msgs = append(msgs, encodeBundle(in.taken[1]+1+uint64(seq), requests...))
				}
				before, _ := in.store.NoteBytes()
				size := 0
				b.ResetTimer()
				for _, msg := range msgs {
					size += run(msg)
				}
				after, _ := in.store.NoteBytes()
				b.ReportMetric(float64(size)/float64(b.N), "feed-B/op")
				b.ReportMetric(float64(after-before)/float64(b.N), "note-B/op")
			})
		}
	}
}

func inAnHour(op record.Op) record.Op {
	op.Timing, op.Delta = record.At, 1e12+3_600_000
	return op
}

// BenchmarkRequester times a keeper's part in its apps' writes, from Submit to Done, with three to a Step.
func BenchmarkRequester(b *testing.B) {
	f := newOffice(b, 1)
	q, route := f.requester, Route{Confirmed: true, CaughtUp: true}
	q.SendUp = func(time.Duration, []byte) {}
	op := set("key:12345678", string(make([]byte, 35)))
	op.Name, op.Turn = record.Name{Sender: 1 << 60, Number: 1 << 20}, session.Turn{At: 1e12, Ceiling: 1e12 + 1800, Life: 2400}
	r, results := &Request{Ops: []record.Op{op}, Writer: 1 << 30, Deadline: 2 * f.now, Done: func(Outcome) {}}, make([]record.Result, 1)
	for seq := uint64(1); b.Loop(); seq++ {
		if q.Submit(f.now, r); seq%3 == 0 {
			q.Step(f.now, route)
		}
		q.take(f.now, q.current, record.Answer{Seq: seq - 200, Results: results}, frontier.Range{})
	}
}
