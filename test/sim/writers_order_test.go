package sim

import (
	"fmt"
	"regexp"
	"strings"
	"testing"
	"time"

	"atoll/internal/data/stream"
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
	inSplit := b.followedOn("a-1")
	b.Do("{do: heal}")
	b.awaitMerge()
	for _, node := range []string{"a-1", "b-1"} {
		if got := b.followed(node); fmt.Sprint(got) != "[E1 E2 E3 E4 E5]" {
			b.t.Errorf("after the merge, the reader on %s gets %v", node, got)
		}
	}
	return inSplit
}

func TestACutMergeSwapsNoEntriesOfAWriterWithAShortBacklog(t *testing.T) {
	onSeeds(t, slowMergePair, withCacheAtA(), func(b bench) {
		if got := b.orderAfterACutMerge(1); got != "E1E2E3E4E5" {
			b.t.Errorf("the reader got %s", got)
		}
	})
}

// Entry 3 follows entry 2, and 4 follows 3. So the reader is told, and gets them if it goes on.
func TestACutMergeSwapsNoEntriesOfAWriterWithALongBacklog(t *testing.T) {
	onSeeds(t, slowMergePair, withCacheAtA(), func(b bench) {
		if got := b.orderAfterACutMerge(8 << 10); got != "E1 and after an error E3E4E5" {
			b.t.Errorf("the reader got %s", got)
		}
	})
}

// Here it is the host's side that has the backlog. Entry 2 follows that, and its own side must still be able to give it.
func TestACutMergeSwapsNoEntriesOnAWritersOwnSide(t *testing.T) {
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
		if got := b.followedOn("b-1"); got != "E1 and STALE" {
			b.t.Errorf("in the merge, the reader got %s", got)
		}
		b.cutMergeShort()
		b.runs("b-1", "XADD log * n E3")
		got := b.followedOn("b-1")
		b.Do("{do: heal}")
		if got != "E1 and after an error E2E3" {
			b.t.Errorf("the reader got %s", got)
		}
	})
}

var numberedEntry = regexp.MustCompile(`E\d`)

// followed lists the numbered entries that a reader gets from the start.
func (b bench) followed(node string) []string {
	return numberedEntry.FindAllString(b.members(node, onLog("xread", "streams", "log", "0")), -1)
}

// followedOn is followed, to the end. The reader takes any detour.
func (b bench) followedOn(node string) (story string) {
	cursor := "0"
	for range 20 {
		var entries [][]string
		var reply *stream.Reply
		b.Machine(node).readStream("log", "XREAD COUNT 1 STREAMS KEY "+cursor, func(found [][]string, r stream.Reply) {
			entries, reply = found, new(stream.ReadReply(r.Encode()))
		})
		if !b.RunUntil(commandLimit, func() bool { return reply != nil }) {
			return story + " and no answer"
		}
		switch way := detourInReply.FindStringSubmatch(reply.Refusal); {
		case way != nil:
			cursor, story = way[1], story+" and after an error "
		case reply.Withheld:
			return story + " and STALE"
		case len(entries) == 0:
			return story
		default:
			cursor, story = entries[len(entries)-1][1], story+numberedEntry.FindString(string(reply.Encode()))
		}
	}
	return story + " and so on"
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

// The far keeper's entry follows a backlog that this keeper lacks.
func TestAMergeEndsOnlyOnceItsStreamsAreJoined(t *testing.T) {
	onSeeds(t, slowMergePair, withCacheAtA(), func(b bench) {
		b.Run(5 * time.Second)
		b.inMidMerge(func() {
			for _, op := range b.bulk("near", 4<<20) {
				b.save("a-0", op)
			}
			b.runs("a-1", "XADD log * n E1")
		})
		b.runs("b-1", "XADD log * n E2")
		b.Run(time.Second)
		b.await(time.Minute, "no keeper is merging", func(m *Machine) bool { return m.Node.Store() == nil || !m.Node.Status().Merging })
		if got := b.followed("a-0"); len(got) != 2 {
			b.t.Errorf("the reader got %v", got)
		}
	})
}
