package order

import (
	"cmp"
	"fmt"
	"iter"
	"maps"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"atoll/internal/api/resp"
	"atoll/internal/data/collection"
	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
	"atoll/internal/data/stream"
	"atoll/internal/storage/store"
	"atoll/test/testpace"
)

func streamOp(command string) record.Op {
	op := record.Op{Kind: record.OnStream, Key: mergedKey, Value: stream.Pack(strings.Fields(command)...)}
	if strings.HasPrefix(command, "XADD") {
		op.Kind = record.AddEntry
	}
	return op
}

var lengths = regexp.MustCompile(`[*$]-?\d+\r\n|\r`)

// worded gives the texts and numbers of a reply.
func worded(encoded []byte) []string {
	var out resp.Writer
	reply := stream.ReadReply(encoded)
	reply.Word(&out)
	return strings.Fields(lengths.ReplaceAllString(string(out.Buf), ""))
}

// A logSite may hold any of the others' batches, as in a merge that was cut short.
type logSite struct {
	*site
	all *[]record.Batch
}

func newLogSites(n int) (sites []logSite) {
	stamp, all := new(int64(1e12)), new([]record.Batch)
	for i := range n {
		s := logSite{newSite(frontier.Origin(1+i)<<40, stamp), all}
		s.Lacks = func(_ []byte, records frontier.Frontier) (coming, away frontier.Frontier) {
			return nil, records.Minus(s.held)
		}
		sites = append(sites, s)
	}
	return sites
}

func (s logSite) parted(_ []byte, state record.State) bool {
	return !s.held.Union(s.from(1)).Covers(state.Ties())
}

// do first lets the host rest after any long request.
func (s logSite) do(ops ...record.Op) record.Batch {
	s.now += time.Second
	return s.site.do(ops...)
}

func (s logSite) write(command string, args ...any) []string {
	if *s.all = append(*s.all, s.do(streamOp(fmt.Sprintf(command, args...)))); s.veto != record.Applied {
		return nil
	}
	return worded(s.results[0].Old)
}

func (s logSite) read(command string, args ...any) []string {
	reply := s.ask(nil, command, args...)
	return worded(reply.Encode())
}

// ask is read, while a merge is bringing some records.
func (s logSite) ask(coming frontier.Frontier, command string, args ...any) stream.Reply {
	return s.askWithin(&collection.Budget{Parted: s.parted, Coming: coming, Here: s.Roll.Here}, fmt.Sprintf(command, args...))
}

func (s logSite) askWithin(budget *collection.Budget, command string) stream.Reply {
	q := &collection.Query{Type: record.TypeStream, By: collection.Stream, Keys: [][]byte{mergedKey}, Names: [][]byte{streamOp(command).Value}}
	budget.Work, budget.Bytes = 1e5, 1e6
	return stream.ReadReply(s.store.Select(q.Keys, []*collection.Query{q}, budget, nil)[0].Found.Members[0].Value)
}

func (s logSite) tidy() {
	var tidier store.Tidier
	tend := tidier.NextStreams(s.store, 100, collection.Budget{Parted: s.parted}).Ops
	if ops := append(tidier.Next(s.store, 1000, true), tend...); ops != nil {
		*s.all = append(*s.all, s.do(ops...))
	}
}

// raiseFloor first gives every site all that there is.
func raiseFloor(sites []logSite) {
	for _, s := range slices.Concat(sites, sites) {
		sites[0].merge(s.site)
		s.merge(sites[0].site)
	}
	sites[0].do(sites[0].store.Floor().Next(sites[0].held, *sites[0].stamp).Op())
	sites[0].store.Holds(sites[0].held)
}

// entriesIn yields the ID and the value of each entry of one field.
func entriesIn(reply []string) iter.Seq2[string, string] {
	return func(yield func(string, string) bool) {
		for ; len(reply) > 2 && reply[1] == "n" && yield(reply[0], reply[2]); reply = reply[3:] {
		}
	}
}

func (s logSite) entries() map[string]string { return maps.Collect(entriesIn(s.read("XRANGE k - +"))) }

// A follower keeps nothing but the last ID that it got.
type follower struct {
	cursor string
	got    map[string]int
	fell   bool

	warned, repeatedInSilence bool // it does as an error says. A detour is no warning, since nothing may come again after it
	warnedOfMore              bool // than that its ID may be from another island, or that the entry of its ID has been deleted
	warnedOfIslands           bool // the former
	last                      string
}

var wayOn = regexp.MustCompile(`[Gg]o on from (\S+)`)

func (f *follower) read(s logSite, count int) (any bool) {
	reply := s.read("XREAD COUNT %d STREAMS k %s", count, cmp.Or(f.cursor, "0"))
	if way := wayOn.FindStringSubmatch(strings.Join(reply, " ")); way != nil {
		f.cursor, f.warned = way[1], f.warned || !strings.HasSuffix(strings.Join(reply, " "), "this side's first")
		ofIslands := strings.Contains(strings.Join(reply, " "), "may be from another island")
		ofEnd := strings.Contains(strings.Join(reply, " "), "has ended here") && !slices.Contains(slices.Collect(maps.Values(s.entries())), f.last)
		f.warnedOfIslands, f.warnedOfMore = f.warnedOfIslands || ofIslands, f.warnedOfMore || f.warned && !ofIslands && !ofEnd
		return f.read(s, count)
	}
	for id, value := range entriesIn(reply) {
		f.repeatedInSilence = f.repeatedInSilence || f.got[value] > 0 && !f.warned
		f.fell = f.fell || id <= f.cursor
		f.cursor, f.last, any = id, value, true
		if f.got[value]++; !slices.Contains(s.read("XRANGE k %s %[1]s", id), value) {
			f.got["an ID that names another entry"] = 2
		}
	}
	return any
}

// Three sites add, remove and consume, and merge in whole or in part. In the end every reader has had every entry that is left.
func TestEveryReaderGetsEveryEntryOfAStream(t *testing.T) {
	testpace.Long(t)
	t.Parallel()
	seeds := []uint64{3675, 4185, 7860, 12127} // rare ones, in which a trim or a DEL has taken part of the graph
	for seed := range *histories / 6 {
		seeds = append(seeds, seed)
	}
	cautioned, ofIslands := 0, 0
	defer func() {
		if cautioned > len(seeds)/4 || ofIslands > len(seeds)/10 {
			t.Errorf("%d readers that stayed on their sites were warned, %d of them of another island", cautioned, ofIslands)
		}
	}()
	for _, seed := range seeds {
		r, sites := rand.New(rand.NewPCG(seed, 0)), newLogSites(3)
		removes, cuts, deletes, forgets := seed%2 == 1, seed%4 > 1, seed%5 == 0, seed%6 == 1
		var followers [7]follower // the last goes from site to site
		for i := range followers {
			followers[i].got = map[string]int{}
		}
		left, delivered, acked := map[string]string{}, map[string]bool{}, map[string]bool{}
		consume := func(s logSite, count int) (any bool) {
			s.write("XGROUP CREATE k g 0 MKSTREAM")
			for id := range entriesIn(s.write("XREADGROUP GROUP g c%d COUNT %d STREAMS k >", r.IntN(2), count)) {
				here := fmt.Sprint(id, " at ", s.next.Origin)
				if delivered[here] && !deletes {
					t.Fatalf("seed %d: the group has twice delivered %s", seed, here)
				}
				if delivered[id], delivered[here], any = true, true, true; r.IntN(2) == 0 {
					acked[id] = s.write("XACK k g %s", id)[0] == ":1"
				}
			}
			return any
		}
		for n := range 120 {
			s := sites[r.IntN(3)]
			switch choice := r.IntN(20); {
			case choice < 5:
				if reply := s.write("XADD k * n %d", n); left[reply[0]] != "" || slices.Max(slices.Collect(maps.Keys(s.entries()))) != reply[0] {
					t.Fatalf("seed %d: the new ID %s is in use, or not the greatest", seed, reply)
				} else {
					left[reply[0]] = fmt.Sprint(n)
				}
				*s.stamp -= 2 // so that islands share milliseconds
			case choice < 7:
				s.merge(sites[r.IntN(3)].site)
			case choice < 9 && cuts && len(*s.all) > 0:
				b := (*s.all)[max(0, len(*s.all)-1-r.IntN(6))]
				s.store.Apply(b)
				s.held = s.held.Add(b.Range)
			case choice < 11:
				s.tidy()
			case choice < 13 && removes:
				before := s.entries()
				if ids := slices.Sorted(maps.Keys(before)); len(ids) > 0 && r.IntN(2) == 0 {
					s.write("XDEL k %s", ids[r.IntN(len(ids))])
				} else {
					s.write("XTRIM k MAXLEN %d", r.IntN(8))
				}
				after := s.entries()
				maps.DeleteFunc(left, func(id, _ string) bool { return before[id] != after[id] })
			case choice == 13 && deletes && !cuts && r.IntN(3) == 0:
				seen := s.entries()
				*s.all = append(*s.all, s.do(record.Op{Kind: record.Del, Key: mergedKey}))
				maps.DeleteFunc(left, func(id, _ string) bool { return seen[id] != "" })
			case choice == 15 && forgets && r.IntN(2) == 0:
				raiseFloor(sites)
			case choice == 14:
				consume(s, 1+r.IntN(3))
			default:
				i := r.IntN(len(followers))
				followers[i].read(sites[[]int{0, 0, 1, 1, 2, 2, r.IntN(3)}[i]], r.IntN(4))
			}
		}
		for range 3 {
			for i, s := range sites {
				s.merge(sites[(i+1)%3].site)
				s.merge(sites[(i+2)%3].site)
			}
			sites[0].tidy()
		}
		if sites[0].store.HasLooseStreams() {
			t.Fatalf("seed %d: the host is never done tending", seed)
		}
		if got := sites[1].entries(); !maps.Equal(got, left) {
			t.Fatalf("seed %d: the stream has\n%v, want\n%v", seed, got, left)
		}
		for i := range followers {
			f, stays := &followers[i], i < len(followers)-1
			for reads := 0; f.read(sites[r.IntN(3)], r.IntN(4)); reads++ {
				if reads > 200 {
					t.Fatalf("seed %d: reader %d goes round in circles", seed, i)
				}
			}
			for id, value := range left {
				if f.got[value] == 0 {
					t.Fatalf("seed %d: reader %d has missed %s, and is at %s", seed, i, id, f.cursor)
				}
			}
			// While a site is away, an ID that no deleted stream's head lists may be that site's, and that site may have missed the DEL. Either warning costs the reader no entry.
			if stays && deletes && f.warned && !f.warnedOfMore {
				cautioned, ofIslands, f.warned = cautioned+1, ofIslands+bit(f.warnedOfIslands), false
			}
			if stays && (f.warned || slices.Max(slices.AppendSeq([]int{1}, maps.Values(f.got))) > 1 || f.fell && !removes && !deletes) {
				t.Fatalf("seed %d: reader %d got %v; its IDs fell: %v; it was warned: %v", seed, i, f.got, f.fell, f.warned)
			}
			if f.repeatedInSilence && !removes {
				t.Fatalf("seed %d: reader %d got %v, with no error", seed, i, f.got)
			}
		}
		for consume(sites[0], 0) {
		}
		for id := range left {
			if pending := sites[0].read("XPENDING k g %s %[1]s 1", id); !delivered[id] || acked[id] && len(pending) > 0 && !cuts && !deletes {
				t.Fatalf("seed %d: %s was not delivered, or is acknowledged and still pending: %v", seed, id, pending)
			}
		}
		sameOnceRestored(t, seed, sites[0])
		if !forgets { // a floor promises an order
			sameInAnyOrder(t, seed, sites[0])
		}
	}
}

// sameOnceRestored loads a stream row by row, in the order of a restore, while the host tends it, an app adds to it and another reads.
func sameOnceRestored(t *testing.T, seed uint64, from logSite) {
	r, s := rand.New(rand.NewPCG(seed, 2)), newLogSites(4)[3]
	index, head, _ := from.store.Members(mergedKey)
	during, after := follower{got: map[string]int{}}, follower{got: map[string]int{}}
	*s.stamp = *from.stamp + 1000
	place := func(name string) string { return cmp.Or(stream.StartOf(name), name) }
	for n, name := range slices.SortedFunc(maps.Keys(maps.Collect(index.From(""))), func(a, b string) int { return strings.Compare(place(a), place(b)) }) {
		row := record.AppendRowKey(nil, record.TypeStream, mergedKey, name)
		value, _ := head.Shown(record.TypeStream, from.store.State(row)).Value(nil)
		value, _ = stream.Loaded(name, value)
		s.do(record.OpenOp(record.TypeStream, mergedKey, 1), record.Op{Kind: record.Fill, Key: row, Value: value})
		switch r.IntN(12) {
		case 0, 1:
			s.tidy()
		case 2, 3:
			during.read(s, 0)
		case 4:
			s.write("XADD k * n new%d", n)
		}
	}
	s.tidy()
	for _, f := range []*follower{&during, &after} {
		f.read(s, 0)
		for id, value := range s.entries() {
			if f.got[value] != 1 {
				t.Fatalf("seed %d: a reader of the restored stream got %s %d times", seed, id, f.got[value])
			}
		}
	}
}

func sameInAnyOrder(t *testing.T, seed uint64, merged logSite) {
	describe := func(s logSite) string {
		return fmt.Sprint(s.read("XINFO STREAM k FULL COUNT 0"), s.store.Inspect(mergedKey))
	}
	batches, other := append(slices.Clone(*merged.all), (*merged.all)[:len(*merged.all)/2]...), newLogSites(2)
	rand.New(rand.NewPCG(seed, 1)).Shuffle(len(batches), func(i, j int) { batches[i], batches[j] = batches[j], batches[i] })
	for _, b := range batches {
		other[0].store.Apply(b)
	}
	_ = other[0].store.ExportImage(other[1].store.Reload)
	for _, s := range other {
		if s.held = merged.held; describe(s) != describe(merged) || len(s.store.Inspect(mergedKey).Conflicts) > 0 {
			t.Fatalf("seed %d: another order gives\n%s, want no conflict and\n%s", seed, describe(s), describe(merged))
		}
	}
}

func TestACappedStreamKeepsFewRowsThroughManySplits(t *testing.T) {
	sites, f := newLogSites(2), follower{got: map[string]int{}}
	sites[0].write("XGROUP CREATE k g 0 MKSTREAM")
	sites[1].merge(sites[0].site)
	for n := range 300 {
		for i, s := range sites {
			s.write("XADD k MAXLEN 4 * n %d", 2*n+i)
			s.write("XREADGROUP GROUP g c NOACK STREAMS k >")
		}
		sites[0].merge(sites[1].site)
		sites[0].tidy()
		raiseFloor(sites)
		f.read(sites[1], 0)
	}
	index, _, _ := sites[1].store.Members(mergedKey)
	if info := strings.Join(sites[1].read("XINFO STREAM k"), " "); index.Len() > 50 || len(f.got) != 600 || !strings.Contains(info, "entries-added :600") {
		t.Errorf("%d rows, and a reader has had %d entries: %s", index.Len(), len(f.got), info)
	}
}

func TestAReaderPassesTheEndOfAFullRun(t *testing.T) {
	s, f := newLogSites(1)[0], follower{got: map[string]int{}}
	var ms, seq uint64
	_, _ = fmt.Sscanf(s.write("XADD k * n 0")[0], "%d-%d", &ms, &seq)
	s.do(record.OpenOp(record.TypeStream, mergedKey, 1), record.Op{Key: record.AppendRowKey(nil, record.TypeStream, mergedKey, fmt.Sprint(ms, "-", seq+1<<20-100)), Value: stream.Pack("n", "1")})
	for n := range 300 {
		f.read(s, 0)
		if id := s.write("XADD k MAXLEN ~ 5 * n %d", 2+n)[0]; !f.read(s, 0) || f.cursor != id || f.fell || len(s.entries()) > 5+32 {
			t.Fatalf("after %s a reader is at %s, and the stream has %d entries", id, f.cursor, len(s.entries()))
		}
	}
}

// The rows wait for the floor, and each chore takes 5,000.
func TestADestroyedGroupLeavesNoRowHoweverManyItHad(t *testing.T) {
	s := newLogSites(1)[0]
	s.write("XGROUP CREATE k g 0 MKSTREAM")
	for range 25 {
		s.do(slices.Repeat([]record.Op{streamOp("XADD k MAXLEN 1000 * n 1")}, 1000)...)
		s.write("XREADGROUP GROUP g c STREAMS k >")
	}
	if got := fmt.Sprint(s.read("XPENDING k g")[0], s.write("XGROUP DESTROY k g"), s.write("XGROUP CREATE k g 0")[0]); got != ":25000[:1]+OK" {
		t.Fatal(got)
	}
	if pending := s.read("XPENDING k g"); pending[0] != ":0" {
		t.Fatal(pending)
	}
	s.write("XGROUP DESTROY k g")
	raiseFloor([]logSite{s})
	for chore, most := range []int{21006, 16006, 11006, 6006, 1006, 1002} {
		s.tidy()
		if index, _, _ := s.store.Members(mergedKey); index.Len() > most {
			t.Errorf("chore %d leaves %d rows", chore, index.Len())
		}
	}
}

// A file may bring any value for the rows that are no entries.
func TestNoRowFromAFileStopsAHost(t *testing.T) {
	for seed := range *histories / 5 {
		r, s := rand.New(rand.NewPCG(seed, 0)), newLogSites(1)[0]
		tag := func() uint64 { return 1<<42 + r.Uint64N(3) }
		id := func() string { return fmt.Sprintf("%013d-%d", r.IntN(4), tag()<<20+r.Uint64N(3)) }
		for range 12 {
			name := []string{id(), "run " + id(), "late " + id(), fmt.Sprint("end ", tag()), "group g", "of 1:g pending " + id(), "of 1:g consumer c", "of 9:", "run x", "deleted"}[r.IntN(10)]
			value := []string{"1:n 1:1", ">" + id(), ">" + id() + " spent", "", fmt.Sprint(id(), " ", id(), " ", id()), fmt.Sprint("1 ", id(), " ", id(), " ", id(), " ", id())}[r.IntN(6)]
			if _, problem := stream.Loaded(name, []byte(value)); problem == "" {
				s.do(record.OpenOp(record.TypeStream, mergedKey, 1), record.Op{Key: record.AppendRowKey(nil, record.TypeStream, mergedKey, name), Value: []byte(value)})
			}
		}
		for range 4 {
			s.read("XREAD STREAMS k %s", id())
			s.read("XINFO STREAM k FULL")
			s.tidy()
			s.write("XREADGROUP GROUP g c STREAMS k >")
			s.write("XAUTOCLAIM k g c 0 0")
		}
		if added := s.write("XADD k * n new"); s.entries()[added[0]] != "new" {
			t.Fatalf("seed %d: XADD gave %v", seed, added)
		}
	}
}

// BenchmarkStream times a host's whole work on one entry, in batches of 1 and of 32.
func BenchmarkStream(b *testing.B) {
	for _, length := range []int{100, 1_100_000} {
		s, add := newLogSites(1)[0], streamOp(fmt.Sprintf("XADD k MAXLEN %d * what 1234567890", length))
		for range length / 100 {
			s.do(slices.Repeat([]record.Op{add}, 100)...)
		}
		size := float64(s.store.Stats().Bytes) / float64(length)
		for _, trim := range []string{fmt.Sprint("MAXLEN ", length), fmt.Sprint("MAXLEN ~ ", length), ""} {
			op := streamOp("XADD k " + trim + " * what 1234567890")
			for _, batch := range []int{1, 32} {
				b.Run(fmt.Sprintf("length=%d/%s/batch=%d", length, trim, batch), func(b *testing.B) {
					b.ReportAllocs()
					for n, ops := 0, slices.Repeat([]record.Op{op}, batch); n < b.N; n += batch {
						s.do(ops...)
					}
					b.ReportMetric(size, "B/entry")
				})
			}
		}
	}
}

func TestEntriesAreDatedByTheCorrectedClock(t *testing.T) {
	const lead = 30 * 3600_000
	s := newLogSites(1)[0]
	s.write("XADD k * n 0")
	s.write("XGROUP CREATE k g 0")
	s.write("XREADGROUP GROUP g c STREAMS k >")
	s.clock.Corrected = lead
	now := *s.stamp + lead
	var last string
	for range 2 { // the second needs no index
		last = s.write("XADD k * n 1")[0]
	}
	if got := s.read("XRANGE k %d + COUNT 2", now); len(got) != 6 || got[3] != last {
		t.Errorf("a range by time has %v", got)
	}
	if got := s.write("XAUTOCLAIM k g d 60000 0 JUSTID"); len(got) != 1 {
		t.Errorf("the correction has made an entry idle: %v", got)
	}
	s.do(record.Op{Kind: record.Expire, Key: mergedKey, Timing: record.After, Delta: 1})
	s.do(record.Op{Kind: record.End, Key: mergedKey})
	if at := new(s.store.State(mergedKey).Head()).StreamEndedAt(); at < now {
		t.Errorf("the stream has ended at %d, before its ID %s", at, last)
	}
}
