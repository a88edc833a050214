package order

import "time"

// A sendWindow bounds how long answers take, wherever the queue is. Credit sees only those of links and of the host's inbox, and a busy node has many more.
// Once they outlast a write's life, the island does all its work for writes that have already ended uncertain.
type sendWindow struct {
	tally
	rate float64 // of answered bytes, while the latest answer was on its way
}

// A tally counts requests by their Cost.
type tally struct{ sent, answered int }

func (w *sendWindow) send(c *call) {
	w.sent += c.size
	c.tally = w.tally
}

// answer takes the newest request that has been answered. None before it is still on its way.
func (w *sendWindow) answer(now time.Duration, c *call) {
	w.answered = c.tally.sent
	w.rate = float64(w.answered-c.tally.answered) / max(now-c.sentAt, time.Millisecond).Seconds()
}

// windowIsFull limits nothing while answers come in half the time that it allows them. That leaves a write time for a change of host.
// It allows more in a merge, whose busy relays make answers slow at any load, so that a smaller window would only save fewer writes.
func (q *Requester) windowIsFull(next *call) bool {
	calls, span := q.current.onTheirWay(), next.wholeLife()/2
	if q.coming != nil {
		span = next.wholeLife() * 2 / 3
	}
	if len(calls) == 0 || time.Duration(q.answerTime) < span/2 {
		return false
	}
	return float64(q.window.sent-calls[0].tally.sent) > float64(q.window.rate*span.Seconds())+BulkBytes
}
