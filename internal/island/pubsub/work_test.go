package pubsub

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

// busiestTurn runs an island until count has reached want, and gives the most that one Step and its messages have added.
func (is *island) busiestTurn(count func() int, want int) (most int) {
	for end := is.now + 2*time.Second; count() < want && is.now < end; is.now += time.Millisecond {
		for _, n := range is.nodes {
			before := count()
			n.step()
			most = max(most, count()-before)
		}
	}
	expect(is.t, "in the end", count(), fmt.Sprint(want))
	return most
}

func TestATurnDeliversToOnlySoMany(t *testing.T) {
	for publisher := range 2 {
		is := newIsland(t, "", "0")
		host := is.nodes[0]
		host.Subscribe(Topic{Name: "alerts"}, 5000)
		var want []string
		for i := range 500 {
			want = append(want, fmt.Sprint(i))
			is.nodes[publisher].publish("alerts", want[i])
		}
		if most := is.busiestTurn(func() int { return len(host.got) }, len(want)); most > 10 {
			t.Errorf("one turn gave %d messages to 5,000 subscribers each", most)
		}
		expect(t, "the messages", host.got, fmt.Sprint(want))
	}
}

func TestATurnTriesOnlySoManyNames(t *testing.T) {
	for name, c := range map[string]struct {
		subscribed, asked Topic
		verb              Verb
		count             int
	}{
		"many patterns": {Topic{Pattern, "*:x:"}, Topic{Name: "team:x:7"}, Publish, 10_000},
		"slow patterns": {Topic{Pattern, "*" + strings.Repeat("a", 100)}, Topic{Name: strings.Repeat("a", 200) + "7"}, Publish, 50},
		"many channels": {Topic{Name: "team:"}, Topic{Name: "*m:7"}, List, 10_000},
	} {
		for asker := range 2 {
			is, answered := newIsland(t, "", "0"), 0
			for i := range c.count {
				is.nodes[0].Subscribe(Topic{c.subscribed.Kind, fmt.Sprint(c.subscribed.Name, i)}, 1)
			}
			for i := range 40 {
				asked := Topic{c.asked.Kind, c.asked.Name + strings.Repeat("x", i%2)} // so that no two share an answer
				is.nodes[asker].Ask(&Question{Verb: c.verb, Topics: []Topic{asked}, Deadline: time.Minute, Done: func(a *Answer) {
					if answered++; len(a.Names) != 1-i%2 && c.verb == List || c.verb == Publish && a.Counts[0] != uint64(1-i%2) {
						t.Errorf("%s: question %d got %v", name, i, a)
					}
				}})
			}
			if most := is.busiestTurn(func() int { return answered }, 40); most > 5 {
				t.Errorf("%s: one turn answered %d questions", name, most)
			}
		}
	}
}

func TestSubscribersThatAreBehindSlowTheirPublishers(t *testing.T) {
	is := newIsland(t, "", "0")
	host, busy := is.nodes[0], true
	host.Busy = func() bool { return busy }
	host.Subscribe(Topic{Name: "c"}, 1)
	own, confirmed := host.publish("c", "own"), 0
	var counts []*int
	for range 100 {
		counts = append(counts, is.nodes[1].publish("c", strings.Repeat("x", 60000)))
	}
	is.run(3 * time.Second)
	expect(t, "while they are behind", []int{*own, *counts[99], len(host.got)}, "[-1 -1 0]")
	for _, count := range counts {
		confirmed += max(*count, 0)
	}
	busy = false
	is.run(time.Second)
	expect(t, "the messages that came", len(host.got), fmt.Sprint(confirmed))
}

func TestANodeThatIsBehindSlowsPublishersSeveralHopsAway(t *testing.T) {
	is := newIsland(t, "", "0", "0", "2")
	last, busy, confirmed := is.nodes[3], true, 0
	last.Busy = func() bool { return busy }
	last.Subscribe(Topic{Name: "c"}, 1)
	is.run(time.Second)
	var counts []*int
	for range 400 {
		counts = append(counts, is.nodes[1].publish("c", strings.Repeat("x", 60000)))
	}
	is.run(3 * time.Second)
	for _, count := range counts {
		confirmed += max(*count, 0)
	}
	busy = false
	is.run(3 * time.Second)
	expect(t, "the messages that came", len(last.got), fmt.Sprint(confirmed))
}
