package server

import "slices"

// When an app's network drops out, its close waits for TCP's next try, and its resend can come first.
// The node knows only that its own reply is not getting through. For as long as that lasts,
// the connection's increments count as abandoned.

// A cutOff is a trail's part in that.
type cutOff struct {
	stranded   *attempt
	strandedAt extent // what the trail had counted then
}

// watchCutOff needs the lock. It comes again and again while an increment's reply has no ack.
func (t *attempts) watchCutOff(tr *trail) {
	waited := len(tr.firsts) > 0 && t.now()-tr.firsts[0].at > t.leastTimeout
	if !waited || !tr.sock.retransmits() {
		t.unstrand(tr)
	} else if tr.stranded == nil || tr.strandedAt != tr.counted {
		t.unstrand(tr)
		if a := t.attemptOf(tr, t.leastTimeout); len(a.starts) > 0 {
			a.open, tr.stranded, tr.strandedAt = tr, a, tr.counted
			t.index(a)
		}
	}
}

func (t *attempts) unstrand(tr *trail) {
	if tr.stranded != nil {
		t.remove(tr.stranded)
		tr.stranded = nil
	}
}

// recheckCutOff spares an increment the attempts of connections that have just come back.
func (t *attempts) recheckCutOff(key uint64) {
	for _, a := range slices.Clone(t.byKey[key]) {
		if a.open != nil {
			t.watchCutOff(a.open)
		}
	}
}
