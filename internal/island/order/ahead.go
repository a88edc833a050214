package order

import (
	"math"

	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
)

// MaxOldBytes bounds the old data that one request may bring into the log.
const MaxOldBytes = 16 << 20

// A request must fit one batch, but its entries also hold old data: the losers that it archives,
// and the states that it leaves as they are. Logging those changes nothing that an app can see.
// So if they do not fit, they go ahead in batches of their own, and the request leaves them out.
type ahead struct {
	ticket, seq uint64 // of the request
	phase       aheadPhase
	written     frontier.Frontier // by the request, in this run of it

	entries []record.Entry // yet to be logged
	bytes   int
	first   uint64 // the seq of the first that was
	losers  map[frontier.Dot]bool
	states  map[string]record.State
}

type aheadPhase uint8

const (
	notAhead  aheadPhase = iota
	gathering            // in a run that will be taken back
	gathered
)

func (a *ahead) isFor(ticket, seq uint64) bool { return a.ticket == ticket && a.seq == seq }

// strip gives what an entry of the request must still have.
func (a *ahead) strip(dot frontier.Dot, key []byte, state record.State, hidden []record.Sibling) (record.State, []record.Sibling) {
	if a.phase == notAhead {
		return state, hidden
	}
	var rest []record.Sibling
	for _, loser := range hidden {
		old := !loser.Involves(a.written)
		if old && a.phase == gathering && !a.losers[loser.Dot] {
			a.losers[loser.Dot] = true
			a.add(record.Entry{Key: key, Hidden: []record.Sibling{loser.Clone()}}, loser.Size())
		}
		if !old || !a.losers[loser.Dot] {
			rest = append(rest, loser)
		}
	}
	switch {
	case state.Touches(frontier.Of(frontier.Range{Origin: dot.Origin, First: dot.Seq, Last: dot.Seq})): // this entry made it
		return state, rest
	case state.Touches(a.written), a.states[string(key)].Covers(state): // an earlier entry has it
	case a.phase == gathering:
		a.states[string(key)] = state
		a.add(record.Entry{Key: key, State: state}, state.Size())
	default: // a merge has changed it since
		return state, rest
	}
	return record.State{}, rest
}

func (a *ahead) add(e record.Entry, size int) {
	a.entries, a.bytes = append(a.entries, e), a.bytes+size
}

// logAhead logs one entry for the request that is next, if it has any left.
func (s *sequencer) logAhead(ticket, seq uint64) bool {
	a := &s.ahead
	if a.phase != notAhead && !a.isFor(ticket, seq) {
		*a = ahead{}
	}
	if len(a.entries) == 0 {
		return false
	}
	e := a.entries[0]
	a.entries, a.phase = a.entries[1:], notAhead
	s.add(e.Key, e.State, e.Hidden)
	a.phase = gathered
	return true
}

// An ending is what became of a run of a request.
type ending uint8

const (
	ran       ending = iota
	refused          // for now
	oversized        // for good
	putOff           // until its old data is logged
)

// runWhole runs a request, or none of it.
func (s *sequencer) runWhole(steps []step, seq uint64) ending {
	a, start := &s.ahead, s.mark()
	s.work.onlyShort = a.phase == notAhead && s.work.restUntil > s.now
	if a.phase == gathered {
		a.written = s.from(start.seq)
	}
	if s.runAll(steps) && s.canBeRead(start) {
		if a.phase == gathered { // see Requester.Applied
			s.results = append(s.results, record.Result{Number: int64(a.first)})
		}
		return ran
	}
	if s.takeBack(start); s.turns.late || s.veto != record.Applied || a.phase == gathered {
		return refused
	}
	*a = ahead{ticket: s.ticket, seq: seq, phase: gathering, written: s.from(start.seq), first: start.seq,
		losers: map[frontier.Dot]bool{}, states: map[string]record.State{}}
	fits := !s.hopeless() && s.runAll(steps)
	s.takeBack(start)
	switch a.phase = gathered; {
	case fits:
		if s.work.inBatch > heavySteps && s.Warn != nil { // of its last run
			s.Warn()
		}
		return putOff
	case s.turns.late, steps[0].op.Kind == record.Guard && s.results[0].Verdict().RanBefore(): // that has been saved
		return refused
	}
	return oversized
}

// canBeRead vetoes a request whose entries would have every node refuse their batch, and a lone host lose it.
func (s *sequencer) canBeRead(start mark) bool {
	if !s.builder.CanRead(start.Position) {
		s.veto = record.Unwritable
	}
	return s.veto != record.Unwritable
}

// stops reports whether the run must be taken back, however small its own entries are.
func (a *ahead) stops() bool { return a.bytes > MaxOldBytes }

// hopeless reports whether the request being run would be too large even without its old data.
func (s *sequencer) hopeless() bool { return s.told > MaxToldBytes || s.moved > maxEncodedBytes }

// moveRow writes a row that a command has picked itself, and counts the bytes that are no old data.
func (s *sequencer) moveRow(st *step) {
	size, losers := s.builder.Size(), len(s.drafts.queue)
	if s.runOnRow(st).Status == record.Applied && len(s.drafts.queue) == losers {
		s.moved += s.builder.Size() - size
	}
}

// from is the host's records from seq on.
func (s *sequencer) from(seq uint64) frontier.Frontier {
	return frontier.Of(frontier.Range{Origin: s.next.Origin, First: seq, Last: math.MaxInt64})
}
