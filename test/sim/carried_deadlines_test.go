package sim

import (
	"testing"
	"time"

	"atoll/internal/data/record"
)

// Site b has no clock batteries, and loses two minutes. Site a keeps running, or loses far less.
func TestAValueWhoseDeadlineAMergeLeapsOverGoesToTheHistory(t *testing.T) {
	t.Parallel()
	const unset = -40 * 365 * day
	for name, c := range map[string]struct {
		importer string
		reboots  bool
	}{
		"a file at the host":    {importer: "a-0"},
		"a file at the standby": {importer: "a-1"},
		"a link":                {},
		"both have rebooted":    {reboots: true},
	} {
		t.Run(name, func(t *testing.T) {
			unjudged(t, twoPairs, idle(), func(b bench) {
				b.Run(6 * time.Second)
				b.cutOffB()
				b.switchOff("b")
				if b.Run(125 * time.Second); c.reboots {
					b.switchOff("a")
					b.switchOn("a", unset)
				}
				b.switchOn("b", unset)
				b.save("b-1", lasting(plainSet("position", "ridge"), time.Minute), lasting(plainSet("later", "v"), 155*time.Second))
				b.save("b-1", record.Op{Kind: record.Incr, Key: []byte("count"), Delta: 7}, expireIn("count", time.Minute))
				if c.importer == "" {
					b.Do("{do: heal}")
				} else {
					b.bringIn(c.importer, b.fileOf("b-1"))
					b.Run(time.Second)
					b.bringIn("b-1", b.fileOf("a-1"))
				}
				b.Run(5 * time.Second)
				b.expectAt("", "position", "-", "ridge")
				b.expectAt("", "count", "-", "7")
				b.expectAt("", "later", "v")
				b.Run(40 * time.Second)
				b.expectAt("a", "later", "-")
			})
		})
	}
}
