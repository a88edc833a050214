package order

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"atoll/internal/data/record"
)

const streamRenewedAtB = "a XADD old; b meets a; b renews; "

// readersOf runs a story on three sites, which then meet. Each has a reader that reads after its steps, and a fourth comes at the end.
// It counts the entries that they have missed, though their site never hid them, and those that they have had again.
func readersOf(story string) (missed, repeated int) {
	sites, readers := newLogSites(3), make([]follower, 4)
	known, removed := make([]map[string]bool, 4), make([]map[string]bool, 4)
	for i := range readers {
		readers[i].got, known[i], removed[i] = map[string]int{}, map[string]bool{}, map[string]bool{}
	}
	for step := range strings.SplitSeq(story+"; a meets b; a meets c; a meets b; a meets c; b meets a; c meets a", ";") {
		words := strings.Fields(step)
		n, last := words[0][0]-'a', words[len(words)-1]
		s := sites[n]
		switch words[1] {
		case "XADD":
			s.write("XADD k * n %s", last)
			known[n][last] = true
		case "meets":
			maps.Copy(known[n], known[last[0]-'a'])
			s.merge(sites[last[0]-'a'].site)
			s.tidy()
		default:
			s.do(record.Op{Kind: record.Expire, Key: mergedKey, Timing: record.After, Delta: map[string]int64{"renews": 999, "expires": 1}[last]})
		}
		readers[n].read(s, 0)
		shown := slices.Collect(maps.Values(s.entries()))
		for value := range known[n] {
			removed[n][value] = removed[n][value] || !slices.Contains(shown, value)
		}
	}
	readers[3].read(sites[0], 0)
	for _, value := range sites[0].entries() {
		for n, reader := range readers {
			if repeated += max(reader.got[value]-1, 0); reader.got[value] == 0 && !removed[n][value] {
				missed++
			}
		}
	}
	return missed, repeated
}

func TestEachReaderGetsARenewedStreamsEntriesOnce(t *testing.T) {
	for _, story := range []string{
		"a expires; a XADD new",
		"b XADD south; a XADD north; a expires; a XADD new; b XADD later",
		"a expires; a XADD new; a expires; a XADD newer",
	} {
		if missed, repeated := readersOf(streamRenewedAtB + story); missed+repeated > 0 {
			t.Errorf("%s: %d are missed, and %d repeated", story, missed, repeated)
		}
	}
}

// After the first join, one ID stands for the readers of both a and c, and those of c must get the old entry.
func TestOpenAReaderGetsARenewedStreamsEntriesAgainAfterAThirdStream(t *testing.T) {
	if missed, repeated := readersOf("c XADD third; " + streamRenewedAtB + "a expires; a XADD new; a meets c"); missed != 0 || repeated != 1 {
		t.Errorf("%d are missed, and %d repeated: if none are, %s", missed, repeated, ifMended)
	}
}

// Its ID is then also that of a reader that has had the old entry, and must not get it again.
func TestOpenAReaderThatWasBehindMissesWhatARenewalBringsBack(t *testing.T) {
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
	reader.read(a, 0)
	if len(a.entries()) != 3 || !maps.Equal(reader.got, map[string]int{"read": 1, "new": 1}) {
		t.Errorf("of %v the reader got %v: if that is each once, %s", a.entries(), reader.got, ifMended)
	}
}

// Site a joins two streams under the head of one, which then turns out to have expired. It must join the rest under another.
func TestAStreamIsJoinedAgainOnceItsJoinHasExpired(t *testing.T) {
	if missed, _ := readersOf("b XADD kept; a XADD gone; a expires; c meets a; c XADD new"); missed > 0 {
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
		if missed, _ := readersOf(strings.Join(steps, "; ")); missed > 0 {
			t.Errorf("%s: %d are missed", strings.Join(steps, "; "), missed)
		}
	}
}
