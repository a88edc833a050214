package auditor

import (
	"math/rand/v2"
	"slices"
	"time"
)

// The sites of mesh.yaml, as indexes into nodes.json.
var (
	hq     = []int{0, 1, 2, 3, 4, 5, 6}
	north  = []int{7, 8, 9, 10, 11}
	south  = []int{12, 13, 14}
	caches = []int{3, 4, 5, 6, 10, 11} // with default roles
)

// A storm applies faults. Each episode leaves the mesh whole again.
type storm struct {
	*mesh
	rand *rand.Rand
}

// hold mostly lets the islands settle, and sometimes strikes again in mid-election or mid-merge.
func (s storm) hold() time.Duration {
	if s.rand.IntN(3) == 0 {
		return time.Duration(300+s.rand.IntN(2700)) * time.Millisecond
	}
	return s.long()
}

func (s storm) long() time.Duration { return time.Duration(7000+s.rand.IntN(1500)) * time.Millisecond }
func (s storm) any() int            { return s.rand.IntN(len(s.nodes)) }

// leaders gives the host and standby of a recent write.
func (s storm) leaders() []int {
	r := record{Nodes: s.nodes}
	if o := s.latest.Load(); o != nil && r.index(o.Host) >= 0 && r.index(o.Standby) >= 0 {
		return []int{r.index(o.Host), r.index(o.Standby)}
	}
	return []int{0, 1}
}

func (s storm) restart(disk string, nodes ...int) {
	for _, n := range nodes {
		s.kill(n)
	}
	s.wait(s.hold())
	for _, n := range nodes {
		s.start(n, disk)
	}
	if disk != "kept" {
		s.wait(3 * time.Second) // two disks lost together may lose writes
	}
}

func (s storm) cut(d time.Duration, groups ...[]int) {
	s.split(groups...)
	s.wait(d)
	s.heal()
}

var episodes = []func(storm){
	func(s storm) { s.restart("kept", s.leaders()[0]) },
	func(s storm) { s.cut(s.long(), caches[s.rand.IntN(3):]) },
	func(s storm) { s.pause(s.leaders()[0], s.hold()) },
	func(s storm) { s.restart("empty", s.leaders()[0]) },
	func(s storm) { s.cut(s.long(), s.leaders()[:1], []int{2 + s.rand.IntN(5)}) },
	func(s storm) { // three islands, joined one at a time
		s.split(north, south)
		s.wait(s.long())
		s.cut(s.hold(), [][]int{hq, north, south}[s.rand.IntN(3)])
	},
	func(s storm) { s.restart("old", s.leaders()[1]) },
	func(s storm) { s.restart("kept", s.leaders()...) },
	func(s storm) {
		s.fault(sameIslands, "swap, from: radio, to: tunnel, gap: 200ms")
		s.fault(sameIslands, "readdress, node: %s", s.nodes[s.leaders()[0]].ID)
		s.fault(sameIslands, "link, name: wifi, one_way: south")
		s.wait(s.long())
		s.fault(sameIslands, "link, name: wifi, one_way: none")
		s.fault(sameIslands, "swap, from: tunnel, to: radio")
	},
	func(s storm) { // flapping, with sides that ignore the sites
		for range 4 {
			s.split(s.rand.Perm(len(s.nodes))[:3+s.rand.IntN(5)])
			s.wait(time.Duration(500+s.rand.IntN(2500)) * time.Millisecond)
		}
		s.heal()
	},
	func(s storm) { s.restart("old", s.leaders()[0]) },
	func(s storm) { s.pause(s.leaders()[1], s.hold()) },
	func(s storm) { s.cut(s.hold(), s.leaders()) },
	func(s storm) { s.restart("kept", slices.Concat(south, north, hq)...) },
	func(s storm) { s.restart("empty", s.leaders()[1]) },
	func(s storm) { // a host dies as its island merges
		s.cut(s.hold(), north)
		s.restart("kept", north[0])
	},
	func(s storm) { s.restart("kept", s.leaders()[1], caches[s.rand.IntN(len(caches))]) },
	func(s storm) { s.restart([]string{"kept", "empty", "old"}[s.rand.IntN(3)], s.any()) },
}

// run restarts a host, a standby and a site's top node politely, plays six episodes, and
// leaves one node alone for a while. Any three seeds in a row play all the episodes.
func (s storm) run(seed uint64) {
	s.bounce(s.leaders()[0])
	s.bounce(s.leaders()[1])
	s.bounce([]int{hq[2], north[0], south[0]}[seed%3])
	for _, i := range s.rand.Perm(6) {
		episodes[(int(seed%3)*6+i)%len(episodes)](s)
		s.wait(s.hold())
	}
	s.wait(mergeTime)
	s.cut(2*freshness, []int{[]int{hq[0], south[1], caches[0]}[seed%3]})
	s.wait(freshness)
}
