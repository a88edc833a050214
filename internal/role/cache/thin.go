package cache

import (
	"bytes"
	"slices"
	"time"

	"atoll/internal/data/record"
	"atoll/internal/data/refusal"
	"atoll/internal/data/wire"
	"atoll/internal/island/order"
	"atoll/internal/mesh/link"
)

// A keeper that the feed cannot reach sends its site's commands over the link that is too thin for the feed.
// If they fill it, reads give way until they take no more of it than writes.

const (
	// thinGather is how long jobs and results wait for others to share their packet.
	thinGather = longestLinger
	// thinQueue is how long reads may make the link's queue. One waits half as long for its turn.
	thinQueue = 500 * time.Millisecond
)

// A ration bounds the bytes that the reads on their way over a thin link are likely to bring.
type ration struct {
	bytes, perKey int
	ahead         int // how many more bytes reads have lately taken than writes
}

var firstRation = ration{bytes: messageBytes, perKey: 128}

// allows reports whether one more read may go, while so many keys are on their way.
func (r *ration) allows(open int) bool { return open*r.perKey < r.bytes }

func (r *ration) noteWrite(bytes int) { r.ahead = max(r.ahead-bytes, -messageBytes) }

// noteRead takes an answer that has spent some time in queues.
// A queue that writes have made costs no reads, since a condition must read before it can write.
func (r *ration) noteRead(keys, bytes int, queued time.Duration, open int) {
	r.perKey += (bytes/keys - r.perKey) / 8
	if r.ahead = min(r.ahead+bytes, messageBytes); queued > thinQueue && r.ahead > 0 {
		r.bytes = max(r.bytes-bytes/2, link.MaxPacket)
	} else if queued <= thinQueue && !r.allows(2*(open+keys)) {
		r.bytes += bytes / 2
	}
}

// leastRoom keeps a thin link busy until the next pass, if that comes soon.
const leastRoom = 2 * link.MaxPacket

// A passRoom bounds the queue behind which a pass may put a write. The link sends only between passes,
// so the bound grows while it sends all that it is given. Otherwise a busy loop's few passes would leave it idle.
type passRoom struct {
	extra   int
	filled  bool // by the last pass
	blocked bool // it began behind a queue
}

// begin takes what the link has left unsent.
func (r *passRoom) begin(queued int) {
	if r.blocked = queued > leastRoom; r.blocked {
		r.extra = 0
	} else if r.filled {
		r.extra = min(2*r.extra+messageBytes, maxQueuedBytes)
	} else {
		r.extra /= 2
	}
	r.filled = false
}

func (r *passRoom) allows(queued int) bool {
	full := queued > leastRoom+r.extra
	r.filled = r.filled || full && !r.blocked
	return !full
}

// rationed is the keys of a read that gets its answer at once, and at least 1. It is 0 for any other job.
func (j *job) rationed() int {
	if j.ops != nil || j.wait > 0 || j.claim.Seq > 0 {
		return 0
	}
	return max(len(j.keys), 1)
}

// sendIfRoom is send for a thin link. A job waits here, where it can still be refused, and not in the link's queue.
func (f *Front) sendIfRoom(now time.Duration, j *job) bool {
	info, _ := f.Links.Peer(f.source.Node)
	switch room := f.hasRoom(j); {
	case j.claim.Seq > 0: // its write would end uncertain
	case f.readsOwnRows(j):
		f.readAtHost(now, j)
		return true
	case j.tooLateToCross(now, info.RTT), j.ops == nil && !room && j.queued(now):
		f.end(now, j, refusedAs(refusal.LinkFull))
		return true
	case !room:
		return false
	}
	return f.send(now, j, min(info.RTT+thinQueue, (j.deadline-now)/2))
}

func (f *Front) hasRoom(j *job) bool {
	switch j.rationed() {
	case 0:
		return f.passRoom.allows(f.Links.Queued(f.source.Node, link.Write))
	case 1: // long pipelines must not shut out the read that a conditional write begins with
		return f.keeper.ration.allows(f.sent.rationed / 2)
	}
	return !f.writeWaits && f.keeper.ration.allows(f.sent.rationed)
}

func (j *job) queued(now time.Duration) bool { return now > j.arrived+thinQueue/2 }

// tooLateToCross reports that j would take its part of the link, and probably get no answer in time.
func (j *job) tooLateToCross(now, roundTrip time.Duration) bool {
	needs := roundTrip + 3*replyMargin
	if j.ops != nil {
		needs = roundTrip + thinQueue + replyMargin
		if j.queued(now) && j.ops[0].Waited == 0 { // or out of a standing queue, all would go at the last moment
			needs = roundTrip + 2*thinQueue
		}
		if life := time.Duration(j.ops[0].Turn.Life) * time.Millisecond; life > 0 && !j.queued(now) {
			needs = min(needs, life/2)
		}
	}
	return j.deadline-now < needs
}

// putRetriesFirst moves them ahead with the earlier writes of their lanes. A queue refuses its oldest writes, which would otherwise wait in it again and again.
func (f *Front) putRetriesFirst() {
	var urgent []*job
	pulled, rest := map[order.Lane]bool{}, len(f.waiting)
	for _, j := range slices.Backward(f.waiting) {
		if j.ops != nil && f.pulls(j, pulled) {
			urgent = append(urgent, j)
		} else {
			rest--
			f.waiting[rest] = j
		}
	}
	slices.Reverse(urgent)
	copy(f.waiting, urgent)
}

// pulls reports whether a write is a retry or in a pulled lane. All its lanes are then pulled.
func (f *Front) pulls(j *job, pulled map[order.Lane]bool) bool {
	f.Requester.Floors.MarkRetry(j.arrived, j.from, j.ops)
	urgent := j.ops[0].Waited > 0
	for lane := range order.Lanes(j.from, j.ops) {
		urgent = urgent || pulled[lane]
	}
	if urgent {
		for lane := range order.Lanes(j.from, j.ops) {
			pulled[lane] = true
		}
	}
	return urgent
}

// withoutValues leaves out of the readings of a write's keys the values that the write itself brought.
func (rs readings) withoutValues(ops []record.Op) (short readings) {
	for i, reading := range rs.all {
		rest, cut := bytes.CutPrefix(reading, record.ReadingStart(ops[i].Value))
		short.add(append(wire.AppendBool(nil, cut), rest...))
	}
	return short
}

// withValues is the reverse.
func (rs readings) withValues(ops []record.Op) (whole readings) {
	for i, reading := range rs.all {
		if reading[0] == 0 {
			whole.add(reading[1:])
		} else {
			whole.add(append(record.ReadingStart(ops[i].Value), reading[1:]...))
		}
	}
	return whole
}
