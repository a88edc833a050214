package node

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"atoll/internal/api/server"
	"atoll/internal/island/carry"
	"atoll/internal/role/member"
)

// After its client's last word, a transfer keeps others out for transferHold, and keeps its memory for transferLife.
const transferHold, transferLife = 2 * time.Second, time.Minute

var errNoTransfer = errors.New("the node has restarted, or another carry has taken this one's place; run it again")

var _ server.Carrier = (*observer)(nil)

// A transfer is the one file that is passing through the app port. Each call is safe to repeat.
type transfer struct {
	sync.Mutex
	name   string
	expiry *time.Timer
	usedAt time.Time
	out    *carry.Outgoing
	in     *carry.Incoming
	ended  bool           // in has all its bytes
	job    **member.Carry // for the loop to fill in and use
	last   carry.Progress
}

// useTransfer locks the transfer that has a name. A first call takes the place of one that has fallen silent.
func (o *observer) useTransfer(name string, first bool) (*transfer, error) {
	t := &o.transfer
	switch t.Lock(); {
	case t.name == name:
	case !first:
		t.Unlock()
		return nil, errNoTransfer
	case time.Since(t.usedAt) < transferHold:
		t.Unlock()
		return nil, server.ErrCarrierBusy
	default:
		o.resetTransfer(name)
	}
	if t.expiry == nil {
		t.expiry = time.AfterFunc(transferLife, func() { t.Lock(); defer t.Unlock(); o.resetTransfer("") })
	}
	t.expiry.Reset(transferLife)
	return t, nil
}

// release ends a call. Unless that was the last, the transfer keeps its place.
func (t *transfer) release(p *carry.Progress, err *error) {
	if t.usedAt = (time.Time{}); p.Step != carry.Done && (*err == nil || *err == server.ErrCarrierBusy) {
		t.usedAt = time.Now()
	}
	t.Unlock()
}

func (o *observer) resetTransfer(name string) {
	t := &o.transfer
	if job := t.job; job != nil {
		o.loop.post(func(time.Duration) {
			if *job != nil {
				(*job).Abandon()
			}
		})
	}
	t.name, t.out, t.in, t.ended, t.job = name, nil, nil, false, new(*member.Carry)
}

// follow begins the transfer's job once, and fetches its progress.
func (o *observer) follow(ctx context.Context, t *transfer, begin func(now time.Duration) *member.Carry) error {
	answer, job := make(chan member.Carry, 1), t.job
	c, err := ask(ctx, o, loopWait, answer, func(now time.Duration) {
		if *job == nil {
			*job = begin(now)
		}
		answer <- **job
	})
	if err != nil {
		return server.ErrCarrierBusy
	}
	t.last, t.out = c.Progress, c.File
	if c.Err != nil && (c.Step == carry.Merging || c.Step == carry.Spreading) {
		return fmt.Errorf("%w. The file may yet merge, and is safe to bring in again", c.Err)
	}
	return c.Err
}

// CarryOut implements server.Carrier.
func (o *observer) CarryOut(ctx context.Context, id string, piece int64) (p carry.Progress, data []byte, err error) {
	t, err := o.useTransfer("out "+id, piece == 0)
	if err != nil {
		return p, nil, err
	}
	defer t.release(&p, &err)
	if t.out == nil {
		if err := o.follow(ctx, t, o.Node.CarryOut); t.out == nil {
			return t.last, nil, err
		}
	}
	if piece >= int64(t.out.Pieces()) {
		return p, nil, fmt.Errorf("the file has %d pieces", t.out.Pieces())
	}
	if p = t.last; int(piece)+1 == t.out.Pieces() {
		p.Step = carry.Done
	}
	p.Done, p.Total = int(piece)+1, t.out.Pieces()
	data, err = t.out.Piece(int(piece))
	return p, data, err
}

// CarryIn implements server.Carrier.
func (o *observer) CarryIn(ctx context.Context, id string, offset int64, data []byte) (p carry.Progress, err error) {
	t, err := o.useTransfer("in "+id, offset == 0)
	if err != nil {
		return p, err
	}
	defer t.release(&p, &err)
	if t.in == nil {
		answer := make(chan *carry.Incoming, 1)
		if t.in, err = ask(ctx, o, loopWait, answer, func(time.Duration) { answer <- o.Node.OpenCarried() }); err != nil {
			return p, server.ErrCarrierBusy
		}
	}
	file := t.in
	switch p.Step = carry.Reading; {
	case len(data) > 0 && !t.ended && offset+int64(len(data)) == file.Size():
		_, err = file.Write(nil) // a repeat gets the same answer
	case offset != file.Size() || len(data) > 0 && t.ended:
		err = fmt.Errorf("the node has %d bytes of the file", file.Size())
	case len(data) > 0:
		_, err = file.Write(data)
	default:
		if t.ended, err = true, file.End(); err == nil {
			err = o.follow(ctx, t, func(now time.Duration) *member.Carry { return o.Node.CarryIn(now, file) })
			p = t.last
		}
	}
	return p, err
}
