package replica

import (
	"errors"
	"time"
)

// An inTurn is a Runner that keeps jobs until its owner runs them.
type inTurn struct{ jobs []func() }

func (q *inTurn) Run(_ Lane, job func(), done func(now time.Duration)) {
	q.jobs = append(q.jobs, job, func() { done(0) })
}

// Offline opens a stopped node's folder for edit, and does all the work that is then due, repairs
// included, before it returns. It uses no Runner of cfg. The replica is closed, and its store stays readable.
func Offline(cfg Config, edit func(*Replica) error) (*Replica, error) {
	q := new(inTurn)
	cfg.Runner = q
	r, err := Open(cfg)
	if err != nil {
		return nil, err
	}
	if err := edit(r); err != nil {
		return nil, errors.Join(err, r.history.close())
	}
	for r.Step(0); len(q.jobs) > 0; r.Step(0) {
		job := q.jobs[0]
		q.jobs = q.jobs[1:]
		job()
	}
	if err = r.Close(); err == nil && (r.checkpoint.repair || !r.Healthy()) {
		err = errors.New("the folder cannot be written")
	}
	return r, err
}
