package mesh

import (
	"errors"
	"fmt"
	"slices"
	"syscall"
	"time"

	"atoll/test/drill/scenario"
	"atoll/test/drill/topology"
)

var errClosed = errors.New("the mesh has stopped")

var networkActions = []scenario.Action{
	scenario.DoSplit, scenario.DoHeal, scenario.DoLink, scenario.DoSwap, scenario.DoReaddress,
}

// Apply puts events in force together, and returns them with their nodes
// resolved, all before any takes effect. One for a site becomes one for each node. If one is impossible, none is applied.
// The end of a pause or of a swap's gap follows by itself. A rate event is the
// caller's to act on.
func (m *Mesh) Apply(events ...scenario.Event) ([]scenario.Event, error) {
	resolved, _, err := m.apply(events)
	return resolved, err
}

// apply also gives, per event, a channel that is closed after its sequel, if it has one.
func (m *Mesh) apply(events []scenario.Event) ([]scenario.Event, []chan struct{}, error) {
	m.applying.Lock()
	defer m.applying.Unlock()
	for _, e := range events {
		if m.opts.Direct && slices.Contains(networkActions, e.Do) {
			return nil, nil, fmt.Errorf("a %s event needs the emulator, and this mesh runs with --direct", e.Do)
		}
	}
	events, last, err := m.resolve(events)
	if err != nil {
		return nil, nil, err
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if events, err = m.expandLocked(events); err != nil {
		return nil, nil, err
	}
	if err := m.commitLocked(events); err != nil {
		return nil, nil, err
	}
	m.last = last
	ended := make([]chan struct{}, len(events))
	byWait := map[time.Duration]chan struct{}{}
	for i, e := range events {
		if _, ok := e.Sequel(); ok {
			if byWait[e.Lasts()] == nil {
				byWait[e.Lasts()] = m.scheduleLocked(events, e.Lasts())
			}
			ended[i] = byWait[e.Lasts()]
		}
	}
	return events, ended, nil
}

// expandLocked judges each site's nodes by the state that the events before have left.
func (m *Mesh) expandLocked(events []scenario.Event) (all []scenario.Event, err error) {
	state := m.Topology()
	for _, e := range events {
		some, err := state.Expand(e)
		if err != nil {
			return nil, err
		}
		for _, e := range some {
			_ = state.Apply(e) // commitLocked reports what is impossible
		}
		all = append(all, some...)
	}
	return all, nil
}

// scheduleLocked applies together the sequels that follow some events after a wait.
func (m *Mesh) scheduleLocked(events []scenario.Event, wait time.Duration) chan struct{} {
	paused, ended := slices.Clone(m.processes), make(chan struct{})
	time.AfterFunc(wait, func() {
		defer close(ended)
		m.mu.Lock()
		defer m.mu.Unlock()
		var sequels []scenario.Event
		for _, e := range events {
			node := m.scenario.NodeIndex(e.Node)
			// A later process has its own pauses.
			if sequel, ok := e.Sequel(); ok && e.Lasts() == wait && (node < 0 || m.processes[node] == paused[node]) {
				sequels = append(sequels, sequel)
			}
		}
		_ = m.commitLocked(sequels) // fails only once the mesh has stopped
	})
	return ended
}

// commitLocked leaves starts until after the other changes: they are slow, and
// may follow a kill of the same node. Ailments need the process, so they come last.
func (m *Mesh) commitLocked(events []scenario.Event) error {
	if m.ctx.Err() != nil {
		return errClosed
	}
	var starts, ailments, others []scenario.Event
	for _, e := range events {
		switch {
		case e.Do == scenario.DoStart:
			starts = append(starts, e)
		case e.Ails():
			ailments = append(ailments, e)
		default:
			others = append(others, e)
		}
	}
	state, err := after(m.state.Load(), others)
	if err != nil {
		return err
	}
	final, err := after(state, starts)
	if err != nil {
		return err
	}
	if err := m.checkAilments(final, ailments); err != nil {
		return err
	}
	if err := m.checkOldDisks(starts); err != nil {
		return err
	}
	if err := m.strikeLocked(state, others); err != nil {
		return err
	}
	err = m.restartLocked(starts)
	for i := 0; err == nil && i < len(ailments); i++ {
		err = m.ailLocked(ailments[i])
	}
	return err
}

func (m *Mesh) checkAilments(state *topology.Topology, ailments []scenario.Event) error {
	for _, e := range ailments {
		node := m.scenario.NodeIndex(e.Node)
		if node < 0 {
			return fmt.Errorf("unknown node %q", e.Node)
		}
		if err := state.Allows(e.Do, node); err != nil {
			return err
		}
		if e.Sync > 0 && m.syncs == nil {
			return fmt.Errorf("this mesh cannot delay a sync: %w", m.noSyncs)
		}
	}
	return nil
}

func after(before *topology.Topology, events []scenario.Event) (*topology.Topology, error) {
	state := before.Clone()
	for _, e := range events {
		if err := state.Apply(e); err != nil {
			return nil, err
		}
	}
	return state, nil
}

// strikeLocked brings about state. It sends every signal before it waits for any.
func (m *Mesh) strikeLocked(state *topology.Topology, events []scenario.Event) error {
	var moved []int
	var killed, paused, resumed []*process
	for _, e := range events {
		switch node := m.scenario.NodeIndex(e.Node); e.Do {
		case scenario.DoReaddress:
			moved = append(moved, node)
		case scenario.DoClock:
			if err := m.setClock(node, e.Offset); err != nil {
				return err
			}
		}
	}
	began := time.Now()
	if m.emulator != nil {
		if err := m.emulator.Set(state, moved...); err != nil {
			return err
		}
	}
	for node, p := range m.processes {
		switch {
		case p == nil || state.State(node) == m.state.Load().State(node):
		case state.State(node) == topology.Down:
			killed = append(killed, m.releaseLocked(node))
		case state.State(node) == topology.Paused:
			paused = append(paused, p)
		default:
			resumed = append(resumed, p)
		}
	}
	signalAll(killed, syscall.SIGKILL)
	for _, p := range paused {
		p.setBrake(&p.brakes.paused, true)
	}
	for _, p := range resumed {
		p.setBrake(&p.brakes.paused, false)
	}
	for _, p := range paused {
		p.awaitFrozen()
	}
	for _, p := range killed {
		<-p.exited
	}
	m.publishLocked(state, began, events)
	return nil
}

// restartLocked prepares every disk before it starts any node.
func (m *Mesh) restartLocked(starts []scenario.Event) error {
	for _, e := range starts {
		if err := m.prepareDisk(m.scenario.NodeIndex(e.Node), e.Disk); err != nil {
			return fmt.Errorf("prepare the disk of %s: %w", e.Node, err)
		}
	}
	began, state := time.Now(), m.Topology()
	var err error
	for _, e := range starts {
		if err = m.launchLocked(m.scenario.NodeIndex(e.Node)); err != nil {
			break
		}
		_ = state.Apply(e) // checked by commitLocked
	}
	m.publishLocked(state, began, starts)
	return err
}
