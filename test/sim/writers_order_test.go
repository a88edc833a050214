package sim

import (
	"fmt"
	"regexp"
	"strings"
	"testing"
	"time"

	"atoll/internal/island/order"
)

// orderAfterACutMerge gives what a reader of the host's side gets. A far app has added 1, then 2 and some padding in a split, and 3 in the merge.
func (b bench) orderAfterACutMerge(padding int) string {
	b.Run(5 * time.Second)
	b.runs("b-1", "XADD log * n E1")
	b.inMidMerge(func() { b.runs("b-1", "XADD log * n E2;XADD log * pad "+strings.Repeat("x", padding)) })
	b.runs("b-1", "XADD log * n E3")
	b.runs("a-1", "XADD log * n E4")
	b.stillMerging("a-1", "b-1")
	b.cutMergeShort()
	b.runs("a-1", "XADD log * n E5")
	inSplit := b.followed("a-1")
	b.Do("{do: heal}")
	if b.awaitMerge(); len(b.followed("a-1")) != 5 {
		b.t.Errorf("after the merge, the reader gets %v", b.followed("a-1"))
	}
	return fmt.Sprint(inSplit)
}

func TestACutMergeSwapsNoEntriesOfAWriterWithAShortBacklog(t *testing.T) {
	onSeeds(t, slowMergePair, withCacheAtA(), func(b bench) {
		if got := b.orderAfterACutMerge(1); got != "[E1 E2 E3 E4 E5]" {
			b.t.Errorf("the reader got %s", got)
		}
	})
}

// See journal/bugs/cut-merge-swaps-a-writers-entries.md.
func TestOpenACutMergeSwapsTheEntriesOfAWriterWithALongBacklog(t *testing.T) {
	onSeeds(t, slowMergePair, withCacheAtA(), func(b bench) {
		got := b.orderAfterACutMerge(8 << 10)
		if b.expectFailure(got == "[E1 E3 E4 E5]", "the reader got %s", got); got != "[E1 E3 E4 E5]" && got != "[E1 E2 E3 E4 E5]" {
			b.t.Errorf("the reader got %s", got)
		}
	})
}

// Here it is the host's side that has the backlog. Entry 2 follows that, so its own side cannot give it until the heal.
func TestOpenACutMergeSwapsAWritersEntriesOnItsOwnSide(t *testing.T) {
	onSeeds(t, slowMergePair, withCacheAtA(), func(b bench) {
		b.Run(5 * time.Second)
		b.runs("b-1", "XADD log * n E1")
		b.inMidMerge(func() {
			for _, op := range b.bulk("near", 3<<20) {
				b.save("a-0", op)
			}
			b.runs("a-1", "XADD log * n other")
		})
		b.runs("b-1", "XADD log * n E2")
		b.cutMergeShort()
		b.runs("b-1", "XADD log * n E3")
		got := fmt.Sprint(b.followed("b-1"))
		b.Do("{do: heal}")
		if b.expectFailure(got == "[E1 E3]", "the reader got %s", got); got != "[E1 E3]" && got != "[E1 E2 E3]" {
			b.t.Errorf("the reader got %s", got)
		}
	})
}

// followed lists the numbered entries that a reader gets from the start.
func (b bench) followed(node string) []string {
	return regexp.MustCompile(`E\d`).FindAllString(b.members(node, onLog("xread", "streams", "log", "0")), -1)
}

// Their fetches take more than the link has room for. All are in one request, as from a pipeline.
func TestAnXAddThatWaitsForItsWritersEntriesIsNotRefused(t *testing.T) {
	onSeeds(t, slowMergePair, withCacheAtA(), func(b bench) {
		const streams = 200
		b.Run(5 * time.Second)
		var adds []string
		for i := range streams {
			adds = append(adds, fmt.Sprintf("XADD log%d * pad %s", i, strings.Repeat("x", 3000)))
		}
		b.inMidMerge(func() {
			for _, add := range adds {
				b.runs("b-1", add)
			}
		})
		for i := range adds {
			adds[i] = fmt.Sprintf("XADD log%d * n 2", i)
		}
		for _, o := range b.runAll("b-1", strings.Join(adds, ";")) {
			if o.Fate != order.Saved {
				b.t.Fatal(o.Reason)
			}
		}
		b.stillMerging("a-1", "b-1")
	})
}
