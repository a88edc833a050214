package core

import (
	"errors"
	"fmt"
	"math"
	"time"

	"atoll/internal/disk"
	"atoll/internal/election"
	"atoll/internal/replica"
	"atoll/internal/secret"
	"atoll/internal/wire"
)

const (
	metaVersion = 1
	// A new peer is saved within saveGap. The clock is checked against the wall
	// that often, and saved every clockSaveEvery even if they agree.
	saveGap        = time.Second
	clockSaveEvery = time.Minute
)

// meta is what a node remembers across restarts, besides its data.
type meta struct {
	election.Record
	epochFloor uint64 // the highest epoch number followed
	// meshTime was the mesh clock when the wall clock read wallTime. Together
	// they give a guess after a restart, in case no running clock is left.
	meshTime, wallTime int64
	peers              []byte
}

func (m meta) encode() []byte {
	b := wire.AppendBool(wire.AppendBool([]byte{metaVersion}, m.Member), m.Joined)
	b = wire.AppendInt(wire.AppendFixed(b, math.Float64bits(m.Flaps)), m.FlapsAt)
	b = wire.AppendInt(wire.AppendInt(wire.AppendUint(b, m.epochFloor), m.meshTime), m.wallTime)
	return wire.AppendBytes(b, m.peers)
}

func parseMeta(data []byte) (meta, error) {
	if len(data) == 0 {
		return meta{}, nil
	}
	r := wire.NewReader(data)
	if version := r.Byte(); version != metaVersion {
		return meta{}, fmt.Errorf("the node's saved state has format version %d, and this program reads version %d", version, metaVersion)
	}
	m := meta{election.Record{Member: r.Bool(), Joined: r.Bool(), Flaps: math.Float64frombits(r.Fixed()), FlapsAt: r.Int()}, r.Uint(), r.Int(), r.Int(), r.Bytes()}
	if err := r.Done(); err != nil {
		return meta{}, fmt.Errorf("the node's saved state: %w", err)
	}
	return m, nil
}

// guessMeshTime adds the wall time that has passed, so a steady error in the wall clock cancels out.
func (m meta) guessMeshTime(wall time.Time) int64 {
	return m.meshTime + max(0, wall.UnixMilli()-m.wallTime)
}

// MeshID names the mesh that a secret belongs to. A change of secret keeps it.
func MeshID(meshSecret []byte) string { return secret.MeshOf(meshSecret).ID() }

// Found starts a new mesh in an empty folder. It is done once, on one node:
// every other node is empty until it has caught up with a host.
func Found(fs disk.FS, id string, secret []byte, wall time.Time) error {
	if id == "" {
		return errors.New("a node needs an ID")
	}
	m := meta{Record: election.Record{Member: true, Joined: true}, meshTime: wall.UnixMilli(), wallTime: wall.UnixMilli()}
	return replica.Found(fs, MeshID(secret), id, m.encode())
}

// saveMeta saves a new standing or epoch at once, as it does a host's or standby's new peers, and the rest now and then.
func (n *Node) saveMeta(now time.Duration) {
	m := n.meta
	m.Record = n.standing.Record
	m.epochFloor = max(m.epochFloor, n.elector.Following().Epoch.Number)
	changed := m.Record != n.meta.Record || m.epochFloor != n.meta.epochFloor
	// A newcomer may soon host an island, so a roll must count it even after all who met it have crashed.
	changed = changed || (n.duty != nil || len(n.newcomers.waiting) > 0) && n.mesh.PeerChanges() != n.peerChanges
	if !changed && now < n.metaCheckAt {
		return
	}
	n.metaCheckAt = now + saveGap
	m.meshTime, m.wallTime = n.clock.Now(now), n.env.Wall().UnixMilli()
	elapsed := time.Duration(m.meshTime-n.meta.meshTime) * time.Millisecond
	wallElapsed := time.Duration(m.wallTime-n.meta.wallTime) * time.Millisecond
	if changed || n.mesh.PeerChanges() != n.peerChanges || elapsed >= clockSaveEvery || (elapsed-wallElapsed).Abs() > time.Second {
		m.peers, n.peerChanges = n.mesh.SavePeers()
		n.meta = m
		n.publishNames()
		n.replica.SaveMeta(m.encode())
		n.noteNames()
	}
}

// Forget marks an absent node as retired, as view.Mesh.Forget does, and starts
// to save that. MetaSaved says when it would outlast a crash.
func (n *Node) Forget(now time.Duration, id string) (bool, error) {
	changed, err := n.mesh.Forget(id)
	n.metaCheckAt = now
	n.saveMeta(now)
	return changed, err
}

// MetaSaved reports whether all that the node has begun to save, apart from its data, is durable.
func (n *Node) MetaSaved() bool { return n.replica.MetaSaved() }
