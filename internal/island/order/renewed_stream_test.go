package order

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"atoll/internal/data/collection"
	"atoll/internal/data/record"
)

const streamRenewedAtB = "a XADD old; b meets a; b renews; "

// readersOf runs a story on three sites, which then meet. Each has a reader that reads after its steps, and a fourth comes at the end.
// It counts the entries that they have missed, the readers that have had one again with no error first, and those that have had an error.
func readersOf(story string) (missed, repeated, warned int) {
	sites, readers := newLogSites(3), make([]follower, 4)
	for i := range readers {
		readers[i].got = map[string]int{}
	}
	for step := range strings.SplitSeq(story+"; a meets b; a meets c; a meets b; a meets c; b meets a; c meets a", ";") {
		words := strings.Fields(step)
		n, last := words[0][0]-'a', words[len(words)-1]
		s := sites[n]
		switch words[1] {
		case "XADD":
			s.write("XADD k * n %s", last)
		case "meets":
			s.merge(sites[last[0]-'a'].site)
			s.tidy()
		default:
			s.do(record.Op{Kind: record.Expire, Key: mergedKey, Timing: record.After, Delta: map[string]int64{"renews": 999, "expires": 1}[last]})
		}
		for readers[n].read(s, 0) {
		}
	}
	for readers[3].read(sites[0], 0) {
	}
	for _, reader := range readers {
		for _, value := range sites[0].entries() {
			missed += bit(reader.got[value] == 0)
		}
		repeated, warned = repeated+bit(reader.repeatedInSilence), warned+bit(reader.warned)
	}
	return missed, repeated, warned
}

func bit(is bool) int {
	if is {
		return 1
	}
	return 0
}

// A reader that has begun anew has the same ID whether it had all of the old entries, some or none. So it is told. The renewing side's is not.
func TestOnlyAReaderThatMayHaveHadARenewedStreamsEntriesIsWarned(t *testing.T) {
	for story, want := range map[string]int{
		streamRenewedAtB + "a expires; a XADD new":                                           1,
		streamRenewedAtB + "b XADD south; a XADD north; a expires; a XADD new; b XADD later": 1,
		streamRenewedAtB + "a XADD north; b XADD south":                                      0,
	} {
		if missed, repeated, warned := readersOf(story); missed+repeated > 0 || warned != want {
			t.Errorf("%s: %d are missed, %d readers got one again, and %d were warned", story, missed, repeated, warned)
		}
	}
}

// In the first, one ID stands for the readers of both a and c, and only those of a have had the old entry.
func TestNoReaderGetsARenewedStreamsEntriesAgainInSilence(t *testing.T) {
	for _, story := range []string{
		"c XADD third; " + streamRenewedAtB + "a expires; a XADD new; a meets c",
		streamRenewedAtB + "a expires; c XADD third; a meets c",
		streamRenewedAtB + "a expires; a XADD new; a expires; a XADD newer",
		// Two streams that began apart are joined, and one of them expires on a site that has not heard of that.
		"a XADD first; c XADD second; a meets c; b XADD third; c expires; c meets b",
		"c XADD first; b XADD second; a meets c; a expires; a XADD third; b meets c; c renews",
		"b XADD first; c meets b; a XADD second; c expires; c meets a; a expires; c renews",
	} {
		if missed, repeated, _ := readersOf(story); missed+repeated > 0 {
			t.Errorf("%s: %d are missed, and %d readers got one again", story, missed, repeated)
		}
	}
}

func TestAReaderThatWasBehindGetsWhatARenewalBringsBack(t *testing.T) {
	sites, reader := newLogSites(2), follower{got: map[string]int{}}
	a, b := sites[0], sites[1]
	a.write("XADD k * n read")
	reader.read(a, 0)
	a.write("XADD k * n unread")
	b.merge(a.site)
	b.do(record.Op{Kind: record.Expire, Key: mergedKey, Timing: record.After, Delta: 999})
	a.do(record.Op{Kind: record.Expire, Key: mergedKey, Timing: record.After, Delta: 1})
	a.write("XADD k * n new")
	reader.read(a, 0)
	a.merge(b.site)
	a.tidy()
	if reader.read(a, 0); len(a.entries()) != 3 || reader.got["unread"] != 1 || reader.got["new"] != 1 || reader.repeatedInSilence {
		t.Errorf("of %v the reader got %v; it was warned: %v", a.entries(), reader.got, reader.warned)
	}
}

func TestAReaderThatCrossesASplitIsWarned(t *testing.T) {
	for _, from := range []int{0, 1} { // the first goes on with its run, and the second begins one
		sites, reader := newLogSites(2), follower{got: map[string]int{}}
		sites[0].write("XADD k * n both")
		sites[1].merge(sites[0].site)
		sites[from].write("XADD k * n first")
		reader.read(sites[from], 0)
		other := sites[1-from]
		if reader.read(other, 0) || reader.warned {
			t.Errorf("at a site that is only behind, the reader got %v; it was warned: %v", reader.got, reader.warned)
		}
		other.write("XADD k * n second")
		if reader.read(other, 0); !reader.warned || reader.got["second"] != 1 {
			t.Errorf("the reader got %v; it was warned: %v", reader.got, reader.warned)
		}
	}
}

// Site a joins two streams under the head of one, which then turns out to have expired. It must join the rest under another.
func TestAStreamIsJoinedAgainOnceItsJoinHasExpired(t *testing.T) {
	if missed, _, _ := readersOf("b XADD kept; a XADD gone; a expires; c meets a; c XADD new"); missed > 0 {
		t.Errorf("%d are missed", missed)
	}
}

// Site a adds past a deadline that only c knows. Its join has put the last ID ahead of the clock, and so past the stream's end.
func TestAReaderWhoseIDIsPastAnEndedStreamIsToldOfOlderEntries(t *testing.T) {
	if missed, _, _ := readersOf("a XADD first; b meets a; c meets a; b XADD second; c expires; c renews; c meets a; b meets a; c XADD kept; a XADD last"); missed > 0 {
		t.Errorf("%d are missed", missed)
	}
}

func TestNoReaderMissesAnEntryOfAStreamThatExpires(t *testing.T) {
	t.Parallel()
	for seed := range *histories / 15 {
		r, steps := rand.New(rand.NewPCG(seed, 0)), []string{}
		for n := range 16 {
			add := fmt.Sprint("XADD e", n)
			steps = append(steps, fmt.Sprintf("%c %s", 'a'+r.IntN(3), []string{add, add, add, "meets a", "meets b", "meets c", "renews", "expires"}[r.IntN(8)]))
		}
		if missed, repeated, _ := readersOf(strings.Join(steps, "; ")); missed+repeated > 0 {
			t.Errorf("%s: %d are missed, and %d readers got one again", strings.Join(steps, "; "), missed, repeated)
		}
	}
}

// The side's own reader has an ID from the same time, which is just as unknown.
func TestAReaderThatCrossesToASideWhoseStreamHasEndedIsWarned(t *testing.T) {
	for _, end := range []record.Op{{Kind: record.Del, Key: mergedKey}, {Kind: record.Expire, Key: mergedKey, Timing: record.After, Delta: 1}} {
		for variant := range 4 {
			sites, from := newLogSites(2), variant%2 // the first goes on with its run, and the second begins one
			crossing, own, other := follower{got: map[string]int{}}, follower{got: map[string]int{}}, sites[1-from]
			if variant < 2 {
				sites[0].write("XADD k * n both")
				sites[1].merge(sites[0].site)
			}
			sites[from].write("XADD k * n first")
			sites[from].do(record.Op{Kind: record.Expire, Key: mergedKey, Timing: record.After, Delta: 9999})
			crossing.read(sites[from], 0)
			for n := range 2 {
				other.write("XADD k * n %d", n)
				own.read(other, 0)
				other.do(end)
			}
			other.write("XADD k * n new")
			crossing.read(other, 0)
			if own.read(other, 0); own.warned || own.got["new"] != 1 {
				t.Errorf("the side's own reader got %v; it was warned: %v", own.got, own.warned)
			}
			other.merge(sites[from].site)
			other.tidy()
			for crossing.read(other, 0) {
			}
			if crossing.repeatedInSilence || crossing.got["new"] == 0 {
				t.Errorf("after a %v, the reader from site %d got %v; it was warned: %v", end.Kind, from, crossing.got, crossing.warned)
			}
		}
	}
}

// The head has forgotten the run of the reader's ID. With no node away, no other island can have given that.
func TestAReaderThatIsManyStreamsBehindIsWarnedOnlyInASplit(t *testing.T) {
	s, reader := newLogSites(1)[0], follower{got: map[string]int{}}
	for n := range 20 {
		if s.write("XADD k * n old"); n == 0 {
			reader.read(s, 0)
		}
		s.do(record.Op{Kind: record.Del, Key: mergedKey})
	}
	s.write("XADD k * n new")
	inSplit := s.read("XREAD STREAMS k %s", reader.cursor)
	whole := s.askWithin(&collection.Budget{}, "XREAD STREAMS k "+reader.cursor)
	if got := worded(whole.Encode()); !slices.Contains(got, "new") || !wayOn.MatchString(strings.Join(inSplit, " ")) {
		t.Errorf("it gets %v, and in a split %v", got, inSplit)
	}
}

func TestAReaderThatGoesFromSiteToSiteGetsNoEntryAgainInSilence(t *testing.T) {
	t.Parallel()
	seeds := []uint64{85, 386, 678, 717} // its ID is from between one stream's end and the next one's birth
	for seed := range *histories / 15 {
		seeds = append(seeds, seed)
	}
	for _, seed := range seeds {
		r, sites, reader, story := rand.New(rand.NewPCG(seed, 7)), newLogSites(3), follower{got: map[string]int{}}, []string{}
		for n := 0; n < 24 && !reader.warned; n++ {
			i, step := r.IntN(3), []string{"adds", "adds", "adds", "is read", "is read", "merges", "deletes", "expires", "trims"}[r.IntN(9)]
			switch s := sites[i]; step {
			case "adds":
				s.write("XADD k * n %d", n)
			case "is read":
				reader.read(s, r.IntN(3))
			case "merges":
				other := r.IntN(3)
				s.merge(sites[other].site)
				s.tidy()
				step = fmt.Sprint(step, " ", other)
			case "deletes":
				s.do(record.Op{Kind: record.Del, Key: mergedKey})
			case "expires":
				s.do(record.Op{Kind: record.Expire, Key: mergedKey, Timing: record.After, Delta: 1})
			case "trims":
				s.write("XTRIM k MAXLEN %d", r.IntN(2))
			}
			story = append(story, fmt.Sprint(i, " ", step))
		}
		for range 2 {
			sites[0].merge(sites[1].site)
			sites[0].merge(sites[2].site)
			sites[0].tidy()
		}
		for !reader.warned && reader.read(sites[0], 0) {
		}
		missed := 0
		for _, value := range sites[0].entries() {
			missed += bit(reader.got[value] == 0 && !reader.warned)
		}
		if reader.repeatedInSilence || missed > 0 {
			t.Errorf("seed %d: the reader got %v and missed %d, after %s", seed, reader.got, missed, strings.Join(story, "; "))
		}
	}
}

// To the last site, the reader looks like one that has only had the second entry. So the first must warn it.
func TestAReaderThatCrossesTwiceGetsNoDeletedEntryAgainInSilence(t *testing.T) {
	sites, reader := newLogSites(3), follower{got: map[string]int{}}
	deleter, unaware, third := sites[0], sites[1], sites[2]
	deleter.write("XADD k * n first")
	reader.read(deleter, 0)
	third.write("XADD k * n second")
	unaware.merge(deleter.site)
	unaware.merge(third.site)
	unaware.tidy()
	deleter.do(record.Op{Kind: record.Del, Key: mergedKey})
	deleter.merge(third.site)
	deleter.tidy()
	reader.read(deleter, 0)
	if reader.read(unaware, 0); reader.repeatedInSilence || reader.got["second"] != 1 {
		t.Errorf("it got %v; it was warned: %v", reader.got, reader.warned)
	}
}
