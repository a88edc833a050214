package order

import (
	"cmp"

	"atoll/internal/data/collection"
	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
	"atoll/internal/data/wire"
	"atoll/internal/storage/store"
)

// A list is read, and its items are removed, by queries. Only a new place needs more, since the host chooses it.

// push runs a Push. The ops before it have found any item that it goes by.
func (s *sequencer) push(st *step) record.Result {
	open := *st
	open.op = record.OpenOp(record.TypeList, st.op.Key, 0)
	open.op.Several = st.op.Several
	result, o := s.openRows(&open), &s.opened
	defer s.closeRows()
	p, ok := collection.ReadPush(st.op.Value)
	found := s.lastFound(st)
	if !ok || result.Status != record.Applied || found == nil && (p.Where > collection.Left || len(p.Items) == 0) {
		s.unmet = st.op.Delta
		return record.Result{Status: record.OtherType}
	}
	isMove := len(p.Items) == 0
	if isMove {
		p.Items = [][]byte{found.Value}
	}
	list, length := new(collection.Index), 0
	if o.head.Exists {
		list = s.draftOf(st.op.Key, &o.head).Index
		// Only the length depends on the other rows. So a push waits for those of a small list, and goes on without those of a large one.
		maybeSmall := list.Len()*(len(st.op.Key)+store.RowOverhead) <= store.SmallCollectionBytes
		if maybeSmall && s.wholeness(st.op.Key, &o.head) == merging && s.fetch(st.op.Key, o.state, fullFetch).running() {
			s.await(st.op.Key)
		} else if !isMove {
			length = s.lengthFor(st, list)
		}
	}
	if s.stopped() || !s.payFor(0, workSteps, len(p.Items)) {
		return result
	}
	s.lastUntil = max(s.lastUntil, len(s.results)+1) // no other write has had its rows
	if result.Number = int64(length + len(p.Items)); p.Where == collection.Over {
		s.putItem(st, found.Name, p.Items[0])
	} else {
		s.placeItems(st, p, list, found)
	}
	o.event = p.Where.Event() - record.RightPushed
	return result
}

// lengthFor is that of the open list, as the app of a push may see it. If its keeper has rows that are still on their way to
// the host, that is the keeper's list with all that has been pushed since. The push has then come before the merge.
func (s *sequencer) lengthFor(st *step, list *collection.Index) int {
	key, head := st.op.Key, &s.opened.head
	h := cmp.Or(st.holding, s.holdingOf(key)) // a script's ops have none
	if h == nil || s.wholeness(key, head) != merging {
		return list.Len()
	}
	switch coming, _ := s.lacked(key, head); {
	case len(coming.Intersect(h.shown)) > 0: // neither has what the app has seen
		s.veto = record.Unmerged
	case len(coming.Intersect(h.held)) > 0:
		return int(h.items) + list.PushedBy(s.own.Minus(h.held))
	}
	return list.Len()
}

// lastFound is the first member that the op before a Derived one has found, or nil.
func (s *sequencer) lastFound(st *step) *collection.Member {
	if st.op.Cond != record.Derived || len(s.results) == 0 {
		return nil
	}
	found := collection.ReadFound(wire.NewReader(s.results[len(s.results)-1].Old))
	if found == nil || len(found.Members) == 0 {
		return nil
	}
	return &found.Members[0]
}

// placeItems stamps each place above all that the head knows of. So an item goes beyond those that a merge has yet to bring.
func (s *sequencer) placeItems(st *step, p collection.Push, list *collection.Index, pivot *collection.Member) {
	var before, after string
	switch p.Where {
	case collection.Right:
		before = list.Before("")
	case collection.Left:
		after = list.After("")
	case collection.Before:
		before, after = list.Before(pivot.Name), pivot.Name
	case collection.After:
		before, after = pivot.Name, list.After(pivot.Name)
	}
	o, left := &s.opened, p.Where == collection.Left
	o.stamp = o.head.StampAbove(record.TypeList, record.Write{Dot: s.builder.Next(), Stamp: o.stamp})
	for i := 0; i < len(p.Items) && !s.stopped(); i++ {
		place, ok := collection.PlaceBetween(before, after, left, record.Write{Dot: s.builder.Next(), Stamp: o.stamp})
		if !ok {
			s.tooLarge()
			return
		}
		if s.putItem(st, place, p.Items[i]); left {
			after = place
		} else {
			before = place
		}
	}
}

func (s *sequencer) putItem(st *step, place string, item []byte) {
	s.moveRow(&step{op: record.Op{Key: record.AppendRowKey(nil, record.TypeList, st.op.Key, place), Value: item, Several: st.op.Several}, writer: st.writer})
}

// birthOfItem is birthOfEntry for a list. Nobody can name a place without having been told of its push.
func (s *sequencer) birthOfItem(row []byte, place string) frontier.Dot {
	if s.store.Absences().HasClaims() {
		if birth := s.state(&step{op: record.Op{Key: row}}).Birth(); collection.MadeBy(place, birth) {
			return birth
		}
	}
	return frontier.Dot{}
}
