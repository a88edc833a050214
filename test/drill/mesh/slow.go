package mesh

import (
	"context"
	"sync"
	"syscall"
	"time"

	"atoll/test/drill/scenario"
)

// slowPeriod is how often a slowed node runs. It is Linux's period for a container's quota.
const slowPeriod = 100 * time.Millisecond

// brakes say why a process is stopped. It runs while neither is on.
type brakes struct {
	mu             sync.Mutex
	paused, slowed bool
}

func (p *process) setBrake(brake *bool, on bool) {
	p.brakes.mu.Lock()
	defer p.brakes.mu.Unlock()
	if *brake = on; p.brakes.paused || p.brakes.slowed {
		p.signal(syscall.SIGSTOP)
	} else {
		p.signal(syscall.SIGCONT)
	}
}

// An ailment is a fault that a process has for a while.
type ailment struct {
	cancel context.CancelFunc
	done   sync.WaitGroup
}

// replace ends the last bout, and has run see the next one through.
func (a *ailment) replace(ctx context.Context, d time.Duration, begin func(ctx context.Context) (run func())) {
	if a.cancel != nil {
		a.cancel()
		a.done.Wait()
	}
	ctx, a.cancel = context.WithTimeout(ctx, d)
	a.done.Go(begin(ctx))
}

// ailLocked puts a slow or a disk event in force. It ends with the node's process.
func (m *Mesh) ailLocked(e scenario.Event) (err error) {
	p := m.processes[m.scenario.NodeIndex(e.Node)]
	if e.Do == scenario.DoSlow {
		p.slowness.replace(m.ctx, e.For, func(ctx context.Context) func() {
			return func() { p.runSlowly(ctx, e.CPU) }
		})
		return nil
	}
	p.diskFault.replace(m.ctx, e.For, func(ctx context.Context) func() {
		if e.Sync > 0 {
			m.syncs.delay(ctx, p.Pid, e.Sync)
		}
		if e.Full {
			err = p.fillDisk(true)
		}
		return func() {
			if <-ctx.Done(); e.Full {
				_ = p.fillDisk(false) // fails only if the process has ended
			}
		}
	})
	return err
}

func (p *process) runSlowly(ctx context.Context, share float64) {
	defer p.setBrake(&p.brakes.slowed, false)
	running := time.Duration(share * float64(slowPeriod))
	for stopped := true; ; stopped = !stopped {
		wait := running
		if p.setBrake(&p.brakes.slowed, stopped); stopped {
			wait = slowPeriod - running
		}
		select {
		case <-time.After(wait):
		case <-ctx.Done():
			return
		case <-p.exited:
			return
		}
	}
}
