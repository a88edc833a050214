package order

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
	"atoll/internal/storage/store"
)

// A blindScout learns nothing ahead of a merge.
type blindScout struct{}

func (blindScout) State(time.Duration, []byte, frontier.Frontier) (record.State, bool) {
	return record.State{}, true
}
func (blindScout) MayChange([]byte, frontier.Frontier) bool { return true }
func (blindScout) Rows(time.Duration, []byte, frontier.Frontier, int) (store.Roster, bool) {
	return store.Roster{}, true
}

// One app adds at the far site in each split, and at the host from the heal on. The merge brings the head first, and the rows bit by bit.
func TestAReaderGetsOneWritersEntriesInOrderThroughMerges(t *testing.T) {
	for seed := range *histories / 15 {
		r, sites := rand.New(rand.NewPCG(seed, 3)), newLogSites(2)
		host, far := sites[0], sites[1]
		host.Scout, host.Lacks = blindScout{}, func(_ []byte, records frontier.Frontier) (coming, away frontier.Frontier) {
			return records.Minus(host.held), nil
		}
		added, cursors, got := 0, []string{"0", "0", "0"}, make([][]int, 3)
		follow := func(i int, s logSite) {
			for id, value := range entriesIn(s.read("XREAD STREAMS k %s", cursors[i])) {
				if cursors[i] = id; value != "other" {
					n, _ := strconv.Atoi(value)
					got[i] = append(got[i], n)
				}
			}
		}
		work := func(at logSite) {
			for range r.IntN(6) {
				switch r.IntN(6) {
				case 0:
					host.write("XADD k * n other")
				case 1:
					host.tidy()
				case 2:
					follow(0, host)
					follow(1, far)
				default:
					added++
					add := func() { // its keeper is the far site's
						st := step{op: streamOp(fmt.Sprint("XADD k * n ", added)), holding: &holding{held: far.held}}
						at.now += time.Second
						*at.all = append(*at.all, at.doSteps([]step{st}))
					}
					if add(); at.veto == unfetched { // as a host's queue would, though the fetch never ends
						add()
					}
				}
			}
		}
		for range 3 {
			work(host)
			far.merge(host.site)
			split := len(*host.all)
			work(far)
			work(far)
			host.doSteps([]step{{op: record.Op{Kind: record.End, Key: mergedKey}, carries: true, carried: far.store.State(mergedKey)}})
			for _, b := range (*host.all)[split:] {
				work(host)
				host.store.Apply(b)
				host.held = host.held.Add(b.Range)
			}
		}
		host.tidy()
		for i := range got {
			if follow(i, host); len(got[i]) != added || !slices.IsSorted(got[i]) || len(slices.Compact(slices.Clone(got[i]))) != added {
				t.Fatalf("seed %d: of %d entries, reader %d got %v", seed, added, i, got[i])
			}
		}
	}
}

func TestAReaderGetsWhatWasAddedToACopyThatWasPutBack(t *testing.T) {
	sites, f := newLogSites(2), follower{got: map[string]int{}}
	north, south := sites[0], sites[1]
	copyTo := func(from, to string) {
		north.do(record.Op{Kind: record.Read, Key: []byte(from)}, record.Op{Kind: record.Copy, Key: []byte(to), Match: []byte(from)})
	}
	for n := range 5 {
		if north.write("XADD k * n %d", n); n == 1 {
			copyTo("k", "spare")
		}
	}
	south.merge(north.site)
	copyTo("spare", "k")
	north.write("XADD k * n north")
	south.write("XADD k * n south")
	f.read(south, 0)
	north.merge(south.site)
	north.tidy()
	if f.read(north, 0); len(north.entries()) != 4 || fmt.Sprint(f.got) != "map[0:1 1:1 2:1 3:1 4:1 north:1 south:1]" {
		t.Errorf("the stream has %v, and its reader got %v", north.entries(), f.got)
	}
}

// The south goes on with its run, and a cut merge brings the north only a later entry of that. The north's own run follows one that it has removed.
func TestARemovedEntryHoldsUpNoRunThatFollowsIt(t *testing.T) {
	sites := newLogSites(2)
	north, south := sites[0], sites[1]
	south.write("XADD k * n 1")
	removed := south.write("XADD k * n 2")[0]
	north.merge(south.site)
	north.write("XADD k * n 3")
	north.write("XDEL k %s", removed)
	south.write("XADD k * n away")
	south.write("XADD k * n ahead")
	ahead := (*south.all)[len(*south.all)-1]
	north.store.Apply(ahead)
	north.held = north.held.Add(ahead.Range)
	north.write("XADD k * n 4")
	var got []string
	for _, value := range entriesIn(north.read("XREAD STREAMS k 0")) {
		got = append(got, value)
	}
	if fmt.Sprint(got) != "[1 3 4]" {
		t.Errorf("the reader got %v", got)
	}
}

// The south's keeper skips the record with entry 2 while its own app's entry 3 is on its way. A split follows.
func TestAnEntryDoesNotGetAheadOfItsWritersBehindAGapInTheFeed(t *testing.T) {
	sites := newLogSites(2)
	north, south := sites[0], sites[1]
	addAt := func(host logSite, value string) record.Batch {
		return host.doSteps([]step{{op: streamOp("XADD k * n " + value), writer: 7}})
	}
	north.write("XADD k * n 1")
	south.merge(north.site)
	north.write("XADD k * n 2")
	third := addAt(north, "3")
	south.store.Apply(third)
	south.held = south.held.Add(third.Range)
	addAt(south, "4")
	valuesAt := func(s logSite) (values []string) {
		for _, value := range entriesIn(s.read("XREAD STREAMS k 0")) {
			values = append(values, value)
		}
		return values
	}
	inSplit := valuesAt(south)
	south.merge(north.site)
	south.tidy()
	if got := fmt.Sprint(inSplit, valuesAt(south)); got != "[1] [1 2 3 4]" {
		t.Errorf("in the split and after it, a reader got %s", got)
	}
}

// As above, but the app adds entry 4 through another node, or none at all.
func TestAnEntryBehindAGapInTheFeedIsNotPassedOverInSilence(t *testing.T) {
	for _, moves := range []bool{false, true} {
		sites, reader := newLogSites(2), follower{got: map[string]int{}}
		north, south := sites[0], sites[1]
		south.Roll = wholeMesh{}
		north.write("XGROUP CREATE k g 0 MKSTREAM")
		north.write("XADD k * n 1")
		south.merge(north.site)
		reader.read(south, 0)
		north.write("XADD k * n 2")
		third := north.doSteps([]step{{op: streamOp("XADD k * n 3"), writer: 7}})
		south.store.Apply(third)
		south.held = south.held.Add(third.Range)
		if moves {
			south.doSteps([]step{{op: streamOp("XADD k * n 4"), writer: 8}})
		}
		south.tidy()
		if reply := south.ask(nil, "XREAD STREAMS k %s", reader.cursor); !reply.Withheld {
			t.Errorf("in the split a reader gets %v", worded(reply.Encode()))
		}
		if got := south.write("XREADGROUP GROUP g c STREAMS k >"); slices.Contains(got, "4") {
			t.Errorf("in the split a group gets %v", got)
		}
		south.merge(north.site)
		south.tidy()
		var got []string
		for _, value := range entriesIn(south.read("XREAD STREAMS k %s", reader.cursor)) {
			got = append(got, value)
		}
		if want := []string{"2", "3", "4"}[:2+bit(moves)]; !slices.Equal(got, want) {
			t.Errorf("after the merge a reader gets %v", got)
		}
	}
}
