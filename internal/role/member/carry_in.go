package member

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"atoll/internal/data/level"
	"atoll/internal/data/wire"
	"atoll/internal/island/carry"
	"atoll/internal/island/fresh"
	"atoll/internal/mesh/view"
)

var errCarryDropped = errors.New("this node could not take in the file's records")

// OpenCarried returns what reads a file for CarryIn.
func (n *Node) OpenCarried() *carry.Incoming {
	has := n.replica.Held()
	if !n.whole() {
		has = n.barrier.HostHolds()
	}
	old := n.cfg.OldSecret
	if len(old) == 0 {
		old = n.cfg.ChosenSecret
	}
	return carry.NewIncoming(carry.Intake{Secret: n.cfg.Secret, OldSecret: old, Reads: n.cfg.release().Reads, Has: has, Adder: n.replica.Adder})
}

// CarryIn merges a file whose End has succeeded. This node takes it in as a parcel, and the others then fetch it from here.
func (n *Node) CarryIn(now time.Duration, file *carry.Incoming) *Carry {
	in := &carryIn{Carry: n.beginCarry(now), n: n, file: file}
	in.Node, in.Site, in.advance = file.Manifest.Node, file.Manifest.Site, in.admit
	return in.Carry
}

// A carryIn goes through its methods in order.
type carryIn struct {
	*Carry
	n          *Node
	file       *carry.Incoming
	usersSaved bool
}

// admit waits for a proof from after the file came. Any record of it that the island has not named by then is from across a real split.
func (c *carryIn) admit(now time.Duration) error {
	n, m := c.n, &c.file.Manifest
	if held := n.replica.Held(); !n.caughtUpFor(c.Carry) || n.carryObstacle(now) != nil {
		return nil
	} else if needs := c.file.Parcel.Requires.Minus(held); !n.barrier.Reach().Covers(needs) {
		return errors.New("the island has split meanwhile")
	} else if len(needs) > 0 {
		return nil
	}
	if older := n.cutOffBy(m); len(older) > 0 {
		return fmt.Errorf("the file has feature level %d, and this mesh has %d; first upgrade or forget these nodes: %s", m.Level, n.Level().Mesh, level.Some(older))
	}
	if err := n.room.gauge.MayTakeIn(n.replica.Store().Stats().Bytes, c.file.Growth()); err != nil {
		return err
	}
	c.enter(now, carry.Merging)
	c.brings, c.advance = m.Records.Minus(n.replica.Held()), c.add
	c.News = c.brings.Minus(n.barrier.Reach()).Len()
	if lead := m.MeshTime - n.clock.Now(now); lead > fresh.WallTolerance {
		c.Warning = fmt.Sprintf("the other island's clock is at least %v ahead, so its writes beat later ones here", time.Duration(lead/1000)*time.Second)
	}
	// As on a new link, these come before any record.
	n.users.Take(now, m.Users, func() { c.usersSaved = true })
	n.metaCheckAt = now
	return errors.Join(n.levels.Message(now, wire.NewReader(m.Levels)), n.mesh.ImportDirectory(m.Directory))
}

// cutOffBy lists the nodes that may be too old for a file's level. A mesh that has forgotten this node rose
// without it, and waited for the others that it lists. A site that was founded apart has waited for none.
func (n *Node) cutOffBy(m *carry.Manifest) []string {
	own := n.Level()
	if m.Level <= max(own.Mesh, own.Bound) {
		return nil
	}
	forgotten := view.ForgottenIn(m.Directory)
	return slices.DeleteFunc(slices.Clone(own.Older), func(id string) bool {
		is, listed := forgotten[id]
		return forgotten[n.cfg.ID] && listed && !is
	})
}

// add gives the others time to hear what is coming. One that met the records first would refuse reads until it had them.
func (c *carryIn) add(now time.Duration) error {
	n := c.n
	if now-c.since < fresh.Grace(n.route.radius) || !c.usersSaved {
		return nil
	}
	if bytes := c.file.Parcel.Bytes(); bytes > n.replica.LargestParcel() {
		return fmt.Errorf("the file brings %d MiB, and this node has room for %d MiB; delete keys, or give it more", bytes>>20+1, max(n.replica.LargestParcel(), 0)>>20)
	} else if !n.replica.Fits(now, bytes, 0) { // it will after a checkpoint
		return nil
	}
	if c.advance = c.join; !n.replica.AddParcel(now, c.file.Parcel) {
		return errCarryDropped
	}
	return nil
}

func (c *carryIn) join(now time.Duration) error {
	own := c.n.replica
	if c.Done, c.Total = max(c.Done, own.Joined()), len(c.file.Parcel.Chunks); !own.Accepted().Covers(c.brings) {
		return errCarryDropped
	}
	if own.Held().Covers(c.brings) {
		c.enter(now, carry.Spreading)
		c.advance, c.file.Parcel.Chunks, c.file.Parcel.Spool = c.spread, nil, nil
	}
	return nil
}

// spread waits for the host and any standby, and for the other keepers until no read may miss the records anyway.
func (c *carryIn) spread(now time.Duration) error {
	n, records := c.n, c.file.Manifest.Records
	patience := fresh.Grace(n.route.radius) // word that a keeper lacks them may be on its way
	for _, awaited := range n.barrier.Awaiting {
		if len(awaited.Intersect(records)) > 0 {
			patience = fresh.MergeLimit
		}
	}
	if n.mergeLog.running {
		n.Survey(now, func() {})
		c.Done, c.Total = n.mergePercent(now), 100
	}
	if now-c.since >= patience && (n.barrier.Mirrored(records) || n.barrier.Following().Solo()) {
		n.env.Log.Info("merged a carried file", "from", c.Node, "records", c.News)
		c.enter(now, carry.Done)
	}
	return nil
}
