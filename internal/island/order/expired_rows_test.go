package order

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"

	"atoll/internal/data/record"
	"atoll/internal/storage/store"
)

const expiresAtA = "a EXPIRE 3; a waits 9; a reads; "

func TestAWriteAfterAnExpiryLeavesARenewedMemberAsAConflict(t *testing.T) {
	const split = "a put T f; a put T g; b meets a; a parts; "
	const renewed = split + "b EXPIRE 999; " + expiresAtA
	for _, c := range []struct {
		types, steps  string
		shown, listed writeSet
	}{
		{"hash zset", renewed + "a add T f", 1 + 2 + 4, 0},
		{"hash zset", renewed + "a put T f; a tidies; " + expiresAtA + "a put T f", 2 + 8, 1},
		{"hash zset", renewed + "a put T f; a parts; " + expiresAtA + "a put T f", 2 + 8, 1},
		{"hash zset", renewed + "a put T f; a put string", 8, 1 + 2},
		{"hash zset", renewed + "a put T f; a DEL; a tidies", 1 + 2, 0},
		{"hash zset", split + expiresAtA + "a put T f", 4, 0},
		{"hash zset", split + expiresAtA + "a put T f; a DEL; a put string", 8, 0},
	} {
		for kind := range strings.FieldsSeq(c.types) {
			for _, end := range []string{"; a meets b; a tidies", "; a meets b; a tidies; a settles; a tidies"} {
				steps := strings.ReplaceAll(c.steps, " T", " "+kind) + end
				x, problem := tell(strings.Split(steps, ";"))
				a := x.sites["a"]
				if shown, _ := a.shown(); problem != "" || shown != c.shown || a.listed != c.listed || strings.Contains(end, "settles") && a.store.Untidy() {
					t.Errorf("%s: it shows %d and lists %d, want %d and %d; untidy: %v; %s", steps, shown, a.listed, c.shown, c.listed, a.store.Untidy(), problem)
				}
			}
		}
	}
}

// The other sites have left with the first count, and have not been told of any later one.
func TestAMemberThatOftenExpiresInASplitKeepsOnlyTheCountThatMayBeRenewed(t *testing.T) {
	x, _ := tell(strings.Split("a add hash f; b meets a; b EXPIRE 9999", ";"))
	a, row := x.sites["a"], record.AppendRowKey(nil, record.TypeHash, mergedKey, "f")
	told := a.held
	for range 20 {
		x.goOn(expiresAtA + "a add hash f")
		a.tidyAll(&record.Holders{Here: a.held, Away: []record.Absentee{{Untold: a.held.Minus(told)}}})
	}
	cells, lives := slices.Collect(a.store.State(row).Writes), new(a.store.State(mergedKey).Head()).Lives()
	if x.goOn("a meets b"); len(cells) != 2 || len(lives) != 2 {
		t.Errorf("it has %d cells in %d lives", len(cells), len(lives))
	}
	if shown, _ := a.shown(); shown != 1+1<<20 {
		t.Errorf("it shows %b", shown)
	}
}

func TestAChoreRenewsNoStream(t *testing.T) {
	sites := newLogSites(2)
	busy, idle := sites[0], sites[1]
	busy.write("XADD k * n old")
	idle.write("XADD k * n old")
	busy.merge(idle.site)
	busy.write("XGROUP CREATE k g 0")
	idle.merge(busy.site)
	idle.tidy()
	busy.do(record.Op{Kind: record.Expire, Key: mergedKey, Timing: record.After, Delta: 1})
	busy.write("XADD k * n new")
	busy.do(record.Op{Kind: record.Expire, Key: mergedKey, Timing: record.After, Delta: 999})
	if busy.merge(idle.site); len(busy.entries()) != 1 || busy.store.State(mergedKey).Deadline() == 0 || busy.losers(0) != "" {
		t.Errorf("the stream has %v until %d, and the conflicts %q", busy.entries(), busy.store.State(mergedKey).Deadline(), busy.losers(0))
	}
}

// doInBatches runs a request whose old data may go ahead of it, and gives the size of the largest batch.
func (s *site) doInBatches(ops ...record.Op) (largest int) {
	for more := true; more; more = s.ahead.phase != notAhead {
		largest = max(largest, len(s.do(ops...).Data))
	}
	return largest
}

// hashOf gives a site a hash of large fields, and returns the command that replaces them all.
func (s *site) hashOf(fields, size int) (write []record.Op) {
	write = []record.Op{record.OpenOp(record.TypeHash, mergedKey, fields)}
	for i := range fields {
		row := record.AppendRowKey(nil, record.TypeHash, mergedKey, strconv.Itoa(i))
		s.do(record.OpenOp(record.TypeHash, mergedKey, 1), record.Op{Key: row, Value: make([]byte, size)})
		write = append(write, record.Op{Key: row, Value: []byte("v")})
	}
	return write
}

// There is no split, so nothing should be a conflict.
func TestAWriteOverMuchExpiredDataMakesNoConflictOfIt(t *testing.T) {
	a := newSite(1, new(int64(1000)))
	write := a.hashOf(500, 9000)
	a.do(record.Op{Kind: record.Expire, Key: mergedKey, Timing: record.After, Delta: 1})
	if a.doInBatches(write...); a.losers(0) != "" {
		t.Errorf("the conflicts have %d bytes", len(a.losers(0)))
	}
}

func TestAWriteOverMuchExpiredDataRunsAndKeepsItForARenewal(t *testing.T) {
	for _, c := range []struct{ fields, size int }{{1, record.MaxValueBytes}, {500, 9000}, {MaxOldBytes/record.MaxValueBytes + 1, record.MaxValueBytes}} {
		now := int64(1000)
		a, b := newSite(1, &now), newSite(2, &now)
		write := a.hashOf(c.fields, c.size)
		b.merge(a)
		b.do(record.Op{Kind: record.Expire, Key: mergedKey, Timing: record.After, Delta: 1e6})
		a.do(record.Op{Kind: record.Expire, Key: mergedKey, Timing: record.After, Delta: 1})
		largest := a.doInBatches(write...)
		early := strings.Count(a.losers(0), "\x00")
		if value, _ := a.store.State(write[c.fields].Key).Value(nil); string(value) != "v" || early > 0 || largest > maxEncodedBytes {
			t.Errorf("%v: a field has %d bytes, the conflicts %d, and a batch %d", c, len(value), early, largest)
		}
		a.merge(b)
		a.doAny(new(store.Tidier).Next(a.store, 100, true))
		if lost := strings.Count(a.losers(0), "\x00"); lost != c.fields*c.size {
			t.Errorf("%v: the conflicts have %d bytes of the renewed values", c, lost)
		}
	}
}

// The keeper gets the write before the record of the value that has expired, and the renewal in between.
func TestAnExpiredValueThatAnEntryLeavesOutComesWithItsOwnRecord(t *testing.T) {
	for _, byParcel := range []bool{false, true} {
		now, old := int64(1000), strings.Repeat("old", 100)
		a, b, keeper := newSite(1, &now), newSite(2, &now), newSite(3, &now)
		set := func(value string) record.Batch {
			return a.do(record.OpenOp(record.TypeHash, mergedKey, 1), record.Op{Key: record.AppendRowKey(nil, record.TypeHash, mergedKey, "a"), Value: []byte(value)})
		}
		first := set(old)
		b.merge(a)
		renewal := b.do(record.Op{Kind: record.Expire, Key: mergedKey, Timing: record.After, Delta: 1e6})
		a.do(record.Op{Kind: record.Expire, Key: mergedKey, Timing: record.After, Delta: 1})
		for _, batch := range []record.Batch{set("new"), a.do(record.Op{Kind: record.Del, Key: mergedKey}), renewal} {
			keeper.store.Apply(batch)
			keeper.held = keeper.held.Add(batch.Range)
		}
		early := fmt.Sprint(contents(t, keeper.store), keeper.losers(0))
		if byParcel {
			keeper.merge(a)
		} else {
			keeper.store.Apply(first)
		}
		a.merge(b)
		if got := contents(t, keeper.store); early != "map[]" || got["a"] != old || keeper.store.Stats().Fingerprint != a.store.Stats().Fingerprint {
			t.Errorf("by a parcel %v: the keeper had %s, and has %v", byParcel, early, got)
		}
	}
}

// A carried file gives the other site a newer collection.
func TestAMemberRenewedAfterACarriedFileOutlastsItsSecondExpiry(t *testing.T) {
	x, problem := tell(strings.Split("a parts; a put hash f; "+expiresAtA+"a put hash f; a put hash g; a packs; b meets a; b EXPIRE 999; "+
		expiresAtA+"a put hash f; a meets b; a tidies", ";"))
	a := x.sites["a"]
	if shown, _ := a.shown(); shown != 4+8 || a.listed != 2 || problem != "" {
		t.Errorf("it shows %d and lists %d; %s", shown, a.listed, problem)
	}
}

func TestAMemberThatExpiresTwiceWhileAFileIsPackedKeepsItsRenewal(t *testing.T) {
	x, problem := tell(strings.Split("a parts; a put hash f; a packs; "+expiresAtA+"a put hash f; a put hash g; b meets a; b EXPIRE 999; "+
		expiresAtA+"a put hash f; a packs; a meets b; a tidies", ";"))
	a := x.sites["a"]
	if shown, _ := a.shown(); shown != 4+8 || a.listed != 2 || problem != "" {
		t.Errorf("it shows %d and lists %d; %s", shown, a.listed, problem)
	}
}

// The field has lost when the chore looks, and has only expired when its op runs.
func TestARowIsTidiedThoughItsLifeEndsJustAfterTheChoresLook(t *testing.T) {
	x, _ := tell(strings.Split("b put hash f; a put string; a EXPIRE 3; b EXPIRE 3; a meets b", ";"))
	a, tidier := x.sites["a"], new(store.Tidier)
	for range 12 {
		ops := tidier.Next(a.store, 100, true)
		x.goOn("a waits 99")
		if a.doAny(ops); len(ops) > 0 && a.results[0].Status != record.Applied {
			tidier.Failed()
		}
		tidier.Retry()
		a.doAny(tidier.NextLives(a.store, 100, &record.Holders{Here: a.held}, a.held))
	}
	head, row := a.store.State(mergedKey).Head(), a.store.State(record.AppendRowKey(nil, record.TypeHash, mergedKey, "f"))
	if fate := head.Judge(record.TypeHash, row, nil); fate.Hides {
		t.Errorf("the row is still there: %+v", fate)
	}
}
