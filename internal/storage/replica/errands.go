package replica

import (
	"slices"
	"time"
)

// A job of the read lane gives this many turns to new errands, and as many to long ones.
const errandTurns = 16

// An Errand reads history off the loop, a short turn at a time. Each gets its first turn soon,
// so a short one never waits for a long one. The rest then run one by one, each to its end. The
// latest goes first: in a crowd the oldest is about to be dropped, and none would end in time.
type Errand struct {
	Turn     func() (done bool)
	Deadline time.Duration // when it is dropped unfinished
	done     bool
}

// Done reports whether the loop may use what the turns have read.
func (e *Errand) Done() bool { return e.done }

type errands struct {
	fresh, long []*Errand // oldest first
	current     *Errand
	ended       uint64
}

// Begin queues an errand. The node's next Step follows its end.
func (r *Replica) Begin(e *Errand) { r.errands.fresh = append(r.errands.fresh, e) }

// ErrandsEnded counts those that are Done.
func (r *Replica) ErrandsEnded() uint64 { return r.errands.ended }

func (r *Replica) stepErrands(now time.Duration) {
	q := &r.errands
	if q.fresh, q.long = dropOverdue(q.fresh, now), dropOverdue(q.long, now); r.lanes[ReadLane].busy {
		return
	}
	for q.current != nil && now >= q.current.Deadline || q.current == nil && len(q.long) > 0 {
		if q.current = nil; len(q.long) > 0 {
			last := len(q.long) - 1
			q.current, q.long[last], q.long = q.long[last], nil, q.long[:last]
		}
	}
	n := min(len(q.fresh), errandTurns)
	fresh, current := slices.Clone(q.fresh[:n]), q.current
	clear(q.fresh[:n])
	if q.fresh = q.fresh[n:]; n == 0 && current == nil {
		return
	}
	var ended, unfinished []*Errand
	r.run(ReadLane, func() error {
		for _, e := range fresh {
			if e.Turn() {
				ended = append(ended, e)
			} else {
				unfinished = append(unfinished, e)
			}
		}
		for turns := 0; turns < errandTurns && current != nil; turns++ {
			if current.Turn() {
				ended, current = append(ended, current), nil
			}
		}
		return nil
	}, func(time.Duration, error) {
		for _, e := range ended {
			e.done = true
		}
		q.long, q.current, q.ended = append(q.long, unfinished...), current, q.ended+uint64(len(ended))
	})
}

func dropOverdue(queue []*Errand, now time.Duration) []*Errand {
	for len(queue) > 0 && now >= queue[0].Deadline {
		queue[0], queue = nil, queue[1:]
	}
	return queue
}
