package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"atoll/internal/data/record"
	"atoll/internal/island/order"
)

func TestAGroupInAMergeSkipsNoEntryThatItsAppsNodeHas(t *testing.T) {
	const next = "XREADGROUP GROUP g ann COUNT 1 STREAMS K >"
	onSeeds(t, slowMergePair, withCacheAtA(), func(b bench) {
		on := func(key, commands string) string { return strings.ReplaceAll(commands, " K ", " "+key+" ") }
		keys := []string{"small", "large", "drained", "busy"}
		for _, key := range keys {
			b.runs("b-0", on(key, "XGROUP CREATE K g 0 MKSTREAM"))
		}
		b.inMidMerge(func() {
			for _, key := range keys {
				for n := range 10 {
					b.runs("b-0", on(key, fmt.Sprintf("XADD K * n job%d pad %0600d", n, 0)))
				}
				if key != "small" {
					b.makeLarge("b-0", record.TypeStream, key)
				}
			}
			for len(b.runs("b-0", on("drained", "XREADGROUP GROUP g ann NOACK STREAMS K >")).Old) > 100 {
			}
		})
		// gives is "" for a refusal.
		gives := func(node, key string) string {
			o := b.runAll(node, on(key, next))[0]
			if o.Fate != order.Saved {
				return ""
			}
			for _, job := range []string{"job0", "job1", "fresh"} {
				if strings.Contains(string(o.Results[len(o.Results)-1].Old), job) {
					return job
				}
			}
			return "none"
		}
		for i, want := range []string{"job0 job1", " ", "none fresh"} {
			key := keys[i]
			got := gives("b-0", key)
			b.runs("b-0", on(key, "XADD K * n fresh"))
			if got += " " + gives("b-0", key); got != want {
				b.t.Errorf("the %s stream gives %q, want %q", key, got, want)
			}
		}
		b.runs("b-0", on("busy", "XADD K * n fresh"))
		if b.Run(500 * time.Millisecond); gives("b-0", "busy") != "" {
			b.t.Error("an entry of the merge's own has hidden the backlog")
		}
		if got := gives("a-1", "large"); got == "" {
			b.t.Error("the host's own side is refused")
		}
		b.awaitMerge()
		b.Run(time.Second)
		if got := gives("b-0", "large"); got != "job0" {
			b.t.Errorf("after the merge, the large stream gives %q", got)
		}
	})
}

func TestAnAppsOwnFieldIsNoRivalOfTheOneThatItRenamesOverIt(t *testing.T) {
	onSeeds(t, slowMergePair, withCacheAtA(), func(b bench) {
		b.inMidMerge(func() { b.runs("b-0", "HSET ward beds 1") })
		for _, command := range []string{"HSET draft beds 2", "RENAME draft ward", "DEL ward"} {
			b.runs("b-0", command)
		}
		b.awaitMerge()
		b.Run(3 * time.Second)
		b.expectMissing("ward", 0)
	})
}
