package beacon

import (
	"bytes"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"
)

const tick = 5 * time.Millisecond

// A lan delivers each beacon a tick late, and a dial joins two islands at once.
type lan struct {
	now            time.Duration
	nodes          []*node
	flying         []flight
	beacons, dials int
	missing        bool                       // every island misses a node
	apart          func(a, b netip.Addr) bool // out of each other's range; it may be nil
}

type flight struct {
	from   netip.Addr
	packet []byte
}

type node struct {
	*Finder
	addr   netip.Addr
	island *[]*node
	walled bool // it cannot link
}

func (l *lan) add(secret, old string) *node {
	i := len(l.nodes)
	n := &node{addr: netip.AddrFrom4([4]byte{10, 0, byte(i >> 8), byte(i)})}
	n.island = &[]*node{n}
	n.Finder = New(Config{Secret: []byte(secret), OldSecret: []byte(old), Boot: uint64(i), Port: uint16(i), Rand: rand.NewChaCha8([32]byte{byte(i), byte(i >> 8)}),
		InIsland: func(boot uint64) bool { return l.nodes[boot].island == n.island },
		Send: func(from netip.Addr, packet []byte) {
			l.beacons, l.flying = l.beacons+1, append(l.flying, flight{from, packet})
		},
		Dial: func(to netip.AddrPort) { l.dials++; join(n, l.nodes[to.Port()]) }})
	n.SetNetworks(l.now, []netip.Prefix{netip.PrefixFrom(n.addr, 16)})
	l.nodes = append(l.nodes, n)
	return n
}

func join(a, b *node) {
	if a.island != b.island && !a.walled && !b.walled {
		for _, n := range *b.island {
			n.island, *a.island = a.island, append(*a.island, n)
		}
	}
}

// run counts anew.
func (l *lan) run(span time.Duration) {
	l.beacons, l.dials = 0, 0
	for end := l.now + span; l.now < end; l.now += tick {
		arrived := l.flying
		l.flying = nil
		for _, n := range l.nodes {
			for _, f := range arrived {
				if l.apart == nil || !l.apart(f.from, n.addr) {
					n.Receive(l.now, f.from, f.packet)
				}
			}
			n.Step(l.now, l.missing || len(*n.island) == 1)
		}
	}
}

func TestFourHundredMeetAndThenFallSilent(t *testing.T) {
	l := &lan{missing: true}
	for range 400 {
		l.add("secret", "")
	}
	expect := func(what string, span time.Duration, beacons, dials int) {
		t.Helper()
		l.run(span)
		if t.Logf("%s: %d beacons and %d dials in %v", what, l.beacons, l.dials, span); len(*l.nodes[0].island) != len(l.nodes) || l.beacons > beacons || l.dials > dials {
			t.Errorf("%d of %d nodes have met; the limits are %d beacons and %d dials", len(*l.nodes[0].island), len(l.nodes), beacons, dials)
		}
	}
	expect("all start", 8*time.Second, 450, 450)
	expect("a node is away", time.Minute, 40, 0)
	l.missing = false
	expect("none is", time.Minute, 0, 0)
	l.add("secret", "")
	expect("one joins", 4*time.Second, 10, 10)
}

func TestNodesThatCannotLinkHideNoOther(t *testing.T) {
	l := &lan{}
	for range 4 {
		l.add("secret", "").walled = true
	}
	a, b := l.add("secret", ""), l.add("secret", "")
	if l.run(time.Minute); a.island != b.island || l.beacons > len(l.nodes)*int(time.Minute/period) {
		t.Errorf("met: %v, after %d beacons", a.island == b.island, l.beacons)
	}
}

func TestOnlyHoldersOfASecretMeet(t *testing.T) {
	l := &lan{}
	l.add("ours", "")
	l.add("theirs", "")
	if l.run(time.Minute); l.dials > 0 {
		t.Error("a node dialled another mesh")
	}
	for _, settled := range []string{"old", "new"} {
		l = &lan{}
		a := l.add(settled, "")
		join(a, l.add(settled, ""))
		b := l.add("new", "old")
		if l.run(4 * time.Second); a.island != b.island {
			t.Errorf("a node with both secrets did not meet those with the %s one", settled)
		}
	}
}

func TestABeaconGivesNothingAway(t *testing.T) {
	l := &lan{}
	a := l.add("secret", "")
	join(a, l.add("secret", ""))
	caller := Caller{7, netip.MustParseAddrPort("10.0.9.9:7379")}
	var values [Size]map[byte]bool
	var packet []byte
	for range 1000 {
		packet = a.keys[0].seal(caller, a.Rand)
		for i, b := range packet {
			if values[i] == nil {
				values[i] = map[byte]bool{}
			}
			values[i][b] = true
		}
	}
	if i := slices.IndexFunc(values[:], func(seen map[byte]bool) bool { return len(seen) < 230 }); i >= 0 {
		t.Errorf("byte %d takes only %d values", i, len(values[i]))
	}

	// Nor does a quiet island answer one that is changed, cut or sent from elsewhere.
	a.Receive(0, netip.MustParseAddr("10.0.9.8"), packet)
	for i := range packet {
		changed := bytes.Clone(packet)
		changed[i]++
		a.Receive(0, caller.Addr.Addr(), changed)
		a.Receive(0, caller.Addr.Addr(), packet[:i])
	}
	if l.run(10 * time.Second); l.beacons+l.dials > 0 {
		t.Errorf("%d beacons and %d dials", l.beacons, l.dials)
	}
}

// island adds nodes that have met.
func (l *lan) island(size int) []*node {
	for first := len(l.nodes); len(l.nodes) < first+size; {
		n := l.add("secret", "")
		join(l.nodes[first], n)
	}
	return l.nodes[len(l.nodes)-size:]
}

func TestIslandsMeetByAnyPairThatIsInRange(t *testing.T) {
	for _, c := range []struct {
		sizes [2]int
		limit time.Duration
	}{{[2]int{40, 1}, 6 * time.Second}, {[2]int{4, 4}, 15 * time.Second}} {
		for pair := range c.sizes[0] * c.sizes[1] {
			l := &lan{missing: true}
			ours, theirs := l.island(c.sizes[0]), l.island(c.sizes[1])
			var inRange []netip.Addr
			l.apart = func(a, b netip.Addr) bool {
				return a.Less(theirs[0].addr) != b.Less(theirs[0].addr) && !(slices.Contains(inRange, a) && slices.Contains(inRange, b))
			}
			l.run(10 * time.Second)
			inRange = []netip.Addr{ours[pair%len(ours)].addr, theirs[pair/len(ours)].addr}
			if l.run(c.limit); ours[0].island != theirs[0].island {
				t.Errorf("islands of %v have not met by %v in %v", c.sizes, inRange, c.limit)
			}
		}
	}
}

// They get their addresses one after another, so the later ones miss the first beacons. A split is real after 2 s.
func TestNodesThatGetNewAddressesMeetBeforeTheirSplitIsReal(t *testing.T) {
	for _, count := range []int{4, 30, 100} {
		l := &lan{missing: true, now: time.Hour}
		for range count {
			l.add("secret", "")
			l.run(max(600*time.Millisecond/time.Duration(count), tick))
		}
		if l.run(time.Second); len(*l.nodes[0].island) != count {
			t.Errorf("%d of %d nodes have met", len(*l.nodes[0].island), count)
		}
	}
}
