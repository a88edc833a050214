package auditor

import (
	"net"
	"time"
)

// How long an impatient client waits before it resets its connection and moves on.
const impatience = 700 * time.Millisecond

// persist sets a key of its own until a write is saved after one that was left in doubt.
// It then leaves the key, so that the final copy shows which of them won.
func (w *worker) persist() {
	if !w.connect() {
		return
	}
	if w.owner != w.session {
		w.own, w.owner, w.doubted = "next:"+w.value(), w.session, false
	}
	write := &op{Cmd: "set", Key: w.own, Arg: w.value()}
	w.send(w.roams, write)
	if w.doubted = w.doubted || write.maybe(); !write.saved() {
		return
	}
	if w.send(w.roams, get(w.own)); w.doubted || w.rand.IntN(20) == 0 {
		w.owner = 0
	}
}

// persistElsewhere does the same, but takes its token to another node after each failure.
func (w *worker) persistElsewhere() {
	w.roams = true
	if w.conn == nil || len(w.ops) > 0 && w.ops[len(w.ops)-1].Status != ok {
		w.close()
		w.node = w.rand.IntN(len(w.mesh.nodes))
	}
	w.persist()
}

// persistImpatiently also gives up on a silent node, in the way that docs/retries.md asks.
func (w *worker) persistImpatiently() {
	if w.conn != nil {
		w.conn.patience = impatience
		w.conn.Conn.(*net.TCPConn).SetLinger(0)
	}
	sent := len(w.ops)
	w.persistElsewhere()
	for _, o := range w.ops[sent:] {
		if o.Status == lost && o.End-o.Start >= impatience {
			o.Error = abandoned
		}
	}
}
