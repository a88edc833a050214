package order

import (
	"bytes"
	"maps"
	"slices"
	"time"

	"atoll/internal/data/frontier"
	"atoll/internal/data/level"
	"atoll/internal/data/record"
	"atoll/internal/storage/store"
)

// A small collection does not wait for a large merge. The host asks for the names of its rows, then for their
// states, and logs those with the head. Once that batch is in the store, the store's index is right.

const (
	// maxAskedRows bounds the answers that are on their way, since they share links with live writes.
	maxAskedRows, rowsPerRoster = 2048, 4
	// maxFetchedBytes is the most that one fetch logs: enough for the host's side, and three others.
	maxFetchedBytes = 4 * store.SmallCollectionBytes
	// fetchLife ends one that no request has wanted for so long.
	fetchLife = 3 * stateWait
)

// A fetch brings the rows of one collection ahead of their records, or a few of them if it is large.
type fetch struct {
	key     []byte
	head    record.State      // as its request carried it
	past    frontier.Frontier // all that the head had seen, and the host's own log
	records frontier.Frontier // those that the host lacked

	rows        [][]byte // nil once all have been logged
	listed, all bool
	known       int            // so many of rows
	entries     []record.Entry // the states that are news
	loggedAs    uint64         // the seq of the last

	done                      bool
	firstAt, wantedAt, doneAt time.Duration
}

type fetches struct {
	byKey                 map[string]*fetch
	asking, ready, logged []*fetch
	woken                 bool
	sweepAt               time.Duration
}

// These take nil for no fetch.
func (f *fetch) running() bool { return f != nil && !f.done }
func (f *fetch) hasSampled(records frontier.Frontier) bool {
	return f != nil && f.done && f.records.Covers(records)
}
func (f *fetch) hasBrought(records frontier.Frontier) bool { return f.hasSampled(records) && f.all }

// fetch begins one for a key in some state, unless it would bring no more than the last. It gives nil if the host cannot ask.
func (s *sequencer) fetch(key []byte, state record.State) *fetch {
	if s.Scout == nil || s.Level < level.Rosters.Level {
		return nil
	}
	fs, firstAt := &s.fetches, s.now
	coming, _ := s.lacked(key, new(state.Head()))
	if f := fs.byKey[string(key)]; f != nil {
		current := f.records.Covers(coming) && state.Within(f.past) && (f.all || s.now < f.doneAt+recheckEvery)
		if f.wantedAt, firstAt = s.now, f.firstAt; !f.done || current {
			return f
		}
	} else if fs.byKey == nil {
		fs.byKey = map[string]*fetch{}
	}
	f := &fetch{key: bytes.Clone(key), head: s.carriedFor(key), past: state.Past().Union(s.from(1)), records: coming, firstAt: firstAt, wantedAt: s.now}
	fs.byKey[string(key)], fs.asking, fs.woken = f, append(fs.asking, f), true
	return f
}

// carriedFor is what the request being run has brought of a key. The key's state may have writes too that will be taken back.
func (s *sequencer) carriedFor(key []byte) (state record.State) {
	for i := range s.request {
		if st := &s.request[i]; st.carries && bytes.Equal(st.op.Key, key) {
			state = record.Join(state, st.carried)
		}
	}
	return state.Clone()
}

// stepFetches asks what the oldest fetches need, and readies those that have it all.
func (s *sequencer) stepFetches() {
	fs := &s.fetches
	if len(fs.byKey) > 0 && s.now >= fs.sweepAt {
		fs.sweepAt, fs.woken = s.now+recheckEvery, true
		maps.DeleteFunc(fs.byKey, func(_ string, f *fetch) bool {
			return s.now > f.wantedAt+fetchLife && (!f.done || !s.Scout.MayChange(f.key, f.records))
		})
	}
	if !fs.woken {
		return
	}
	room := maxAskedRows
	fs.woken, fs.asking = false, slices.DeleteFunc(fs.asking, func(f *fetch) bool {
		if room <= 0 || fs.byKey[string(f.key)] != f {
			return room > 0
		}
		asked := s.askFor(f)
		if room -= asked; asked == 0 {
			fs.ready = append(fs.ready, f)
		}
		return asked == 0
	})
}

// askFor takes in what the Scout knows, and counts the rows that it has yet to learn.
func (s *sequencer) askFor(f *fetch) (asked int) {
	if f.records, _ = s.Lacks(f.key, f.records); len(f.records) == 0 { // they have come, or left with a split
		f.listed, f.all = true, true
	} else if !f.listed {
		if f.rows, f.all, f.listed = s.Scout.Rows(s.now, f.key, f.records); !f.listed {
			return rowsPerRoster
		}
	}
	for i := f.known; i < len(f.rows); i++ {
		if state, ok := s.Scout.State(s.now, f.rows[i], f.records); ok {
			if !state.IsZero() {
				f.entries = append(f.entries, record.Entry{Key: f.rows[i], State: state})
			}
			f.rows[i], f.rows[f.known] = f.rows[f.known], f.rows[i]
			f.known++
		}
	}
	return len(f.rows) - f.known
}

// logFetched logs what the first ready fetch has brought. Like a carried state, that is no write.
func (s *sequencer) logFetched() {
	fs, start := &s.fetches, s.builder.Size()
	f := fs.ready[0]
	joined := func(key []byte, state record.State) record.State {
		return s.state(&step{op: record.Op{Key: key}, carries: true, carried: state}).Clone()
	}
	state := joined(f.key, f.head)
	head := state.Head()
	for _, e := range f.entries {
		if head.Lacks(e.State) || s.builder.Size()-start > maxFetchedBytes { // a row that is ahead of its head would hold up reads
			f.all, f.rows = false, slices.DeleteFunc(f.rows, func(row []byte) bool { return bytes.Equal(row, e.Key) })
		} else {
			s.add(e.Key, joined(e.Key, e.State), nil)
		}
	}
	if s.add(f.key, state, nil); f.all {
		f.rows = nil
	}
	f.entries, f.loggedAs = nil, s.builder.Next().Seq-1
	fs.ready, fs.logged = fs.ready[1:], append(fs.logged, f)
}

// endFetches wakes the requests whose rows have reached the store.
func (s *sequencer) endFetches() {
	for fs := &s.fetches; len(fs.logged) > 0 && fs.logged[0].loggedAs <= s.applied; fs.logged = fs.logged[1:] {
		f := fs.logged[0]
		f.done, f.doneAt = true, s.now
		s.Learned(f.key)
	}
}

// fetchAhead begins the fetches that a waiting request is likely to need, so that those of a pipeline overlap.
func (s *sequencer) fetchAhead(steps []step) {
	for i := range steps {
		st := &steps[i]
		removes := st.op.Kind == record.Open && i+1 < len(steps) && steps[i+1].op.Kind == record.Del
		if k := st.op.Kind; !removes && k != record.Read && k != record.Select && k != record.Remove && k != record.OnStream && k != record.Declare {
			continue
		}
		if state := s.state(st); state.HasHead() {
			if coming, _ := s.lacked(st.op.Key, new(state.Head())); len(coming) > 0 && s.fetches.byKey[string(st.op.Key)] == nil {
				s.request = steps
				s.fetch(st.op.Key, state)
			}
		}
	}
}

// completeRow is step.complete for a row that its request could not name. No roster has one that the other side has removed.
func (s *sequencer) completeRow(st *step, head *record.Head) {
	if coming, _ := s.lacked(record.Owner(st.op.Key), head); len(coming) > 0 {
		var known bool
		if st.carried, known = s.Scout.State(s.now, st.op.Key, coming); !known {
			s.await(st.op.Key)
		}
		st.carries = true
	}
}

// unfetched, as a veto, has a request run again once the host has learned more of a key.
const unfetched = record.Outdated

func (s *sequencer) await(key []byte) {
	if s.veto == record.Applied {
		s.veto, s.awaited = unfetched, bytes.Clone(key)
	}
}
