package member

import (
	"time"

	"atoll/internal/data/frontier"
	"atoll/internal/data/wire"
)

// askCoverEvery is the least. A random part keeps two nodes from yielding to each other for ever.
const askCoverEvery = 100 * time.Millisecond

// A keeper may write its files again from memory only once others, asked since, have said that their disks have all those records.
// One that says so withdraws its own question, and one that is rewriting says nothing. So those that answered the latest
// rewriter still have their files, and no timer or host decides that.
type covering struct {
	ticket  uint64                       // of the open question, or 0
	answers map[string]frontier.Frontier // to it
	askAt   time.Duration
}

func (n *Node) stepCover() {
	c, now := &n.room.cover, n.steppedAt
	_, disks := n.replica.NeedsCover()
	if disks == 0 {
		c.ticket = 0
	}
	if disks == 0 || now < c.askAt {
		return
	}
	if c.ticket == 0 {
		c.ticket, c.answers = n.rand.Uint64()|1, map[string]frontier.Frontier{}
	}
	c.askAt = now + askCoverEvery + time.Duration(n.rand.Int64N(int64(askCoverEvery)))
	for _, m := range n.view.Core {
		if m.ID != n.cfg.ID && m.Room.Stored > 0 {
			n.sendTo(m.ID, wire.AppendFixed(wire.AppendBytes([]byte{wire.KindAskCover}, n.cfg.ID), c.ticket))
		}
	}
}

func (n *Node) onAskCover(r *wire.Reader) error {
	from, ticket := r.Text(), r.Fixed()
	if err := r.Done(); err != nil || !n.replica.Vouches() || n.keeping.leaving {
		return err
	}
	n.room.cover.ticket = 0
	n.sendTo(from, n.replica.Held().Append(wire.AppendFixed(wire.AppendBytes([]byte{wire.KindCovered}, n.cfg.ID), ticket)))
	return nil
}

func (n *Node) onCovered(r *wire.Reader) error {
	c := &n.room.cover
	from, ticket, held := r.Text(), r.Fixed(), frontier.Read(r)
	if err := r.Done(); err != nil || ticket == 0 || ticket != c.ticket {
		return err
	}
	c.answers[from] = held
	if _, disks := n.replica.NeedsCover(); disks > 0 && n.replica.Rewrite(onDisks(c.answers, disks)) {
		c.ticket = 0
	}
	return nil
}

// onDisks is the records that at least so many of the answers have.
func onDisks(answers map[string]frontier.Frontier, disks int) frontier.Frontier {
	atLeast := make([]frontier.Frontier, disks) // on one disk, on two, and so on
	for _, held := range answers {
		for i := disks - 1; i > 0; i-- {
			atLeast[i] = atLeast[i].Union(atLeast[i-1].Intersect(held))
		}
		atLeast[0] = atLeast[0].Union(held)
	}
	return atLeast[disks-1]
}
