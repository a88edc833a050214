package stream

import "strings"

// A SavedGroup is what a backup's row says of a consumer group.
type SavedGroup struct {
	Name string
	last ID
}

// SavedGroupOf reads a row, if it is that of a group.
func SavedGroupOf(row, value string) (SavedGroup, bool) {
	name, ok := strings.CutPrefix(row, groupRow)
	if !ok {
		return SavedGroup{}, false
	}
	last, _, _ := strings.Cut(value, " ")
	return SavedGroup{name, ID{number(last[:len(last)/2]), number(last[len(last)/2:])}}, true
}

// IsPast reports whether the group had got further than an ID, as XINFO gives it.
func (g SavedGroup) IsPast(id string) bool {
	ms, seq, _ := strings.Cut(id, "-")
	return g.last.after(ID{number(ms), number(seq)})
}

// Has reports whether a row is one of the group's marks, deliveries or consumers.
func (g SavedGroup) Has(row string) bool {
	group, _, ok := splitRow(row)
	return ok && group == g.Name
}
