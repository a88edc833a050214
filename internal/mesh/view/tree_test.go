package view

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"
)

// plannedView has sites of four, with the links that the plan wants wherever cost is not zero.
func plannedView(t *testing.T, sites int, cost func(a, b int) time.Duration, changes ...func(from string, l *Link)) *View {
	const size = 4
	name := func(n int) string { return fmt.Sprintf("s%d-%d", n/size, n%size) }
	m, _ := linkedMesh(t, 1, nil)
	adverts := []*Advert{advert("b", 2, "a", name(size-1))}
	for n := range sites * size {
		a := advert(name(n), 1)
		a.Site, a.RAM, a.Standing, a.DiskOK = fmt.Sprint(n/size), uint64(size-n%size), Ready, true
		if n < size {
			a.Site = m.View().Self.Site
		}
		link := func(peer string, cost time.Duration) {
			l := advert("", 1, peer).Links[0]
			l.Cost = cost
			for _, change := range changes {
				change(a.ID, &l)
			}
			a.Links = append(a.Links, l)
		}
		for other := range sites * size {
			best, worst := min(n%size, other%size), max(n%size, other%size)
			if n/size == other/size && n != other {
				link(name(other), 2*ms)
			} else if far := cost(n/size, other/size); n != other && far > 0 && (worst < gateways || best == 0 && worst < hubs) {
				link(name(other), far)
			}
		}
		if n == size-1 {
			link("b", 2*ms)
		}
		slices.SortFunc(a.Links, func(a, b Link) int { return strings.Compare(a.Peer, b.Peer) })
		a.data = a.encode()
		adverts = append(adverts, a)
	}
	if deliver(t, m, 100*ms, pack(adverts...)); len(m.View().Members) != sites*size+2 {
		t.Fatalf("%d members", len(m.View().Members))
	}
	return m.View()
}

func TestTheTreeStaysOnOneLinkOfAThinRadio(t *testing.T) {
	radio := func(a, b int) time.Duration { return 16 * ms }
	for _, found := range []string{"s0-0 s1-0", "s0-0 s1-1", "s0-1 s1-0", "s0-0 s1-2"} {
		for _, queue := range []time.Duration{0, 96 * ms} {
			v := plannedView(t, 2, radio, func(from string, l *Link) {
				if from+" "+l.Peer == found {
					l.thin = thinPath{cost: l.Cost, inUse: true}
				}
				if from == "s0-0" && l.Peer == "s1-0" {
					l.Cost += queue
				}
			})
			if parent := v.Tree("s0-0").Parent("s1-0"); parent != "s0-0" {
				t.Errorf("with %s found thin and a queue of %v, the gateway's parent is %s", found, queue, parent)
			}
		}
	}
}

func TestTreeBoundsFanOut(t *testing.T) {
	flat := func(a, b int) time.Duration { return 24 * ms }
	star := func(a, b int) time.Duration {
		if a == 0 || b == 0 {
			return 24 * ms
		}
		return 0
	}
	for _, c := range []struct {
		name           string
		sites          int
		cost           func(a, b int) time.Duration
		byRoot, byRest int // the most sites that one node feeds
		radius         time.Duration
	}{
		{"a small flat network", fanOut + 1, flat, fanOut, 0, 26 * ms},
		{"a flat network", 30, flat, fanOut, 4, 50 * ms},
		{"a large flat network", 100, flat, fanOut, fanOut, 74 * ms},
		{"unequal costs", 30, func(a, b int) time.Duration { return time.Duration(22+(a*b+a+b)%4*2) * ms }, fanOut, fanOut, 56 * ms},
		{"a star, whose hubs share", 3*fanOut + 1, star, fanOut, fanOut, 28 * ms},
		{"too long a way round", 2*fanOut + 1, func(a, b int) time.Duration { return max(star(a, b), time.Duration(min(a, b, 1))*512*ms) }, fanOut, fanOut, 28 * ms},
	} {
		v := plannedView(t, c.sites, c.cost)
		for _, root := range []string{"s0-0", "s0-1"} {
			tree, fed, crossings := v.Tree(root), map[string]int{}, 0
			for _, a := range v.Members {
				if parent := v.Member(tree.Parent(a.ID)); parent != nil && parent.Site != a.Site {
					fed[parent.ID]++
					crossings++
				}
			}
			if crossings != c.sites-1 || fed[root] != c.byRoot || tree.Radius() > c.radius {
				t.Errorf("%s, from %s: %d crossings, %v, and a radius of %v", c.name, root, crossings, fed, tree.Radius())
			}
			for id, n := range fed {
				if id != root && n > c.byRest {
					t.Errorf("%s, from %s: %s feeds %d sites", c.name, root, id, n)
				}
			}
		}
	}
}
