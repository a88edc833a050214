package link

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"time"
)

// noiseBytes is what messages are cut from.
var noiseBytes = func() []byte {
	b := make([]byte, MaxMessage+4096)
	rand.NewChaCha8([32]byte{}).Read(b)
	return b
}()

// A flow sends messages in one class, checks that each arrives once, whole and
// in order, and times them.
type flow struct {
	from, to *node
	class    Class
	unseen   queue[stamped]
	waits    []time.Duration
	bytes    int
	stopped  bool
}

type stamped struct {
	at  time.Duration
	msg []byte
}

func newFlow(from, to *node, class Class) *flow {
	to.flows[class] = &flow{from: from, to: to, class: class}
	return to.flows[class]
}

func (f *flow) send(size int) {
	msg := noiseBytes[f.from.w.rand.IntN(4096):][:size]
	f.unseen.push(stamped{f.from.w.now, msg})
	f.from.Send(f.to.id, f.class, msg)
}

func (f *flow) arrive(msg []byte) {
	w := f.from.w
	if f.unseen.len() == 0 || !bytes.Equal(msg, f.unseen.at(0).msg) {
		w.t.Fatalf("class %d: message %d is not the one sent", f.class, len(f.waits))
	}
	f.waits, f.bytes = append(f.waits, w.now-f.unseen.pop().at), f.bytes+len(msg)
}

// repeat calls send at the gaps that it returns, until the flow is stopped.
func (f *flow) repeat(send func() time.Duration) *flow {
	if !f.stopped {
		f.from.w.after(send(), func() { f.repeat(send) })
		f.from.step()
	}
	return f
}

// steady sends messages at random times, with sizes from least to most.
func steady(from, to *node, class Class, perSecond float64, least, most int) *flow {
	f := newFlow(from, to, class)
	return f.repeat(func() time.Duration {
		f.send(least + from.w.rand.IntN(most-least+1))
		return seconds(from.w.rand.ExpFloat64() / perSecond)
	})
}

func feed(from, to *node, mbit float64) *flow {
	return steady(from, to, Feed, mbit*1e6/8/3000, 1000, 5000)
}

func writes(from, to *node) *flow { return steady(from, to, Write, 100, 60, 140) }

// flood keeps a class's queue full.
func flood(from, to *node, class Class) *flow {
	f := newFlow(from, to, class)
	return f.repeat(func() time.Duration {
		for _, up := from.Peer(to.id); up && from.Queued(to.id, class) < 512<<10; {
			f.send(32 << 10)
		}
		return 5 * ms
	})
}

// finish stops the flow and waits for the last message.
func (f *flow) finish(limit time.Duration) *flow {
	f.from.w.t.Helper()
	f.stopped = true
	f.from.w.within(limit, "every message delivered", func() bool { return f.unseen.len() == 0 })
	return f
}

func (f *flow) quantile(q float64) time.Duration {
	sorted := slices.Sorted(slices.Values(f.waits))
	return sorted[int(q*float64(len(sorted)-1))].Round(100 * time.Microsecond)
}

func mbit(bytes int, d time.Duration) float64 { return float64(bytes) * 8 / 1e6 / d.Seconds() }
