package member

import (
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"atoll/internal/data/record"
	"atoll/internal/data/wire"
	"atoll/internal/island/order"
	"atoll/internal/role/cache"
	"atoll/internal/storage/replica"
	"atoll/test/sim/memfs"
)

// A trio is a host, its standby and a cache, on a perfect network and instant disks.
type trio struct {
	now   time.Duration
	nodes []*Node
	due   []func()
}

func (m *trio) Run(_ replica.Lane, job func(), done func(time.Duration)) {
	m.due = append(m.due, func() { job(); done(m.now) })
}

func newTrio(t testing.TB) *trio {
	m, secret := &trio{now: time.Second}, make([]byte, 32)
	address := func(i int) netip.AddrPort { return netip.AddrPortFrom(netip.IPv6Loopback(), uint16(i+1)) }
	for i, role := range []cache.Role{cache.RoleKeeper, cache.RoleKeeper, cache.RoleCache} {
		id, fs := string(rune('c'-i)), memfs.New(1)
		if i == 0 {
			if err := Found(fs, id, secret); err != nil {
				t.Fatal(err)
			}
		}
		n, err := New(Config{ID: id, Role: role, Secret: secret, Addresses: []netip.AddrPort{address(i)}, Seeds: []netip.AddrPort{address(0)}}, Env{
			FS: fs, Runner: m, Rand: rand.NewChaCha8([32]byte{byte(i)}), Log: slog.New(slog.DiscardHandler),
			Wall: func() time.Time { return time.Unix(1e9, 0).Add(m.now) },
			Send: func(to netip.AddrPort, packet []byte) {
				packet = slices.Clone(packet)
				m.due = append(m.due, func() { m.nodes[to.Port()-1].Receive(m.now, 0, address(i), packet) })
			},
		}, m.now)
		if err != nil {
			t.Fatal(err)
		}
		m.nodes = append(m.nodes, n)
	}
	m.pass(600 * time.Millisecond)
	return m
}

func (m *trio) pass(d time.Duration) {
	for end := m.now + d; m.now < end; m.now += 5 * time.Millisecond {
		due := m.due
		m.due = nil
		for _, do := range due {
			do()
		}
		for _, n := range m.nodes {
			n.Step(m.now)
		}
	}
}

func TestAWriteThroughACacheIsSavedByHostAndStandby(t *testing.T) {
	m, got := newTrio(t), order.Outcome{Fate: order.Uncertain}
	m.pass(5 * time.Second)
	m.nodes[2].Write(m.now, &order.Request{Ops: []record.Op{{Kind: record.Incr, Key: []byte("n"), Delta: 7}},
		Deadline: m.now + time.Second, Done: func(o order.Outcome) { got = o }})
	m.pass(200 * time.Millisecond)
	if got.Fate != order.Saved || got.Results[0].Number != 7 || got.Host != "c" || got.Standby != "b" || m.nodes[2].Store() != nil {
		t.Fatalf("got %+v from %+v", got, m.nodes[2].Status())
	}
}

// No message from a peer may crash a node, whatever its role.
func FuzzMessage(f *testing.F) {
	for kind := range wire.KindResults + 2 {
		f.Add([]byte{kind}, []byte{1, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0}, kind%2 == 0)
		f.Add([]byte{wire.KindUp, 9, kind}, []byte{1, 2, 3, 4, 5, 6, 7, 8, 1, 0, 1, 0, 1, 'k', 1, 'v', 0, 0}, true)
	}
	f.Fuzz(func(t *testing.T, head, body []byte, tagged bool) {
		m := newTrio(t)
		if tagged { // most messages are dropped unless they name the epoch
			head = wire.AppendFixed(slices.Clone(head), uint64(m.nodes[0].elector.Following().Epoch.Tag()))
		}
		for i, peer := range []string{"b", "c", "b"} {
			handler{m.nodes[i]}.Message(m.now, peer, 0, slices.Concat(head, body))
		}
		m.pass(100 * time.Millisecond)
	})
}
