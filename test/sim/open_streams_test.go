package sim

import (
	"testing"
	"time"

	"atoll/internal/data/record"
	"atoll/internal/data/refusal"
	"atoll/internal/island/order"
)

// XADD and reads of new entries must go on in a merge.

// goesOnInAMerge expects a command to be refused for rows that are still to come, and for nothing else. It gives a saved one's reply.
func (b bench) goesOnInAMerge(node, command string) (reply []byte, saved bool) {
	b.t.Helper()
	o := b.runAll(node, command)[0]
	lacksRows := o.Fate == order.Refused && (o.Reason.Code == refusal.Unmerged || o.Reason.Code == refusal.OnItsWay)
	if saved = o.Fate == order.Saved && o.Results[0].Status == record.Applied; !saved && !lacksRows {
		b.t.Fatalf("%s ended as %+v", command, o)
	}
	if b.expectFailure(!saved, "%s at %s: %s", command, node, o.Reason); !saved {
		return nil, false
	}
	return o.Results[0].Old, true
}

// getsFirst requires that a group's next entry is the one with an ID. Only a refusal in the merge is expected instead.
func (b bench) getsFirst(node, id string) {
	b.t.Helper()
	const read = "XREADGROUP GROUP g ann COUNT 1 STREAMS jobs >"
	reply, saved := b.goesOnInAMerge(node, read)
	if b.awaitMerge(); !saved {
		reply = b.runs(node, read).Old
	}
	if got := entriesIn(reply); len(got) != 1 || got[0][1] != id {
		b.t.Errorf("the group got %.40q, where %s was next", got, id)
	}
}

func TestOpenAFarGroupWithABacklogIsRefusedInAMerge(t *testing.T) {
	onSeeds(t, slowMergePair, withCacheAtA(), func(b bench) {
		var next string
		b.Run(5 * time.Second)
		b.inMidMerge(func() {
			next = entriesIn(b.runs("b-1", "XGROUP CREATE jobs g 0 MKSTREAM; XADD jobs * n 1").Old)[0][1]
			b.makeLarge("b-1", record.TypeStream, "jobs")
		})
		b.runs("b-1", "XADD jobs * n 2")
		b.getsFirst("b-1", next)
	})
}

func TestOpenAGroupBehindThousandsOfRemovedEntriesIsRefusedInAMerge(t *testing.T) {
	onSeeds(t, slowMergePair, withCacheAtA(), func(b bench) {
		b.Run(5 * time.Second)
		b.runs("a-1", "XGROUP CREATE jobs g 0 MKSTREAM")
		for range 21 {
			b.runs("a-1", numbered(200, "XADD jobs * old #", ";"))
		}
		b.inMidMerge(func() { b.runs("b-1", "XTRIM jobs MAXLEN 0") })
		b.getsFirst("a-1", entriesIn(b.runs("a-1", "XADD jobs * near 1").Old)[0][1])
	})
}

func TestOpenAnXaddThatTrimsOrNamesATimeIsRefusedInAMerge(t *testing.T) {
	onSeeds(t, slowMergePair, withCacheAtA(), func(b bench) {
		b.Run(5 * time.Second)
		b.runs("a-1", numbered(200, "XADD jobs * old #", ";"))
		b.inMidMerge(func() { b.makeLarge("b-1", record.TypeStream, "jobs") })
		b.runs("a-1", "XADD jobs MAXLEN ~ 10 * n 1")
		b.Run(time.Second)
		index, _, _ := b.Machine("a-0").Node.Store().Members([]byte("jobs"))
		left := index.Scored()
		b.expectFailure(left > 10+32, "XADD with a rough trim to 10 has left %d entries", left)
		b.goesOnInAMerge("a-1", "XADD jobs MAXLEN 1 * n 2")
		b.goesOnInAMerge("a-1", "XADD jobs 4000000000000-* n 3")
		b.awaitMerge()
	})
}
