package cache

import (
	"time"

	"atoll/internal/island/order"
)

// lanes has the writes that sources have yet to answer. A lane's writes keep their order, so they go to a new source
// only once the last has answered all of its own. While the source stays, no write's lanes need be known.
type lanes struct {
	present []*job                    // at the source, since it became that
	earlier map[order.Lane]openWrites // from before the source last changed
	stopped map[order.Lane]bool       // in the queue, behind a write that waits for another source

	holder    string // see Holder
	heldUntil time.Duration
}

type openWrites struct {
	at    string
	count int
	hops  byte // the fewest that any had made
}

func (l *lanes) begin(j *job) { j.place, l.present = len(l.present), append(l.present, j) }

func (l *lanes) end(j *job) {
	if j.place >= 0 {
		if last := pop(&l.present); last != j {
			last.place, l.present[j.place] = j.place, last
		}
		return
	}
	for lane := range order.Lanes(j.from, j.ops) {
		if open := l.earlier[lane]; open.count > 1 {
			l.earlier[lane] = openWrites{open.at, open.count - 1, open.hops}
		} else {
			delete(l.earlier, lane)
		}
	}
	if len(l.earlier) == 0 {
		l.earlier = nil
	}
}

// leave notes that a node is no longer the source.
func (l *lanes) leave(source string) {
	for _, j := range l.present {
		if j.place = -1; l.earlier == nil {
			l.earlier = map[order.Lane]openWrites{}
		}
		for lane := range order.Lanes(j.from, j.ops) {
			open, ok := l.earlier[lane]
			if !ok {
				open.hops = j.hops
			}
			l.earlier[lane] = openWrites{source, open.count + 1, min(open.hops, j.hops)}
		}
	}
	l.present = nil
}

// circled reports whether j has come back by way of a former source, as it can while views differ. It would wait for its own answer.
func (l *lanes) circled(j *job, source string) bool {
	if l.earlier == nil {
		return false
	}
	for lane := range order.Lanes(j.from, j.ops) {
		if open, ok := l.earlier[lane]; !ok || open.at == source || j.hops < open.hops+2 {
			return false
		}
	}
	return true
}

// hold reports whether j must wait for another node than source. The rest of its lanes then wait for j.
func (l *lanes) hold(j *job, source string) (waits bool) {
	if l.earlier == nil && l.stopped == nil {
		return false
	}
	for lane := range order.Lanes(j.from, j.ops) {
		open, ok := l.earlier[lane]
		waits = waits || l.stopped[lane] || ok && open.at != source
	}
	if waits && source != "" { // with none, all writes wait
		l.stop(j)
	}
	return waits
}

// stop has the rest of the lanes of j wait for it, until the queue is tried again.
func (l *lanes) stop(j *job) {
	if l.stopped == nil {
		l.stopped = map[order.Lane]bool{}
	}
	for lane := range order.Lanes(j.from, j.ops) {
		l.stopped[lane] = true
	}
}

// openElsewhere leaves out the writes at the source, which under load never all end.
func (l *lanes) openElsewhere(source string) bool {
	for _, open := range l.earlier {
		if open.at != source {
			return true
		}
	}
	return false
}

// Holder is the other node at which this one's writes have stalled, given the round trip to the host. In an election all have.
// It stays so for half a write's time, even if it is no longer the source.
// Retries come while the backlog is still there, and keepers that lag together say so a moment apart.
func (f *Front) Holder(now, roundTrip time.Duration, electing bool) string {
	l := &f.lanes
	if now >= l.heldUntil {
		l.holder = ""
	}
	for i := 0; f.Remote() && i < len(l.present); i++ {
		j := l.present[i]
		if life := j.deadline - j.arrived; electing || now-j.arrived > min(life/8+2*roundTrip, life/2) {
			l.holder, l.heldUntil = f.source.Node, now+life/2
			break
		}
	}
	return l.holder
}
