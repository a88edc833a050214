package auditor

import (
	"bytes"
	"fmt"
	"slices"
	"time"
)

// The links of mesh.yaml that are up at the start.
var links = []string{"radio", "wifi", "ridge"}

// withDeepQueue lets seconds of packets wait for the radio. The other links drop them after 100 ms.
func withDeepQueue(scenario []byte) []byte {
	return bytes.Replace(scenario, []byte("name: radio,"), []byte("name: radio, queue: 3s,"), 1)
}

// narrow leaves the sites in a row, over two links of the given Mbit/s, while play runs.
// If any nodes are given, the strain is on those alone, and the others owe their usual service.
func (s storm) narrow(rates map[string]float64, play func(), behind ...int) {
	cut := links[slices.IndexFunc(links, func(name string) bool { return rates[name] == 0 })]
	s.link(cut, "up: false")
	s.wait(2 * time.Second)
	s.strain(fmt.Sprint("thin links: ", rates), 4*time.Second, func() {
		for name, mbit := range rates {
			s.fault(func(p *phase) { p.Behind = behind }, "link, name: %s, mbit: %v", name, mbit)
		}
		s.wait(settle)
		play()
		s.wait(settle)
		for name := range rates {
			s.fault(func(p *phase) { p.Behind = nil }, "link, name: %s, mbit: 50", name)
		}
		s.link(cut, "up: true")
		s.awaitFresh()
	})
}

// jams are thin links and overloads, most with a fault inside. The load's feed needs about 2 Mbit/s.
var jams = []func(storm){
	func(s storm) {
		s.narrow(map[string]float64{"radio": 50, "wifi": 1}, func() { s.wait(settle) }, south...)
	},
	func(s storm) {
		s.narrow(map[string]float64{"radio": 1, "wifi": 50}, func() { s.restart("kept", s.leaders()[0]); s.restart("old", north[0]) })
	},
	func(s storm) { s.overload(func() { s.cut(s.long(), hq) }) },

	func(s storm) {
		s.narrow(map[string]float64{"radio": 1, "ridge": 50}, func() { s.cut(s.hold(), south) })
	},
	func(s storm) {
		s.narrow(map[string]float64{"radio": 50, "wifi": 1}, func() { s.cut(s.long(), south); s.wait(3 * time.Second); s.restart("kept", south...) })
	},
	func(s storm) { s.overload(func() { s.restart("kept", s.leaders()[0]); s.pause(north[0], s.hold()) }) },

	func(s storm) {
		s.narrow(map[string]float64{"radio": 1.5, "ridge": 0.25}, func() { s.pause(north[0], s.hold()); s.restart("empty", south[0]) })
	},
	func(s storm) {
		s.narrow(map[string]float64{"radio": 1, "wifi": 50}, func() { s.cut(s.long(), north); s.wait(3 * time.Second); s.cut(s.hold(), north[2:]) })
	},
	func(s storm) {
		s.overload(func() {
			s.link("radio", "crowd: 2s")
			s.restart("empty", s.leaders()[1])
			s.link("radio", "crowd: 0s")
		})
	},
}

// runJams plays three jams. Any three seeds in a row play them all.
func (s storm) runJams(seed uint64) {
	s.wait(mergeTime + time.Second)
	for _, i := range s.rand.Perm(3) {
		jams[int(seed%3)*3+i](s)
		s.wait(mergeTime + 2*time.Second)
	}
}
