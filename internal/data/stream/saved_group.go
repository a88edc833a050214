package stream

import "strings"

// A SavedGroup is what a backup's row says of a consumer group.
type SavedGroup struct {
	Name string
	Rows string // the prefix of its generation's
	last ID
}

// SavedGroupOf reads a row, if it is that of a group.
func SavedGroupOf(row, value string) (SavedGroup, bool) {
	name, ok := strings.CutPrefix(row, groupRow)
	if !ok {
		return SavedGroup{}, false
	}
	g := groupFrom(name, fieldsOf(value, groupFields))
	return SavedGroup{name, g.rows, g.last}, true
}

// GenerationOf gives the prefix that a row shares with the rest of its generation, and whether it is the one that closes them.
func GenerationOf(row string) (rows string, closes bool) {
	if group, generation, ok := splitRow(row); ok {
		rows = rowsOf(group, generation)
	}
	return rows, rows != "" && row == rows+closedRow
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
