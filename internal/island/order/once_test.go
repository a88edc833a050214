package order

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"atoll/internal/data/epoch"
	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
	"atoll/internal/storage/store"
)

// A wholeMesh is the Roll of a host whose nodes have all answered.
type wholeMesh struct {
	midParcel bool
}

func (m wholeMesh) Holds(frontier.Dot) bool { return !m.midParcel }

func (wholeMesh) MayTurnUp(record.Writer, int64) bool       { return false }
func (wholeMesh) Here(record.Writer) bool                   { return true }
func (wholeMesh) Call()                                     {}
func (wholeMesh) Ended(epoch.Tag) bool                      { return false }
func (wholeMesh) ForgotAfter(epoch.Tag) bool                { return false }
func (wholeMesh) Absent(frontier.Dot) int                   { return 0 }
func (wholeMesh) Missing() int                              { return 0 }
func (wholeMesh) SoloAbsent(frontier.Dot) bool              { return false }
func (wholeMesh) IsAbsent(record.Writer, frontier.Dot) bool { return false }
func (wholeMesh) SoloMissing() bool                         { return false }
func (wholeMesh) HasMet(uint64) bool                        { return true }
func (wholeMesh) Early() bool                               { return false }
func (wholeMesh) Doubts([]byte) []record.Note               { return nil }

// An island is a host that applies each batch at once.
type island struct {
	*sequencer
	t testing.TB
}

func newIsland(t testing.TB, origin frontier.Origin) island {
	s := newTestSequencer(origin, store.New())
	s.Roll, s.tag = wholeMesh{}, epoch.Tag(origin)
	return island{s, t}
}

func (in island) do(ops ...record.Op) []record.Result {
	b := in.order(in.t, ops)
	in.store.Apply(b)
	in.Applied(b)
	return slices.Collect(b.Answers)[0].Results
}

func (in island) learn(from ...island) {
	for _, other := range from {
		if other.store.ExportNotes(nil, in.store.Import) != nil || other.store.Export(nil, in.store.Import) != nil {
			in.t.Fatal("the export failed")
		}
	}
}

func once(id string, ops ...record.Op) []record.Op { return record.Once(nil, []byte(id), ops) }

func set(key, value string) record.Op { return record.Op{Key: []byte(key), Value: []byte(value)} }

func incr(key string, by int64) record.Op {
	return record.Op{Kind: record.Incr, Key: []byte(key), Delta: by}
}

func TestAnIDRunsOnceEvenWithinOneRequest(t *testing.T) {
	got := newIsland(t, 1).do(slices.Concat(once("x", incr("n", 5)), once("x", incr("n", 5)), once("x", incr("n", 6)), once("y", incr("n", 5)))...)
	want := []int64{int64(record.Ran), 5, int64(record.Repeated), 5, int64(record.OtherCommand), 0, int64(record.Ran), 10}
	if !slices.EqualFunc(got, want, func(r record.Result, n int64) bool { return r.Number == n }) {
		t.Errorf("got %+v, want numbers %v", got, want)
	}
}

func TestTheLargestAnswerIsRepeatedAfterAMerge(t *testing.T) {
	a, b, big := newIsland(t, 1), newIsland(t, 2), string(make([]byte, record.MaxValueBytes))
	swap := set("k", "new")
	swap.WantOld = true
	a.do(set("k", big))
	a.do(once("x", swap)...)
	b.learn(a)
	if got := b.do(once("x", swap)...); got[0].Verdict() != record.Repeated || string(got[1].Old) != big {
		t.Errorf("verdict %d, with an old value of %d bytes", got[0].Verdict(), len(got[1].Old))
	}
	if stats := b.store.Stats(); stats.Keys != 1 || stats.Tombstones+stats.History != 0 {
		t.Errorf("notes show in %+v", stats)
	}
}

func TestAnAnswerIsNotRepeatedAheadOfItsWrite(t *testing.T) {
	a, b := newIsland(t, 1), newIsland(t, 2)
	a.do(once("x", incr("n", 5))...)
	if err := a.store.ExportNotes(nil, b.store.Import); err != nil {
		t.Fatal(err)
	}
	b.Roll = wholeMesh{midParcel: true}
	if got := b.do(once("x", incr("n", 5))...); got[0].Verdict() != record.Unknown {
		t.Errorf("with the note alone, the verdict is %d", got[0].Verdict())
	}
	b.learn(a)
	b.Roll = wholeMesh{}
	if got := b.do(once("x", incr("n", 5))...); got[0].Verdict() != record.Repeated {
		t.Errorf("after the parcel, the verdict is %d", got[0].Verdict())
	}
}

// settle asks for as long as the host is finding out.
func (in island) settle(question record.Op) (v record.Verdict) {
	for v = record.Soon; v == record.Soon; v = in.do(question)[0].Verdict() {
	}
	return v
}

func TestAForgottenIDIsNeverCalledNotSaved(t *testing.T) {
	in := newIsland(t, 1)
	in.do(once("x", incr("n", 1))...)
	in.store.ExpireNotes(0, 0)
	in.store.ExpireNotes(2*record.Window, 0)
	if got := in.settle(record.Op{Kind: record.Ask, Key: record.KeyOfID([]byte("x"))}); got != record.Unknown {
		t.Errorf("verdict %d", got)
	}
}

// One island's IDs stay through a leap. Those of two are too many.
func TestALeapOfTheMeshClockInACrowdedIslandDeniesNoWrite(t *testing.T) {
	swap := set("k", string(make([]byte, record.MaxValueBytes)))
	swap.WantOld = true
	in := newIsland(t, 1)
	w := record.Write{Dot: frontier.Dot{Origin: 2, Seq: 1}, Stamp: 1}
	b := record.NewBuilder(w.Dot)
	b.Add(record.KeyOfID([]byte("x")), record.State{}, []record.Sibling{record.Holding(w, record.Note{Fact: record.Done}.Append(nil))})
	in.store.Apply(b.Finish())
	for i, want := range []record.Verdict{record.Saved, record.Unknown} {
		busy := newIsland(t, frontier.Origin(4+i))
		for id := range 1100 {
			busy.do(once(fmt.Sprint(i, "-", id), swap)...)
		}
		in.learn(busy)
		in.store.ExpireNotes(0, (24 * time.Hour).Milliseconds())
		restarted := newIsland(t, 3)
		restarted.learn(in)
		if got := restarted.settle(record.Op{Kind: record.Ask, Key: record.KeyOfID([]byte("x")), Delta: record.InWindow}); got != want {
			t.Errorf("verdict %d, want %d", got, want)
		}
	}
}

func TestAnExpiredReceiptIsNotDeniedWhenTheMeshClockFallsBack(t *testing.T) {
	in, next, op := newIsland(t, 1), newIsland(t, 2), incr("n", 1)
	op.Name = record.Name{Sender: record.NewSender(record.HourOf(0), 1<<60), Number: 1}
	in.do(op)
	in.store.ExpireNotes(0, 0)
	in.store.ExpireNotes(2*record.ReceiptLife, 2*record.ReceiptLife.Milliseconds())
	next.learn(in)
	if got := next.settle(record.Op{Kind: record.Ask, Key: op.Name.Key()}); got != record.Unknown {
		t.Errorf("verdict %d", got)
	}
}

func TestAFullIslandRefusesOnlyNewIDs(t *testing.T) {
	in, swap := newIsland(t, 1), set("k", string(make([]byte, record.MaxValueBytes)))
	swap.WantOld = true
	ids := 0
	for ; ids < 2000 && in.do(once(fmt.Sprint(ids), swap)...)[0].Verdict() == record.Ran; ids++ {
	}
	if size, _ := in.store.NoteBytes(); ids < 1500 || size > MaxNoteBytes+1<<20 {
		t.Fatalf("%d IDs take %d bytes", ids, size)
	}
	if old, fresh := in.do(once("7", swap)...), in.do(once("new", swap)...); old[0].Verdict() != record.Repeated || fresh[0].Verdict() != record.TooMany {
		t.Errorf("verdicts %d and %d", old[0].Verdict(), fresh[0].Verdict())
	}
}

func TestARequestThatWasSettledAsNotSavedNeverRuns(t *testing.T) {
	in, sender := newIsland(t, 1), record.NewSender(record.HourOf(0), 1<<60)
	named := func(number uint64) record.Op {
		op := incr("n", 1)
		op.Name = record.Name{Sender: sender, Number: number}
		return op
	}
	ask := func(of island, number uint64) record.Verdict {
		return of.do(record.Op{Kind: record.Ask, Key: named(number).Name.Key(), Delta: int64(in.tag)})[0].Verdict()
	}
	for _, number := range []uint64{1, 2, 5, 4} {
		in.do(named(number))
	}
	next := newIsland(t, 2)
	if got := []record.Verdict{ask(in, 2), ask(in, 4), ask(in, 3), ask(in, 3)}; !slices.Equal(got, []record.Verdict{record.Saved, record.Saved, record.Soon, record.NotSaved}) {
		t.Fatalf("verdicts %v", got)
	}
	next.learn(in)
	if len(in.do(named(3)))+len(next.do(named(3))) > 0 || ask(next, 5) != record.Saved || ask(next, 3) != record.NotSaved {
		t.Error("the request ran, or the next host knows less")
	}
}

func (in island) expect(key string, want ...string) (versions []string) {
	in.t.Helper()
	info := in.store.Inspect([]byte(key))
	got := []string{string(info.Value)}
	for _, c := range info.Conflicts {
		got, versions = append(got, string(c.Value)), append(versions, c.Version)
	}
	if !slices.Equal(got, want) {
		in.t.Fatalf("%s and its conflicts are %q, want %q", key, got, want)
	}
	return versions
}

func resolve(kind record.Kind, version string) record.Op {
	return record.Op{Kind: kind, Key: []byte("k"), Match: []byte(version)}
}

func TestRestoreAndDismiss(t *testing.T) {
	a, b, c := newIsland(t, 1), newIsland(t, 2), newIsland(t, 3)
	a.do(set("k", "a"))
	b.do(set("k", "b"))
	c.do(set("k", "c"))
	a.learn(b, c)
	versions := a.expect("k", "c", "b", "a")
	// The set hides both losers in the very batch that takes them off.
	got := a.do(set("k", "d"), resolve(record.Dismiss, versions[0]), resolve(record.Restore, versions[0]), resolve(record.Restore, "none"))
	if got[1].Status != record.Applied || got[2].Status != record.Skipped || got[3].Status != record.Skipped {
		t.Fatalf("got %+v", got)
	}
	a.expect("k", "d", "a")
	a.do(resolve(record.Restore, versions[1]))
	b.learn(c, a)
	b.expect("k", "a", "d")
}

func TestADismissedCounterReturnsOnlyWithNewIncrements(t *testing.T) {
	a, b, c := newIsland(t, 1), newIsland(t, 2), newIsland(t, 3)
	a.do(set("k", "recount"))
	b.do(incr("k", 3))
	c.do(incr("k", 4))
	a.learn(b)
	a.do(resolve(record.Dismiss, a.expect("k", "recount", "3")[0]))
	a.learn(b)
	a.expect("k", "recount")
	a.learn(c)
	a.expect("k", "recount", "7")
}
