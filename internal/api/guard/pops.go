package guard

import (
	"hash/maphash"
	"slices"
	"time"

	"atoll/internal/data/collection"
	"atoll/internal/data/record"
	"atoll/internal/data/wire"
)

// A pop names no member, so it is a rival only of the members that its answer names.

// maxPopped bounds the names that are kept of one answer.
const maxPopped = 256

// A taking has the hashes of the members that such a write has removed.
type taking []uint64

func takingOf(result *record.Result) *taking {
	var t taking
	if found := collection.ReadFound(wire.NewReader(result.Old)); found != nil {
		for _, m := range found.Members[:min(len(found.Members), maxPopped)] {
			t = append(t, maphash.String(keySeed, m.Name))
		}
	}
	return &t
}

// covers reports whether op would put back a member that t has.
func (t taking) covers(op *record.Op) bool {
	_, _, member := record.SplitRowKey(op.Key)
	return kindOf(op) != counted && slices.Contains(t, maphash.Bytes(keySeed, member))
}

// PoppedSince reports whether any connection has sent such a write since some time.
func (r *Rivals) PoppedSince(since time.Duration) bool { return r.poppedAt > max(0, since) }

// NotePops makes a plain delete of each row of ops that another connection has removed in that way since some time.
// It reports whether some such writes have yet to end.
func (r *Rivals) NotePops(w Writer, ops []record.Op, since time.Duration) (pending bool) {
	for i := range ops {
		if ops[i].Kind != record.Open {
			continue
		}
		key, rows := w.keyOf(&ops[i]), ops[i+1:min(len(ops), i+int(ops[i].Delta))]
		if writes, _ := r.find(key); writes[tried].at <= since {
			continue
		}
		for j := range r.last {
			n := &r.last[j]
			if !n.pops || n.key != key || n.conn == w.Conn || n.at <= since {
				continue
			}
			if n.certainty() == Pending {
				pending = true
				r.hold(key, w)
			} else if taken := n.taken.Load(); n.certainty() == Sure && taken != nil {
				r.noteTaken(Writer{Machine: w.Machine, Conn: n.conn}, n.at, taken, rows)
			}
		}
	}
	return pending
}

func (r *Rivals) noteTaken(by Writer, at time.Duration, taken *taking, rows []record.Op) {
	for i := range rows {
		if record.IsRow(rows[i].Key) && taken.covers(&rows[i]) {
			r.Note(by, []record.Op{{Kind: record.Del, Key: rows[i].Key}}, at)
		}
	}
}
