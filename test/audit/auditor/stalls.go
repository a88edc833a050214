package auditor

import (
	crypto "crypto/rand"
	"fmt"
	"slices"
	"time"
)

func (s storm) between(least, most int) time.Duration {
	return time.Duration(least+s.rand.IntN(most-least+1)) * time.Millisecond
}

// strain marks the time of play, and of the recovery from it, as one in which waits are reported apart.
func (s storm) strain(name string, recovery time.Duration, play func(), ailing ...int) {
	s.mark(s.now(), name, func(p *phase) { p.Strained, p.Ailing = true, ailing })
	play()
	s.wait(recovery)
	s.mark(s.now(), "the strain is over", func(p *phase) { p.Strained = false })
}

func (s storm) link(name, fields string) { s.fault(sameIslands, "link, name: %s, %s", name, fields) }

// ballast saves values that do not compress, under keys that no check reads.
func (s storm) ballast(n, mebibytes int) {
	c, err := s.nodes[n].dial(s.nodes[n].Resp)
	if err != nil {
		s.err = err
		return
	}
	defer c.Close()
	const batch = 64
	value, deadline := make([]byte, 16<<10), s.now()+time.Minute
	for left := mebibytes << 20; left > 0 && s.err == nil; {
		for range batch {
			crypto.Read(value)
			c.queue("SET", fmt.Sprint("ballast:", s.serial.Add(1)), string(value))
		}
		c.flush()
		for range batch {
			if r, err := c.read(); err != nil || s.now() > deadline {
				s.err = fmt.Errorf("the ballast was not saved: %q, %v", r.text, err)
			} else if !r.failed {
				left -= len(value)
			}
		}
	}
}

// awaitFresh waits until every node has served reads for longer than a lag could hide, or for 30 s.
func (s storm) awaitFresh() {
	serves := func(n node) bool {
		c, err := n.dial(n.Resp)
		if err != nil {
			return false
		}
		defer c.Close()
		r, err := c.do("GET", "reg:0")
		return err == nil && !r.failed
	}
	deadline := s.now() + convergence
	for since := s.now(); s.err == nil && s.now() < min(since+freshness, deadline); time.Sleep(pollEvery) {
		if slices.ContainsFunc(s.nodes, func(n node) bool { return !serves(n) }) {
			since = s.now()
		}
	}
}

// lagging leaves south with one thin link, and many seconds behind, while play runs.
func (s storm) lagging(thin, cut string, play func()) {
	s.link(cut, "up: false")
	s.wait(2 * time.Second)
	s.strain("south lags behind "+thin, 4*time.Second, func() {
		s.link(thin, "mbit: 4")
		s.ballast(hq[2], 6)
		s.wait(3 * time.Second)
		play()
		s.wait(4 * time.Second)
		s.link(thin, "mbit: 50")
		s.link(cut, "up: true")
		s.awaitFresh()
	})
}

// hinder applies a slow or a disk event to some nodes at once, for 7 s.
func (s storm) hinder(nodes []int, do, fields string) {
	s.strain("hindered: "+do+", "+fields, 4*time.Second, func() {
		s.faultAll(sameIslands, nodes, do, fields+", for: 7s")
		s.wait(7 * time.Second)
	})
}

// A stall is an episode of frozen, slow or lagging nodes. Needs is an event that older binaries lack.
type stall struct {
	needs string
	play  func(storm)
}

var stalls = []stall{
	{play: func(s storm) { // the lagging site has no other way to the rest
		s.lagging("wifi", "ridge", func() { s.pauseAll(hq, s.between(1200, 1500), south) })
	}},
	{play: func(s storm) { s.pauseAll(s.leaders(), s.between(5200, 7000), nil) }},
	{"disk", func(s storm) { s.hinder(s.leaders(), "disk", "sync: 7s") }},
	{"slow", func(s storm) { s.hinder(north, "slow", "cpu: 0.1") }},
	{play: func(s storm) { // a cache's keeper is one that has no duty
		s.pauseAll([]int{hq[2], north[1]}, s.between(2600, 4000), nil)
		s.wait(3 * time.Second)
		s.pauseAll([]int{hq[2], north[2]}, s.between(1000, 2600), nil)
	}},

	{play: func(s storm) {
		s.lagging("ridge", "wifi", func() { s.pauseAll(hq, s.between(700, 1500), nil) })
	}},
	{play: func(s storm) { s.killThenPause(s.between(5200, 7000)) }},
	{"slow", func(s storm) { s.hinder(s.leaders(), "slow", "cpu: 0.05") }},
	{"disk", func(s storm) { s.hinder(s.leaders(), "disk", "full: true") }},
	{play: func(s storm) {
		for _, side := range [][]int{north, hq, s.leaders(), south} {
			s.cut(s.between(500, 1500), side)
			s.wait(3 * time.Second)
		}
	}},

	{play: func(s storm) { // what the lagging site lacked is waived in a real split, and owed after it
		s.lagging("wifi", "ridge", func() { s.cut(4*time.Second, south) })
	}},
	{play: func(s storm) {
		for range 2 {
			s.pauseAll(s.leaders(), s.between(700, 1500), nil)
			s.wait(3 * time.Second)
		}
		s.killThenPause(s.between(700, 1500))
	}},
	{"disk", func(s storm) { s.hinder(s.leaders(), "disk", "sync: 600ms") }},
	{"slow", func(s storm) { s.hinder([]int{s.leaders()[0], hq[2], south[0]}, "slow", "cpu: 0.02") }},
	{play: func(s storm) {
		s.link("ridge", "up: false")
		s.link("tunnel", "rtt: 640ms")
		s.wait(2 * time.Second)
		s.strain("north is behind a satellite", 2*time.Second, func() {
			s.fault(sameIslands, "swap, from: radio, to: tunnel")
			s.wait(9 * time.Second)
			s.fault(sameIslands, "swap, from: tunnel, to: radio")
			s.link("ridge", "up: true")
		})
	}},
}

func (s storm) killThenPause(d time.Duration) {
	pair := s.leaders()
	s.kill(pair[0])
	s.wait(s.between(50, 700))
	s.pause(pair[1], d)
	s.wait(2 * time.Second)
	s.start(pair[0], "kept")
}

// killHubs takes the keepers of north, which relays for south. A copy takes over 3 s on the radio.
func (s storm) killHubs() {
	s.strain("the store grows", 3*time.Second, func() {
		for range 20 { // about as fast as the radio carries it
			s.ballast(hq[2], 1)
			s.wait(400 * time.Millisecond)
		}
		s.awaitFresh()
	})
	s.link("wifi", "up: false")
	s.wait(settle)
	s.strain("north needs a new copy", 4*time.Second, func() {
		s.faultAll(func(p *phase) { p.stop(north[:3], true) }, north[:3], "kill", "")
		s.wait(10 * time.Second)
		for _, n := range north[:3] {
			s.start(n, "kept")
		}
		s.link("wifi", "up: true")
		s.awaitFresh()
	})
}

// runStalls plays five stalls and then kills the hubs. Any three seeds in a row play all the stalls.
// It gives the events that the binary lacks.
func (s storm) runStalls(seed uint64) (lacking []string) {
	s.wait(mergeTime + time.Second)
	for _, i := range s.rand.Perm(5) {
		if e := stalls[int(seed%3)*5+i]; e.needs == "" || s.knows(e.needs) {
			e.play(s)
			s.wait(mergeTime + time.Second)
		} else if !slices.Contains(lacking, e.needs) {
			lacking = append(lacking, e.needs)
		}
	}
	s.killHubs()
	s.wait(mergeTime + time.Second)
	return lacking
}
