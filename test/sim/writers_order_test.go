package sim

import (
	"fmt"
	"regexp"
	"strings"
	"testing"
	"time"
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
