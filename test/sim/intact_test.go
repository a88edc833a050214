package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"atoll/internal/role/cache"
	"atoll/test/drill/scenario"
)

// readTogether begins an MGET as an app would, and calls served with the values. A missing one is empty.
func (b bench) readTogether(m *Machine, keys [][]byte, served func(values []string)) {
	var values []string
	if store := m.Node.Store(); store == nil {
		m.Read(&cache.Read{Keys: keys, Atomic: true, Done: func(a cache.Answer) {
			for _, info := range a.Infos {
				values = append(values, string(info.Value))
			}
			served(values)
		}})
	} else if _, intact := m.Node.Intact(); intact && m.Serves(keys...) {
		if tear := m.Node.Gate().Tear(true); tear != nil {
			if store.GetStates(keys, tear.Add); tear.Torn(m.Node.Seen()) {
				return
			}
		}
		store.GetMany(keys, func(value []byte, _ bool) { values = append(values, string(value)) })
		served(values)
	}
}

// An app writes a run of keys, each once the last is saved. A site loses its gateway, and with it a few batches.
func TestSeveralKeysShowNoWriteWithoutTheOnesBeforeIt(t *testing.T) {
	onSeeds(t, strings.Replace(thinPair, "rtt: 20ms", "rtt: 80ms", 1), idle(), func(b bench) {
		b.Run(6 * time.Second)
		var keys [][]byte
		for i := range 150 {
			keys = append(keys, fmt.Append(nil, "run", i))
		}
		var write func(i int)
		write = func(i int) {
			b.setAtSite("a-2", keys[i], keys[i], func(saved bool) {
				if saved {
					i++
				}
				if i < len(keys) {
					b.After(10*ms, func() { write(i) })
				}
			})
		}
		write(0)
		b.After(300*ms, func() { b.Kill(b.Machine("b-0"), true) })
		complete := map[string]bool{}
		for end := b.now + 7*time.Second; b.now < end && !b.t.Failed(); b.Run(5 * ms) {
			for _, id := range []string{"b-1", "b-2", "b-4"} {
				b.readTogether(b.Machine(id), keys, func(values []string) {
					for i := 1; i < len(values); i++ {
						if complete[id] = values[i] != ""; values[i] != "" && values[i-1] == "" {
							b.t.Errorf("%s shows %s without %s", id, keys[i], keys[i-1])
						}
					}
				})
			}
		}
		if !b.t.Failed() && !(complete["b-1"] && complete["b-2"] && complete["b-4"]) {
			b.t.Errorf("not every reader has shown the last write: %v", complete)
		}
		b.Mend()
	})
}

// A site loses its gateway, and with it a batch. Its link breaks just as a later one comes, and its keepers restart.
func TestAGapThatASplitLeavesOpenOutlastsARestart(t *testing.T) {
	onSeeds(t, strings.Replace(thinPair, "rtt: 20ms", "rtt: 200ms", 1), idle(), func(b bench) {
		b.Run(6 * time.Second)
		b.set("a-0", "k", "old")
		b.awaitValues("k", "old")
		b.Kill(b.Machine("b-0"), true)
		keepers, keys := []*Machine{b.Machine("b-1"), b.Machine("b-2")}, []string{}
		for had := keepers[0].Node.Copy(); slices.Equal(had, keepers[0].Node.Copy()); {
			keys = append(keys, fmt.Sprint("run", len(keys)))
			b.untilSaved("a-0", func(done func(bool)) { b.setAtSite("a-0", []byte(keys[len(keys)-1]), []byte("v"), done) })
		}
		b.Do("{do: split, sides: [[a], [b]]}")
		b.Run(6 * time.Second)
		b.t.Log(keepers[0].Node.Copy())
		b.killAll(keepers...)
		b.startAll(scenario.DiskKept, keepers...)
		b.Run(8 * time.Second)
		b.wantOn([]string{"b-1"}, "k", "old")
		if got := b.together("b-1", keys...); slices.Contains(got[slices.Index(append(got, ""), ""):], "v") {
			b.t.Errorf("b-1 shows a write without an earlier one: %q", got)
		}
		b.Mend()
	})
}
