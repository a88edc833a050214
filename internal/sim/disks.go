package sim

import (
	"log/slog"
	"slices"

	"atoll/internal/epoch"
	"atoll/internal/order"
	"atoll/internal/sim/memfs"
)

// A diskWatch knows which disks had synced a write's value by the time of its answer.
type diskWatch struct {
	unanswered []*attempt
	pairs      map[string]pair // by the epoch's name in a receipt
}

// A pair is the host and the standby of an epoch.
type pair struct {
	epoch.Epoch
	standby string
}

// watchValue follows a write until it is answered. Only a SET has bytes that no other write has.
func (d *diskWatch) watchValue(a *attempt) {
	if len(a.op.Value) > 0 {
		a.syncedOn = map[string]bool{}
		d.unanswered = append(d.unanswered, a)
	}
}

// noteSynced runs after each disk job of m.
func (d *diskWatch) noteSynced(m *Machine) {
	d.unanswered = slices.DeleteFunc(d.unanswered, func(a *attempt) bool { return a.done })
	for _, a := range d.unanswered {
		if !a.syncedOn[m.ID] && m.Disk.Durable(a.op.Value) {
			a.syncedOn[m.ID] = true
		}
	}
}

// notePair learns of epochs from the nodes' logs, since a short one may never show in a status.
func (d *diskWatch) notePair(r slog.Record) {
	if r.Message != "following epoch" {
		return
	}
	var e epoch.Epoch
	var standby string
	for a := range r.Attrs {
		switch a.Key {
		case "epoch":
			e = a.Value.Any().(epoch.Epoch)
		case "standby":
			standby = a.Value.String()
		}
	}
	if d.pairs == nil {
		d.pairs = map[string]pair{}
	}
	d.pairs[e.String()] = pair{e, standby}
}

// takenOver reports whether the host and the standby of an epoch after the receipt's have synced the value.
func (d *diskWatch) takenOver(a *attempt, o order.Outcome) bool {
	ordered, known := d.pairs[o.Epoch]
	for _, p := range d.pairs {
		if known && p.After(ordered.Epoch) && a.syncedOn[p.Host] && a.syncedOn[p.standby] {
			return true
		}
	}
	return false
}

// checkSynced requires that a saved value was synced on a host and its standby:
// those of its receipt, or those of a later epoch.
func (c *client) checkSynced(a *attempt, o order.Outcome) {
	if a.syncedOn == nil || a.syncedOn[o.Host] && a.syncedOn[o.Standby] || c.w.takenOver(a, o) {
		return
	}
	c.w.failf("a write of epoch %s (standby %s) was saved on %s without being synced on a host and its standby, only on %v: %+v",
		o.Epoch, o.Standby, c.at.ID, a.syncedOn, a.Op)
}

// noteFiles lists all disks for checkKept, if the client's node may be the host.
func (c *client) noteFiles() {
	c.files = nil
	if s := c.at.Node.Status(); s.Role == "keeper" && (s.Host == "" || s.Host == c.at.ID) {
		c.files = map[*memfs.FS][]string{}
		for _, m := range c.w.machines {
			c.files[m.Disk], _ = m.Disk.List()
		}
	}
}

// copiesOf counts the disks that have synced value.
func (w *World) copiesOf(value []byte) (n int) {
	for _, m := range w.machines {
		if m.Disk.Durable(value) {
			n++
		}
	}
	return n
}

// checkKept looks for a saved value that must still be on the disks of its host and its standby.
// It does so on the host's own node, whose answer comes before either can have
// moved the value into a checkpoint, unless it has left the epoch and its files have changed.
func (c *client) checkKept(a *attempt, o order.Outcome) {
	if !a.direct || c.at.ID != o.Host || len(a.op.Value) == 0 {
		return
	}
	if c.at.Node.Status().Epoch != o.Epoch && c.w.copiesOf(a.op.Value) >= 2 {
		return // the receipt's two nodes need not hold it any more; checkSynced has judged it
	}
	for _, m := range []*Machine{c.at, c.w.Machine(o.Standby)} {
		if m.Node == nil {
			continue
		}
		before, known := c.files[m.Disk]
		names, _ := m.Disk.List()
		if (m.Node.Status().Epoch == o.Epoch || known && slices.Equal(before, names)) && !m.Disk.Durable(a.op.Value) {
			c.w.failf("a write was saved without being synced on %s: %+v", m.ID, a.Op)
		}
	}
}
