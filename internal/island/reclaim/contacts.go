package reclaim

import (
	"math"
	"slices"

	"atoll/internal/data/record"
)

// Contacts is what any node knows of whom it may have given records. A host's claim that an absent node
// lacks some is believed only once each node that has them has vouched for it; see record.Absences.
type Contacts struct {
	self string
	// Moments are counted in events. A meeting that is still going on is at the last moment of all.
	now, reportedAt uint64
	metAt           map[string]uint64
	// Up to unsureAt it may have met any node but the unmet ones, as in its last run, or through a file.
	unsureAt uint64
	files    int
	unmet    []string // sorted

	spared    []string // by the next report
	owes      bool
	reporting bool
}

const ongoing = math.MaxUint64

// NewContacts goes on from the Unmet that a node's last run has saved. A node that has lost those knows of none.
func NewContacts(self string, unmet []string) *Contacts {
	return &Contacts{self: self, now: 1, unsureAt: 1, metAt: map[string]uint64{self: ongoing}, unmet: unmet}
}

// Unmet lists the absent nodes for which it has vouched. It is never changed in place.
// One that leaves the list may be given no record until the disk has it no more.
func (c *Contacts) Unmet() []string { return c.unmet }

// Meet is told of each link that comes up, and Part of each that goes down.
func (c *Contacts) Meet(node string) {
	if c.metAt[node] = ongoing; slices.Contains(c.unmet, node) {
		c.unmet = slices.DeleteFunc(slices.Clone(c.unmet), func(id string) bool { return id == node })
	}
}

func (c *Contacts) Part(node string) {
	c.now++
	c.metAt[node] = c.now
}

// Doubt says that any node may have any record so far.
func (c *Contacts) Doubt() {
	c.now++
	c.unsureAt, c.unmet = c.now, nil
}

// BeginFile comes before a file is packed, since that may reach any node. EndFile comes once it can get no more records.
func (c *Contacts) BeginFile() {
	c.files++
	c.Doubt()
}

func (c *Contacts) EndFile() {
	c.files--
	c.Doubt()
}

func (c *Contacts) mayHaveMet(node string) bool {
	_, unmet := slices.BinarySearch(c.unmet, node)
	return c.files > 0 || c.metAt[node] > c.reportedAt || c.unsureAt > c.reportedAt && !unmet
}

// Vouches reports whether it has met none of some sorted nodes since its last report. If not, it owes another.
func (c *Contacts) Vouches(claimed []string) bool {
	c.spared = slices.DeleteFunc(slices.Clone(claimed), c.mayHaveMet)
	if c.owes = len(c.spared) < len(claimed); !slices.Equal(c.unmet, c.spared) {
		c.unmet = c.spared
	}
	return !c.owes
}

// Report gives the op that it owes, if any. The caller must then say whether that was saved.
func (c *Contacts) Report() (op record.Op, done func(saved bool)) {
	if !c.owes || c.reporting || c.files > 0 {
		return op, nil
	}
	at := c.now
	c.owes, c.reporting = false, true
	return record.MetOp(slices.DeleteFunc(slices.Clone(c.spared), c.mayHaveMet)), func(saved bool) {
		if c.reporting = false; saved {
			c.reportedAt = at
		}
	}
}
