package epoch

import (
	"slices"
	"testing"

	"atoll/internal/data/frontier"
)

// A node that missed the merge's epoch would owe those records at once, though its keeper gets them only with the parcel.
func TestTheFetchedEndOfAnotherIslandsLogIsForeignToALaterEpochToo(t *testing.T) {
	log := func(origin frontier.Origin, first, last uint64) frontier.Frontier {
		return frontier.Of(frontier.Range{Origin: origin, First: first, Last: last})
	}
	parent := func(e Epoch, position frontier.Frontier, ancestors ...Ancestor) Parent {
		return Parent{Epoch: e, Sealed: true, Hosted: true, Holders: []Holder{{Node: e.Host, Position: position}}, Ancestors: ancestors}
	}
	ours, theirs := Epoch{Number: 2, Host: "port"}, Epoch{Number: 1, Host: "base"}
	merged := &Opening{Epoch: Epoch{Number: 3, Host: "base"}, Parents: []Parent{
		parent(ours, log(1, 1, 10).Union(log(1, 48, 50)).Union(log(2, 1, 30))),
		parent(theirs, log(1, 1, 50).Union(log(2, 29, 30))),
	}}
	// The merged epoch has continued the first log, and a third island has fetched some of that.
	next := &Opening{Parents: []Parent{
		parent(merged.Epoch, log(1, 1, 55).Union(log(2, 1, 30)), merged.Ancestors(nil)...),
		parent(Epoch{Number: 2, Host: "pier"}, log(1, 1, 10).Union(log(1, 54, 55))),
		{Epoch: ours},
	}}
	for _, o := range []*Opening{merged, next} {
		if got, want := o.Foreign(ours), log(1, 11, 50); !slices.Equal(got, want) {
			t.Errorf("%v is foreign, not %v", got, want)
		}
	}
}
