package drill

import (
	"context"
	"slices"
	"time"

	"atoll/test/drill/load"
)

// A poller asks all nodes for their standings again and again, on connections that it
// keeps. A question outlives its poll, so a lost packet does not look like a change.
type poller struct {
	stop    context.CancelFunc // closes the connections
	clients []*load.Client
	asking  []bool
	latest  []standing
	answers chan polled
	round   int
}

type polled struct {
	node, round int
	standing    standing
}

func newPoller(ctx context.Context, nodes []load.Node) *poller {
	n := len(nodes)
	p := &poller{asking: make([]bool, n), latest: make([]standing, n), answers: make(chan polled, n)}
	ctx, p.stop = context.WithCancel(ctx)
	for _, node := range nodes {
		p.clients = append(p.clients, load.NewClient(ctx, node))
	}
	return p
}

// poll gives each node's latest standing, which is zero if its last question failed.
// current says that all the others answer questions that this poll asked.
func (p *poller) poll(limit time.Duration) (standings []standing, current bool) {
	p.round++
	for node, c := range p.clients {
		if !p.asking[node] {
			p.asking[node] = true
			go func(round int) {
				s, _ := askStanding(c)
				p.answers <- polled{node, round, s}
			}(p.round)
		}
	}
	fresh := make([]bool, len(p.clients))
	for late := time.After(limit); late != nil && slices.Contains(p.asking, true); {
		select {
		case a := <-p.answers:
			p.asking[a.node], p.latest[a.node], fresh[a.node] = false, a.standing, a.round == p.round
		case <-late:
			late = nil
		}
	}
	current = true
	for node, s := range p.latest {
		current = current && (fresh[node] || s == standing{})
	}
	return slices.Clone(p.latest), current
}
