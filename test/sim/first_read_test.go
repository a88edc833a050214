package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

// firstRead connects just after a write on another node, and gives the time until it may read.
func (b bench) firstRead(writer, reader, value string) time.Duration {
	b.set(writer, "k", value)
	m, began := b.Machine(reader), b.now
	waited, got := time.Duration(-1), ""
	m.fromApp(appSend{keys: 1, read: true}, func() {
		m.Node.CatchUp(m.Clock(), func() {
			waited = b.now - began
			b.After(0, func() { b.readNow(m, "k", func(value string) { got = value }) })
		})
	})
	if b.RunUntil(time.Second, func() bool { return got != "" }); got != value {
		b.t.Fatalf("%s first read %q, after %q was saved", reader, got, value)
	}
	return waited
}

// Regular proofs come every 100 ms, so without a wish the median would be 50 ms higher.
func TestAFirstReadWaitsForOneRoundTripToTheHost(t *testing.T) {
	onSeeds(t, slowMergePair, withCacheAtA(), func(b bench) {
		b.Run(6 * time.Second)
		for _, c := range []struct {
			writer, reader string
			most           time.Duration
		}{{"b-1", "a-0", 4 * time.Millisecond}, {"b-1", "a-2", 12 * time.Millisecond}, {"a-0", "b-1", 35 * time.Millisecond}} {
			var waits []time.Duration
			for i := range 21 {
				waits = append(waits, b.firstRead(c.writer, c.reader, fmt.Sprint(c.reader, i)))
				b.Run(time.Duration(i) * 7 * time.Millisecond)
			}
			if slices.Sort(waits); waits[len(waits)*3/4] > c.most {
				b.t.Errorf("first reads on %s waited %v", c.reader, waits)
			}
		}
	})
}
