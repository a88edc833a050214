package cache

import (
	"slices"

	"atoll/internal/data/collection"
	"atoll/internal/storage/store"
)

const (
	// stepWork is a few milliseconds of reading, in keys looked at.
	stepWork     = 8192
	bytesPerWork = 512
)

// A budget bounds the reading in one Step. Reads of keys, of many members, watches and scans each have
// their own share, so that a flood of one kind does not starve the others.
type budget struct {
	spent [4]int
	short bool // a job has been put off to the next Step
}

func shareOf(j *job) int {
	switch {
	case slices.ContainsFunc(j.queries, (*collection.Query).MayBeLong):
		return 3
	case j.query == nil || j.query.Listing == store.Count:
		return 0
	case j.watches():
		return 1
	}
	return 2
}

func (b *budget) allows(j *job) bool {
	j.putOff = b.spent[shareOf(j)] >= stepWork
	b.short = b.short || j.putOff
	return !j.putOff
}

func (b *budget) charge(j *job, work int) { b.spent[shareOf(j)] += work + 1 }
