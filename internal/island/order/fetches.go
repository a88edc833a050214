package order

import (
	"bytes"
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
	"atoll/internal/storage/store"
)

// A small collection does not wait for a large merge. The host asks for the names of its rows, then for their
// states, and logs those with the head. Once that batch is in the store, the store's index is right.

const (
	// A fetch brings all the rows that a merge has changed if they have up to so many bytes: for a request that can do without, or one that cannot.
	briefFetch, fullFetch = 4 << 10, 32 << 10
	// The answers share links with live writes. So only fetchWindow bytes are on their way, and only for half of the time.
	fetchWindow = 32 << 10
	// feedPoll is how often a cooling looks at a feed that is backed up.
	feedPoll = 10 * time.Millisecond
	// fetchLife ends one that no request has wanted for so long.
	fetchLife = 3 * stateWait
)

// A fetch brings the rows of one collection ahead of their records. If they are too many, a brief one brings a few members.
type fetch struct {
	key     []byte
	most    int               // bytes
	head    record.State      // as its request carried it
	past    frontier.Frontier // all that the head had seen, and the host's own log
	records frontier.Frontier // those that the host lacked
	// informed is the host's own records since it knew of those. Each has first asked for the rows that it wrote.
	informed frontier.Frontier

	store.Roster // its Rows are nil once all have been logged
	listed       bool
	known        int            // so many of those
	entries      []record.Entry // the states that are news
	loggedAs     uint64         // the seq of the last

	final    map[uint64]bool // the hashes of the members that the records will not change
	outdated bool            // another has turned up

	done                               bool
	firstAt, wantedAt, askedAt, doneAt time.Duration
	took                               time.Duration // in the window, before askedAt
	// largeUntil keeps the failure of a full one. Two requests that want different sizes would else replace each other's without end.
	largeUntil time.Duration
}

type fetches struct {
	byKey                 map[string]*fetch
	asking, ready, logged []*fetch
	cooling               []cooling
	usualBytes            int // of the last few, or 0
	woken                 bool
	sweepAt               time.Duration
}

// A cooling keeps its part of the window for as long again as its fetch took. The rows then go down
// the feed, ahead of live writes' answers. So it also lasts while that is backed up, but not beyond latest.
type cooling struct {
	bytes         int
	until, latest time.Duration
}

// These take nil for no fetch.
func (f *fetch) running() bool { return f != nil && !f.done }
func (f *fetch) hasSampled(records frontier.Frontier) bool {
	return f != nil && f.done && f.records.Covers(records)
}

// hasBrought reports whether a fetch stands for all that some records do to a collection. No roster names a member
// that they add and then remove, and its add can arrive alone. So each member that the host has must be accounted for.
func (s *sequencer) hasBrought(key []byte, head *record.Head, records frontier.Frontier) bool {
	f := s.fetches.byKey[string(key)]
	if !f.hasSampled(records) || !f.All || f.outdated {
		return false
	}
	if d := s.draftOf(key, head); d.checkedBy != f {
		d.checkedBy, f.outdated = f, d.Len() > store.SmallCollectionBytes/store.RowOverhead
		for name := range d.From("") {
			if hash := xxh3.HashString(name); f.outdated {
				break
			} else if !f.final[hash] {
				row := record.AppendRowKey(nil, head.Type, key, name)
				f.final[hash], f.outdated = true, s.Scout.MayChange(row, records) && len(s.Latest(row).Past().Intersect(f.informed)) == 0
			}
		}
	}
	return !f.outdated
}

// fetch begins one for a key in some state, unless it would bring no more than the last. It gives nil if the host cannot ask.
func (s *sequencer) fetch(key []byte, state record.State, most int) *fetch {
	if s.Scout == nil {
		return nil
	}
	fs, firstAt, informed := &s.fetches, s.now, s.from(s.builder.Next().Seq)
	coming, _ := s.lacked(key, new(state.Head()))
	var largeUntil time.Duration
	if f := fs.byKey[string(key)]; f != nil {
		current := !f.outdated && f.records.Covers(coming) && state.Within(f.past) && (f.All || f.most == most && s.now < f.doneAt+recheckEvery || most == fullFetch && s.now < f.largeUntil)
		largeUntil = f.largeUntil
		if f.wantedAt, firstAt = s.now, f.firstAt; !f.done || current {
			return f
		} else if f.records.Covers(coming) {
			informed = f.informed
		}
	} else if fs.byKey == nil {
		fs.byKey = map[string]*fetch{}
	}
	f := &fetch{key: bytes.Clone(key), most: most, head: s.carriedFor(key), past: state.Past().Union(s.from(1)), records: coming, informed: informed, firstAt: firstAt, wantedAt: s.now, largeUntil: largeUntil}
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
	room, cooled := fetchWindow, len(fs.cooling)
	for i := range fs.cooling {
		if c := &fs.cooling[i]; s.now >= c.until && s.FeedQueue != nil && s.FeedQueue() > fetchWindow/4 {
			c.until = min(s.now+feedPoll, c.latest)
		}
	}
	fs.cooling = slices.DeleteFunc(fs.cooling, func(c cooling) bool { return s.now >= c.until })
	if !fs.woken && cooled == len(fs.cooling) {
		return
	}
	for _, c := range fs.cooling {
		room -= c.bytes
	}
	fs.woken, fs.asking = false, slices.DeleteFunc(fs.asking, func(f *fetch) bool {
		if wanted := fs.byKey[string(f.key)] == f; room <= 0 || !wanted {
			f.pause(s.now)
			return !wanted
		}
		f.askedAt = cmp.Or(f.askedAt, s.now)
		complete := s.askFor(f)
		size := len(f.key) + store.RowOverhead + f.Bytes
		if !f.listed {
			size += cmp.Or(fs.usualBytes, briefFetch)
		}
		if room -= size; complete {
			fs.usualBytes = (3*cmp.Or(fs.usualBytes, briefFetch) + size) / 4
			f.pause(s.now)
			fs.ready, fs.cooling = append(fs.ready, f), append(fs.cooling, cooling{size, s.now + min(f.took, stateWait), s.now + stateWait})
		}
		return complete
	})
}

// pause takes f out of the window. If its wait for room counted as time taken, each wait would make the next ones longer.
func (f *fetch) pause(now time.Duration) {
	if f.askedAt != 0 {
		f.took, f.askedAt = f.took+now-f.askedAt, 0
	}
}

// wakeAt is when stepFetches may have more to ask.
func (fs *fetches) wakeAt(now time.Duration) time.Duration {
	if fs.woken {
		return now
	} else if len(fs.asking) == 0 || len(fs.cooling) == 0 {
		return math.MaxInt64
	}
	return slices.MinFunc(fs.cooling, func(a, b cooling) int { return cmp.Compare(a.until, b.until) }).until
}

// askFor takes in what the Scout knows, and reports whether that is all.
func (s *sequencer) askFor(f *fetch) (complete bool) {
	if f.records, _ = s.Lacks(f.key, f.records); len(f.records) == 0 { // they have come, or left with a split
		f.listed, f.All = true, true
	} else if !f.listed {
		if f.Roster, f.listed = s.Scout.Rows(s.now, f.key, f.records, f.most); !f.listed {
			return false
		} else if !f.All && f.most == fullFetch {
			f.Roster = store.Roster{}
		}
	}
	for i := f.known; i < len(f.Rows); i++ {
		if state, ok := s.Scout.State(s.now, f.Rows[i], f.records); ok {
			if !state.IsZero() {
				f.entries = append(f.entries, record.Entry{Key: f.Rows[i], State: state})
			}
			f.Rows[i], f.Rows[f.known] = f.Rows[f.known], f.Rows[i]
			f.known++
		}
	}
	return f.known == len(f.Rows)
}

// logFetched logs what the first ready fetch has brought. Like a carried state, that is no write.
func (s *sequencer) logFetched() {
	fs := &s.fetches
	f := fs.ready[0]
	if fs.ready = fs.ready[1:]; !f.All && len(f.Rows) == 0 { // its head alone would only stop reads of versions
		s.endFetch(f)
		return
	}
	joined := func(key []byte, state record.State) record.State {
		return s.state(&step{op: record.Op{Key: key}, carries: true, carried: state}).Clone()
	}
	state := joined(f.key, f.head)
	head := state.Head()
	for _, e := range f.entries {
		if head.Lacks(e.State) { // a row that is ahead of its head would hold up reads
			f.All, f.Rows = false, slices.DeleteFunc(f.Rows, func(row []byte) bool { return bytes.Equal(row, e.Key) })
		} else {
			s.add(e.Key, joined(e.Key, e.State), nil)
		}
	}
	if s.add(f.key, state, nil); f.All {
		f.final = map[uint64]bool{}
		for _, row := range f.Rows {
			if t, _, name := record.SplitRowKey(row); t == head.Type {
				f.final[xxh3.Hash(name)] = true
			}
		}
		f.Rows = nil
	}
	f.entries, f.loggedAs = nil, s.builder.Next().Seq-1
	fs.logged = append(fs.logged, f)
}

// endFetches wakes the requests whose rows have reached the store.
func (s *sequencer) endFetches() {
	for fs := &s.fetches; len(fs.logged) > 0 && fs.logged[0].loggedAs <= s.applied; fs.logged = fs.logged[1:] {
		s.endFetch(fs.logged[0])
	}
}

func (s *sequencer) endFetch(f *fetch) {
	f.done, f.doneAt = true, s.now
	if !f.All && f.most == fullFetch {
		f.largeUntil = s.now + recheckEvery
	}
	s.Learned(f.key)
}

// fetchAhead begins the fetches that a waiting request is likely to need, so that those of a pipeline overlap.
func (s *sequencer) fetchAhead(steps []step) {
	for i := range steps {
		st := &steps[i]
		if k := st.op.Kind; !k.Plain() || k == record.Incr || k == record.Tidy || k == record.End || Blind(st.op) || record.IsRow(st.op.Key) {
			continue
		}
		state := s.state(st)
		if !state.HasHead() {
			continue
		}
		switch most, f := likelyFetch(steps[i:], state), s.fetches.byKey[string(st.op.Key)]; {
		case f != nil && f.askedAt == 0: // one fetch serves all the steps on a key
			f.most = max(f.most, most)
		case f == nil && most > 0:
			if coming, _ := s.lacked(st.op.Key, new(state.Head())); len(coming) > 0 {
				s.request = steps
				s.fetch(st.op.Key, state, most)
			}
		}
	}
}

// likelyFetch is the size of the fetch that the first of some steps may wait for, or 0.
func likelyFetch(steps []step, state record.State) int {
	switch op, head := &steps[0].op, state.Head(); {
	case op.Kind == record.Select, op.Kind == record.Remove, op.Kind == record.Declare, op.Kind == record.Push:
		return fullFetch
	case op.Kind == record.Open && len(steps) > 1 && steps[1].op.Kind == record.Del, head.MayBeHollow() && mindsVacancy(op, &head):
		return briefFetch
	}
	return 0
}

// completeRow is step.complete for a row that its request could not name. No roster has one that the other side has removed.
// A write must also see a row that the head has hidden, or the two would pass for rivals.
func (s *sequencer) completeRow(st *step, head *record.Head) {
	if coming, _ := s.lackedOf(record.Owner(st.op.Key), head.Past()); len(coming) > 0 {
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
