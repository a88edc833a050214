package order

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"atoll/internal/data/collection"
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

// BenchmarkWrites splits a host's processor time for one command into ordering and applying. The keys fit the processor's cache.
func BenchmarkWrites(b *testing.B) {
	const keys, perBatch = 128, 64
	rng, value := rand.New(rand.NewPCG(1, 1)), []byte("0123456789abcdef")
	rows := func(t record.Type, kind record.Kind, key []byte, count int) []record.Op {
		ops := []record.Op{record.OpenOp(t, key, count)}
		for i := range count {
			name := fmt.Sprint("field", (rng.IntN(10/count)*count+i)%10)
			ops = append(ops, record.Op{Kind: kind, Key: record.AppendRowKey(nil, t, key, name), Value: fmt.Append(nil, rng.IntN(1e9)), Delta: 1})
		}
		return ops
	}
	count := func(key []byte) []record.Op { return []record.Op{{Kind: record.Incr, Key: key, Delta: 1}} }
	countField := func(key []byte) []record.Op { return rows(record.TypeHash, record.Incr, key, 1) }
	lowest := func(key []byte) record.Op {
		q := collection.Query{Type: record.TypeSortedSet, Keys: [][]byte{key}, By: collection.Rank, Gives: collection.Values}
		return record.Op{Kind: record.Remove, Key: key, Value: q.Append(nil), WantOld: true}
	}
	for _, c := range []struct {
		name       string
		endedLives int // of each key, that no roll call has let go
		ops        func(key []byte) []record.Op
	}{
		{"SET", 0, func(key []byte) []record.Op { return []record.Op{{Key: key, Value: value}} }},
		{"INCR", 0, count},
		{"limiter", 2, count},
		{"limiter", 20, count},
		{"HSET", 0, func(key []byte) []record.Op { return rows(record.TypeHash, record.Set, key, 1) }},
		{"HSET of 10", 0, func(key []byte) []record.Op { return rows(record.TypeHash, record.Set, key, 10) }},
		{"hash limiter", 2, countField},
		{"hash limiter", 20, countField},
		{"ZADD", 0, func(key []byte) []record.Op { return rows(record.TypeSortedSet, record.SetScore, key, 1) }},
		{"ZADD and ZPOPMIN", 0, func(key []byte) []record.Op {
			return append(rows(record.TypeSortedSet, record.SetScore, key, 1), lowest(key))
		}},
		{"XADD", 0, func(key []byte) []record.Op { return []record.Op{streamOp(fmt.Sprintf("XADD %s * what fire", key))} }},
		{"XADD MAXLEN", 0, func(key []byte) []record.Op {
			return []record.Op{streamOp(fmt.Sprintf("XADD %s MAXLEN ~ 100 * what fire", key))}
		}},
	} {
		b.Run(fmt.Sprint(c.name, "/ended=", c.endedLives), func(b *testing.B) {
			s := newSite(1, new(int64(1e12)))
			s.Roll = wholeMesh{}
			for i := 0; i < keys && c.endedLives > 0; i++ {
				key := fmt.Append(nil, "key:", i)
				for range c.endedLives {
					s.do(append(c.ops(key), record.Op{Kind: record.Expire, Key: key, Timing: record.After, Delta: 1})...)
				}
				s.do(append(c.ops(key), inAnHour(record.Op{Kind: record.Expire, Key: key}))...)
			}
			bundles := make([]bundle, 64)
			for i := range bundles {
				requests := make([][]record.Op, perBatch)
				for j := range requests {
					requests[j] = c.ops(fmt.Append(nil, "key:", rng.IntN(keys)))
					requests[j][0].Turn = session.Turn{At: *s.stamp, Ceiling: *s.stamp + 1800, Life: 2400, Author: 7}
				}
				bundles[i], _ = readBundle(wire.NewReader(encodeBundle(1, requests...)))
			}
			var ordering, applying time.Duration
			size, commands := 0, 0
			b.ReportAllocs()
			for b.ResetTimer(); commands < b.N; commands += perBatch {
				u, start := bundles[commands/perBatch%len(bundles)], processorTime()
				u.first = s.taken[1] + 1
				for s.begin(*s.stamp); len(u.requests) > 0; {
					s.orderNext(&u)
				}
				batch, _ := s.finish()
				ordered := processorTime()
				s.store.Apply(batch)
				s.Applied(batch)
				ordering, applying, size = ordering+ordered-start, applying+processorTime()-ordered, size+len(batch.Data)
			}
			b.ReportMetric(float64(ordering)/float64(commands), "order-ns/op")
			b.ReportMetric(float64(applying)/float64(commands), "apply-ns/op")
			b.ReportMetric(float64(size)/float64(commands), "feed-B/op")
		})
	}
}

func processorTime() time.Duration {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &now) // every Linux has it
	return time.Duration(now.Nano())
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
