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
