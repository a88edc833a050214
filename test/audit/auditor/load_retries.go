package auditor

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"
)

// The answers of ATOLL.OUTCOME.
const (
	wasSaved = "SAVED"
	notSaved = "NOT_SAVED"
	unknown  = "UNKNOWN"
)

// The error of a write whose client hung up on purpose.
const abandoned = "abandoned"

// doubts holds the writes whose outcome is to be asked.
type doubts struct {
	mu        sync.Mutex
	all, open []*op
}

func (d *doubts) add(o *op) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.all, d.open = append(d.all, o), append(d.open, o)
}

// note takes the plain writes that were answered UNCERTAIN.
func (d *doubts) note(ops []*op) {
	for _, o := range ops {
		if o.Status == uncertain && o.Cmd != "once" && !o.named() {
			d.add(o)
		}
	}
}

// pick gives an open write, the newest half of the time, or else an old one to ask again.
func (d *doubts) pick(r *rand.Rand) *op {
	d.mu.Lock()
	defer d.mu.Unlock()
	switch {
	case len(d.open) > 0 && r.IntN(2) == 0:
		return d.open[len(d.open)-1]
	case len(d.open) > 0 && r.IntN(2) == 0:
		return d.open[r.IntN(len(d.open))]
	case len(d.all) > 0:
		return d.all[r.IntN(len(d.all))]
	}
	return nil
}

func (d *doubts) close(o *op) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.open = slices.DeleteFunc(d.open, func(w *op) bool { return w == o })
}

func outcomeOf(w *op) *op { return &op{Cmd: "outcome", Key: w.Key, ID: w.ID} }

// settle asks its node about any node's writes, on either side of a split, and then reads the key.
// Half of those reads wait 3 s, so that the node can change its keeper or its island meanwhile.
func (w *worker) settle() {
	for len(w.told) > 0 && w.told[0].End+3*time.Second < w.mesh.now() {
		w.send(false, get(w.told[0].Key))
		w.told = w.told[1:]
	}
	if write := w.mesh.doubts.pick(w.rand); write != nil && w.connect() {
		ask := outcomeOf(write)
		if w.send(false, ask); ask.Value == wasSaved && write.Cmd != "mset" && readOf(write.Key).Cmd == "get" {
			if w.rand.IntN(2) == 0 {
				w.told = append(w.told, ask)
			} else {
				w.send(false, get(write.Key))
			}
		}
		if ask.Value == wasSaved || ask.Value == notSaved {
			w.mesh.doubts.close(write)
		}
	}
}

// writeOffLostDisks takes the manual's last step after a disk is replaced. A remote run does not know yet which were.
func (m *mesh) writeOffLostDisks(r *record) {
	c := client{mesh: m}
	defer c.close()
	for n, node := range m.nodes {
		if (r.Remote || m.phases[len(m.phases)-1].Disk[n] > 0) && c.connect() {
			_, _ = c.conn.do("ATOLL.FORGET", node.ID, "LOST") // if that fails, so does the check that outcomes settle
		}
	}
}

// askAll asks for every outcome once more, when all is mended.
func (m *mesh) askAll() (ops []*op) {
	clients := make([]client, len(m.nodes))
	var all sync.WaitGroup
	for n := range clients {
		all.Go(func() {
			c := &clients[n]
			*c = client{mesh: m, node: n}
			defer c.close()
			var asks []*op
			for i := n; i < len(m.doubts.all); i += len(clients) {
				asks = append(asks, outcomeOf(m.doubts.all[i]))
			}
			if len(asks) > 0 && c.connect() {
				c.send(false, asks...)
			}
		})
	}
	all.Wait()
	for _, c := range clients {
		ops = append(ops, c.ops...)
	}
	return ops
}

// retry increments a new key under ATOLL.ONCE, so the key's total is how often the command ran.
// It repeats most of them, at once or seconds later, on the same node or any other.
func (w *worker) retry() {
	home := w.node
	defer func() { w.node = home }()
	name := fmt.Sprint("intent:", w.mesh.serial.Add(1))
	first := &op{Cmd: "once", Key: name, ID: name}
	if w.rand.IntN(12) == 0 {
		w.mesh.doubts.add(first) // the question races with the write
	}
	if w.rand.IntN(6) == 0 {
		w.abandon(first)
	} else {
		w.attempt(first)
	}
	if first.Status == "" {
		return
	}
	if first.Status == uncertain && w.rand.IntN(3) == 0 {
		w.mesh.doubts.add(first)
	}
	if first.maybe() || w.rand.IntN(3) == 0 {
		w.again = append(w.again, first)
	}
	// The queue is a few seconds long, so that a fault can fall between two attempts.
	i := slices.IndexFunc(w.again, func(o *op) bool { return o.maybe() && w.rand.IntN(2) == 0 || o.End+3*time.Second < w.mesh.now() })
	if i < 0 {
		return
	}
	last := w.again[i]
	w.again = slices.Delete(w.again, i, i+1)
	if w.node = last.Node; w.rand.IntN(3) > 0 {
		w.node = w.rand.IntN(len(w.mesh.nodes))
	}
	next := &op{Cmd: "once", Key: last.Key, ID: last.ID, Repeat: true}
	if w.attempt(next); next.maybe() || next.Status == tryAgain && w.rand.IntN(2) == 0 {
		w.again = append(w.again, next)
	}
}

// attempt sends one write on a connection of its own, so that no token can hold it back.
func (w *worker) attempt(o *op) {
	w.web, w.token = o.Repeat && w.rand.IntN(3) == 0, ""
	if w.connect() {
		w.send(false, o)
		w.close()
	}
}

// abandon sends a write and hangs up, like a client that times out.
func (w *worker) abandon(o *op) {
	if w.web, w.token = false, ""; w.connect() {
		o.Session, o.Node, o.Start = w.session, w.node, w.mesh.now()
		w.conn.queue(o.args()...)
		w.conn.flush()
		w.close()
		o.End, o.Status, o.Error = w.mesh.now(), lost, abandoned
		w.ops = append(w.ops, o)
	}
}
