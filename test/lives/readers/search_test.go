package readers

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
)

var histories = flag.Int("histories", 500, "how many random histories to try")

// A site has a keeper, an app that writes, and one that reads.
type site struct {
	*replica
	at               int
	wrote, got       []int
	warned           bool
	hasty, wentAhead bool // it takes a detour
}

type world struct {
	stream
	sites   []*site
	epochs  [][]int // the entries of each host
	expires bool
	fault   string
}

func (w *world) failf(format string, args ...any) {
	if w.fault == "" {
		w.fault = fmt.Sprintf(format, args...)
	}
}

// read takes up to so many steps. A reader that is warned goes on as it is told.
func (w *world) read(s *site, steps int) {
	for range steps {
		id, warns := w.next(s.replica, s.at)
		if id == 0 {
			var asks bool
			if id, asks = w.detour(s.replica, s.at); id == 0 || asks && !s.hasty {
				return
			}
			s.wentAhead, warns = s.wentAhead || asks, w.mayRepeat(s.replica, s.at, id)
		}
		s.at, s.warned = id, s.warned || warns
		if warns && !w.expires {
			w.failf("a reader was warned, though nothing has expired")
		}
		if entry := w.at(id).entry; entry != 0 {
			w.give(s, entry)
		}
	}
}

func (w *world) give(s *site, entry int) {
	if slices.Contains(s.got, entry) && !s.warned {
		w.failf("a reader got %d again in silence", entry)
	}
	for _, inOrder := range slices.Concat(w.epochs, [][]int{w.sites[0].wrote, w.sites[1].wrote, w.sites[2].wrote}) {
		if i := slices.Index(inOrder, entry); i > 0 && !w.expires && !s.wentAhead && !slices.Contains(s.got, inOrder[i-1]) {
			w.failf("a reader got %d before %d, of the same writer or island", entry, inOrder[i-1])
		}
	}
	s.got = append(s.got, entry)
}

// readAlone follows a split: the site's own host joins what it has. A hasty reader must then get all that the site has written.
func (w *world) readAlone(s *site) {
	w.unite(s.replica, nil, []*replica{s.replica})
	w.read(s, len(w.places)+1)
	if !w.expires && s.hasty && !covers(s.got, s.wrote) {
		w.failf("a reader got %v, though its site wrote %v", s.got, s.wrote)
	}
}

func (w *world) step(r *rand.Rand) {
	s, host := w.sites[r.IntN(len(w.sites))], r.IntN(len(w.sites))
	other := w.sites[host]
	switch choice := r.IntN(10); {
	case choice < 4: // with the other's host, in a merge that has brought nothing yet
		entry := w.write(s.replica, other.replica)
		s.wrote, w.epochs[host] = append(s.wrote, entry), append(w.epochs[host], entry)
	case choice < 6:
		s.merge(other.replica)
	case choice < 7:
		w.readAlone(s)
	case choice < 8 || !w.expires:
		w.read(s, 1+r.IntN(3))
	default:
		fate := []map[int]bool{s.passed, s.renewed}[choice-8]
		for _, id := range w.shown(s.replica) {
			for _, root := range w.at(id).roots {
				fate[root] = true
			}
		}
	}
}

// explore gives the first fault of a history. In every other one, streams expire and are renewed.
func explore(seed uint64, off without) string {
	r, w := rand.New(rand.NewPCG(seed, 0)), &world{stream: stream{without: off}, expires: seed%2 == 1}
	for range 3 {
		w.sites = append(w.sites, &site{replica: newReplica(), hasty: r.IntN(2) == 0})
		w.epochs = append(w.epochs, nil)
	}
	for range 16 {
		w.step(r)
	}
	host := w.sites[0]
	for _, s := range w.sites {
		host.merge(s.replica)
	}
	w.readAlone(host)
	for _, s := range w.sites {
		s.merge(host.replica)
		w.readAlone(s)
		for _, id := range w.shown(s.replica) {
			if w.at(id).entry == id && !slices.Contains(s.got, id) {
				w.failf("a reader has missed %d", id)
			}
		}
	}
	return w.fault
}

func TestNoReaderSkipsRepeatsOrSwapsEntriesInSilence(t *testing.T) {
	for seed := range uint64(*histories) {
		if fault := explore(seed, nothing); fault != "" {
			t.Fatalf("seed %d: %s", seed, fault)
		}
	}
}

func TestEachRuleIsNeeded(t *testing.T) {
	for _, rule := range []without{waiting, detours, asking, fusing, warning} {
		fault := ""
		for seed := uint64(0); seed < 5000 && fault == ""; seed++ {
			fault = explore(seed, rule)
		}
		if t.Logf("without %s, %s", rule, fault); fault == "" {
			t.Errorf("no history needs %s", rule)
		}
	}
}
