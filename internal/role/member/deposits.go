package member

import (
	"slices"
	"time"

	"atoll/internal/data/wire"
	"atoll/internal/mesh/view"
)

// A snapshot can take any fact off one disk. So a node acts on some entries of its directory only once a witness has saved them too.
// See journal/decisions/snapshots.md.

// depositAgain is when the next witness is asked, if the last has not answered.
const depositAgain = 200 * time.Millisecond

// A deposit is such a request, as its sender keeps it.
type deposit struct {
	serial    uint64 // 0 while there is none
	ids       []string
	entries   []byte
	changes   uint64 // the PeerChanges that the sender's own disk must have
	asked     int
	askAt     time.Duration
	witnessed bool
}

// A lodged deposit is another node's, which is answered once the disk has so many PeerChanges.
type lodged struct {
	from            string
	serial, changes uint64
}

type deposits struct {
	strikes deposit // of a holder's bystanders
	lodged  []lodged
}

// press reports whether the directory must be saved at once.
func (d *deposits) press() bool { return len(d.lodged) > 0 || d.strikes.serial != 0 }

// deposit begins d with the entries of some nodes, or goes on with it. It names those nodes once both disks have them.
func (n *Node) deposit(now time.Duration, d *deposit, ids func() []string, mayWitness func(id string) bool) (done []string) {
	if d.serial == 0 {
		if d.ids = ids(); len(d.ids) == 0 {
			return nil
		}
		*d = deposit{serial: n.rand.Uint64() | 1, ids: d.ids, entries: n.mesh.ExportEntries(d.ids), changes: n.mesh.PeerChanges()}
	}
	if d.witnessed && n.hasSavedPeers(d.changes) {
		done, *d = d.ids, deposit{}
	} else if !d.witnessed && now >= d.askAt {
		d.askAt = now + depositAgain
		witnesses := slices.DeleteFunc(slices.Clone(n.view.Members), func(m *view.Advert) bool {
			return m.ID == n.cfg.ID || !m.DiskOK || !mayWitness(m.ID)
		})
		if len(witnesses) > 0 {
			msg := wire.AppendFixed(wire.AppendBytes([]byte{wire.KindDeposit}, n.cfg.ID), d.serial)
			n.sendTo(witnesses[d.asked%len(witnesses)].ID, append(msg, d.entries...))
			d.asked++
		}
	}
	return done
}

func (n *Node) hasSavedPeers(changes uint64) bool {
	return n.peerChanges >= changes && n.replica.MetaSaved()
}

func (n *Node) onDeposit(r *wire.Reader) error {
	from, serial := r.Text(), r.Fixed()
	if r.Err() != nil {
		return r.Err()
	}
	err := n.mesh.ImportDirectory(r.Rest())
	if d := &n.deposits; err == nil && n.replica.Healthy() {
		d.lodged = slices.DeleteFunc(d.lodged, func(l lodged) bool { return l.serial == serial })
		d.lodged = append(d.lodged, lodged{from, serial, n.mesh.PeerChanges()})
	}
	return err
}

func (n *Node) onDeposited(r *wire.Reader) error {
	if d := &n.deposits.strikes; r.Fixed() == d.serial {
		d.witnessed = true
	}
	return r.Done()
}

// answerDeposits tells the senders of those that the disk has.
func (n *Node) answerDeposits() {
	n.deposits.lodged = slices.DeleteFunc(n.deposits.lodged, func(l lodged) bool {
		saved := n.hasSavedPeers(l.changes)
		if saved {
			n.sendTo(l.from, wire.AppendFixed([]byte{wire.KindDeposited}, l.serial))
		}
		return saved
	})
}
