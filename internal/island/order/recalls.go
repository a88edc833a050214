package order

import (
	"slices"
	"time"

	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
	"atoll/internal/storage/replica"
	"atoll/internal/storage/store"
)

const (
	// recallWait is the longest that a requester's writes wait for a key's history. The op that needs it is then refused.
	recallWait = 250 * time.Millisecond
	// recallFor lets the reading go on past that, so that the op can succeed when it is sent again.
	recallFor = 3 * time.Second
)

// A recall is what the ops of a bundle need of one key's history. It is read off the loop.
type recall struct {
	key    []byte
	bases  map[frontier.Dot]bool
	read   *store.Recall   // nil until the host has begun it
	errand *replica.Errand // nil if none was needed
}

func (r *recall) begin(s *store.Store) { r.read, r.errand = s.BeginRecall(r.key, r.bases), nil }

func (r *recall) done() bool { return r.read != nil && (r.errand == nil || r.errand.Done()) }

// noteRecall adds what op needs to the bundle's recalls.
func (u *bundle) noteRecall(op *record.Op) {
	base, needs := op.HistoryBase()
	if !needs {
		return
	}
	r := u.recallOf[string(op.Key)]
	if r == nil {
		if r = (&recall{key: op.Key, bases: map[frontier.Dot]bool{}}); u.recallOf == nil {
			u.recallOf = map[string]*recall{}
		}
		u.recallOf[string(op.Key)], u.recalls = r, append(u.recalls, r)
	}
	r.bases[base] = true
}

func (h *Host) beginRecall(now time.Duration, r *recall) {
	if r.begin(h.store); !r.read.Done() {
		r.errand = &replica.Errand{Turn: r.read.Turn, Deadline: now + recallFor}
		h.Replica.Begin(r.errand)
	}
}

// recalled reports whether u, whose recalls have begun, should wait no longer.
func (h *Host) recalled(now time.Duration, u *bundle) bool {
	for _, r := range u.recalls {
		if r.done() && r.read.Outdated() {
			h.beginRecall(now, r)
		}
		if !r.done() && now < u.waitsUntil {
			return false
		}
	}
	return true
}

// nextBundle puts the first bundle that need not wait at the front of the inbox, and reports
// whether there is one. It passes no other of its requester, nor one that has been opened.
func (h *Host) nextBundle(now time.Duration) bool {
	var waiting []uint64
	for i, begun := 0, 0; i < len(h.inbox) && begun < record.MaxOps; i++ {
		u := &h.inbox[i]
		if len(u.recalls) > 0 && u.waitsUntil == 0 {
			u.waitsUntil, begun = now+recallWait, begun+len(u.recalls)
			for _, r := range u.recalls {
				h.beginRecall(now, r)
			}
		}
		switch {
		case slices.Contains(waiting, u.ticket):
		case h.recalled(now, u) && !(u.hasID && h.Forgetful):
			if i > 0 {
				first := *u
				copy(h.inbox[1:], h.inbox[:i])
				h.inbox[0] = first
			}
			return true
		case u.steps != nil:
			return false
		default:
			waiting = append(waiting, u.ticket)
		}
	}
	return false
}

// losers gives the entries of its key's history that a step needs.
func (s *sequencer) losers(st *step) ([]record.Sibling, record.Horizon, error) {
	base, needs := st.op.HistoryBase()
	if !needs || st.recall == nil { // the host's own restores are of losers in the state
		return nil, record.Horizon{}, nil
	}
	if st.recall.read == nil {
		st.recall.begin(s.store)
	}
	if !st.recall.done() {
		return nil, record.Horizon{}, store.ErrNotRecalled
	}
	losers, horizon, err := st.recall.read.Losers(base)
	drafts := s.drafts.byKey[string(st.op.Key)]
	for i := range drafts {
		if drafts[i].Base() == base {
			losers = append(losers, drafts[i])
		}
	}
	return losers, horizon, err
}
