package cache

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"atoll/internal/data/frontier"
	"atoll/internal/data/glob"
	"atoll/internal/data/record"
	"atoll/internal/data/record/recordtest"
	"atoll/internal/data/refusal"
	"atoll/internal/island/order"
	"atoll/internal/storage/store"
)

// withHistory gives keys sealed conflicts at the first keeper.
func (s *site) withHistory(count, size int, keys ...string) *recordtest.HistoryFile {
	b, file := recordtest.Conflicts(frontier.Dot{Origin: 1, Seq: s.saved.Len() + 1}, count, size, keys...), new(recordtest.HistoryFile)
	s.host.Apply(b)
	s.saved = s.saved.Add(b.Range)
	s.feed(b, s.first)
	if _, err := s.first.Replica.Store().Seal(s.saved, file); err != nil {
		s.t.Fatal(err)
	}
	return file
}

func history(key string, part store.Part) Read {
	return Read{Keys: get(key).Keys, Conflicts: true, Part: part}
}

func TestAKeeperReadsNoHistoryOnItsLoop(t *testing.T) {
	s := newSite(t, DefaultMemory)
	file := s.withHistory(400, 7000, "long")
	for _, r := range []Read{history("long", store.Part{Count: true}), {Query: &store.Query{Listing: store.Conflicted, Match: glob.NewSet("*")}}} {
		answer, before := s.first.begin(r), file.Reads.Load()
		if s.first.step(); file.Reads.Load() > before {
			t.Errorf("a step read %d blocks", file.Reads.Load()-before)
		}
		if a := answer(); a.Refusal.Given() {
			t.Error(a.Refusal)
		}
	}
}

func TestACacheReadsAHistoryOfAnySize(t *testing.T) {
	s := newSite(t, DefaultMemory)
	s.withHistory(400, 7000, "long")
	if a := s.cache.begin(history("long", store.Part{Count: true}))(); a.Refusal.Given() || a.Infos[0].Count != 400 {
		t.Errorf("the count is %+.20v", a)
	}
	if a := s.cache.begin(history("long", store.Part{}))(); a.Refusal.Given() || a.Infos[0].Err != store.ErrTooLong {
		t.Errorf("the whole list is %+.20v", a)
	}
	shared := history("long", store.Part{})
	shared.Keys = append(shared.Keys, shared.Keys[0])
	if a := s.cache.begin(shared)(); !a.Refusal.Given() {
		t.Error("reads that share a list which is too long are not sent back to go alone")
	}
	total := 0
	for part, more := (store.Part{Paged: true}), true; more; {
		info := s.cache.begin(history("long", part))().Infos[0]
		total, part.After, more = total+len(info.Conflicts), info.Conflicts[0].Version, info.More
	}
	if total != 400 {
		t.Errorf("the pages have %d conflicts", total)
	}
}

func TestALongReadOfABusyKeyIsNotUndoneByLaterReads(t *testing.T) {
	s := newSite(t, DefaultMemory)
	s.withHistory(4000, 7000, "long")
	count := s.cache.begin(history("long", store.Part{Count: true}))
	s.run(2 * stepTime)
	s.set("long", "new", s.first)
	s.cache.want("long", "new")
	if a := count(); a.Refusal.Given() || a.Infos[0].Err != nil || a.Infos[0].Count != 4000 {
		t.Errorf("got %+.20v", a)
	}
	s.cache.want("long", "new")
}

func TestAStepServesOnlyItsShareOfScans(t *testing.T) {
	s := newSite(t, DefaultMemory)
	var keys []string
	for i := range 3000 {
		keys = append(keys, fmt.Sprint("item:", i))
	}
	s.withHistory(0, 1, keys...)
	scan := Read{Query: &store.Query{Listing: store.Keys, Match: glob.NewSet("*beds*")}}
	s.first.begin(scan)()
	scans, gets := 0, 0
	for range 100 {
		s.first.Read(s.now, &Read{Query: scan.Query, Deadline: s.now + patience, Done: func(a Answer) {
			if !a.Refusal.Given() {
				scans++
			}
		}})
	}
	s.first.Read(s.now, &Read{Keys: get("k").Keys, Deadline: s.now + patience, Done: func(Answer) { gets++ }})
	if next := s.first.Step(s.now, s.first.from, false); scans == 0 || scans > 8 || gets != 1 || next > s.now {
		t.Errorf("a step served %d scans and %d other reads, and the next is in %v", scans, gets, next-s.now)
	}
	if s.run(100 * stepTime); scans != 100 {
		t.Errorf("%d scans were served", scans)
	}
}

// largeKeys saves 40 values of the greatest size.
func (s *site) largeKeys(keepers ...*node) (keys []string) {
	for i := range 40 {
		keys = append(keys, fmt.Sprint("large:", i))
		s.set(keys[i], strings.Repeat("x", record.MaxValueBytes), keepers...)
	}
	return keys
}

func TestACacheCountsKeysWhoseValuesItCouldNotFetch(t *testing.T) {
	s := newSite(t, DefaultMemory)
	r := mget(append(s.largeKeys(s.first), "none")...)
	if a := s.cache.begin(r)(); a.Refusal.Code != refusal.AnswerTooLarge {
		t.Errorf("the values gave %q", a.Refusal)
	}
	r.Presence = true
	if a := s.cache.begin(r)(); slices.IndexFunc(a.Infos, func(i store.Info) bool { return !i.Exists }) != 40 {
		t.Fatalf("got %+.20v", a)
	}
	s.cache.from.Node = "second" // which has none of them, and does not know it
	s.second.unaware, s.cache.unaware = true, true
	s.cache.want("large:39", refused)
}

func TestAWriteThatCannotCarryItsKeysStatesIsNotRefused(t *testing.T) {
	s := newSite(t, DefaultMemory)
	var ops []record.Op
	for _, key := range s.largeKeys(s.first, s.second) {
		s.cache.begin(get(key))()
		ops = append(ops, record.Op{Kind: record.Del, Key: []byte(key)})
	}
	s.cache.from.Node = "second" // it has not yet told what it holds
	var outcome *order.Outcome
	s.cache.Write(s.now, &order.Request{Ops: ops, Deadline: s.now + patience, Done: func(o order.Outcome) { outcome = &o }})
	if s.run(5 * stepTime); outcome != nil || s.second.Requester.Idle() {
		t.Errorf("the write did not reach the keeper: %+v", outcome)
	}
}
