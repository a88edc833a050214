// Package mesh runs a scenario's nodes as real processes on this machine,
// and applies events to them.
package mesh

import (
	"context"
	"errors"

	"atoll/internal/drill/scenario"
	"atoll/internal/drill/topology"
)

// Mesh is a running mesh. Its methods are safe for concurrent use.
type Mesh struct{}

// Start returns once every node serves.
func Start(ctx context.Context, sc *scenario.Scenario, opts Options) (*Mesh, error) {
	return nil, errors.ErrUnsupported
}

// Nodes lists the nodes as nodes.json does.
func (m *Mesh) Nodes() []Node { return nil }

// MarkZero marks time 0: it copies the disks that `disk: old` brings back, and resets Stats.
func (m *Mesh) MarkZero() error { return nil }

// Apply puts events in force together, and returns them with their nodes resolved.
func (m *Mesh) Apply(events ...scenario.Event) ([]scenario.Event, error) { return nil, nil }

// Topology is a snapshot of the true state.
func (m *Mesh) Topology() *topology.Topology { return nil }

// Changes lists each instant at which the islands changed.
func (m *Mesh) Changes() []Change { return nil }

// Stats describes the run since MarkZero.
func (m *Mesh) Stats() Stats { return Stats{} }

// Crashed lists the nodes that exited unasked.
func (m *Mesh) Crashed() []Crash { return nil }

// Close stops every node.
func (m *Mesh) Close() error { return nil }
