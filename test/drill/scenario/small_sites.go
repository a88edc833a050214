package scenario

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"
)

// Trucks come and go from firstTrip to lastTrip. The rest of the run is calm, and the mesh is whole.
const (
	firstTrip = 8 * time.Second
	lastTrip  = 70 * time.Second
)

// SmallSites invents a scenario like convoy: a few yards in a grid, and many trucks that leave them and return, often
// to another. Some trucks reach a yard only through others. Links start at 1 Mbit/s, and nodes crash. In some a yard
// is behind a satellite, and in some the host is on a truck. sites is how many there are in all, or 0 for 30 to 50.
func SmallSites(seed uint64, sites int) *Scenario {
	f := fleet{generator: generator{Rand: rand.New(rand.NewPCG(seed, 1)), s: &Scenario{
		Name: fmt.Sprintf("small-sites-%d", seed), Seed: seed, Duration: 100 * time.Second,
	}}}
	sites = max(cmp.Or(sites, 30+f.IntN(21)), 8)
	f.yards(sites / 4)
	f.trucks(sites - len(f.s.Sites))
	f.fleetLoad()
	f.trips()
	f.crashes()
	slices.SortStableFunc(f.s.Events, func(a, b Event) int { return cmp.Compare(a.At, b.At) })
	return f.s
}

type fleet struct {
	generator
	yardCount int
	all       []*truck
}

type truck struct {
	name   string
	via    string // the link by which it is parked
	behind string // the truck that relays for it, if any
	backAt time.Duration
}

func (f *fleet) site(name string, nodes int, mbit float64, ram ...int) {
	lan := Medium{RTT: 3 * time.Millisecond, Jitter: time.Millisecond, Loss: 0.02, Mbit: mbit}
	f.s.Sites = append(f.s.Sites, Site{Name: name, Nodes: nodes, RAMGiB: ram, LAN: lan})
}

// join gives the name of the link between two sites, which it adds if there is none.
func (f *fleet) join(a, b, kind string, rtt time.Duration, mbit float64, up bool) string {
	name := a + "-" + b
	if f.s.LinkIndex(name) < 0 {
		medium := Medium{RTT: rtt, Jitter: min(rtt/4, 20*time.Millisecond).Round(time.Millisecond), Loss: 0.02, Burst: 2, Mbit: mbit}
		f.s.Links = append(f.s.Links, Link{Name: name, Between: [2]string{a, b}, Kind: kind, Medium: medium, Up: up})
	}
	return name
}

func (f *fleet) yards(count int) {
	f.yardCount = count
	width, top := 2, f.IntN(count)
	for width*width < count {
		width++
	}
	for i := range count {
		ram := []int{16, 8, 4}
		if i == top {
			ram = []int{64, 32, 8}
		}
		f.site(fmt.Sprintf("y%02d", i+1), 3, 100, ram...)
		radio := func(to int) {
			f.join(f.s.Sites[to].Name, f.s.Sites[i].Name, "radio", f.millis(16, 36), pick(&f.generator, 6.0, 8, 12, 20), true)
		}
		if i >= width {
			radio(i - width)
		}
		if i%width > 0 && (i < width || !f.oneIn(4)) {
			radio(i - 1)
		}
	}
	if f.oneIn(2) {
		f.site("far", 3, 100, 8, 4)
		f.join(f.yard(), "far", "tunnel", f.millis(560, 640), pick(&f.generator, 2.0, 4), true)
	}
}

func (f *fleet) yard() string { return f.s.Sites[f.IntN(f.yardCount)].Name }

// park links a truck to a site.
func (f *fleet) park(t *truck, at string, up bool) {
	t.via = f.join(t.name, at, "wifi", f.millis(12, 44), pick(&f.generator, 1, 1.5, 2, 3, 4), up)
}

func (f *fleet) trucks(count int) {
	hostsOn := -1
	if f.oneIn(3) {
		hostsOn = f.IntN(count)
	}
	for i, inChain := 0, 0; i < count; i++ {
		t := &truck{name: fmt.Sprintf("t%03d", i+1)}
		f.site(t.name, pick(&f.generator, 2, 2, 2, 2, 3), 40, 4, 2)
		if site := &f.s.Sites[len(f.s.Sites)-1]; i%5 == 4 && i != hostsOn {
			site.Nodes, site.RAMGiB, site.Solo = 1, site.RAMGiB[:1], true
		}
		if inChain++; i > 0 && inChain <= 3 && i != hostsOn && f.oneIn(3) {
			t.behind = f.all[i-1].name
		} else {
			inChain = 1
		}
		f.park(t, cmp.Or(t.behind, f.yard()), true)
		if f.all = append(f.all, t); i == hostsOn { // it leaves first
			f.s.Sites[len(f.s.Sites)-1].RAMGiB = []int{128, 4}
			f.trip(t, firstTrip+f.between(0, 30))
		}
	}
}

// trips keeps about a tenth of the trucks away.
func (f *fleet) trips() {
	gap := 76 * time.Second / time.Duration(len(f.all))
	for at := firstTrip; at < lastTrip-3*time.Second; at += (gap/2 + time.Duration(f.Int64N(int64(gap)))).Round(10 * time.Millisecond) {
		if t := pick(&f.generator, f.all...); at > t.backAt+2*time.Second {
			f.trip(t, at)
		}
	}
}

// trip takes a truck away, with those behind it. One in six is only out of reach for a moment.
func (f *fleet) trip(t *truck, at time.Duration) {
	f.add(at, Event{Do: DoLink, Name: t.via, Up: new(false)})
	away := f.between(4, 12)
	if f.oneIn(6) {
		away = f.between(0.3, 3)
	} else if t.behind == "" && !f.oneIn(3) {
		f.park(t, f.yard(), false)
	}
	t.backAt = min(at+away, lastTrip)
	f.add(t.backAt, Event{Do: DoLink, Name: t.via, Up: new(true)})
}

// crashes come one at a time, and keep their disks.
func (f *fleet) crashes() {
	nodes := f.s.Nodes()
	for at := firstTrip + f.between(2, 25); at < lastTrip-6*time.Second; at += f.between(8, 25) {
		f.add(at, Event{Do: DoKill, Node: pick(&f.generator, Host, Standby, pick(&f.generator, nodes...).ID, pick(&f.generator, nodes...).ID)})
		f.add(at+f.between(1, 6), Event{Do: DoStart, Node: Last, Disk: DiskKept})
	}
}

func (f *fleet) fleetLoad() {
	f.s.Load = LoadSpec{WritesPerS: pick(&f.generator, 200.0, 260, 320), ReadsPerS: 2500, Roaming: 0.03, Classes: []Class{
		{Prefix: "fix", Keys: 1500, Op: OpSet, ValueBytes: [2]int{32, 64}, WriteShare: 0.5, ReadShare: 0.35},
		{Prefix: "fuel", Keys: 400, Op: OpIncr, ValueBytes: [2]int{8, 8}, WriteShare: 0.2, ReadShare: 0.15},
		{Prefix: "seat", Keys: 2000, Op: OpCAS, ValueBytes: [2]int{48, 120}, WriteShare: 0.1, ReadShare: 0.2},
		{Prefix: "crate", Keys: 4000, Op: OpDel, ValueBytes: [2]int{40, pick(&f.generator, 140, 300)}, WriteShare: 0.2, ReadShare: 0.3},
	}}
	for i := range f.s.Load.Classes {
		c := &f.s.Load.Classes[i]
		c.Zipf, c.Local = pick(&f.generator, 0.8, 1, 1.2), pick(&f.generator, 0.3, 0.6, 0.9)
	}
}
