package sim

import (
	"testing"
	"time"

	"atoll/internal/data/record"
	"atoll/internal/data/refusal"
	"atoll/internal/data/stream"
	"atoll/internal/island/order"
	"atoll/test/drill/scenario"
)

func TestOpenACutOffSiteRefusesASharedCollectionThatItReadWhole(t *testing.T) {
	onSeeds(t, thinSite, withFarCache(), func(b bench) {
		b.Run(5 * time.Second)
		b.cutFarSite(func() {
			b.runs("a-1", numbered(100, "SADD crews #", ";"))
			b.members("b-0", allOf(record.TypeSet, "crews"))
		})
		b.Run(9 * time.Second)
		got := b.members("b-0", allOf(record.TypeSet, "crews"))
		b.expectFailure(got == "refused", "9 s into the split, b-0 gives %.20q", got)
		b.healFarSite()
	})
}

func TestOpenAHalfMergedCollectionRefusesRename(t *testing.T) {
	onSeeds(t, slowMergePair, withCacheAtA(), func(b bench) {
		b.Run(5 * time.Second)
		b.runs("a-1", "SADD crew ana")
		b.inMidMerge(func() { b.runs("b-1", "SADD crew far") })
		b.runs("a-1", "SADD crew bo")
		b.cutMergeShort()
		o := b.runAll("a-1", "RENAME crew all")[0]
		b.expectFailure(o.Fate == order.Refused && o.Reason.Code == refusal.Unmerged, "RENAME ended as %+v", o)
		b.Do("{do: heal}")
		b.awaitMerge()
	})
}

// Its site cannot tell the write that it missed from one that it showed, and then lost to an old copy of its disk.
func TestOpenACrashedKeeperThatIsItsSidesOnlyOneRefusesOldKeys(t *testing.T) {
	onSeeds(t, calmSites, idle(), func(b bench) {
		b.Run(6 * time.Second)
		b.set("a-0", "k", "old")
		b.Run(time.Second)
		b.Kill(b.Machine("b-2"), false)
		b.set("a-0", "other", "1")
		b.Run(3 * time.Second)
		b.Do("{do: split, sides: [[b-2, b-4], [rest]]}")
		b.Start(b.Machine("b-2"), scenario.DiskKept)
		b.Run(8 * time.Second)
		b.servesOnly("b-2", "k", "old", time.Second)
		b.expectFailure(!b.readable("b-2", "k"), "b-2 has a sound disk, and nobody has written the key since")
		b.Do("{do: heal}")
	})
}

func TestOpenACappedAddInAMergeLeavesItsSiteMoreEntries(t *testing.T) {
	onSeeds(t, slowMergePair, withCacheAtA(), func(b bench) {
		b.runs("a-1", "XADD log * n 1;XADD log * n 2;XADD log * n 3")
		b.inMidMerge(func() {
			for _, op := range b.bulk("near", 3<<20) {
				b.save("a-0", op)
			}
			b.runs("a-1", "XTRIM log MAXLEN 1")
		})
		b.Run(2 * time.Second)
		b.runs("b-1", "XADD log MAXLEN 1 * n 4")
		var got [][]string
		b.Machine("b-1").readStream("log", "XRANGE KEY - +", func(entries [][]string, _ stream.Reply) { got = entries })
		b.Run(time.Second)
		b.expectFailure(len(got) > 1, "a stream that is capped at one entry has %d", len(got))
	})
}
