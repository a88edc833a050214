package link

import (
	"testing"
	"time"
)

func TestATrainLeavesWithTheNextPacketOrWhenItIsDueOrFull(t *testing.T) {
	for name, c := range map[string]struct {
		size        int
		then        func(a, b *node)
		least, most time.Duration
	}{
		"nothing else goes": {100, func(_, _ *node) {}, 30 * ms, trainGap},
		"a message goes":    {100, func(a, b *node) { b.Send(a.id, Control, []byte("x")) }, 5 * ms, 8 * ms},
		"it fills":          {100, func(a, b *node) { b.SendInTrain(a.id, make([]byte, 64<<10)) }, 5 * ms, 8 * ms},
		"it is long":        {64 << 10, func(_, _ *node) {}, 0, 20 * ms},
	} {
		w, a, b := warmPair(t, 1, &medium{rtt: 2 * ms, mbit: 500})
		b.Send(a.id, Feed, []byte("the last train"))
		b.step()
		w.run(10 * ms)
		came := false
		a.onMessage = func(class Class, msg []byte) { came = came || class == Feed && len(msg) == c.size }
		began := w.now
		b.step()
		b.SendInTrain(a.id, make([]byte, c.size))
		b.step()
		w.after(5*ms, func() {
			if waited := b.Progress(w.now, a.id, Feed).Waited; c.size == 100 && waited > 0 {
				t.Errorf("%s: its wait of %v counts as a queue", name, waited)
			}
			c.then(a, b)
			b.step()
		})
		w.within(time.Second, name, func() bool { return came })
		if took := w.now - began; took < c.least || took > c.most {
			t.Errorf("%s: it came after %v", name, took)
		}
	}
}
