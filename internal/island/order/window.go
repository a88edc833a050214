package order

import "time"

// A sendWindow bounds how long answers take, wherever the queue is. Credit sees only those of links and of the host's inbox, and a busy node has many more.
// Once they outlast a write's life, the island does all its work for writes that have already ended uncertain.
type sendWindow struct {
	tally
	rate    float64 // of answered bytes, while the latest answer was on its way
	givenUp int
	took    smoothed // by all answers, with their waits for keys' states
}

// A tally counts requests by their Cost.
type tally struct{ sent, answered int }

func (w *sendWindow) send(c *call) {
	w.sent += c.size
	c.tally = w.tally
}

// timeAnswer takes any request that has had one. It is the newest, unless it has waited at the host for a key's state.
func (s *sender) timeAnswer(now time.Duration, c *call, newest bool) {
	w, took := &s.window, now-c.sentAt
	if w.took.add(took); newest {
		s.answerTime.add(took)
		w.rate = float64(w.answered-c.tally.answered) / max(took, time.Millisecond).Seconds()
	}
}

// windowIsFull limits nothing while answers come in half the time that it allows them, and queues take under a quarter. That leaves a write time for a change of host.
// It allows more in a merge, whose busy relays make answers slow at any load, so that a smaller window would only save fewer writes.
// It counts the writes that wait at the host, which in a merge of hot keys can be most of them.
func (q *Requester) windowIsFull(next *call) bool {
	w, span := &q.window, next.wholeLife()/2
	if q.coming != nil {
		span = next.wholeLife() * 2 / 3
	}
	// A long path alone is no queue. The rate is then only what apps have asked for, and would hold back their next burst.
	slow := time.Duration(q.answerTime) >= max(span/2, q.roundTrip+span/4) || time.Duration(w.took)-q.roundTrip >= span/4
	if q.current.open == 0 || !slow {
		return false
	}
	return float64(w.sent-w.answered-w.givenUp) > float64(w.rate*span.Seconds())+BulkBytes
}
