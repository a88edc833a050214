package order

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
	"atoll/internal/storage/store"
)

// An unseenWorld is some islands that never all meet. Each frees what it may, or else logs as many records that do nothing.
type unseenWorld struct {
	sites []logSite
	heard [4][4]frontier.Frontier
	// frees is nil for a world that frees nothing.
	frees func(honest record.Absentee) record.Absentee

	oldDisk logSite // an earlier copy of the first
}

func newUnseenWorld(frees func(record.Absentee) record.Absentee) *unseenWorld {
	sites := newLogSites(5)
	w := &unseenWorld{sites: sites[:4], frees: frees, oldDisk: sites[4]}
	w.sites[0].write("XGROUP CREATE k g 0 MKSTREAM")
	w.sites[0].do(record.AwayOp([]string{"another"}))
	for at := 1; at < len(w.sites); at++ {
		w.fetch(at, 0)
	}
	return w
}

func (s logSite) takeParcel(from logSite) {
	have := s.held
	s.held = s.held.Union(from.held)
	s.store.Expect(s.held)
	for _, export := range []func(frontier.Frontier, func([]byte) error) error{from.store.ExportNotes, from.store.Export, from.store.ExportSurvivors} {
		_ = export(have, s.store.Import) // nothing is on a disk
	}
	s.store.Holds(s.held)
}

func (w *unseenWorld) fetch(at, from int) {
	w.sites[at].takeParcel(w.sites[from])
	w.sites[at].tidy()
	w.heard[at][from] = w.sites[from].held
}

func (w *unseenWorld) holders(at int) *record.Holders {
	holders := &record.Holders{Here: w.sites[at].held}
	for other, s := range w.sites {
		if other != at {
			holders.Add(w.frees(record.Absentee{Untold: holders.Here.Minus(s.held), Heard: w.heard[at][other]}))
		}
	}
	return holders
}

func (w *unseenWorld) free(at int, keys [][]byte) {
	s, floor := w.sites[at], new(record.Floor)
	for _, key := range keys {
		if w.frees != nil {
			s.Gone = w.holders(at).Gone
		}
		s.do(record.Op{Kind: record.Free, Key: key})
	}
	if w.frees != nil {
		floor.Partial = s.held
	}
	s.do(floor.Op())
	s.store.Holds(s.held)
	s.store.ReapNow()
}

func (s logSite) wholeStream() string {
	return fmt.Sprint(s.read("XRANGE k - +"), s.read("XPENDING k g - + 100"), s.read("XINFO GROUPS k"))
}

// playUnseen gives the first difference that freeing makes, and how many rows it has dropped.
func playUnseen(seed uint64, frees func(record.Absentee) record.Absentee) (fault string, dropped int) {
	r, ids := rand.New(rand.NewPCG(seed, 58)), []string{"1-1"}
	keeping, freeing := newUnseenWorld(nil), newUnseenWorld(frees)
	for step := range 80 {
		at, from, id, kind := r.IntN(4)*r.IntN(2), r.IntN(4), ids[max(len(ids)-1-r.IntN(4), 0)], r.IntN(14)
		command := []string{"XADD k * n 1", "XADD k MAXLEN 2 * n 2", "XADD k MAXLEN 1 * n 3", "XDEL k " + id, "XACK k g " + id, "XACK k g " + id,
			"XREADGROUP GROUP g c STREAMS k >", "XCLAIM k g d 0 " + id + " FORCE", "XGROUP SETID k g 0", "fetch", "fetch", "free", "free", "disk"}[kind]
		keys, _, _ := freeing.sites[at].store.Freeable(0, 1000, freeing.holders(at))
		var answers [2][]string
		for i, w := range []*unseenWorld{keeping, freeing} {
			switch command {
			case "fetch":
				w.fetch(at, from)
			case "free":
				w.free(at, keys)
			case "disk": // it is a copy that nobody has heard of, and catches up before it answers
				w.oldDisk.takeParcel(w.sites[0])
				answers[i] = []string{w.oldDisk.wholeStream()}
			default:
				answers[i] = w.sites[at].write("%s", command)
			}
			answers[i] = append(answers[i], w.sites[at].wholeStream())
		}
		if !slices.Equal(answers[0], answers[1]) {
			return fmt.Sprintf("seed %d, step %d: %s gives %v, and with its markers %v", seed, step, command, answers[1], answers[0]), 0
		}
		if kind < 3 {
			ids = append(ids, answers[0][0])
		}
	}
	rows := func(s *store.Store) int { return s.Stats().Tombstones }
	return "", rows(keeping.sites[0].store) - rows(freeing.sites[0].store)
}

func TestFreeingUnseenEntriesChangesNoAnswer(t *testing.T) {
	t.Parallel()
	all := 0
	for seed := range *histories / 10 {
		fault, dropped := playUnseen(seed, func(honest record.Absentee) record.Absentee { return honest })
		if all += dropped; fault != "" {
			t.Fatal(fault)
		}
	}
	if all < int(*histories/10) {
		t.Errorf("only %d rows were dropped", all)
	}
}

func TestFreeingASeenEntryChangesAnAnswer(t *testing.T) {
	t.Parallel()
	everything := frontier.Frontier{}
	for _, s := range newLogSites(4) {
		everything = everything.Union(s.from(1))
	}
	for seed := range uint64(200) {
		if fault, _ := playUnseen(seed, func(record.Absentee) record.Absentee { return record.Absentee{Untold: everything} }); fault != "" {
			return
		}
	}
	t.Error("the histories do not reach that fault")
}
