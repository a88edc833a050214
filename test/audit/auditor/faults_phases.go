package auditor

import (
	"errors"
	"fmt"
	"time"
)

// applyFaults gives a remote record its phases. It refuses a file that the record contradicts.
func (r *record) applyFaults(text string, skew time.Duration) error {
	events, err := parseFaults(text, r.Began, skew+r.Drift)
	if err != nil {
		return err
	}
	if len(events) == 0 {
		return errors.New("it lists no fault")
	}
	r.Phases = []phase{firstPhase(len(r.Nodes))}
	paused := make([]*event, len(r.Nodes))
	for len(events) > 0 {
		count, from, to := 1, events[0].from, events[0].to
		for ; count < len(events) && events[count].from <= to; count++ {
			to = max(to, events[count].to)
		}
		if from <= 0 || to > r.Stopped {
			return fmt.Errorf("%s is outside the load, which ran from %.3f to %.3f", events[0].text, unix(r.Began), unix(r.Began.Add(r.Stopped)))
		}
		// Windows that overlap are one gap. The phases inside it end before they begin: they hold
		// no command, but still break any span that they are not true of.
		for _, e := range events[:count] {
			last := &r.Phases[len(r.Phases)-1]
			last.To = from
			next := last.next(to, e.text)
			if err := r.apply(e, &next, paused); err != nil {
				return fmt.Errorf("%s: %w", e.text, err)
			}
			r.Phases = append(r.Phases, next)
		}
		events = events[count:]
	}
	if !r.Phases[len(r.Phases)-1].whole() {
		return errors.New("the mesh must be whole again before the load ends")
	}
	for _, o := range r.Ops {
		if p := r.during(o, 0); p != nil && p.Off[o.Node] && o.Status != lost {
			return fmt.Errorf("%s is listed as down at %.3f, but answered %s", r.Nodes[o.Node].ID, unix(r.Began.Add(o.Start)), o)
		}
	}
	return nil
}

func (r *record) apply(e event, p *phase, paused []*event) (err error) {
	switch e.Do {
	case "split":
		p.Side, err = r.sides(e.Sides)
		return err
	case "heal":
		clear(p.Side)
		return nil
	case "kill", "start", "pause", "resume":
	default:
		return errors.New("the events are split, heal, kill, start, pause and resume")
	}
	nodes, err := r.named(e.Node)
	if err != nil {
		return err
	}
	// A fault on a machine passes over those of its nodes that it cannot change.
	hit := 0
	for _, n := range nodes {
		switch dead := p.Off[n] && paused[n] == nil; {
		case e.Do == "kill" && !dead:
			r.endStreams(n, e)
			p.Off[n], paused[n] = true, nil
		case e.Do == "start" && dead:
			// A cache has no copy on its disk, so it may return to an island that lacks what it showed.
			if p.Off[n] = false; e.Disk == "empty" || e.Disk == "old" || r.wasCache(n, e.from) {
				p.Disk[n]++
			}
		case e.Do == "pause" && !p.Off[n]:
			p.Off[n], paused[n] = true, &e
		case e.Do == "resume" && paused[n] != nil:
			r.holdLost(n, paused[n].from, e.to)
			p.Off[n], paused[n] = false, nil
		default:
			continue
		}
		hit++
	}
	if hit == 0 {
		return errors.New("none of its nodes was in a state for that")
	}
	return nil
}

// endStreams ends a killed node's streams, which a machine without power leaves open.
func (r *record) endStreams(n int, kill event) {
	for _, s := range r.Streams {
		if s.Node == n && s.Start < kill.to && s.End > kill.from {
			s.End, s.Ending = max(s.Start, kill.from+1), lost
		}
	}
}

// wasCache says whether the last status that node n gave before a time was a cache's.
func (r *record) wasCache(n int, before time.Duration) (cache bool) {
	for _, s := range r.Statuses[n] {
		if s.End < before {
			cache = !s.Keeper
		}
	}
	return cache
}

// holdLost keeps open the commands that were given up on a paused node, which still runs them when it resumes.
func (r *record) holdLost(n int, from, to time.Duration) {
	for _, o := range r.Ops {
		if o.Node == n && o.Status == lost && o.End > from && o.End < to {
			o.End = to
		}
	}
}
