package fresh

import (
	"slices"
	"time"

	"atoll/internal/data/wire"
	"atoll/internal/mesh/link"
)

// A node that waits for a proof newer than it has sends a wish up the tree. The host then makes an extra
// proof, which goes only to those who wished. Each node has one wish on its way at a time, so a crowd of new
// connections costs a link one proof each round trip. A wish that is lost is met by the next regular proof.
type wishes struct {
	wanted   time.Duration // this node or one below it waits for a proof as of then
	wishedAt time.Duration
}

// A wish is a child's. Any proof as of its coming is also as of its sending.
type wish struct {
	open   bool
	sentAt time.Duration // on the child's clock
	cameAt time.Duration
}

func (w wish) metBy(p Proof) bool { return w.open && p.AsOf >= w.cameAt }

// Want says that somebody waits for a proof as of a time.
func (y *Relay) Want(at time.Duration) { y.wanted = max(y.wanted, at) }

// Wish passes that on, if it is time to. It reports true if the node has no parent, and must make the proof if it is the host.
func (y *Relay) Wish(now time.Duration) (own bool) {
	if y.wanted <= y.latest.AsOf || y.wishedAt > y.latest.AsOf || y.latest.Serial == 0 || !y.Current(now) {
		return false
	}
	if y.wishedAt = now; y.parent != "" && !y.links.Spares(y.parent) {
		y.links.Send(y.parent, link.Control, wire.AppendInt([]byte{wire.KindWish}, int64(now)))
	}
	return y.parent == ""
}

// OnWish handles a child's wish.
func (y *Relay) OnWish(now time.Duration, peer string, r *wire.Reader) error {
	w := wish{open: true, sentAt: time.Duration(r.Int()), cameAt: now}
	if err := r.Done(); err != nil {
		return err
	}
	if i := slices.IndexFunc(y.askers, func(a asker) bool { return a.peer == peer }); i >= 0 {
		y.askers[i].wish = w
		y.Want(now)
	}
	return nil
}
