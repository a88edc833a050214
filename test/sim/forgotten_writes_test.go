package sim

import (
	"testing"
	"time"

	"atoll/test/drill/scenario"
)

// Site a writes on while the others forget it and free their deletes. The merge must end as it would with the markers.
func TestAForgottenSitesWritesMergeAsIfNothingWereFreed(t *testing.T) {
	t.Parallel()
	for name, meanwhile := range map[string]func(b bench){
		"at once": func(bench) {},
		"after checkpoints and a restart": func(b bench) {
			b.burst("b-0", 20)
			b.Run(5 * time.Second)
			for _, id := range siteB {
				b.Kill(b.Machine(id), true)
				b.Start(b.Machine(id), scenario.DiskKept)
			}
			b.Run(8 * time.Second)
		},
		"after every copy is replaced": func(b bench) {
			for _, id := range siteB {
				b.Kill(b.Machine(id), true)
				b.Start(b.Machine(id), scenario.DiskEmpty)
				b.Run(10 * time.Second)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			o := freeing()
			o.CheckpointBytes = 4 << 10
			unjudged(t, pairAndThree, o, func(b bench) {
				b.add("a-0", "counted", 40)
				b.add("a-0", "counted anew", 40)
				b.set("a-0", "set", "old")
				b.set("a-0", "set later", "old")
				b.cutOffA()
				b.set("a-1", "set", "earlier")
				b.set("a-1", "made twice", "earlier")
				b.set("a-1", "own", "1")
				b.add("a-1", "counted", 1)
				b.add("a-1", "counted anew", 1)
				b.add("a-1", "new", 5)
				b.Run(time.Second)
				b.mustForget("b-1", true, "a-0", "a-1")
				b.set("b-1", "made twice", "later")
				deleted := []string{"set", "set later", "made twice", "counted", "counted anew"}
				for _, key := range deleted {
					b.del("b-1", key)
				}
				b.Run(100 * ms)
				b.set("a-1", "set later", "later")
				for _, key := range deleted {
					b.awaitDropped(key, siteB...)
				}
				meanwhile(b)
				b.add("b-1", "new", 3)
				b.add("b-1", "counted anew", 3)
				b.Do("{do: heal}")
				for end := b.now + 10*time.Second; b.now < end; b.Run(ms) {
					for _, key := range []string{"set", "made twice", "counted"} {
						if info := b.Inspect(b.Machine("b-1"), []byte(key)).Infos[0]; info.Exists {
							b.t.Fatalf("%q is back as %s", key, info.Value)
						}
					}
				}
				b.awaitValues("set", "-", "earlier")
				b.awaitValues("made twice", "-", "earlier")
				b.awaitValues("counted", "-", "41")
				b.awaitValues("counted anew", "3", "41")
				b.awaitValues("set later", "later")
				b.awaitValues("own", "1")
				b.awaitValues("new", "8")
				b.expectMissing("set", 1)
			})
		})
	}
}
