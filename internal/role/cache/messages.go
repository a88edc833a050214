package cache

import (
	"fmt"
	"slices"
	"time"

	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
	"atoll/internal/data/wire"
	"atoll/internal/island/order"
	"atoll/internal/storage/store"
)

// The flags of a read of keys.
const asksConflicts, asksAtomic, asksPresence = 1, 2, 4

// What a read of histories may do besides.
const takesSnapshot, releasesSnapshot = 1, 2

// historyErrors are those that a key's history can have in a result.
var historyErrors = []error{nil, ErrHistoryUnknown, store.ErrTooLong, store.ErrNoSnapshot}

// A deadline crosses a link as a span from the moment of sending.

func appendJob(b []byte, id uint64, j *job, now time.Duration) []byte {
	b = append(wire.AppendUint(b, id), j.hops+1)
	b = wire.AppendInt(b, (j.deadline - now).Milliseconds())
	b = wire.AppendInt(j.floor.Append(j.token.Append(b)), j.floorTime)
	if b = wire.AppendList(b, j.ops, record.Op.Append); j.ops != nil {
		b = wire.AppendUint(wire.AppendUint(b, uint64(j.from.Writer)), uint64(j.from.Number))
		return j.follows.Append(wire.AppendList(b, j.carried, record.State.Append))
	}
	if j.query != nil {
		return appendQuery(append(b, asksPage), j)
	}
	var asks byte
	if j.conflicts {
		asks |= asksConflicts
	}
	if j.atomic {
		asks |= asksAtomic
	}
	if j.presence {
		asks |= asksPresence
	}
	if b = append(b, asks); j.conflicts {
		b = wire.AppendBytes(wire.AppendBool(wire.AppendBool(b, j.part.Count), j.part.Paged), j.part.After)
		var does byte
		if j.part.Take {
			does = takesSnapshot
		} else if j.part.Release {
			does = releasesSnapshot
		}
		b = append(wire.AppendUint(b, j.part.Snapshot), does)
	}
	return wire.AppendList(b, j.keys, func(key, b []byte) []byte { return wire.AppendBytes(b, key) })
}

func readJob(r *wire.Reader, now time.Duration) (id uint64, j *job) {
	id, j = r.Uint(), &job{hops: r.Byte()}
	j.deadline = now + min(time.Duration(r.Int()), 3_600_000)*time.Millisecond
	j.token, j.floor, j.floorTime = frontier.Read(r), frontier.Read(r), r.Int()
	if j.ops = wire.ReadList(r, record.ReadOp); j.ops != nil {
		j.keys, j.from.Writer, j.from.Number, j.carried = keysOf(j.ops), record.Writer(r.Uint()), uint32(r.Uint()), wire.ReadList(r, record.ReadState)
		j.follows = frontier.Read(r)
	} else if asks := r.Byte(); asks == asksPage {
		readQuery(r, j)
	} else {
		if j.conflicts, j.atomic, j.presence = asks&asksConflicts != 0, asks&asksAtomic != 0, asks&asksPresence != 0; j.conflicts {
			j.part = store.Part{Count: r.Bool(), Paged: r.Bool(), After: r.Text(), Snapshot: r.Uint()}
			does := r.Byte()
			j.part.Take, j.part.Release = does == takesSnapshot, does == releasesSnapshot
		}
		j.keys = wire.ReadList(r, (*wire.Reader).Bytes)
	}
	if len(j.keys) > record.MaxOps || j.carried != nil && len(j.carried) != len(j.ops) {
		r.Fail()
	}
	return id, j
}

func appendResult(b []byte, id uint64, res result) []byte {
	if res.page != nil {
		return appendPage(wire.AppendBool(append(wire.AppendUint(b, id), givesPage), res.dated), res.page)
	}
	b = append(wire.AppendUint(b, id), byte(res.Fate))
	if res.Fate != order.Saved {
		return wire.AppendBytes(wire.AppendBytes(b, res.Reason), res.ID)
	}
	if b = wire.AppendList(b, res.Results, record.Result.Append); res.Results != nil {
		b = wire.AppendBytes(wire.AppendBytes(wire.AppendBytes(b, res.Epoch), res.Host), res.Standby)
	} else {
		b = res.spared.Append(b)
	}
	if b = wire.AppendBool(b, res.dated); res.dated {
		b = res.held.Append(b)
	}
	if b = wire.AppendBool(b, res.bare); res.bare {
		return wire.AppendList(b, res.values, func(v store.Info, b []byte) []byte { return wire.AppendBytes(wire.AppendBool(b, v.Exists), v.Value) })
	}
	return wire.AppendList(wire.AppendList(b, res.states, record.State.Append), res.histories, appendHistory)
}

func readResult(r *wire.Reader) (id uint64, res result) {
	id, res.Fate = r.Uint(), order.Fate(r.Byte())
	if byte(res.Fate) == givesPage {
		res = result{dated: r.Bool(), page: readPage(r)}
		res.held = res.page.Held
		return id, res
	}
	if res.Fate > order.Uncertain {
		r.Fail()
	}
	if res.Fate != order.Saved {
		res.Reason, res.ID = r.Text(), r.Text()
		return id, res
	}
	if res.Results = wire.ReadList(r, record.ReadResult); res.Results != nil {
		res.Epoch, res.Host, res.Standby = r.Text(), r.Text(), r.Text()
	} else {
		res.spared = frontier.Read(r)
	}
	if res.dated = r.Bool(); res.dated {
		res.held = frontier.Read(r)
	}
	if res.bare = r.Bool(); res.bare {
		res.values = wire.ReadList(r, func(r *wire.Reader) store.Info { return store.Info{Exists: r.Bool(), Value: r.Bytes()} })
	} else {
		res.states, res.histories = wire.ReadList(r, record.ReadState), wire.ReadList(r, readHistory)
	}
	return id, res
}

func appendHistory(h store.Info, b []byte) []byte {
	b = wire.AppendUint(wire.AppendList(b, h.Conflicts, appendConflict), uint64(h.Count))
	return append(wire.AppendBool(wire.AppendBool(wire.AppendUint(b, h.Snapshot), h.More), h.Partial), byte(slices.Index(historyErrors, h.Err)))
}

func readHistory(r *wire.Reader) store.Info {
	h := store.Info{Conflicts: wire.ReadList(r, readConflict), Count: readSize(r), Snapshot: r.Uint(), More: r.Bool(), Partial: r.Bool()}
	if n := int(r.Byte()); n < len(historyErrors) {
		h.Err = historyErrors[n]
	} else {
		r.Fail()
	}
	return h
}

// tooLargeToTell stands in for a result that no message can hold.
func tooLargeToTell(id uint64, j *job) result {
	if j.ops == nil {
		return refusal(TooLarge)
	}
	return result{Outcome: order.Outcome{Fate: order.Uncertain, ID: fmt.Sprint("large-", id)}}
}

func appendConflict(c record.Conflict, b []byte) []byte {
	b = wire.AppendBytes(wire.AppendBytes(wire.AppendBool(b, c.Deleted), c.Value), c.Version)
	return wire.AppendUint(wire.AppendInt(b, c.Stamp), uint64(c.Writer))
}

func readConflict(r *wire.Reader) record.Conflict {
	c := record.Conflict{Deleted: r.Bool(), Value: r.Bytes(), Version: r.Text(), Stamp: r.Int(), Writer: record.Writer(r.Uint())}
	if c.Deleted {
		c.Value = nil
	}
	return c
}

// appendChange tells a frontier to a peer that knows the one before it.
func appendChange(b []byte, before, after frontier.Frontier) []byte {
	return after.Minus(before).Append(before.Minus(after).Append(b))
}

func readChange(r *wire.Reader, before frontier.Frontier) frontier.Frontier {
	return before.Minus(frontier.Read(r)).Union(frontier.Read(r))
}
