package link

import (
	"flag"
	"fmt"
	"testing"
	"time"
)

// -figures prints the tables of docs/internals/links.md. It is off because it is a measurement, with no gain of its own to
// measure. Turn it on to renew them after a change to links. See journal/decisions/loss-recovery.md.
var figures = flag.Bool("figures", false, "print the tables in docs/internals/links.md")

type namedMedium struct {
	name string
	make func() *medium
}

var (
	fastMedia = []namedMedium{
		{"LAN", lan}, {"Radio", radio}, {"Radio, 10% loss", func() *medium { return radio().losing(0.1, 2) }}, {"Tunnel", tunnel},
	}
	slowMedia = []namedMedium{{"Thin radio", thin}, {"Satellite", satellite}}
	allMedia  = append(fastMedia[:len(fastMedia):len(fastMedia)], slowMedia...)
)

// warmPair links two nodes, and idles until they have measured the medium.
func warmPair(t testing.TB, seed uint64, m *medium) (w *world, a, b *node) {
	t.Helper()
	w = newWorld(t, seed, m)
	a, b = w.pair()
	w.run(30 * time.Second)
	m.ways[0].packets, m.ways[0].bytes, m.ways[1].packets, m.ways[1].bytes = 0, 0, 0, 0
	return w, a, b
}

func needFigures(t *testing.T) {
	if !*figures {
		t.Skip("needs -figures")
	}
}

func TestFiguresForWaits(t *testing.T) {
	needFigures(t)
	fmt.Println("| Path | Traffic | p50 | p99 | p99.9 | Mbit/s | Packets/s out | Back |")
	row := func(nm namedMedium, traffic string, d time.Duration, start func(a, b *node) *flow) {
		m := nm.make()
		w, a, b := warmPair(t, 1, m)
		f := start(a, b)
		w.run(d)
		out, back := m.ways[0], m.ways[1]
		f.finish(time.Minute)
		fmt.Printf("| %s | %s | %v | %v | %v | %.2f | %.0f | %.0f |\n", nm.name, traffic, f.quantile(0.5), f.quantile(0.99), f.quantile(0.999),
			mbit(out.bytes, d), float64(out.packets)/d.Seconds(), float64(back.packets)/d.Seconds())
	}
	for _, nm := range allMedia {
		row(nm, "100 writes/s", 600*time.Second, writes)
	}
	for _, nm := range fastMedia {
		row(nm, "1,000 writes/s", 60*time.Second, func(a, b *node) *flow { return steady(a, b, Write, 1000, 60, 140) })
	}
	for _, nm := range fastMedia {
		row(nm, "17 Mbit/s feed", 60*time.Second, func(a, b *node) *flow { return feed(a, b, 17) })
	}
	for _, nm := range slowMedia {
		row(nm, "0.7 Mbit/s feed", 300*time.Second, func(a, b *node) *flow { return steady(a, b, Feed, 125, 200, 1200) })
	}
}

func TestFiguresForFloods(t *testing.T) {
	needFigures(t)
	fmt.Println("| Path | Class | Mbit/s | Of | Another link's writes, p50 | p99 | Queue overflows |")
	for _, class := range []Class{Backlog, Feed} {
		for _, nm := range allMedia {
			m := nm.make()
			w, a, b := warmPair(t, 1, m)
			other := writes(w.pair())
			f := flood(a, b, class)
			d := 10*time.Second + 40*m.rtt
			w.run(d)
			fmt.Printf("| %s | %d | %.1f | %.0f | %v | %v | %d |\n", nm.name, class, mbit(f.bytes, d), m.mbit,
				other.quantile(0.5), other.quantile(0.99), m.ways[0].overflows)
		}
	}
}

func TestFiguresForDrops(t *testing.T) {
	needFigures(t)
	fmt.Println("| Path | Time to drop: least | Median | Most |")
	for _, nm := range allMedia {
		var took flow
		for seed := range uint64(200) {
			m := nm.make()
			w, a, b := warmPair(t, seed, m)
			a.SetFar(b.id, nm.name != "LAN")
			b.SetFar(a.id, nm.name != "LAN")
			m.cut(true)
			took.waits = append(took.waits, w.within(time.Minute, "both ends drop", bothDown(a, b)))
		}
		fmt.Printf("| %s | %v | %v | %v |\n", nm.name, took.quantile(0), took.quantile(0.5), took.quantile(1))
	}
}

func TestFiguresForFalseDrops(t *testing.T) {
	needFigures(t)
	for _, c := range [][2]float64{{0.02, 2}, {0.1, 2}, {0.1, 3}} {
		t.Run("", func(t *testing.T) {
			t.Parallel()
			const hours = 100
			m := lan().losing(c[0], c[1])
			w, a, _ := warmPair(t, 1, m)
			var deepest int
			w.until(hours*time.Hour, func() bool {
				if a.downs == 0 {
					deepest = max(deepest, a.links[0].watch.rounds)
				}
				return a.downs > 0
			})
			fmt.Printf("loss %v in bursts of %v, %d idle hours: %d drops, longest search %d of %d rounds, %.1f packets/s each way\n",
				c[0], c[1], hours, a.downs, deepest, searchRounds, float64(m.ways[0].packets)/hours/3600)
		})
	}
}
