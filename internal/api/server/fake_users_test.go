package server

import (
	"context"
	"math"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"atoll/internal/data/users"
)

// loneUsers are those of a node that tells nobody.
type loneUsers struct {
	users.Spreader
	loop      sync.Mutex
	awaited   atomic.Uint32
	unproved  atomic.Bool
	meanwhile chan func() // if it has any, they run before the next edit and after it
}

func (l *loneUsers) Users() *users.Table         { return l.Table() }
func (l *loneUsers) AwaitedUsers() users.Buckets { return users.Buckets(l.awaited.Load()) }

func (l *loneUsers) UnchangedUsers() *users.Names { return nil }

func (l *loneUsers) UsersAsOf() time.Duration {
	if l.unproved.Load() {
		return 0
	}
	return math.MaxInt64
}

func (l *loneUsers) EditUsers(_ context.Context, edits []users.Edit) (int, error) {
	interrupt := func() {
		if len(l.meanwhile) > 0 {
			(<-l.meanwhile)()
		}
	}
	interrupt()
	defer interrupt()
	return l.edit(edits...)
}

func (l *loneUsers) edit(edits ...users.Edit) (int, error) {
	l.loop.Lock()
	defer l.loop.Unlock()
	return l.Edit(0, 1, edits, func(bool) {})
}

// await has news of all users be on its way, or of none.
func (l *loneUsers) await(all bool) {
	l.loop.Lock()
	defer l.loop.Unlock()
	l.awaited.Store(math.MaxUint32 * uint32(bit(all)))
	l.Changed()
}

func (l *loneUsers) setAna(t *testing.T, rules string) {
	edit, err := users.Set("ana", strings.Fields(rules), catalogue())
	if err == nil {
		_, err = l.edit(edit)
	}
	if err != nil {
		t.Error(err)
	}
}

func startWithUsers(t *testing.T, cfg Config) *fake {
	mesh := &loneUsers{meanwhile: make(chan func(), 2)}
	mesh.Start(new(users.Table))
	cfg.Users = mesh
	f := start(t, cfg)
	mesh.Changed = f.server.FollowUsers
	mesh.setAna(t, "on nopass ~* &* +@all +flushdb +flushall")
	return f
}

func (f *fake) users() *loneUsers { return f.server.cfg.Users.(*loneUsers) }

func (f *fake) dialAna() *client {
	ana := f.dial()
	ana.script("AUTH ana any", "+OK")
	return ana
}

func startWithAna(t *testing.T) (*fake, *loneUsers, *client) {
	f := startWithUsers(t, Config{})
	ana := f.dialAna()
	ana.script("MSET a 1 b 1", "+OK")
	return f, f.users(), ana
}
