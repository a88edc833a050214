package sim

import (
	"bytes"
	"log/slog"
	"slices"
	"time"

	"atoll/internal/data/epoch"
	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
	"atoll/internal/island/order"
	"atoll/internal/storage/store"
	"atoll/test/sim/memfs"
)

const (
	// recordLife outlasts any wait for an answer, pauses included.
	recordLife = 2 * time.Minute
	// Of this many looks at a small disk, one replays it even if a log has the batch's very bytes.
	replayEvery, smallDisk = 64, 1 << 20
)

// A diskWatch finds the record behind each saved write, to look for it on disks.
type diskWatch struct {
	batches  map[frontier.Range]*proposal
	records  map[string][]ordered      // by key, oldest first
	replaced map[frontier.Dot]bool     // see unfreed
	standing map[string][]frontier.Dot // by key, the records that are not
	pairs    map[string]reign          // by the epoch's name in a receipt
	looks    int
	onLog    func(m *Machine, message string) // for a script, which may time a fault by it
}

func newDiskWatch() diskWatch {
	return diskWatch{batches: map[frontier.Range]*proposal{}, records: map[string][]ordered{}, pairs: map[string]reign{}}
}

// A pair is the host and the standby of an epoch.
type pair struct {
	epoch.Epoch
	standby string
}

// A reign is a pair, and when the first node followed it.
type reign struct {
	pair
	from time.Duration
}

// A proposal is a batch that a standby was given.
type proposal struct {
	record.Batch
	at    time.Duration
	pairs []pair // whose standby had it in its tail while in office
}

// An ordered is a record that changed its key.
type ordered struct {
	record.Entry
	in      *proposal
	gathers bool // it has the state after several increments, whose own records have none
}

// A lostDisk is what a disk had synced when a fault or a change of role took its data.
type lostDisk struct {
	*memfs.FS
	at time.Duration
}

func (m *Machine) noteDiskLost() {
	m.copyAtDeath = nil
	m.lostDisks = slices.DeleteFunc(m.lostDisks, func(d lostDisk) bool { return m.w.now-d.at > recordLife })
	m.lostDisks = append(m.lostDisks, lostDisk{m.Disk.Synced(), m.w.now})
}

// noteLog learns from a node's log what may be too brief to show in its status.
func (m *Machine) noteLog(r slog.Record) {
	if m.w.onLog != nil {
		m.w.onLog(m, r.Message)
	}
	switch r.Message {
	case "gave up the copy: this node is now a cache":
		m.noteDiskLost()
		m.shown.copy = nil
	case "a stand-in names what the checkpoint shows of the lost records":
		for a := range r.Attrs {
			m.w.proposed = m.w.proposed.Union(a.Value.Any().(frontier.Frontier))
		}
	case "following epoch":
		var next pair
		for a := range r.Attrs {
			switch a.Key {
			case "epoch":
				next.Epoch = a.Value.Any().(epoch.Epoch)
			case "standby":
				next.standby = a.Value.String()
			}
		}
		m.checkFollow(next)
		m.follows, m.wentSolo = next, m.wentSolo || next.Host == m.ID && next.standby == m.ID
		name := next.String()
		if _, known := m.w.pairs[name]; !known {
			m.w.pairs[name] = reign{m.follows, m.w.now}
		}
		m.followedUntil[m.lastEpoch] = m.w.now
		m.followedUntil[name], m.lastEpoch = forever, name
	}
}

// noteTail runs before each write to m's log. Every batch goes to a standby's tail first, or to the log of a solo host.
func (w *World) noteTail(m *Machine) {
	batches := m.Node.Tail()
	if m.spec.Solo {
		batches = slices.Concat(batches, slices.DeleteFunc(m.Node.Unsynced(), func(b record.Batch) bool {
			return !m.wentSolo || len(b.Data) == 0 || w.batches[b.Range] != nil
		}))
	}
	for _, b := range batches {
		p := w.batches[b.Range]
		if p == nil {
			p = w.noteBatch(b)
		}
		if m.follows.standby == m.ID && !slices.Contains(p.pairs, m.follows) {
			p.pairs = append(p.pairs, m.follows)
		}
	}
}

func (w *World) noteBatch(b record.Batch) *proposal {
	p := &proposal{Batch: b, at: w.now}
	w.batches[b.Range] = p
	w.mustCross(len(b.Data))
	w.checkLog(b)
	blank := map[string]bool{}
	for e := range b.Entries {
		delete(w.untouched, string(e.Key))
		if e.State.IsZero() {
			blank[string(e.Key)] = true
		}
		own := e.State.Touches(frontier.Of(frontier.Range{Origin: e.Dot.Origin, First: e.Dot.Seq, Last: e.Dot.Seq}))
		gathers := !own && blank[string(e.Key)] && e.State.Touches(frontier.Of(b.Range))
		if !own && !gathers {
			continue
		}
		list := w.records[string(e.Key)]
		w.noteReplaced(e)
		for ; len(list) > 0 && w.now-list[0].in.at > recordLife; list = list[1:] {
			delete(w.batches, list[0].in.Range)
		}
		w.records[string(e.Key)] = append(list, ordered{e, p, gathers})
	}
	return p
}

// answers reports whether r can be the record of a saved write. Only deletes can be mistaken for each other.
func (r ordered) answers(op record.Op, result record.Result) bool {
	value, exists := r.State.Value(nil)
	switch {
	case r.gathers:
		return op.Kind == record.Incr && slices.ContainsFunc(slices.Collect(r.in.Answers), func(a record.Answer) bool {
			return len(a.Results) == 1 && a.Results[0].Number == result.Number
		})
	case op.Kind == record.Del:
		return !exists
	case op.Kind == record.Incr:
		number, ok := record.ParseInt(value)
		return ok && number == result.Number
	}
	return exists && bytes.Equal(value, op.Value)
}

// checkSaved requires that a write, at its answer, would outlast a loss of power: on the keeper
// that answers, and on the host and standby of its receipt or of a later epoch that took it over.
func (c *client) checkSaved(a *attempt, o order.Outcome) {
	w := c.w
	for _, r := range slices.Backward(w.records[string(a.op.Key)]) {
		if r.in.at < a.Start {
			break
		}
		if !r.answers(a.op, o.Results[0]) || c.at.Node.Store() != nil && !c.at.hasSynced(r, true) {
			continue
		}
		onBoth := func(host, standby string) bool {
			return w.Machine(host).hasSynced(r, false) && w.Machine(standby).hasSynced(r, false)
		}
		first, known := w.pairs[o.Epoch]
		if onBoth(o.Host, o.Standby) || known && slices.ContainsFunc(r.in.pairs, func(p pair) bool {
			return p.After(first.Epoch) && onBoth(p.Host, p.standby)
		}) {
			return
		}
	}
	w.failf("a write of epoch %s (standby %s) was saved on %s without being synced there, on a host and on its standby: %+v",
		o.Epoch, o.Standby, c.at.ID, a.Op)
}

// hasSynced reports whether m's disk has r, or had it until its data was taken.
// A disk that must show r may not have it only in its tail.
func (m *Machine) hasSynced(r ordered, show bool) bool {
	m.w.looks++
	sampled := m.w.looks%replayEvery == 0 && m.Disk.Used() < smallDisk
	if !sampled && m.Disk.Durable(r.in.Unanswered().Data, r.in.Data) && (!show || m.Node.Held().Has(r.Dot)) {
		return true
	}
	return m.replays(m.Disk, r, show) || !show && slices.ContainsFunc(m.lostDisks, func(d lostDisk) bool {
		return d.at >= r.in.at && m.replays(d.FS, r, false)
	})
}

// has reports whether a store has seen all of a state.
func has(s *store.Store, key []byte, state record.State) bool {
	return covers(s.Floor(), s.State(key), state)
}

// covers is State.Covers for a holder of a floor, which stands for the writes that it has forgotten.
func covers(floor *record.Floor, held, state record.State) bool {
	return held.Covers(floor.Above(state, held))
}

// replays looks for r on a disk as a start would.
func (m *Machine) replays(disk *memfs.FS, r ordered, show bool) bool {
	replayed := m.replay(disk)
	return replayed.Held().Has(r.Dot) && has(replayed.Store(), r.Key, r.State) ||
		!show && slices.ContainsFunc(replayed.Tail(), func(b record.Batch) bool { return b.Range == r.in.Range })
}

// fingerprint covers markers and replaced writes too, until freeing lets nodes forget those at different moments.
func fingerprint(s *store.Store) [16]byte {
	if s.Floor() == record.NoFloor {
		return s.WholeFingerprint()
	}
	return s.Stats().Fingerprint
}
