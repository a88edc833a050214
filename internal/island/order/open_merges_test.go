package order

import (
	"strings"
	"testing"

	"atoll/internal/data/record"
)

const ifMended = "this bug is mended, so take it off the known issues"

// afterTale gives site a, and the writes that it shows.
func afterTale(t *testing.T, steps string) (*teller, writeSet) {
	x, problem := tell(strings.Split(steps, ";"))
	if problem != "" {
		t.Fatal(problem)
	}
	shown, _ := x.sites["a"].shown()
	return x.sites["a"], shown
}

func TestOpenAReaderGetsARenewedStreamsEntriesAgain(t *testing.T) {
	sites, f := newLogSites(2), follower{got: map[string]int{}}
	north, south := sites[0], sites[1]
	north.write("XADD k * n old")
	south.merge(north.site)
	f.read(north, 0)
	south.do(record.Op{Kind: record.Expire, Key: mergedKey, Timing: record.After, Delta: 999})
	north.do(record.Op{Kind: record.Expire, Key: mergedKey, Timing: record.After, Delta: 1})
	north.write("XADD k * n new")
	f.read(north, 0)
	north.merge(south.site)
	north.tidy()
	if f.read(north, 0); f.got["old"] != 2 || f.got["new"] != 1 {
		t.Errorf("the reader got %v: if each came once, %s", f.got, ifMended)
	}
}
