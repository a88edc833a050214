package cache

import (
	"cmp"
	"slices"
	"time"

	"atoll/internal/island/order"
)

// lanes has the writes that sources have yet to answer. A lane's writes keep their order, so they go to a new source
// only once the last has answered all of its own. While the source stays, no write's lanes need be known.
type lanes struct {
	present []*job                // at the source, since it became that
	earlier map[order.Lane][]*job // from before the source last changed, oldest first
	stopped map[order.Lane]bool   // in the queue, behind a write that waits for another source
	begun   uint64

	holder    string // see Holder
	heldUntil time.Duration
}

// begin notes that a write has gone to source.
func (l *lanes) begin(j *job, source string) {
	l.begun++
	j.at, j.begun, j.place, l.present = source, l.begun, len(l.present), append(l.present, j)
	for _, open := range l.ofSession(j) {
		if j.repeats(open) {
			open.at = source
		}
	}
}

func (l *lanes) end(j *job) {
	if j.place >= 0 {
		if last := pop(&l.present); last != j {
			last.place, l.present[j.place] = j.place, last
		}
		return
	}
	for lane := range order.Lanes(j.from, j.ops) {
		if l.earlier[lane] = slices.DeleteFunc(l.earlier[lane], func(open *job) bool { return open == j }); len(l.earlier[lane]) == 0 {
			delete(l.earlier, lane)
		}
	}
	if len(l.earlier) == 0 {
		l.earlier = nil
	}
}

// leave notes that the source changes.
func (l *lanes) leave() {
	slices.SortFunc(l.present, func(a, b *job) int { return cmp.Compare(a.begun, b.begun) })
	for _, j := range l.present {
		if j.place = -1; l.earlier == nil {
			l.earlier = map[order.Lane][]*job{}
		}
		for lane := range order.Lanes(j.from, j.ops) {
			if line := l.earlier[lane]; len(line) == 0 || line[len(line)-1] != j {
				l.earlier[lane] = append(line, j)
			}
		}
	}
	l.present = nil
}

// ofSession gives the earlier writes that j may repeat.
func (l *lanes) ofSession(j *job) []*job {
	if j.hops < 2 {
		return nil
	}
	return l.earlier[j.from.Lane()]
}

// repeats reports whether j is the write open, which has come back by way of its source, as it can while views differ.
func (j *job) repeats(open *job) bool {
	return j.hops >= open.hops+2 && j.ops[0].Name == open.ops[0].Name
}

// cameBack reports whether this node has already sent j to a former source.
func (l *lanes) cameBack(j *job) bool { return slices.ContainsFunc(l.ofSession(j), j.repeats) }

// hold reports whether j must wait for another node than source. The rest of its lanes then wait for j.
// A write that has come back keeps its first place, since those after it are waiting for its answer.
func (l *lanes) hold(j *job, source string) (waits bool) {
	if l.earlier == nil && l.stopped == nil {
		return false
	}
	cameBack := l.cameBack(j)
	for lane := range order.Lanes(j.from, j.ops) {
		ahead := l.earlier[lane]
		for i := 0; cameBack && i < len(ahead); i++ {
			if j.repeats(ahead[i]) {
				ahead = ahead[:i]
			}
		}
		waits = waits || l.stopped[lane] && !cameBack || elsewhere(ahead, source)
	}
	if waits && source != "" { // with none, all writes wait
		l.stop(j)
	}
	return waits
}

func elsewhere(line []*job, source string) bool {
	return slices.ContainsFunc(line, func(open *job) bool { return open.at != source })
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
	for _, line := range l.earlier {
		if elsewhere(line, source) {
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
