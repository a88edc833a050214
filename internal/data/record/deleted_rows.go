package record

import (
	"slices"

	"atoll/internal/data/frontier"
)

// A host ends deleted rows at once, and writes no head for that. So no later state of their key may show them,
// or a member would come back and then go with no change of version. A string therefore keeps what its key's heads had deleted.

// maxDeletedRanges keeps that from making a string large. It takes some hundreds of islands' writes to pass.
const maxDeletedRanges = 512

// deletedRows names the records whose rows any of some siblings knows to be deleted.
func deletedRows(siblings []Sibling) (all frontier.Frontier) {
	for i := range siblings {
		if s := &siblings[i]; s.base.kind != TypeString {
			all = all.Union(s.base.extent().deleted)
		} else if s.deletedRows != nil {
			all = all.Union(*s.deletedRows)
		}
	}
	return all
}

// passOn gives next, which replaces all of s, their deleted rows and some more. A head has them in its extent already.
func (s State) passOn(next *Sibling, more frontier.Frontier) {
	if next.deletedRows = nil; next.base.kind != TypeString {
		return
	}
	if all := deletedRows(s.siblings); len(all)+len(more) > 0 && len(all)+len(more) <= maxDeletedRanges {
		next.deletedRows = new(coarsened(slices.Clone(all.Union(more))))
	}
}
