package order

import (
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"atoll/internal/data/collection"
	"atoll/internal/data/record"
	"atoll/internal/data/session"
	"atoll/internal/data/wire"
)

// A spread is the keys that a benchmark writes.
type spread struct {
	name          string
	keys, members int
	rng           *rand.Rand
}

// rows is a command on so many members. value gives that of each.
func (s spread) rows(t record.Type, kind record.Kind, count int, value func() any) func(key []byte) []record.Op {
	return func(key []byte) []record.Op {
		ops, first := []record.Op{record.OpenOp(t, key, count)}, s.rng.IntN(s.members)
		for i := range count {
			op := record.Op{Kind: kind, Key: record.AppendRowKey(nil, t, key, fmt.Sprint("member", (first+i)%s.members)), Value: fmt.Append(nil, value())}
			if kind == record.Incr {
				op.Value, op.Delta = nil, 1
			}
			ops = append(ops, op)
		}
		return ops
	}
}

type timedWrite struct {
	name       string
	endedLives int                          // of each key, that no roll call has let go
	fill, ops  func(key []byte) []record.Op // fill may be nil, or else adds ten members
}

func (s spread) writes() []timedWrite {
	number, nothing := func() any { return s.rng.IntN(1e9) }, func() any { return "" }
	place := func() any { return s.rng.Int64N(1 << 52) }
	count := func(key []byte) []record.Op { return []record.Op{{Kind: record.Incr, Key: key, Delta: 1}} }
	fields, countField := s.rows(record.TypeHash, record.Set, 10, number), s.rows(record.TypeHash, record.Incr, 1, nothing)
	scores, score := s.rows(record.TypeSortedSet, record.SetScore, 10, number), s.rows(record.TypeSortedSet, record.SetScore, 1, number)
	thenPop := func(t record.Type, add func([]byte) []record.Op) func([]byte) []record.Op {
		return func(key []byte) []record.Op {
			q := collection.Query{Type: t, Keys: [][]byte{key}, By: collection.Rank, Gives: collection.Values, Limit: -1}
			return append(add(key), record.Op{Kind: record.Remove, Key: key, Value: q.Append(nil), WantOld: true})
		}
	}
	push := func(count int) func([]byte) []record.Op {
		return func(key []byte) []record.Op {
			var p collection.Push
			for range count {
				p.Items = append(p.Items, fmt.Append(nil, number()))
			}
			return []record.Op{{Kind: record.Push, Key: key, Value: p.Append(nil)}}
		}
	}
	add := func(options string) func([]byte) []record.Op {
		return func(key []byte) []record.Op {
			return []record.Op{streamOp(fmt.Sprintf("XADD %s %s * what fire", key, options))}
		}
	}
	return []timedWrite{
		{"SET", 0, nil, func(key []byte) []record.Op { return []record.Op{{Key: key, Value: []byte("0123456789abcdef")}} }},
		{"INCR", 0, nil, count},
		{"limiter_2", 2, nil, count},
		{"limiter_20", 20, nil, count},
		{"HSET", 0, fields, s.rows(record.TypeHash, record.Set, 1, number)},
		{"HSET_of_10", 0, fields, fields},
		{"HINCRBY", 0, fields, countField},
		{"hash_limiter_2", 2, nil, countField},
		{"hash_limiter_20", 20, nil, countField},
		{"SADD", 0, s.rows(record.TypeSet, record.Set, 10, nothing), s.rows(record.TypeSet, record.Set, 1, nothing)},
		{"ZADD", 0, scores, score},
		{"GEOADD", 0, s.rows(record.TypeSortedSet, record.SetScore, 10, place), s.rows(record.TypeSortedSet, record.SetScore, 1, place)},
		{"ZADD_ZPOPMIN", 0, scores, thenPop(record.TypeSortedSet, score)},
		{"RPUSH_LPOP", 0, push(10), thenPop(record.TypeList, push(1))},
		{"XADD", 0, nil, add("")},
		{"XADD_MAXLEN", 0, nil, add("MAXLEN ~ 100")},
	}
}

// BenchmarkWrites splits a host's processor time for one command into ordering, and applying, which every keeper does too.
// With -benchtime Nx, two builds that log the same and store the same give the same checksum.
func BenchmarkWrites(b *testing.B) {
	for _, keys := range []spread{{name: "few", keys: 128, members: 10}, {name: "hot", keys: 1, members: 30_000}, {name: "many", keys: 10_000, members: 10}} {
		for i, w := range keys.writes() {
			b.Run(keys.name+"/"+w.name, func(b *testing.B) {
				keys.rng = rand.New(rand.NewPCG(1, 1))
				keys.time(b, keys.writes()[i])
			})
		}
	}
}

func (keys spread) time(b *testing.B, w timedWrite) {
	const perBatch = 64
	s := newSite(1, new(int64(1e12)))
	s.Roll = wholeMesh{}
	for i := 0; i < keys.keys && b.N > 1; i++ {
		key := fmt.Append(nil, "key:", i)
		for n := 0; n < keys.members && w.fill != nil; n += 10 {
			s.do(w.fill(key)...)
		}
		for range w.endedLives {
			s.do(append(w.ops(key), record.Op{Kind: record.Expire, Key: key, Timing: record.After, Delta: 1})...)
		}
		if w.endedLives > 0 {
			s.do(append(w.ops(key), inAnHour(record.Op{Kind: record.Expire, Key: key}))...)
		}
	}
	bundles := make([]bundle, min(b.N/perBatch+1, 512))
	for i := range bundles {
		requests := make([][]record.Op, perBatch)
		for j := range requests {
			requests[j] = w.ops(fmt.Append(nil, "key:", keys.rng.IntN(keys.keys)))
			requests[j][0].Turn = session.Turn{At: *s.stamp, Ceiling: *s.stamp + 1800, Life: 2400, Author: 7}
		}
		bundles[i], _ = readBundle(wire.NewReader(encodeBundle(1, requests...)))
	}
	var ordering, applying time.Duration
	var sum uint32
	size, commands := 0, 0
	b.ReportAllocs()
	for b.ResetTimer(); commands < b.N; commands += perBatch {
		u, start := bundles[commands/perBatch%len(bundles)], processorTime()
		u.first = s.taken[1] + 1
		s.beginStep(s.now + time.Second) // so that no request must rest
		for s.begin(*s.stamp); len(u.requests) > 0; {
			s.orderNext(&u)
		}
		batch, _ := s.finish()
		ordered := processorTime()
		s.store.Apply(batch)
		s.Applied(batch)
		ordering, applying, size = ordering+ordered-start, applying+processorTime()-ordered, size+len(batch.Data)
		sum = crc32.Update(sum, crc32.IEEETable, batch.Data)
	}
	stored := s.store.Stats().Fingerprint
	b.ReportMetric(float64(ordering)/float64(commands), "order-ns/op")
	b.ReportMetric(float64(applying)/float64(commands), "apply-ns/op")
	b.ReportMetric(float64(size)/float64(commands), "feed-B/op")
	b.ReportMetric(float64(crc32.Update(sum, crc32.IEEETable, stored[:])), "checksum")
}

func processorTime() time.Duration {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &now) // every Linux has it
	return time.Duration(now.Nano())
}
