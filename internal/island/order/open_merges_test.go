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

func TestOpenAnExpiredMemberBecomesAConflictAtTheNextExpiry(t *testing.T) {
	if a, _ := afterTale(t, "a put zset f; b put zset f; "+expiresAtA+"a meets b; a tidies; a EXPIRE 1; a reads"); a.listed != 1 {
		t.Errorf("it lists %d: if that is 0, %s", a.listed, ifMended)
	}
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

func TestOpenARemovalTakesTheDeadlineOffASetThatWasEmptiedAndMadeAnew(t *testing.T) {
	a, shown := afterTale(t, "a put zset f; a put zset g; b meets a; b remove zset f; a remove zset f; a remove zset g; a put zset h; a EXPIRE 999; a meets b")
	if deadline := a.store.State(mergedKey).Deadline(); shown != 4 || deadline != 0 {
		t.Errorf("it shows %d until %d: if that is 4 with a deadline, %s", shown, deadline, ifMended)
	}
}
