package replica

import (
	"errors"
	"slices"
	"time"

	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
	"atoll/internal/storage/store"
)

// maxOrders bounds the calls of BuildParcel that wait.
const maxOrders = 1024

// An order is a call of BuildParcel.
type order struct {
	have   frontier.Frontier
	starts []store.Start
	built  func(now time.Duration, p Parcel)
}

// BuildParcel makes, off the loop, the parcel that brings a holder of have up
// to Held as it is at about the time of built. Requires is the part of have
// that this node shows too, and Gives is the rest of Held. Calls that wait with
// equal frontiers share one parcel, so nobody may change it. If a thousand
// wait already, built is called at once with an empty parcel. The parcel is
// empty too if the history cannot be read.
func (r *Replica) BuildParcel(have frontier.Frontier, built func(now time.Duration, p Parcel)) {
	r.BuildRest(have, nil, built)
}

// BuildRest is BuildParcel for one who has the first chunks of another parcel, all of whose records are in Held.
// It leaves out what starts say that those chunks give, so it is a parcel only together with them.
func (r *Replica) BuildRest(have frontier.Frontier, starts []store.Start, built func(now time.Duration, p Parcel)) {
	if len(r.parcels.orders) >= maxOrders {
		built(r.now, Parcel{})
		return
	}
	r.parcels.orders = append(r.parcels.orders, order{have, starts, built})
	r.schedule.awaited.Store(true)
}

// buildParcel exports beside live writes. The export shows some of the batches
// applied meanwhile, so adding all of them makes the parcel exact.
func (r *Replica) buildParcel() {
	s := &r.parcels
	have, starts := s.orders[0].have, s.orders[0].starts
	sharers := []order{s.orders[0]}
	s.orders = slices.DeleteFunc(s.orders[1:], func(o order) bool {
		same := slices.Equal(o.have, have) && len(o.starts)+len(starts) == 0
		if same {
			sharers = append(sharers, o)
		}
		return same
	})
	var p Parcel
	var survivors [][]byte
	held := r.Held()
	common := have.Intersect(held)
	s.exporting = true
	add := r.Adder(&p)
	keep := func(chunk []byte) error {
		add(chunk)
		return nil
	}
	whole := 0
	keepAndCount := func(chunk []byte, lots int) error {
		if add(chunk); lots > whole && (whole > 0 || lots < store.Lots) { // a parcel of one stage is not worth them
			whole, p.Milestones = lots, append(p.Milestones, Milestone{len(p.Chunks), store.Start{Records: held, Lots: lots}})
		}
		return nil
	}
	r.run(BulkLane, func() error {
		return errors.Join(r.Store().ExportNotes(store.Begun(common, starts), keep), r.Store().ExportRest(common, starts, keepAndCount),
			r.Store().ExportSurvivors(common, func(chunk []byte) error { survivors = append(survivors, chunk); return nil }))
	}, func(_ time.Duration, err error) {
		p.Requires, p.Gives = have.Intersect(r.Seen()), r.Held().Minus(have)
		late := slices.DeleteFunc(s.meanwhile, func(b record.Batch) bool { return have.HasRange(b.Range) })
		s.exporting, s.meanwhile = false, nil
		s.unpacked = &build{p, late, survivors, sharers}
		if err != nil {
			r.cfg.Log.Error("cannot build a parcel", "err", err)
			s.unpacked = &build{sharers: sharers}
		}
	})
}

// A build is a parcel that lacks only the batches applied during its export.
type build struct {
	parcel    Parcel
	late      []record.Batch
	survivors [][]byte // go after those, which may have replaced what they leave out
	sharers   []order
}

func (r *Replica) finishParcel() {
	b := r.parcels.unpacked
	r.parcels.unpacked = nil
	r.run(BulkLane, func() error {
		b.parcel.Chunks = slices.Concat(b.parcel.Chunks, store.Pack(b.late), b.survivors)
		return nil
	}, func(now time.Duration, _ error) {
		for _, o := range b.sharers {
			o.built(now, b.parcel)
		}
	})
}
