package order

import (
	"bytes"
	"slices"

	"atoll/internal/data/record"
)

// A host runs a script in the middle of its request, and logs what the script's commands do, as for a transaction.

// Scripts runs one, given the Value and Match of its op, and has apply run each command's ops. That gives their
// results and cost, or no results to end the script. The reply is nil then, or if the script would take more steps than the limit,
// or has met a refusal that undoes it.
type Scripts func(call ScriptCall, apply func([]record.Op) (_ []record.Result, steps int)) (reply []byte, steps int, refusal string)

// A ScriptCall is one run of a script.
type ScriptCall struct {
	Value, Match []byte
	Keys         [][]byte
	ReadOnly     bool
	Joint        bool  // it is in a transaction
	Now          int64 // as a deadline has it
	Seed         uint64
	Limit        int
}

// busy, as a veto, has a request wait among the resting ones.
const busy = record.Skipped

// script runs a Script. The steps before it have left its keys among the pending states, with all that the request carried.
func (s *sequencer) script(given *step) record.Result {
	st := new(*given) // see keepStep
	at := len(s.results)
	declared := s.request[at-int(min(uint64(st.op.Delta), uint64(at))) : at]
	call := ScriptCall{Value: st.op.Value, ReadOnly: st.op.Cond != record.Derived, Joint: st.op.Joint, Now: s.clock.Now, Seed: uint64(s.next.Origin) + s.builder.Next().Seq, Limit: MaxScriptSteps}
	for i := 0; i <= at && len(call.Match) == 0; i++ {
		if other := &s.request[i].op; other.SameScript(&st.op) {
			call.Match = other.Match
		}
	}
	for i := range declared {
		call.Keys = append(call.Keys, declared[i].op.Key)
	}
	if len(declared) == 0 { // a request needs an entry
		s.add(st.op.Key, record.State{}, nil)
	}
	ifOverrun := record.Overran
	if s.work.onlyShort {
		call.Limit, ifOverrun = shortSteps, busy
	}
	billed := s.work.inRequest - s.work.unbilled
	call.Limit -= billed

	result, ofOps := record.Result{Status: record.Skipped}, 0
	s.work.inScript = true
	reply, steps, refusal := s.Scripts(call, func(ops []record.Op) ([]record.Result, int) {
		told, entries := s.told, s.builder.Next().Seq
		s.work.looked, s.work.leftInScript = 0, MaxScriptSteps-billed-ofOps
		results := s.runInScript(st, declared, ops)
		cost := opSteps*max(len(ops), int(s.builder.Next().Seq-entries)) + (s.told-told)/2 + workSteps*s.work.looked
		for i := range results {
			cost += s.pending.get(ops[i].Key).Size() / stateBytesPerStep
			if results[i].Status == record.Applied && ops[i].Kind != record.Open {
				result.Status = record.Applied
			}
		}
		ofOps += cost
		return results, cost
	})
	s.work.inRequest += max(steps, ofOps) // its last command may have gone past the limit
	if s.work.inScript, result.Old = false, reply; refusal != "" && !s.stopped() {
		s.undoFor(refusal)
	} else if reply == nil && !s.stopped() {
		s.veto = ifOverrun
	}
	return result
}

// stopped reports whether the request being run must be taken back.
func (s *sequencer) stopped() bool { return s.turns.late || s.veto != record.Applied || s.overflows() }

// runInScript runs the ops of one command. It gives nil if the request has stopped.
func (s *sequencer) runInScript(script *step, declared []step, ops []record.Op) (results []record.Result) {
	steps := make([]step, len(ops))
	for i, op := range ops {
		op.Derive()
		op.Several = op.Several || op.Kind.ChangesValue() && declared[0].op.Several
		steps[i] = step{op: op, writer: script.writer, completed: script.completed, unnamed: true}
		if at := slices.IndexFunc(declared, func(st step) bool { return bytes.Equal(st.op.Key, op.Key) }); at >= 0 {
			steps[i].holding = declared[at].holding
		}
	}
	if !s.knows(steps) {
		s.veto = record.Unmerged
	} else if s.lacksRoom(steps) {
		s.veto = record.NoRoom
	}
	at := len(s.results)
	for i := 0; i < len(steps) && !s.stopped(); i++ {
		s.tellCounting(&steps[i])
		s.closeBefore(steps[i+1:])
		s.turns.late = s.turns.late || writesShielded(&ops[i], s.results[len(s.results)-1], declared)
	}
	if results, s.results = slices.Clone(s.results[at:]), s.results[:at]; s.stopped() {
		return nil
	}
	return results
}
