package cache

import (
	"fmt"
	"math"
	"slices"
	"time"

	"atoll/internal/data/collection"
	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
	"atoll/internal/data/refusal"
	"atoll/internal/data/wire"
	"atoll/internal/island/order"
	"atoll/internal/storage/store"
)

// The flags of a read of keys.
const asksConflicts, asksAtomic, asksPresence, asksMembers, asksAnswer, asksGuard = 1, 2, 4, 8, 16, 32

// asksWrite stands in their place for a write, and givesReadings where a result has its fate, if it has nothing but readings.
const asksWrite, givesReadings = 0x40, 0x40

// asksWriteWith stands for asksWrite if what the write brings comes first.
const asksWriteWith = asksWrite | 1

// asksToFollow and givesRows stand there for the two messages of row_log.go.
const asksToFollow, givesRows = asksWrite | 2, givesReadings | 2

// givesAnswer and a claimed answer come ahead of the fate.
const givesAnswer = 0x20

// What a read of histories may do besides.
const takesSnapshot, releasesSnapshot = 1, 2

// historyErrors are those that a key's history can have in a result.
var historyErrors = []error{nil, ErrHistoryUnknown, store.ErrTooLong, store.ErrNoSnapshot}

// Borrows reports whether a link need only lend a kind of message. The usual read keeps none of it, and all else calls Own first.
func Borrows(kind byte) bool { return kind == wire.KindJobs || kind == wire.KindResults }

// A deadline crosses a link as a span from the moment of sending.

func appendJobStart(b []byte, id uint64, j *job, now time.Duration) []byte {
	b = append(wire.AppendUint(b, id), j.hops+1)
	b = wire.AppendInt(b, (j.deadline - now).Milliseconds())
	return wire.AppendInt(j.floor.Append(j.token.Append(b)), j.floorTime)
}

func appendJob(b []byte, id uint64, j *job, now time.Duration) []byte {
	if b = appendJobStart(b, id, j, now); j.ops != nil {
		b = wire.AppendList(j.appendWriteTag(b), j.ops, record.Op.Append)
		b = wire.AppendUint(wire.AppendUint(b, uint64(j.from.Writer)), uint64(j.from.Number))
		return j.past.Append(j.follows.Append(wire.AppendList(b, j.carried, record.State.Append)))
	}
	if j.follow {
		return wire.AppendBytes(append(b, asksToFollow), j.keys[0])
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
	if j.part.Guards {
		asks |= asksGuard
	}
	if j.presence {
		asks |= asksPresence
	}
	if j.claim.Seq > 0 {
		asks |= asksAnswer
	}
	if j.queries != nil {
		b = wire.AppendList(append(b, asks|asksMembers), j.queries, (*collection.Query).Append)
	} else {
		b = append(b, asks)
	}
	if j.claim.Seq > 0 {
		b = wire.AppendUint(wire.AppendFixed(b, j.claim.Ticket), j.claim.Seq)
	}
	if j.conflicts {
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

func (j *job) appendWriteTag(b []byte) []byte {
	if len(j.brings) == 0 {
		return append(b, asksWrite)
	}
	return j.brings.Append(append(b, asksWriteWith))
}

func readJob(r *wire.Reader, j *job, now time.Duration) {
	j.id, j.hops = r.Uint(), r.Byte()
	j.deadline = now + min(time.Duration(r.Int()), 3_600_000)*time.Millisecond
	j.token, j.floor, j.floorTime = frontier.Read(r), frontier.Read(r), r.Int()
	switch asks := r.Byte(); asks {
	case asksWriteWith:
		j.brings = frontier.Read(r)
		fallthrough
	case asksWrite:
		r.Own()
		j.setOps(wire.ReadList(r, record.ReadOp))
		j.from.Writer, j.from.Number, j.carried = record.Writer(r.Uint()), uint32(r.Uint()), wire.ReadList(r, record.ReadState)
		j.follows, j.past = frontier.Read(r), frontier.Read(r)
	case asksToFollow:
		j.follow = true
		j.addKey(r.Bytes())
	case asksPage:
		r.Own()
		readQuery(r, j)
	default:
		if asks&asksMembers != 0 {
			r.Own()
			j.queries = wire.ReadList(r, collection.ReadQuery)
		}
		if asks&asksAnswer != 0 {
			j.claim = order.Claim{Ticket: r.Fixed(), Seq: r.Uint()}
		}
		if j.conflicts, j.atomic, j.presence = asks&asksConflicts != 0, asks&asksAtomic != 0, asks&asksPresence != 0; j.conflicts {
			j.part = store.Part{Guards: asks&asksGuard != 0, Count: r.Bool(), Paged: r.Bool(), After: r.Text(), Snapshot: r.Uint()}
			does := r.Byte()
			j.part.Take, j.part.Release = does == takesSnapshot, does == releasesSnapshot
		}
		for range min(r.Count(), record.MaxWideOps+1) {
			j.addKey(r.Bytes())
		}
	}
	if len(j.keys) > record.MaxWideOps || j.carried != nil && len(j.carried) != len(j.ops) {
		r.Fail()
	}
}

func appendResult(b []byte, id uint64, res *result) []byte {
	if b = wire.AppendUint(b, id); res.answer != nil {
		b = wire.AppendBytes(append(b, givesAnswer), res.answer)
	}
	if res.page != nil {
		return appendPage(wire.AppendBool(append(b, givesPage), res.dated), res.page)
	}
	if res.Fate == order.Saved && len(res.Results)+len(res.histories)+len(res.spared)+len(res.found) == 0 && !res.dated && !res.bare {
		return res.readings.append(append(b, givesReadings))
	}
	b = append(b, byte(res.Fate))
	if res.Fate != order.Saved {
		return wire.AppendBytes(res.Reason.Append(b), res.ID)
	}
	if b = wire.AppendList(b, res.Results, record.Result.Append); res.Results != nil {
		b = wire.AppendBytes(wire.AppendBytes(wire.AppendBytes(b, res.Epoch), res.Host), res.Standby)
	} else {
		b = wire.AppendList(res.spared.Append(b), res.found, (*collection.Found).Append)
	}
	if b = wire.AppendBool(b, res.dated); res.dated {
		b = res.held.Append(b)
	}
	if b = wire.AppendBool(b, res.bare); res.bare {
		return wire.AppendList(b, res.values, func(v store.Info, b []byte) []byte {
			return wire.AppendInt(wire.AppendBytes(wire.AppendBool(append(b, byte(v.Type)), v.Exists), v.Value), v.Deadline)
		})
	}
	return wire.AppendList(res.readings.append(b), res.histories, appendHistory)
}

// readResult reuses the names in last, which is the sender's last saved write.
func readResult(r *wire.Reader, last *order.Outcome) (id uint64, res result) {
	id, res.Fate = r.Uint(), order.Fate(r.Byte())
	if byte(res.Fate) == givesAnswer {
		res.answer, res.Fate = slices.Clone(r.Bytes()), order.Fate(r.Byte())
	}
	if byte(res.Fate) == givesReadings {
		res.Fate, res.readings = order.Saved, readReadings(r)
		return id, res
	}
	if res.Fate != order.Saved {
		r.Own()
	}
	if byte(res.Fate) == givesRows {
		return id, result{rows: append([]byte{}, r.Bytes()...)}
	}
	if byte(res.Fate) == givesPage {
		res = result{dated: r.Bool(), page: readPage(r)}
		res.held = res.page.Held
		return id, res
	}
	if res.Fate > order.Uncertain {
		r.Fail()
	}
	if res.Fate != order.Saved {
		res.Reason, res.ID = refusal.Read(r), r.Text()
		return id, res
	}
	if res.Results = wire.ReadList(r, record.ReadResult); res.Results != nil {
		for i := range res.Results {
			res.Results[i].Old = slices.Clone(res.Results[i].Old)
		}
		res.Epoch, res.Host, res.Standby = readName(r, &last.Epoch), readName(r, &last.Host), readName(r, &last.Standby)
	} else {
		r.Own()
		res.spared, res.found = frontier.Read(r), wire.ReadList(r, collection.ReadFound)
	}
	if res.dated = r.Bool(); res.dated {
		res.held = frontier.Read(r)
	}
	if res.bare = r.Bool(); res.bare {
		r.Own()
		res.values = wire.ReadList(r, func(r *wire.Reader) store.Info {
			return store.Info{Type: record.Type(r.Byte()) % record.Types, Exists: r.Bool(), Value: r.Bytes(), Deadline: r.Int()}
		})
	} else {
		res.readings, res.histories = readReadings(r), wire.ReadList(r, readHistory)
	}
	return id, res
}

func readName(r *wire.Reader, last *string) string {
	if name := r.Bytes(); string(name) != *last {
		*last = string(name)
	}
	return *last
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
		return refusedAs(refusal.AnswerTooLarge)
	}
	return result{Outcome: order.Outcome{Fate: order.Uncertain, ID: fmt.Sprint("large-", id)}}
}

// nodeFollows marks a conflict that has a Node.
const nodeFollows = 1 << 32

func appendConflict(c record.Conflict, b []byte) []byte {
	b = wire.AppendBytes(wire.AppendBytes(wire.AppendBool(b, c.Deleted), c.Value), c.Version)
	if b = wire.AppendInt(b, c.Stamp); c.Node != "" {
		return wire.AppendBytes(wire.AppendUint(b, nodeFollows|uint64(c.Writer)), c.Node)
	}
	return wire.AppendUint(b, uint64(c.Writer))
}

func readConflict(r *wire.Reader) record.Conflict {
	c := record.Conflict{Deleted: r.Bool(), Value: r.Bytes(), Version: r.Text(), Stamp: r.Int()}
	writer := r.Uint()
	if c.Writer = record.Writer(writer); writer&nodeFollows != 0 {
		c.Node = r.Text()
	}
	if c.Deleted {
		c.Value = nil
	}
	return c
}

// How a frontier has changed. Most changes only make one range longer.
const unchanged, reshaped, firstLengthened = 0, 1, 2

// appendChange tells a frontier to a peer that knows the one before it.
func appendChange(b []byte, before, after frontier.Frontier) []byte {
	i := 0
	for i < min(len(before), len(after)) && before[i] == after[i] {
		i++
	}
	switch {
	case len(before) != len(after):
	case i == len(after):
		return append(b, unchanged)
	case before[i].Origin == after[i].Origin && before[i].First == after[i].First && before[i].Last < after[i].Last && slices.Equal(before[i+1:], after[i+1:]):
		return wire.AppendUint(wire.AppendUint(b, uint64(firstLengthened+i)), after[i].Last-before[i].Last)
	}
	return after.Minus(before).Append(before.Minus(after).Append(append(b, reshaped)))
}

func readChange(r *wire.Reader, before frontier.Frontier) frontier.Frontier {
	how := r.Uint()
	switch how {
	case unchanged:
		return before
	case reshaped:
		return before.Minus(frontier.Read(r)).Union(frontier.Read(r))
	}
	i, more := how-firstLengthened, r.Uint()
	if i >= uint64(len(before)) || more > math.MaxInt64-before[i].Last {
		r.Fail()
		return nil
	}
	longer := before[i]
	longer.Last += more
	return before.Add(longer)
}
