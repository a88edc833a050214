package check

import "testing"

// The key is missing when a split begins. One side sets it, and the other deletes it later and is told 0.
func TestADeleteOfAMissingKeyIsAWriteOnlyAfterADoubtOfItsNode(t *testing.T) {
	for doubter, excused := range map[uint16]bool{c: true, d: false} {
		s := newStory()
		s.splitFor(10, 40)
		s.each(del(1, a), set(9.9, doubter, FirstID).was(Uncertain), set(20, a, FirstID+1), del(30, c).was(Skipped))
		s.end(Absent, 0, FirstID+1)
		if result := Check(&s.Run); result.OK() != excused {
			t.Errorf("after a doubt of node %d: %v", doubter, result.Violations)
		}
	}
}

// The delete was answered, so its marker cannot come later, as an uncertain write can.
func TestAMarkerExplainsNoLossOfALaterWrite(t *testing.T) {
	s := newStory()
	s.each(del(1, a), set(9.9, c, FirstID).was(Uncertain), del(20, c).was(Skipped), set(30, a, FirstID+1))
	s.end(Absent, 0)
	if Check(&s.Run).OK() {
		t.Error("a saved write is gone, and nothing was reported")
	}
}
