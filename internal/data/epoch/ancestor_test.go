package epoch

import (
	"reflect"
	"testing"
)

// The host missed the epoch that its standby sealed for, and reported to the next one.
func TestAHostsLateMarksDoNotReplaceItsStandbys(t *testing.T) {
	old, missed := Epoch{1, "b", 1}, Epoch{2, "c", 2}
	o := Opening{Parents: []Parent{
		{Epoch: old, Sealed: true, Hosted: true, Marks: Marks{7: {Last: 5, Gaps: []uint64{1, 4}}, 8: {Last: 1}}},
		{Epoch: missed, Sealed: true, Ancestors: []Ancestor{{Epoch: old, Marks: Marks{7: {Last: 3, Gaps: []uint64{1, 2}}}}}},
	}}
	if marks, sealed := o.MarksOf(old); !sealed || !reflect.DeepEqual(marks, Marks{7: {Last: 3, Gaps: []uint64{1, 2}}, 8: {}}) {
		t.Errorf("marks %v, sealed %v", marks, sealed)
	}
}
