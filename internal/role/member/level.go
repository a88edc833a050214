package member

import (
	"cmp"
	"slices"
	"time"

	"atoll/internal/data/level"
	"atoll/internal/data/status"
	"atoll/internal/mesh/link"
)

// levels is the node's part in the mesh's feature level.
type levels struct {
	*level.Tracker
	saved uint64 // the Tracker's count of changes, at the last save
	// binding is the first save that binds the folder anew, and bindsIn its version of the meta file.
	binding level.Saved
	bindsIn uint64
}

func (c Config) release() level.Release { return cmp.Or(c.Release, level.This) }

// opens returns a check that keeps a release out of a folder that is bound to a later one.
// It comes before the replay, to which later formats would look like damage.
func opens(r level.Release) func(saved []byte) error {
	return func(saved []byte) error {
		m, err := parseMeta(saved)
		if err != nil {
			return err
		}
		return m.level.Check(r)
	}
}

func (n *Node) wireLevel(now time.Duration) (err error) {
	n.levels.Tracker, err = level.NewTracker(level.Config{ID: n.cfg.ID, Release: n.cfg.release(), Saved: n.meta.level,
		Known: n.mesh.Known, Neighbours: n.mesh.Neighbours,
		Send: func(peer string, msg []byte) { n.links.Send(peer, link.Control, msg) },
		Rose: func(now time.Duration, l level.Level) {
			n.env.Log.Info("the mesh has a new feature level", "level", l)
			n.links.Require(now, l)
		}})
	if err == nil {
		n.links.Require(now, n.Level().Mesh)
	}
	return err
}

// admitsLevel is false if a peer's higher level would cut older nodes out of this island. A stranger has never waited for them.
// Nodes that are away do not count once this one has sought them, or a site that was written off could never return.
func (n *Node) admitsLevel(peer string, l level.Level) bool {
	if l <= n.Level().Bound || !n.standing.Member || slices.Contains(n.mesh.Names(), peer) {
		return true
	}
	return !slices.ContainsFunc(n.mesh.Known(), func(id string) bool {
		return n.levels.MayBeOlder(id, l) && (!n.seeking.over || n.view.Member(id) != nil)
	})
}

func (n *Node) stepLevel(now time.Duration) {
	l := &n.levels
	if _, durable := n.replica.MetaVersions(); l.binding != nil && durable >= l.bindsIn {
		l.Durable(l.binding)
		l.binding = nil
	}
	l.Step(now, n.elector.Open())
}

// presses reports whether the meta file should be saved at once.
func (l *levels) presses() bool { return l.Unsaved() && l.binding == nil }

// noteLevelSaved follows each save of the meta file.
func (n *Node) noteLevelSaved() {
	if l := &n.levels; l.presses() {
		l.binding = n.meta.level
		l.bindsIn, _ = n.replica.MetaVersions()
	}
}

// Level is what the node knows of the mesh's feature level. Any goroutine may call it.
func (n *Node) Level() *level.State { return n.levels.State() }

func (n *Node) describeLevel() status.Level {
	s := n.Level()
	return status.Level{Mesh: int(s.Mesh), Bound: int(s.Bound), Reads: int(s.Reads),
		Older: append([]string{}, s.Older...), Unbound: append([]string{}, s.Unbound...)}
}
