package epoch

import (
	"maps"
	"testing"
)

// The host missed the epoch that its standby sealed for, and reported to the next one.
func TestAHostsLateMarksDoNotReplaceItsStandbys(t *testing.T) {
	old, missed := Epoch{1, "b", 1}, Epoch{2, "c", 2}
	o := Opening{Parents: []Parent{
		{Epoch: old, Sealed: true, Hosted: true, Marks: Marks{7: 5, 8: 1}},
		{Epoch: missed, Sealed: true, Ancestors: []Ancestor{{Epoch: old, Marks: Marks{7: 3}}}},
	}}
	if marks, sealed := o.MarksOf(old); !sealed || !maps.Equal(marks, Marks{7: 3, 8: 0}) {
		t.Errorf("marks %v, sealed %v", marks, sealed)
	}
}
