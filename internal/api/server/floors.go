package server

import (
	"encoding/binary"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"atoll/internal/data/record"
	"atoll/internal/data/refusal"
	"atoll/internal/data/secret"
	"atoll/internal/data/session"
	"atoll/internal/island/order"
)

// A floor lifts a write above one in doubt. While it is ahead of the clock, it would also
// lift it above later writes of other islands. So the write waits for it.

const errTokenAhead = "TRYAGAIN the session token is over a minute ahead of the mesh clock, and no node has vouched for that"

// comingFloors has those that this node's uncertain answers have left, until the clock has passed them all.
type comingFloors struct {
	until atomic.Int64 // on the boot clock
	mu    sync.Mutex
	byKey map[uint64]int64
}

func (f *comingFloors) add(key []byte, floor int64, now, wait time.Duration) {
	f.mu.Lock()
	defer f.mu.Unlock()
	const most = 1 << 16
	if !f.any(now) || len(f.byKey) >= most {
		f.byKey = map[uint64]int64{}
	}
	f.byKey[hashKey(key)] = max(f.byKey[hashKey(key)], floor)
	f.until.Store(max(f.until.Load(), int64(now+wait)))
}

func (f *comingFloors) any(now time.Duration) bool { return int64(now) < f.until.Load() }

func (f *comingFloors) of(key []byte, now time.Duration) int64 {
	if !f.any(now) {
		return 0
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.byKey[hashKey(key)]
}

// doubtWrite follows an uncertain answer.
func (c *conn) doubtWrite(turn session.Turn, ops []record.Op) {
	c.taken = order.Doubted(c.taken, turn, ops)
	for i := 0; i < len(ops) && !turn.None(); i++ {
		floor := turn.Next(ops[i].Key)
		c.doubted = max(c.doubted, floor)
		if wait := c.waitFor(floor); wait > 0 && ops[i].Kind.ChangesValue() {
			c.server.floors.add(ops[i].Key, floor, c.now, wait)
		}
	}
}

// awaitsFloor reports whether a write must wait for the clock to pass one. It refuses a write that would then have no time to be answered.
func (c *conn) awaitsFloor(k *call, ops []record.Op) bool {
	deadline := k.arrived + c.server.hold
	if c.taken.Floor == 0 && len(c.taken.Keys) == 0 && !c.server.floors.any(c.now) || c.now >= deadline {
		return false
	}
	wait := c.waitForKeys(ops)
	if trip := c.server.cfg.WriteTrip; wait > 0 && trip != nil && c.now+wait+trip()*3/2 > deadline {
		k.refusal = "TRYAGAIN " + refusal.AfterDoubt.String()
		return false
	}
	wait = max(wait, c.waitFor(c.taken.Floor))
	if c.floorAt = min(c.now+wait, deadline); wait > 0 {
		c.wakeBy(c.floorAt) // it need not be at the front
	}
	return wait > 0
}

// waitForKeys leaves out sums, which beat nothing whatever their stamps.
func (c *conn) waitForKeys(ops []record.Op) (wait time.Duration) {
	for i := range ops {
		if op := &ops[i]; op.Kind.ChangesValue() && !op.Kind.Adds() && !op.Kind.MovesStock() {
			wait = max(wait, c.waitFor(c.server.floors.of(op.Key, c.now)), c.waitForBrought(op.Key))
		}
	}
	return wait
}

// waitForBrought is for the floor in the session's token. A client with IFLOST raises that again if it gives up in this wait, as
// a Go client of 0.4.0 with short deadlines does. It would never write again, so a session that has done so is not held twice.
func (c *conn) waitForBrought(key []byte) time.Duration {
	floor := c.taken.Keys.Of(key)
	wait := c.waitFor(floor)
	if wait == 0 || c.ceiling == 0 || c.machine == 0 {
		return wait
	}
	name, held := binary.LittleEndian.AppendUint64(slices.Clip(key), c.taken.ID), &c.server.heldForFloors
	switch top := held.of(name, c.now); {
	case floor > top+c.server.hold.Milliseconds():
		held.add(name, max(c.ceiling, floor), c.now, 2*c.server.hold)
	case floor > top:
		return 0
	}
	return wait
}

// waitFor is 0 for a floor from another island's clock. That may be days away, so it does lift writes.
func (c *conn) waitFor(floor int64) time.Duration {
	wait := time.Duration(floor-c.server.backend.MeshTime(c.now)) * time.Millisecond
	if wait <= 0 || wait > c.server.hold-c.server.hold/8 {
		return 0
	}
	return wait
}

func (c *conn) sealed(t session.Token) session.Token {
	if mesh := c.server.cfg.Mesh; mesh != (secret.Mesh{}) {
		return t.Sealed(mesh.ID(), max(c.doubted, c.server.ceilingAt(c.now)))
	}
	return t
}

// bestTime is the mesh time, or the wall clock's until there is one.
func (s *Server) bestTime(now time.Duration) int64 {
	if meshTime := s.backend.MeshTime(now); meshTime != 0 {
		return meshTime
	}
	_, unix, _ := s.backend.Times(now)
	return unix
}
