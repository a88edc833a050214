package member

import (
	"errors"
	"slices"
	"time"

	"atoll/internal/data/frontier"
	"atoll/internal/island/carry"
	"atoll/internal/island/fresh"
	"atoll/internal/storage/replica"
)

// carryPatience is how long a carry waits for its node to have a host and a working disk. Any election is shorter.
const carryPatience = 10 * time.Second

var (
	errCarryAlone   = errors.New("this node has no host, or no word from it")
	errCarryNoCopy  = errors.New("this node's disk has failed, or the store is too large for it; use another node")
	errCarryNoBuild = errors.New("this node cannot read its history; use another node")
)

// A Carry is a file on its way out of the store, or into it. Only the loop may use it.
// A cache keeps a copy for as long as it has one, as it does for any duty.
type Carry struct {
	carry.Progress
	Err  error
	File *carry.Outgoing // once the Step is Reading

	advance         func(now time.Duration) error
	since, workedAt time.Duration     // when the Step began; see carryPatience
	brings          frontier.Frontier // what it has told the island to expect
}

func (c *Carry) enter(now time.Duration, step carry.Step) {
	c.Step, c.since, c.Done, c.Total = step, now, 0, 0
}

// Abandon ends a carry that nobody waits for, unless it has begun to change the node.
func (c *Carry) Abandon() {
	if c.Step == carry.CatchingUp {
		c.advance = nil
	}
}

func (n *Node) beginCarry(now time.Duration) *Carry {
	c := &Carry{workedAt: now}
	c.enter(now, carry.CatchingUp)
	n.carries = append(n.carries, c)
	n.role.Stir()
	return c
}

func (n *Node) stepCarries(now time.Duration) {
	if len(n.carries) == 0 {
		return
	}
	var brought frontier.Frontier
	for _, c := range n.carries {
		if c.advance == nil {
			continue
		}
		if obstacle := n.carryObstacle(now); obstacle == nil {
			c.workedAt = now
		} else if now-c.workedAt > carryPatience && c.Step != carry.Packing {
			c.Err = obstacle
		}
		if c.Err == nil {
			c.Err = c.advance(now)
		}
		if c.Err != nil || c.Step == carry.Reading || c.Step == carry.Done {
			c.advance = nil
		} else {
			brought = brought.Union(c.brings)
		}
	}
	n.carries = slices.DeleteFunc(n.carries, func(c *Carry) bool { return c.advance == nil })
	if n.barrier.Carry(brought) {
		n.giveAccount(now)
	}
}

func (n *Node) carryObstacle(now time.Duration) error {
	switch {
	case !n.replica.FillsGaps():
		return errCarryNoCopy
	case !n.barrier.Passable(now) || !n.elector.Open() || n.barrier.Following().Partial != nil:
		return errCarryAlone
	}
	return nil
}

// caughtUpFor reports whether the copy has all that its island had saved when a carry began. If not, it notes how far that has come.
func (n *Node) caughtUpFor(c *Carry) bool {
	p := n.merger.Progress()
	c.Done, c.Total = p.ChunksDone+p.ChunksJoined, 2*p.Chunks
	return n.whole() && n.lease.AsOf() > c.since
}

// CarryOut makes a file of all that the island has.
func (n *Node) CarryOut(now time.Duration) *Carry {
	c := n.beginCarry(now)
	var packed *carry.Outgoing
	pack := func() {
		had := n.replica.Held()
		n.contacts.BeginFile()
		n.replica.BuildParcel(nil, func(now time.Duration, p replica.Parcel) {
			if n.contacts.EndFile(); !p.Gives.Covers(had) {
				c.Err = errCarryNoBuild
				return
			}
			// Only now, so that it names every node, user and level that the records rest on.
			packed = carry.NewOutgoing(n.cfg.Secret, n.env.Rand, carry.Manifest{Level: n.Level().Mesh, Node: n.cfg.ID, Site: n.cfg.Site, MeshTime: n.clock.Now(now),
				Levels: n.levels.Export(), Directory: n.mesh.ExportDirectory(), Users: n.Users(), StoreBytes: n.replica.Store().Stats().Bytes}, p)
		})
	}
	c.advance = func(now time.Duration) error {
		if c.Step == carry.CatchingUp {
			if n.beginPacking(now, c); c.Step == carry.Packing {
				pack()
			}
		} else if packed != nil && !slices.ContainsFunc(n.awaited(), func(id string) bool { return !n.mayMeet(id) }) { // a file may reach any node
			c.File = packed
			c.enter(now, carry.Reading)
		}
		return nil
	}
	return c
}

// beginPacking waits until the copy has caught up, or will not.
func (n *Node) beginPacking(now time.Duration, c *Carry) {
	if !n.caughtUpFor(c) || n.merging() {
		if !n.whole() || !n.hopeless.Load() && now-c.since < fresh.MergeLimit {
			return
		}
		c.Warning = "this node is alone or still catching up, so the file may lack some of its island's writes"
	}
	c.enter(now, carry.Packing)
}
