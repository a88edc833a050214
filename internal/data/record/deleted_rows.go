package record

import (
	"slices"

	"atoll/internal/data/frontier"
)

// A host ends deleted rows at once, and writes no head for that. So no later state of their key may show them,
// or a member would come back and then go with no change of version. A string therefore keeps what its key's heads had deleted.
// It keeps what had expired too, which is neither a conflict nor gone for good.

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

// pastRows has the deleted rows of all siblings, and the expired ones that strings have kept.
func (s State) pastRows() extent {
	e := extent{deleted: deletedRows(s.siblings)}
	for i := range s.siblings {
		if expired := s.siblings[i].expiredRows; expired != nil {
			e.join(extent{revives: true, expired: *expired, predating: *expired})
		}
	}
	return e
}

// passOn gives next, which replaces all of s, their past rows and some more deleted ones. A head has them in its extent already.
func (s State) passOn(next *Sibling, more frontier.Frontier) {
	if next.deletedRows, next.expiredRows = nil, nil; next.base.kind != TypeString || !s.hasHadRows() {
		return
	}
	next.deletedRows = keptRows(deletedRows(s.siblings).Union(more))
	if e := s.extentOf(s.winner()); e.revives {
		next.expiredRows = keptRows(e.expired.Minus(e.live).Minus(e.lapsed))
	}
}

func (s State) hasHadRows() bool {
	for i := range s.siblings {
		if a := &s.siblings[i]; a.base.kind != TypeString || a.deletedRows != nil || a.expiredRows != nil {
			return true
		}
	}
	return false
}

func keptRows(records frontier.Frontier) *frontier.Frontier {
	if len(records) == 0 || len(records) > maxDeletedRanges {
		return nil
	}
	return new(coarsened(slices.Clone(records)))
}
