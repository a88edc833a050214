package pubsub

import (
	"cmp"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"atoll/internal/mesh/link"
)

// An island's nodes are named by their index. Node 0 starts as the host.
type island struct {
	t       *testing.T
	now     time.Duration
	nodes   []*node
	carried map[string]int // bytes of messages, by "from>to"
	whole   bool           // its nodes stay together, whatever their parents
	delays  map[[2]string]time.Duration
}

type node struct {
	Broker
	island *island
	id     string
	route  Route
	out    []packet
	got    []string
	since  Stamp // of its subscription
	parcel int   // bytes that wait ahead of its messages
	stuck  bool  // its messages do not leave
}

type packet struct {
	to    string
	class link.Class
	msg   []byte
	due   time.Duration
}

func (n *node) Send(to string, class link.Class, msg []byte) {
	n.out = append(n.out, packet{to, class, msg, n.island.now + n.island.delays[[2]string{n.id, to}]})
}

// A stuck link is a long one: what it has yet to deliver is in the air, and not in its queue.
func (n *node) Queued(string, link.Class) int { return n.parcel }

func (n *node) Unacked(to string, class link.Class) int {
	queued := n.parcel
	for _, p := range n.out {
		if n.stuck && p.to == to && p.class == class {
			queued += len(p.msg)
		}
	}
	return queued
}

func newIsland(t *testing.T, parents ...string) *island {
	is := &island{t: t, carried: map[string]int{}}
	for i, parent := range parents {
		n := &node{island: is, id: fmt.Sprint(i), route: Route{Open: true, Parent: parent}}
		n.Broker = Broker{Boot: uint64(i + 1), Links: n, Members: n.members, Log: slog.New(slog.DiscardHandler),
			Deliver: func(_ Topic, _ []string, payload []byte, stamp Stamp) {
				if !stamp.Before(n.since) {
					n.got = append(n.got, string(payload))
				}
			}}
		is.nodes = append(is.nodes, n)
	}
	return is
}

// root is the boot of the node that its parents lead to, unless its route names one.
func (n *node) root() uint64 {
	at := n
	for range n.island.nodes {
		if at.route.Parent == "" || at.route.Host != 0 {
			return cmp.Or(at.route.Host, at.Boot)
		}
		i, _ := strconv.Atoi(at.route.Parent)
		at = n.island.nodes[i]
	}
	return 0
}

// top is the node that its parents lead to.
func (n *node) top() *node {
	for range n.island.nodes {
		if i, err := strconv.Atoi(n.route.Parent); err == nil {
			n = n.island.nodes[i]
		}
	}
	return n
}

// members yields the nodes of its tree.
func (n *node) members(yield func(uint64) bool) {
	for _, other := range n.island.nodes {
		if together := other.top() == n.top() || n.island.whole; together && !yield(other.Boot) {
			return
		}
	}
}

func (n *node) step() {
	n.Keep()
	route := n.route
	route.Host = n.root()
	n.Step(n.island.now, route)
	out := n.out
	n.out = nil
	for _, p := range out {
		if p.class == link.Backlog && n.stuck || n.island.now < p.due {
			n.out = append(n.out, p)
			continue
		}
		if p.class == link.Backlog {
			n.island.carried[n.id+">"+p.to] += len(p.msg)
		}
		to, _ := strconv.Atoi(p.to)
		if err := n.island.nodes[to].Message(n.island.now, n.id, p.msg); err != nil {
			n.island.t.Fatal(err)
		}
	}
}

func (is *island) run(length time.Duration) {
	for end := is.now + length; is.now < end; is.now += 5 * time.Millisecond {
		for _, n := range is.nodes {
			n.step()
		}
	}
}

// publish gives where the number of receivers will be: -1 if it is refused, and -2 until then.
func (n *node) publish(channel, payload string) *int {
	count := new(-2)
	n.Ask(&Question{Topics: []Topic{{Name: channel}}, Payload: []byte(payload), Deadline: n.island.now + 2*time.Second, Done: func(a *Answer) {
		if *count = -1; a != nil {
			*count = int(a.Counts[0])
		}
	}})
	return count
}

func expect(t *testing.T, what string, got any, want string) {
	t.Helper()
	if fmt.Sprint(got) != want {
		t.Errorf("%s: got %v, want %s", what, got, want)
	}
}

func TestAMessageCrossesOnlyLinksThatLeadToASubscriber(t *testing.T) {
	is := newIsland(t, "", "0", "1", "1", "0", "4")
	is.nodes[3].Subscribe(Topic{Channel, "near"}, 2)
	is.nodes[5].Subscribe(Topic{Pattern, "f*"}, 1)
	is.run(time.Second)
	for channel, want := range map[string]string{"near": "2 map[1>3:30 2>1:30]", "far": "1 map[0>4:29 1>0:29 2>1:29 4>5:29]", "none": "0 map[]"} {
		clear(is.carried)
		count := is.nodes[2].publish(channel, "x")
		is.run(time.Second)
		expect(t, channel, fmt.Sprint(*count, is.carried), want)
	}
}

func TestSubscriptionsFollowTheHostAndEndWithTheirLink(t *testing.T) {
	is := newIsland(t, "", "0", "1", "2")
	for _, n := range is.nodes {
		n.Subscribe(Topic{Name: "c"}, 1)
	}
	is.run(time.Second)
	for i, parent := range []string{"1", "2", "3", ""} {
		is.nodes[i].route.Parent = parent
	}
	is.run(time.Second)
	all := is.nodes[1].publish("c", "a")
	is.run(time.Second)
	is.nodes[0].route = Route{}
	is.nodes[0].LinkDown("1")
	is.nodes[1].LinkDown("0")
	rest, cutOff := is.nodes[1].publish("c", "b"), is.nodes[0].publish("c", "c")
	is.run(3 * time.Second)
	expect(t, "receivers", []int{*all, *rest, *cutOff}, "[4 3 -1]")
	expect(t, "messages", [][]string{is.nodes[0].got, is.nodes[3].got}, "[[a] [a b]]")
}

func TestAFewMessagesPassAParcelAndKeepTheirOrder(t *testing.T) {
	is := newIsland(t, "", "0")
	host, far := is.nodes[0], is.nodes[1]
	far.Subscribe(Topic{Channel, "c"}, 1)
	is.run(time.Second)
	host.stuck, host.parcel = true, 1<<20
	long := strings.Repeat("x", liveBytes)
	for _, payload := range []string{"first", long, "last"} {
		host.publish("c", payload)
		is.run(time.Second)
	}
	expect(t, "behind the parcel", far.got, "[first]")
	host.stuck, host.parcel = false, 0
	is.run(time.Second)
	expect(t, "after it", far.got, "[first "+long+" last]")
}

func TestAStuckLinkHoldsBoundedMemory(t *testing.T) {
	for _, publisher := range []int{0, 1} {
		is := newIsland(t, "", "0", "1")
		is.nodes[2].Subscribe(Topic{Name: "c"}, 1)
		is.nodes[1].stuck = true
		is.run(time.Second)
		var last *int
		for range 500 {
			last = is.nodes[publisher].publish("c", strings.Repeat("x", 60000))
		}
		is.run(3 * time.Second)
		is.nodes[1].stuck = false
		is.run(3 * time.Second)
		// A publisher whose own link is stuck is refused. One further off cannot know.
		expect(t, "the last answer, and the messages that came", []int{*last, len(is.nodes[2].got)}, []string{"[1 144]", "[-1 23]"}[publisher])
	}
}

// Nodes take any parent at any time, so there are loops and several hosts.
func TestChangingTreesNeverRepeatOrReorder(t *testing.T) {
	for seed := range uint64(50) {
		r, is := rand.New(rand.NewPCG(seed, 0)), newIsland(t, "", "0", "0", "1", "1", "2")
		counts := map[string]*int{}
		for _, n := range is.nodes {
			n.Subscribe(Topic{Pattern, "*"}, 1)
		}
		for i := range 3000 {
			n := is.nodes[r.IntN(len(is.nodes))]
			switch is.now += time.Millisecond; r.IntN(10) {
			case 0:
				n.route.Parent = strings.Trim(fmt.Sprint(r.IntN(len(is.nodes))), n.id)
			case 1, 2:
				text := fmt.Sprintf("%s:%04d", n.id, i)
				counts[text] = n.publish(fmt.Sprint(r.IntN(2)), text)
			default:
				n.step()
			}
		}
		for _, n := range is.nodes {
			n.route.Parent = strings.Trim("0", n.id)
		}
		is.run(3 * time.Second)
		counts["3:last"] = is.nodes[3].publish("0", "3:last")
		is.run(time.Second)
		expect(t, "receivers in the end", *counts["3:last"], "6")
		for _, n := range is.nodes {
			expect(t, "the last message", slices.Contains(n.got, "3:last"), "true")
			last := map[byte]string{}
			for _, text := range n.got {
				if text <= last[text[0]] || *counts[text] < 0 {
					t.Fatalf("seed %d: %s got %s, whose answer was %d, after %s", seed, n.id, text, *counts[text], last[text[0]])
				}
				last[text[0]] = text
			}
		}
	}
}

// resubscribe takes the place of a node's subscriber once the host has answered.
func (n *node) resubscribe() {
	n.Ask(&Question{Verb: Totals, Deadline: n.island.now + 2*time.Second, Done: func(a *Answer) { n.since = a.Stamp }})
	n.island.run(time.Second)
}

func TestASubscriptionSkipsOnlyTheMessagesFromBeforeIt(t *testing.T) {
	for _, c := range []struct {
		name, want string
		change     func(nodes []*node)
	}{
		{"one host", "[after]", func([]*node) {}},
		{"a new host", "[after]", func(nodes []*node) {
			nodes[0].route.Parent, nodes[1].route.Parent = "1", ""
			for _, n := range nodes {
				n.route.Epoch++
			}
		}},
	} {
		is := newIsland(t, "", "0", "1", "0")
		publisher, relay, far := is.nodes[3], is.nodes[1], is.nodes[2]
		relay.stuck = true
		far.Subscribe(Topic{Name: "c"}, 1)
		is.run(time.Second)
		publisher.publish("c", "before")
		is.run(time.Second)
		c.change(is.nodes)
		far.resubscribe()
		publisher.publish("c", "after")
		relay.stuck = false
		is.run(time.Second)
		expect(t, c.name, far.got, c.want)
	}
}

func TestASubscriptionThatAPassingHostConfirmedHearsLaterEpochs(t *testing.T) {
	is := newIsland(t, "", "0", "0")
	is.nodes[0].route.Epoch = 9
	is.nodes[2].Subscribe(Topic{Name: "c"}, 1)
	is.nodes[2].resubscribe()
	is.nodes[1].route, is.nodes[2].route = Route{Open: true, Epoch: 5}, Route{Open: true, Parent: "1", Epoch: 5}
	is.run(time.Second)
	is.nodes[1].publish("c", "later")
	is.run(time.Second)
	expect(t, "messages", is.nodes[2].got, "[later]")
}

// Node 2 has had its own host, with an epoch number below or above the others'. The message waits on its way to node 1.
func TestAMessageThatWaitsForALinkCrossesNoSplit(t *testing.T) {
	for _, apart := range []uint64{2, 4} {
		for name, next := range map[string]Route{"the merge": {Host: 1, Epoch: 5}, "the moment before it": {Host: 3, Epoch: apart}} {
			is := newIsland(t, "", "0", "")
			host, near, far := is.nodes[0], is.nodes[1], is.nodes[2]
			follow := func(r Route, nodes ...*node) {
				for _, n := range nodes {
					n.route.Host, n.route.Epoch = r.Host, r.Epoch
				}
				is.run(time.Second)
			}
			near.Subscribe(Topic{Name: "c"}, 1)
			far.Subscribe(Topic{Name: "c"}, 1)
			follow(Route{Host: 3, Epoch: apart}, far)
			follow(Route{Host: 1, Epoch: 3}, host, near)
			host.stuck = true
			host.publish("c", "apart")
			is.run(time.Second)
			far.route.Parent = "1"
			follow(next, far)
			host.stuck = false
			follow(Route{Host: 1, Epoch: 5}, host, near)
			follow(Route{Host: 1, Epoch: 5}, far)
			host.publish("c", "together")
			is.run(time.Second)
			expect(t, "in "+name+", its own side", near.got, "[apart together]")
			expect(t, "in "+name+", the other side", far.got, "[together]")
		}
	}
}

// overtakeOpening publishes under host 1, while a subscriber's node still follows an earlier epoch of some host.
func overtakeOpening(t *testing.T, lastHost uint64) string {
	is := newIsland(t, "", "0")
	host, late := is.nodes[0], is.nodes[1]
	host.route.Host, host.route.Epoch = 1, 5
	late.route = Route{Parent: "0", Host: lastHost, Epoch: 4}
	late.Subscribe(Topic{Name: "c"}, 1)
	is.run(time.Second)
	count := host.publish("c", "early")
	is.run(time.Second)
	late.route = Route{Open: true, Parent: "0", Host: 1, Epoch: 5}
	is.run(time.Second)
	return fmt.Sprint(*count, late.got)
}

func TestAMessageThatOvertakesItsHostsOpeningIsDelivered(t *testing.T) {
	expect(t, "receivers and messages", overtakeOpening(t, 1), "1 [early]")
}

// The late node still names the last host, so it has yet to meet the one that stamps the message.
func TestAMessageThatOvertakesANewHostsOpeningIsDelivered(t *testing.T) {
	expect(t, "receivers and messages", overtakeOpening(t, 9), "1 [early]")
}

// The late node has met the last host. Its messages must not pass one of the next host's.
func TestAMessageWaitsBehindOneOfAHostThatItsNodeHasYetToMeet(t *testing.T) {
	b := &newIsland(t, "").nodes[0].Broker
	var got []string
	b.Deliver = func(_ Topic, _ []string, payload []byte, _ Stamp) { got = append(got, string(payload)) }
	b.Subscribe(Topic{Name: "c"}, 1)
	b.met = map[uint64]uint64{1: 1}
	for _, m := range []message{{boot: 7, stamp: Stamp{host: 2}, payload: []byte("unmet")}, {boot: 7, stamp: Stamp{host: 1}, payload: []byte("behind")}, {boot: 8, stamp: Stamp{host: 1}, payload: []byte("other")}} {
		m.to, m.stamp.count = Topic{Name: "c"}, 1
		b.deliver(0, m, nil)
	}
	expect(t, "at first", got, "[other]")
	b.stepUnmet(b.stepUnmet(0))
	expect(t, "once that host has not come", got, "[other behind]")
}

// Node 2 is alone when the message is published. The others may keep their epoch through its return.
func TestAQueuedMessageMissesANodeThatHadNoHost(t *testing.T) {
	for _, epoch := range []uint64{1, 5} {
		is := newIsland(t, "", "0", "1")
		host, relay, far := is.nodes[0], is.nodes[1], is.nodes[2]
		for _, n := range is.nodes {
			n.route.Epoch = 1
			n.Subscribe(Topic{Name: "c"}, 1)
		}
		is.run(time.Second)
		far.route, host.stuck = Route{Epoch: 1}, true
		far.LinkDown("1")
		relay.LinkDown("2")
		is.run(time.Second)
		host.publish("c", "apart")
		is.run(time.Second)
		far.route = Route{Open: true, Parent: "1", Epoch: epoch}
		host.route.Epoch, relay.route.Epoch = epoch, epoch
		is.run(time.Second)
		host.publish("c", "together")
		host.stuck = false
		is.run(time.Second)
		expect(t, "its own side", relay.got, "[apart together]")
		expect(t, "the other side", far.got, "[together]")
	}
}
