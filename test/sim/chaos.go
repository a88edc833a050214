package sim

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"atoll/internal/role/cache"
	"atoll/test/drill/check"
	"atoll/test/drill/scenario"
	"atoll/test/drill/topology"
)

// Chaos is the run that a seed stands for: a mesh of 3 to 40 nodes, its hardware
// and a storm of overlapping faults, after which all is mended and judged.
func Chaos(seed uint64, log io.Writer) (*World, check.Result, error) {
	return chaos(seed, log, (*storm).strains)
}

// A change alters the mesh and the options that a seed has drawn.
type change func(*rand.Rand, *scenario.Scenario, *Options)

// chaos draws from more faults too, if it is given any. Without, the seeds that once found a bug keep their storms.
func chaos(seed uint64, log io.Writer, more func(*storm) []func(), changes ...change) (*World, check.Result, error) {
	r := rand.New(rand.NewPCG(seed, 1))
	sc := randomMesh(r, seed)
	o := Options{
		Keys: pick(r, 3, 12, 40, 300), ValueBytes: pick(r, 16, 100, 100, 2000),
		Think:    time.Duration(len(sc.Nodes())) * pick(r, 4*time.Millisecond, 15*time.Millisecond, 40*time.Millisecond),
		SyncTime: pick(r, 200*time.Microsecond, 2*time.Millisecond, 20*time.Millisecond), CheckpointBytes: pick[int64](r, 4<<10, 64<<10),
		Duplicates: pick(r, 0, 0, 0.05), Drift: pick(r, 0, 1e-4, 5e-3), Log: log,
	}
	switch r.IntN(3) {
	case 0:
		o.Roles = []cache.Role{cache.RoleKeeper}
	case 1: // caches even in a small mesh
		for i := range sc.Nodes() {
			o.Roles = append(o.Roles, pick(r, cache.RoleAuto, cache.RoleCache))
			if i == sc.Founder() {
				o.Roles[i] = cache.RoleAuto
			}
		}
	}
	if more != nil {
		o.FreesEagerly = true
		strainMesh(rand.New(rand.NewPCG(seed, 2)), sc, &o)
	}
	for _, change := range changes {
		change(r, sc, &o)
	}
	if log != nil {
		fmt.Fprintf(log, "%s%+v\n", sc.YAML(), o)
	}
	w, err := New(sc, seed, o)
	if err != nil {
		return nil, check.Result{}, err
	}
	if more != nil && seed%2 == 1 {
		w.startLogins()
	}
	if o.Collections {
		w.startCollections()
	} else if o.Streams {
		w.startStreams()
	}
	s := storm{World: w, lostDisk: slices.Contains(w.record.Solo, true)} // a solo node's may have the only copy
	// Each run uses only some kinds of fault, so that rare mixes are not drowned out.
	var kinds []func()
	for len(kinds) == 0 {
		if kinds = s.kinds(); more != nil {
			kinds = append(kinds, more(&s)...)
		}
		kinds = slices.DeleteFunc(kinds, func(func()) bool { return !w.oneIn(3) })
	}
	if sc.LinkIndex(satellite) >= 0 {
		kinds = append(kinds, s.longPath, s.longPath)
	}
	gap := pick(r, 300*time.Millisecond, 1500*time.Millisecond, 4*time.Second, 8*time.Second)
	for end := w.now + sc.Duration; w.now < end; w.Run(min(w.around(gap), 3*gap)) {
		if pick(r, kinds...)(); o.Shift > 0 {
			s.letKeysBeFreed()
		}
	}
	s.over = true
	w.stopLogins()
	w.collections.stopped = true
	w.Run(s.busyUntil - w.now)
	w.Mend()
	w.Run(7 * time.Second) // long enough to see that writes come back
	var failed error
	if o.Collections {
		failed = w.judgeCollections()
	} else if o.Streams {
		failed = w.judgeStreams()
	}
	result, err := w.Finish()
	err = errors.Join(err, failed)
	if err == nil && o.Shift > 0 {
		err = w.awaitFreeing()
	}
	return w, result, err
}

func randomMesh(r *rand.Rand, seed uint64) *scenario.Scenario {
	sc := &scenario.Scenario{Name: "chaos", Seed: seed, Duration: pick(r, 8*time.Second, 15*time.Second, 25*time.Second)}
	nodes := 3 + r.IntN(pick(r, 2, 4, 4, 4, 8, 8, 8, 14, 14, 38))
	medium := func(rtt time.Duration, mbit float64) scenario.Medium {
		return scenario.Medium{RTT: rtt, Jitter: pick(r, 0, rtt/4, rtt), Loss: pick(r, 0, 0.02, 0.02, 0.05), Burst: pick(r, 0.0, 2), Mbit: mbit}
	}
	sc.Sites = make([]scenario.Site, 1+r.IntN(min(nodes, 6)))
	for i := range nodes {
		site := &sc.Sites[r.IntN(len(sc.Sites))]
		if i < len(sc.Sites) {
			site = &sc.Sites[i]
			site.Name, site.LAN = string(rune('a'+i)), medium(pick[time.Duration](r, 1, 4, 8)*time.Millisecond, 100)
		}
		site.Nodes++
		site.RAMGiB = append(site.RAMGiB, pick(r, 2, 4, 8, 8, 16, 32))
	}
	link := func(a, b int, up bool) {
		sc.Links = append(sc.Links, scenario.Link{
			Name: fmt.Sprintf("%s-%s-%d", sc.Sites[a].Name, sc.Sites[b].Name, len(sc.Links)), Kind: "radio", Up: up,
			Between: [2]string{sc.Sites[a].Name, sc.Sites[b].Name},
			Medium:  medium(pick[time.Duration](r, 6, 12, 20, 50, 100)*time.Millisecond, pick(r, 8.0, 50)),
		})
	}
	for b := 1; b < len(sc.Sites); b++ {
		link(r.IntN(b), b, true)
		if r.IntN(3) == 0 {
			link(r.IntN(b), b, r.IntN(2) == 0)
		}
	}
	return sc
}

// A storm draws faults. It may cost one disk: two could hold the only copies of a saved write.
type storm struct {
	*World
	lostDisk     bool
	carries      bool // files go between its islands
	over         bool
	busyUntil    time.Duration // when the last pause or disk fault ends
	laggingUntil time.Duration
}

func (s *storm) kinds() []func() {
	return []func(){
		s.split, s.split, s.isolate, s.linkFault, s.swap, s.flap, s.cutPairs, s.readdress, s.stepClock,
		s.crash, s.crash, s.crashAtSync, s.crashLeaders, s.blackout, s.loseDisk, s.pause, s.suspend, s.breakDisk,
	}
}

// then plans the end of a fault, unless the storm is over by then and all is mended anyway.
func (s *storm) then(undo func()) {
	s.After(s.length(), func() {
		if !s.over {
			undo()
		}
	})
}

// length draws how long a fault lasts, on either side of each timer.
func (s *storm) length() time.Duration {
	return s.upTo(pick(s.rand, 400*time.Millisecond, 1500*time.Millisecond, 4*time.Second, 12*time.Second))
}

// victim prefers a node that leads.
func (s *storm) victim() *Machine {
	leaders := s.leaders()
	if len(leaders) > 0 && !s.oneIn(3) {
		return pick(s.rand, leaders...)
	}
	return pick(s.rand, s.machines...)
}

func (s *storm) leaders() []*Machine {
	return slices.DeleteFunc(slices.Clone(s.machines), func(m *Machine) bool {
		return m.Node == nil || m.Node.Status().Host != m.ID && m.Node.Status().Standby != m.ID
	})
}

func (s *storm) heal() { s.Apply(scenario.Event{Do: scenario.DoHeal}) }

func (s *storm) split() {
	sides, bySite := make([][]string, 2+s.rand.IntN(2)), s.oneIn(2)
	sideOfSite := s.rand.Perm(len(s.scenario.Sites))
	for _, m := range s.machines {
		side := s.rand.IntN(len(sides))
		if bySite {
			side = sideOfSite[m.spec.Site] % len(sides)
		}
		sides[side] = append(sides[side], m.ID)
	}
	s.Apply(scenario.Event{Do: scenario.DoSplit, Sides: sides})
	if !s.oneIn(3) {
		s.then(s.heal)
	}
}

func (s *storm) isolate() {
	s.Apply(scenario.Event{Do: scenario.DoSplit, Sides: [][]string{{s.victim().ID}}})
	s.then(s.heal)
}

func (s *storm) linkFault() {
	if len(s.scenario.Links) == 0 {
		return
	}
	l := pick(s.rand, s.scenario.Links...)
	s.Apply(pick(s.rand,
		scenario.Event{Do: scenario.DoLink, Name: l.Name, Up: new(false)},
		scenario.Event{Do: scenario.DoLink, Name: l.Name, OneWay: pick(s.rand, l.Between[:]...)},
		scenario.Event{Do: scenario.DoLink, Name: l.Name, Loss: new(0.1)}))
	s.then(func() {
		s.Apply(scenario.Event{Do: scenario.DoLink, Name: l.Name, Up: new(true), OneWay: scenario.None, Loss: new(l.Loss)})
	})
}

func (s *storm) swap() {
	if links := s.scenario.Links; len(links) > 1 {
		pair := s.rand.Perm(len(links))
		s.swapAmongFaults(links[pair[0]].Name, links[pair[1]].Name, s.upTo(400*time.Millisecond))
	}
}

func (s *storm) flap() {
	side, at := [][]string{{s.scenario.Sites[s.victim().spec.Site].Name}}, time.Duration(0)
	for range 2 + s.rand.IntN(4) {
		for _, e := range []scenario.Event{{Do: scenario.DoSplit, Sides: side}, {Do: scenario.DoHeal}} {
			s.After(at, func() { s.Apply(e) })
			at += s.upTo(1200 * time.Millisecond)
		}
	}
	s.busyFor(at)
}

// cutPairs cuts a node from some of the others, at times one way.
func (s *storm) cutPairs() {
	a := s.victim()
	for _, b := range s.machines {
		for _, pair := range pick(s.rand, [][2]*Machine{}, [][2]*Machine{{a, b}}, [][2]*Machine{{b, a}}, [][2]*Machine{{a, b}, {b, a}}) {
			if a != b {
				s.Cut(pair[0], pair[1], true)
				s.then(func() { s.Cut(pair[0], pair[1], false) })
			}
		}
	}
}

// readdress moves a node, unless the move itself would split the mesh, which nothing could mend.
func (s *storm) readdress() {
	if m := s.victim(); m.Running() && s.allReady() && s.network.wholeAfterMove(m) {
		s.Move(m)
	}
}

func (s *storm) stepClock() {
	s.Apply(scenario.Event{Do: scenario.DoClock, Node: s.victim().ID, Offset: pick(s.rand, -time.Hour, -90*time.Second, 3*time.Second, 24*time.Hour)})
}

func (s *storm) restartLater(m *Machine, disk scenario.Disk) {
	s.then(func() {
		if s.topology.State(m.index) == topology.Down {
			s.Start(m, disk)
		}
	})
}

func (s *storm) crash() {
	m := s.victim()
	s.Kill(m, s.oneIn(2))
	s.restartLater(m, scenario.DiskKept)
}

func (s *storm) crashAtSync() {
	if m := s.victim(); m.Node != nil {
		m.Disk.CrashAt(1 + s.rand.IntN(pick(s.rand, 4, 40)))
		s.After(time.Second, func() { s.restartLater(m, scenario.DiskKept) })
	}
}

func (s *storm) crashAll(machines []*Machine) {
	for _, m := range machines {
		s.Kill(m, true)
		s.restartLater(m, scenario.DiskKept)
	}
}

func (s *storm) crashLeaders() { s.crashAll(s.leaders()) }

func (s *storm) blackout() {
	site, all := s.victim().spec.Site, s.oneIn(2)
	s.crashAll(slices.DeleteFunc(slices.Clone(s.machines), func(m *Machine) bool { return !all && m.spec.Site != site }))
}

func (s *storm) loseDisk() {
	if s.lostDisk {
		s.crash()
		return
	}
	s.lostDisk = true
	m := s.victim()
	s.Kill(m, true)
	disk := pick(s.rand, scenario.DiskEmpty, scenario.DiskOld, scenario.DiskKept)
	if disk == scenario.DiskKept {
		s.Damage(m)
	}
	s.restartLater(m, disk)
}

func (s *storm) freeze(m *Machine) time.Duration {
	d := min(s.length(), 6*time.Second) + time.Millisecond
	if m.Running() {
		s.Apply(scenario.Event{Do: scenario.DoPause, Node: m.ID, For: d})
		s.busyFor(d)
	}
	return d
}

func (s *storm) pause() { s.freeze(s.victim()) }

// suspend is a pause in which the network card sleeps too.
func (s *storm) suspend() {
	m := s.victim()
	if m.Running() {
		m.deafUntil = s.now + s.freeze(m)
	}
}

func (s *storm) breakDisk() {
	if m, d := s.victim(), min(s.length(), 6*time.Second); m.Node != nil {
		s.BreakDisk(m, pick(s.rand, DiskFull, DiskHangs, DiskFailsSync), d)
		s.busyFor(d)
	}
}
