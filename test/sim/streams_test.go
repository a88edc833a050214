package sim

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"atoll/internal/role/cache"
	"atoll/test/drill/scenario"
)

func withStreams(_ *rand.Rand, _ *scenario.Scenario, o *Options) { o.Streams = true }

func TestStreamsUnderChaos(t *testing.T) {
	sweep(t, max(1, *seedCount/4), (*storm).strains, withStreams)
}

func TestStreamsWhileKeysAreFreed(t *testing.T) {
	sweep(t, max(1, *seedCount/8), (*storm).freeingFaults, restingKeys, withStreams)
}

func TestStreamsLoseNoReaderThroughCutMerges(t *testing.T) {
	o := idle()
	o.FreesEagerly, o.Roles = true, slices.Repeat([]cache.Role{cache.RoleAuto, cache.RoleAuto, cache.RoleCache}, 3)
	onSeeds(t, thinTriangle, o, func(b bench) {
		s := &cutMerges{bench: b}
		b.Run(5 * time.Second)
		b.noteBulk()
		b.startStreams()
		for end := b.now + 45*time.Second; b.now < end; {
			s.splitAndMeet()
		}
		s.over, b.collections.stopped = true, true
		b.Mend()
		b.RunUntil(4*mergeLimit, b.identical)
		if err := b.judgeStreams(); err != nil {
			b.t.Error(err)
		}
		if s := &b.streams; min(len(s.saved), s.late) < 50 {
			b.t.Errorf("only %d entries were saved, and %d came late", len(s.saved), s.late)
		}
	})
}
