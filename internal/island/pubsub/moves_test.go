package pubsub

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// Each tree gives the parents of a host's site, nodes 0 and 1, and of two others, 2 to 5 and 6 to 7.
var trees = [][]string{
	{"", "0", "0", "2", "2", "2", "0", "6"},
	{"", "0", "3", "0", "3", "3", "0", "6"},
	{"", "0", "4", "4", "1", "4", "7", "1"},
	{"", "0", "6", "2", "2", "2", "0", "6"},
	{"", "0", "5", "5", "5", "0", "7", "5"},
}

// Links have different delays, and each node learns of the next tree at its own time.
func TestNoMessageIsLostWhileTheTreeChanges(t *testing.T) {
	for seed := range uint64(60) {
		r := rand.New(rand.NewPCG(seed, 0))
		is := newIsland(t, trees[r.IntN(len(trees))]...)
		is.whole = true
		is.delays = map[[2]string]time.Duration{}
		wants := map[*node]string{}
		for _, n := range is.nodes {
			n.route.Radius = 200 * time.Millisecond
			for _, to := range is.nodes {
				is.delays[[2]string{n.id, to.id}] = time.Duration(r.IntN(40)) * time.Millisecond
			}
			if r.IntN(2) == 0 {
				wants[n] = fmt.Sprint(r.IntN(2))
				n.Subscribe([]Topic{{Channel, wants[n]}, {Pattern, wants[n] + "*"}}[r.IntN(2)], 1)
			}
		}
		is.run(time.Second)
		next, switchAt, sent := trees[r.IntN(len(trees))], r.Perm(60), map[string][]string{}
		for turn := range 400 {
			for i, n := range is.nodes {
				if turn == 20+switchAt[i] {
					n.route.Parent = next[i]
				}
			}
			n, channel := is.nodes[r.IntN(len(is.nodes))], fmt.Sprint(r.IntN(2))
			text := fmt.Sprintf("%s:%04d", n.id, turn)
			n.publish(channel, text)
			sent[channel] = append(sent[channel], text)
			is.run(5 * time.Millisecond)
		}
		is.run(3 * time.Second)
		for n, channel := range wants {
			slices.SortStableFunc(n.got, func(a, b string) int { return int(a[0]) - int(b[0]) })
			if want := slices.Sorted(slices.Values(sent[channel])); !slices.Equal(n.got, want) {
				t.Fatalf("seed %d: node %s got %d of %d messages, or some out of order", seed, n.id, len(n.got), len(want))
			}
		}
		for _, n := range is.nodes {
			expect(t, "what is left of the move", []int{len(n.fades), n.fading.weight, len(n.arrivals), n.earlyBytes}, "[0 0 0 0]")
		}
	}
}
