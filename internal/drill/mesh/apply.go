package mesh

import (
	"errors"
	"fmt"
	"slices"
	"syscall"
	"time"

	"atoll/internal/drill/scenario"
	"atoll/internal/drill/topology"
)

var errClosed = errors.New("the mesh has stopped")

var networkActions = []scenario.Action{
	scenario.DoSplit, scenario.DoHeal, scenario.DoLink, scenario.DoSwap, scenario.DoReaddress,
}

// Apply puts events in force together, and returns them with their nodes
// resolved, all before any takes effect. If one is impossible, none is applied.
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
	if err := m.commitLocked(events); err != nil {
		return nil, nil, err
	}
	m.last = last
	ended := make([]chan struct{}, len(events))
	for i, e := range events {
		if sequel, ok := e.Sequel(); ok {
			ended[i] = m.scheduleLocked(sequel, sequel.At-e.At)
		}
	}
	return events, ended, nil
}

func (m *Mesh) scheduleLocked(sequel scenario.Event, wait time.Duration) chan struct{} {
	var paused *process
	node := m.scenario.NodeIndex(sequel.Node)
	if node >= 0 {
		paused = m.processes[node]
	}
	ended := make(chan struct{})
	time.AfterFunc(wait, func() {
		defer close(ended)
		m.mu.Lock()
		defer m.mu.Unlock()
		if node < 0 || m.processes[node] == paused { // a later process has its own pauses
			_ = m.commitLocked([]scenario.Event{sequel}) // fails only once the mesh has stopped
		}
	})
	return ended
}

// commitLocked leaves starts until last: they are slow, and may follow a kill
// of the same node.
func (m *Mesh) commitLocked(events []scenario.Event) error {
	if m.ctx.Err() != nil {
		return errClosed
	}
	var starts, others []scenario.Event
	for _, e := range events {
		if e.Do == scenario.DoStart {
			starts = append(starts, e)
		} else {
			others = append(others, e)
		}
	}
	state, err := after(m.state.Load(), others)
	if err != nil {
		return err
	}
	if _, err := after(state, starts); err != nil {
		return err
	}
	if err := m.checkOldDisks(starts); err != nil {
		return err
	}
	if err := m.strikeLocked(state, others); err != nil {
		return err
	}
	return m.restartLocked(starts)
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
	signalAll(paused, syscall.SIGSTOP)
	signalAll(resumed, syscall.SIGCONT)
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
