package node

import (
	"context"
	"time"

	"atoll/internal/api/server"
	"atoll/internal/island/order"
	"atoll/internal/role/cache"
	"atoll/internal/role/member"
)

// A backend is the core as the app port sees it.
type backend struct {
	*member.Node
	loop *loop
}

// An event is one of these three. Reads and writes are no functions, since each would be an allocation.
type event struct {
	read  *cache.Read
	write *order.Request
	do    func(now time.Duration)
}

func (e event) run(n *member.Node, now time.Duration) {
	switch {
	case e.read != nil:
		n.Read(now, e.read)
	case e.write != nil:
		n.Write(now, e.write)
	default:
		e.do(now)
	}
}

func (b backend) Now() time.Duration { return bootTime() }

func (b backend) Write(r *order.Request) {
	b.Name(r)
	b.loop.command(event{write: r})
}

func (b backend) GiveUp(r *order.Request) {
	b.loop.command(event{do: func(now time.Duration) { b.Node.GiveUp(now, r) }})
}

func (b backend) Read(r *cache.Read) {
	b.loop.command(event{read: r})
}

func (b backend) CatchUp(at time.Duration, done func()) {
	b.loop.command(event{do: func(time.Duration) { b.Node.CatchUp(at, done) }})
}

var _ server.Operator = (*observer)(nil)

// savePoll is how often Forget looks whether the disk has finished.
const savePoll = 5 * time.Millisecond

// Forget marks an absent node as retired, and waits until that is on this node's disk.
func (b backend) Forget(ctx context.Context, id string, lost bool) (bool, error) {
	type outcome struct {
		changed bool
		err     error
	}
	done := make(chan outcome, 1)
	b.loop.post(func(now time.Duration) {
		changed, err := b.Node.Forget(now, id, lost)
		var check func(time.Duration)
		check = func(time.Duration) {
			if err != nil || b.Node.MetaSaved() {
				done <- outcome{changed, err}
			} else if ctx.Err() == nil {
				time.AfterFunc(savePoll, func() { b.loop.post(check) })
			}
		}
		check(now)
	})
	select {
	case o := <-done:
		return o.changed, o.err
	case <-ctx.Done():
		return false, ctx.Err()
	}
}
