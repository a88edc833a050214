package order

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
)

// Island b replaces its own increments after a has dismissed them. Their count must not stand for c's.
func TestADismissalHidesNoIncrementThatItHasNotSeen(t *testing.T) {
	a, b, c := newIsland(t, 3), newIsland(t, 2), newIsland(t, 1)
	a.store.Review(nil, true)
	a.do(set("k", "recount"))
	b.do(incr("k", 3))
	c.do(incr("k", 4))
	a.learn(b)
	a.do(resolve(record.Dismiss, a.expect("k", "recount", "3")[0]))
	b.do(set("k", "b"))
	a.learn(b, c)
	if got := a.store.Inspect([]byte("k")).Conflicts; len(got) != 2 || string(got[1].Value) != "7" {
		t.Errorf("got %+v, want a losing SET and the counter at 7", got)
	}
}

// The dismissal must go on telling north's increments from south's, after north's have aged.
func TestAnOldDismissalHidesNoNewIncrement(t *testing.T) {
	hq, north, south := newIsland(t, 3), newIsland(t, 2), newIsland(t, 1)
	hq.do(set("k", "recount"))
	north.do(incr("k", 1), incr("k", 1), incr("k", 1))
	hq.learn(north)
	before := hq.written().Union(north.written())
	hq.do(resolve(record.Dismiss, hq.expect("k", "recount", "3")[0]))
	hq.do(record.PruneOp(before))
	south.do(incr("k", 7))
	hq.learn(south)
	hq.expect("k", "recount", "7")
}

func TestARestoreOfTheLoserDoesNotUndoAnother(t *testing.T) {
	a, b := newIsland(t, 2), newIsland(t, 1)
	a.do(set("k", "38"))
	b.do(set("k", "35"))
	a.learn(b)
	a.do(record.RestoreLoserOp([]byte("k"), []byte(a.expect("k", "38", "35")[0])))
	replaced := a.expect("k", "35", "38")[0]
	a.do(record.RestoreLoserOp([]byte("k"), []byte(replaced)))
	a.expect("k", "35", "38")
	a.do(resolve(record.Restore, replaced))
	a.expect("k", "38", "35")
}

// written is the records that the island has written.
func (in island) written() frontier.Frontier {
	return frontier.Of(frontier.Range{Origin: in.next.Origin, First: 1, Last: in.next.Seq - 1})
}

// A party is an island in a random history of one key.
type party struct {
	island
	learned frontier.Frontier
	listed  map[string]bool // bases that it has shown as losers
	moments []moment
}

// A moment is what an island held, and the base of its value then. Its other bases had lost, or been replaced.
type moment struct {
	held   frontier.Frontier
	winner string
}

func (p *party) held() frontier.Frontier { return p.learned.Union(p.written()) }

func (p *party) merge(from *party) {
	p.learn(from.island)
	p.learned = p.learned.Union(from.held())
}

func (p *party) conflicts() []record.Conflict { return p.store.Inspect([]byte("k")).Conflicts }

func (p *party) archiveOrphans() {
	if ops := p.store.Orphans(1 << 20); len(ops) > 0 {
		p.do(ops...)
	}
}

func (p *party) winner() string { return baseOf(p.store.State([]byte("k")).Version()) }

func baseOf(version string) string { return version[:min(len(version), 50)] }

// Islands write, merge, dismiss, restore and age in any order, with clocks that have nothing in common.
// A loser may leave a list only by a command, or by a horizon from after it had lost. In the end all lists agree.
func TestALoserStaysUntilItIsResolvedOrAged(t *testing.T) {
	for seed := range uint64(1500) {
		random := rand.New(rand.NewPCG(seed, 5))
		parties, mayGo, writes := make([]*party, 3), map[string]bool{}, map[frontier.Dot]string{}
		for i := range parties {
			parties[i] = &party{island: newIsland(t, frontier.Origin(i+1)), listed: map[string]bool{}}
			parties[i].store.Review(nil, true)
		}
		check := func(p *party) {
			var lost []string
			for _, c := range p.conflicts() {
				lost, p.listed[baseOf(c.Version)] = append(lost, baseOf(c.Version)), true
			}
			for base := range p.listed {
				if !mayGo[base] && !slices.Contains(lost, base) {
					t.Fatalf("seed %d: %s has left the list", seed, base)
				}
			}
		}
		for step := range 40 {
			p := parties[random.IntN(len(parties))]
			switch losers, choice := p.conflicts(), random.IntN(12); {
			case choice < 2:
				p.do(set("k", fmt.Sprint(100*step)))
			case choice < 4:
				p.do(incr("k", 1))
			case choice == 4:
				p.do(pick(random, record.Op{Kind: record.Del, Key: []byte("k")}, record.ReplaceOp([]byte("k"), []byte("7"))))
			case choice < 8:
				p.merge(parties[random.IntN(len(parties))])
			case choice == 8:
				p.archiveOrphans()
			case choice == 9 && len(losers) > 0:
				c := pick(random, losers...)
				p.do(resolve(pick(random, record.Dismiss, record.Restore), c.Version))
				if mayGo[baseOf(c.Version)] = true; slices.ContainsFunc(p.conflicts(), func(left record.Conflict) bool { return left.Version == c.Version }) {
					t.Fatalf("seed %d: %s is still listed", seed, c.Version)
				}
			case choice == 10 && len(p.moments) > 0:
				m := pick(random, p.moments...)
				p.do(record.PruneOp(m.held))
				for dot, base := range writes {
					mayGo[base] = mayGo[base] || base != m.winner && m.held.Has(dot)
				}
			}
			if dot := (frontier.Dot{Origin: p.next.Origin, Seq: p.next.Seq - 1}); p.store.State([]byte("k")).HasSibling(dot) && writes[dot] == "" {
				writes[dot] = p.winner()
			}
			if check(p); len(p.held()) > 0 {
				p.moments = append(p.moments, moment{p.held(), p.winner()})
			}
		}
		for range 3 {
			for _, p := range parties {
				for _, from := range parties {
					p.merge(from)
				}
				p.archiveOrphans()
				check(p)
			}
		}
		for _, p := range parties {
			if !reflect.DeepEqual(p.conflicts(), parties[0].conflicts()) {
				t.Fatalf("seed %d: one island lists %+v, and another %+v", seed, p.conflicts(), parties[0].conflicts())
			}
		}
		last := parties[0]
		if last.do(record.PruneOp(last.held())); len(last.conflicts()) > 0 {
			t.Fatalf("seed %d: %+v never age", seed, last.conflicts())
		}
	}
}

func pick[T any](random *rand.Rand, from ...T) T { return from[random.IntN(len(from))] }

func TestTheNextWriteDoesNotArchiveALoserThatHasAgedUnderAnotherWinner(t *testing.T) {
	strays, hq, camp := newIsland(t, 3), newIsland(t, 2), newIsland(t, 1)
	camp.do(set("k", "35"))
	hq.do(set("k", "38"))
	hq.learn(camp)
	hq.expect("k", "38", "35")
	hq.do(record.PruneOp(hq.written().Union(camp.written())))
	hq.expect("k", "38")
	strays.do(set("k", "39"))
	hq.learn(strays)
	hq.expect("k", "39", "38")
	hq.do(set("k", "40"))
	hq.expect("k", "40", "38")
}

// Island a has never had the key, and gets one of its conflicts from a backup.
func TestAnAdoptedConflictBeatsNoWriteOfAnotherIsland(t *testing.T) {
	adopt, _ := record.AdoptOp([]byte("k"), record.Conflict{Value: []byte("old"), Stamp: 1,
		Version: "0000000000000001-0000000000000009-0000000000000001-0000000000000000"})
	for _, c := range []struct {
		theirs record.Op
		later  []record.Op
		want   string
	}{
		{set("k", "40"), nil, "40"},
		{incr("k", 40), nil, "40"},
		{incr("k", 40), []record.Op{incr("k", 2)}, "42"},
	} {
		a, b := newIsland(t, 2), newIsland(t, 1)
		b.do(c.theirs)
		a.do(append([]record.Op{adopt}, c.later...)...)
		if c.later == nil {
			a.expect("k", "", "old")
			if a.store.State([]byte("k")).IsZero() {
				t.Error("no walk would find the key")
			}
		}
		b.learn(a)
		a.learn(b)
		a.expect("k", c.want, "old")
		b.expect("k", c.want, "old")
	}
}
