package users

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"atoll/internal/data/wire"
)

// A network joins Spreaders, named by letters, by links of two streams each way.
type network struct {
	t         *testing.T
	random    *rand.Rand
	now       time.Duration
	ids       string
	nodes     map[string]*Spreader
	streams   []*stream
	bulkStuck bool
	bulkBytes int
}

type stream struct {
	from, to string
	bulk, up bool
	queue    [][]byte
}

func newNetwork(t *testing.T, seed uint64, ids string) *network {
	n := &network{t: t, random: rand.New(rand.NewPCG(seed, 0)), ids: ids, nodes: map[string]*Spreader{}}
	for id := range strings.SplitSeq(ids, "") {
		sender := func(bulk bool) func(string, []byte) {
			streams := map[string]*stream{}
			for peer := range strings.SplitSeq(ids, "") {
				streams[peer] = &stream{from: id, to: peer, bulk: bulk}
				n.streams = append(n.streams, streams[peer])
			}
			return func(peer string, msg []byte) {
				if !bulk && len(msg) > inlineBytes {
					t.Fatalf("%s sends %s %d bytes of kind %d", id, peer, len(msg), msg[0])
				}
				streams[peer].queue = append(streams[peer].queue, msg)
			}
		}
		n.nodes[id] = &Spreader{Boot: n.random.Uint64(), Send: sender(false), SendBulk: sender(true),
			Peer: func(string) Peer { return Peer{Open: true} }}
		n.nodes[id].Start(new(Table))
	}
	return n
}

// link takes pairs of letters.
func (n *network) link(up bool, pairs ...string) {
	for _, pair := range pairs {
		for _, s := range n.streams {
			if s.from+s.to == pair || s.to+s.from == pair {
				s.up, s.queue = up, nil
				n.nodes[s.from].LinkDown(s.to)
			}
		}
		if up {
			n.nodes[pair[:1]].LinkUp(pair[1:])
			n.nodes[pair[1:]].LinkUp(pair[:1])
			for _, s := range n.streams {
				if !s.bulk && (s.from+s.to == pair || s.to+s.from == pair) {
					s.queue = append(s.queue, nil) // the view's hello
				}
			}
		}
	}
}

func (n *network) run(d time.Duration) {
	for end := n.now + d; n.now < end; n.now += 10 * time.Millisecond {
		for _, s := range n.streams {
			for s.up && len(s.queue) > 0 && !(s.bulk && n.bulkStuck) && n.random.IntN(4) > 0 {
				msg, take := s.queue[0], n.nodes[s.to].Message
				if s.queue = s.queue[1:]; msg == nil {
					n.nodes[s.to].Greeted(s.from)
					continue
				} else if msg[0] == wire.KindUserMarks {
					take = n.nodes[s.to].Note
				}
				if s.bulk {
					n.bulkBytes += len(msg)
				}
				if err := take(n.now, s.from, wire.NewReader(msg[1:])); err != nil {
					n.t.Fatal(err)
				}
			}
		}
		for id := range strings.SplitSeq(n.ids, "") {
			n.nodes[id].Step(n.now)
			n.nodes[id].Saved(n.now)
		}
	}
}

// edit gives some users a new password. The result is set once that is confirmed.
func (n *network) edit(id string, first, count int) (confirmed *bool) {
	var edits []Edit
	for i := range count {
		edit, _ := Set(fmt.Sprint("guest", first+i), []string{"on", "resetpass", fmt.Sprint(">", n.random.Int())}, nil)
		edits = append(edits, edit)
	}
	confirmed = new(bool)
	if _, err := n.nodes[id].Edit(n.now, n.now.Milliseconds(), edits, func(saved bool) { *confirmed = saved }); err != nil {
		n.t.Fatal(err)
	}
	return confirmed
}

func (n *network) expectWaiting(want string) {
	n.t.Helper()
	for id, s := range n.nodes {
		if got := s.Awaited(); (got != 0) != strings.Contains(want, id) {
			n.t.Fatalf("%s awaits %x, and just %q should wait", id, got, want)
		}
	}
}

func (n *network) expectAgreement() {
	n.t.Helper()
	n.expectWaiting("")
	for id, s := range n.nodes {
		if !bytes.Equal(s.Table().Append(nil), n.nodes["a"].Table().Append(nil)) || s.Busy() || len(s.offers) > 0 {
			n.t.Fatalf("%s has other users than a, or work left", id)
		}
	}
}

func TestTablesAgreeAfterAnyEditsAndBreaks(t *testing.T) {
	pairs := strings.Fields("ab bc cd de ac be")
	for seed := range uint64(40) {
		n := newNetwork(t, seed, "abcde")
		for range 40 {
			if n.random.IntN(3) == 0 {
				n.edit(pairs[n.random.IntN(len(pairs))][:1], n.random.IntN(40), []int{1, 1, 30}[n.random.IntN(3)])
			} else {
				n.link(n.random.IntN(3) > 0, pairs[n.random.IntN(len(pairs))])
			}
			n.bulkStuck = n.random.IntN(3) == 0
			n.run(10 * time.Millisecond << n.random.IntN(9))
		}
		for _, s := range n.streams { // links that are up stay, since a new one would mend any loss
			if pair := s.from + s.to; !s.up && strings.Contains("abcde", pair) {
				n.link(true, pair)
			}
		}
		n.bulkStuck = false
		n.run(2 * warningLife)
		n.expectAgreement()
	}
}

func TestOnlyTheSideThatLacksUsersWaitsAndOnlyWhileTheyAreOnTheirWay(t *testing.T) {
	n := newNetwork(t, 1, "abcdef")
	n.link(true, "ab", "bc", "cd", "de", "ce", "ef")
	confirmed := n.edit("a", 0, 200)
	for !*confirmed && n.now < Patience {
		n.run(10 * time.Millisecond)
	}
	if !*confirmed || n.nodes["f"].Table().Empty() {
		t.Fatalf("confirmed: %v, and that must wait for the last node", *confirmed)
	}
	n.run(time.Second)
	before := n.bulkBytes
	n.link(true, "bc")
	if n.run(time.Second); n.bulkBytes != before {
		t.Error("equal tables were sent")
	}

	n.link(false, "bc", "ef")
	n.edit("a", 0, 200)
	n.run(time.Second)
	n.bulkStuck = true
	n.link(true, "bc")
	n.run(3 * warningLife)
	n.expectWaiting("cde")
	n.link(true, "ef")
	n.run(warnEvery / 5)
	n.expectWaiting("cdef")

	n.link(false, "bc")
	n.run(warningLife + warnEvery)
	n.expectWaiting("")
	n.bulkStuck = false
	n.link(true, "bc")
	n.run(warnEvery)
	n.expectAgreement()
}

func TestAUserThatHasNotChangedWaitsForNoOthers(t *testing.T) {
	n := newNetwork(t, 1, "abcd")
	n.link(true, "ab", "bc", "cd")
	n.edit("a", 0, 200)
	n.run(time.Second)
	n.link(false, "bc")
	n.edit("a", 100, 101)
	n.run(time.Second)
	n.bulkStuck = true
	n.link(true, "bc")
	n.run(time.Second)
	d := n.nodes["d"]
	for i := range 201 {
		if name := fmt.Sprint("guest", i); (d.Awaited().Has(name) && !d.Unchanged().Has(name)) != (i >= 100) {
			t.Errorf("%s waits: %v", name, i < 100)
		}
	}
}
