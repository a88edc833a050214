package sim

import (
	"math/rand/v2"
	"testing"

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
	throughCutMerges(t, bench.startStreams, func(b bench) {
		b.RunUntil(4*mergeLimit, b.identical)
		if err := b.judgeStreams(); err != nil {
			b.t.Error(err)
		}
		if s := &b.streams; min(len(s.saved), s.late) < 50 {
			b.t.Errorf("only %d entries were saved, and %d came late", len(s.saved), s.late)
		}
	})
}
