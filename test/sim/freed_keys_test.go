package sim

import (
	"fmt"
	"testing"
	"time"

	"atoll/internal/data/record"
)

// forgottenWhileFreeing cuts site a off and lets it write. The others then delete a key. With the
// trigger they write the site off first, and so free that key. The script must hold then, and if they only forget the site, or do neither.
func forgottenWhileFreeing(t *testing.T, atA func(b bench), judge func(b bench) (broken bool, text string)) {
	t.Parallel()
	for _, name := range []string{"trigger", "forgotten", "control"} {
		trigger := name == "trigger"
		t.Run(name, func(t *testing.T) {
			unjudged(t, pairAndThree, freeing(), func(b bench) {
				b.add("a-0", "counted", 40)
				b.set("a-0", "set", "old")
				b.cutOffA()
				atA(b)
				b.Run(time.Second)
				if name != "control" {
					b.mustForget("b-1", trigger, "a-0", "a-1")
				}
				b.del("b-1", "set")
				b.del("b-1", "counted")
				b.Run(20 * time.Second)
				if broken, text := judge(b); broken {
					b.t.Error(text)
				}
			})
		})
	}
}

// manyOps are on 500 keys.
func manyOps(kind record.Kind, prefix string) (ops []record.Op) {
	for i := range 500 {
		ops = append(ops, record.Op{Kind: kind, Key: fmt.Append(nil, prefix, i)})
	}
	return ops
}

// churnKeys has 8,000 keys deleted and freed.
func (b bench) churnKeys(id string) {
	for n := range 16 {
		b.save(id, manyOps(record.Set, fmt.Sprint(n, "brief"))...)
		b.save(id, manyOps(record.Del, fmt.Sprint(n, "brief"))...)
	}
	b.Run(20 * time.Second)
}

// countMissing is for the keys of manyOps.
func (b bench) countMissing(id, prefix string) (missing int) {
	for _, op := range manyOps(record.Set, prefix) {
		if !b.Inspect(b.Machine(id), op.Key).Infos[0].Exists {
			missing++
		}
	}
	return missing
}

func TestAWrittenOffSitesNewKeysDoNotLoseToTheDeletesOfOtherKeys(t *testing.T) {
	forgottenWhileFreeing(t, func(b bench) { b.save("a-1", manyOps(record.Set, "new")...) }, func(b bench) (bool, string) {
		b.churnKeys("b-1")
		for _, id := range siteB { // so the list of freed keys comes from their disks
			b.restartNow(id)
			b.Run(3 * time.Second)
		}
		b.Do("{do: heal}")
		b.Run(15 * time.Second)
		missing := b.countMissing("b-1", "new")
		return missing > 0, fmt.Sprint(missing, " keys that nobody deleted have no value")
	})
}

// See journal/bugs/keys-that-name-written-off-records-stay.md.
func TestOpenADeletedKeyThatNamesWrittenOffRecordsIsNotFreed(t *testing.T) {
	t.Parallel()
	o := withCacheAtA()
	o.FreesEagerly = true
	unjudged(t, slowMergePair, o, func(b bench) {
		b.runs("a-1", "SADD crew old;SADD control old")
		b.inMidMerge(func() { b.runs("b-1", "SADD crew far") })
		b.runs("a-1", "SADD crew near")
		b.cutMergeShort()
		b.mustForget("a-1", true, "b-0", "b-1")
		b.runs("a-1", "DEL crew control")
		b.awaitDropped("control", "a-0")
		b.Run(time.Minute)
		left := b.Machine("a-0").Node.Store().State([]byte("crew"))
		b.expectFailure(!left.IsZero(), "its marker is there a minute after the other key's has gone")
	})
}
