package stream

import (
	"fmt"

	"atoll/internal/data/record"
)

// An Import makes the rows of a stream that comes from Redis, so that it is loaded as one from a file is.
// The same entries get the same IDs each time, so an import can be repeated. Others get other IDs, so two imports merge.
type Import struct {
	s      stream
	seed   uint64
	ends   []ID            // of the runs so far
	groups []importedGroup // which come after the entries, as in an export
}

type importedGroup struct {
	name string
	had  []ID // in each run
}

// NewImport takes a digest of all the entries. put gets each row.
func NewImport(key string, digest uint64, put func(name string, value []byte)) *Import {
	rows := &Rows{Key: []byte(key), Put: func(name string, value []byte, _ record.Merging) { put(name, value) }}
	return &Import{s: stream{Rows: rows}, seed: digest % (tagMark / 2)}
}

// EntryProblem says why a stream cannot have an entry with this time and these packed fields, or is "".
func EntryProblem(ms uint64, fields string) string {
	if ms > maxTime {
		return fmt.Sprintf("its time is over %d milliseconds", uint64(maxTime))
	} else if len(fields) > MaxEntryBytes {
		return fmt.Sprintf("it has over %d bytes, with up to 7 for each field and value", MaxEntryBytes)
	}
	return ""
}

// GroupProblem is EntryProblem for a group.
func GroupProblem(name string) string {
	if len(name) > maxNameBytes {
		return fmt.Sprintf("the name of a group has over %d bytes", maxNameBytes)
	}
	return ""
}

// Add adds an entry that is no older than the last.
func (im *Import) Add(ms uint64, fields string) {
	if runs := len(im.ends); runs == 0 || im.ends[runs-1].number() == maxNumber {
		r := &run{start: beforeRun(newTag(im.seed+uint64(runs)*(keyBits+1), im.s.Key)), before: uint64(runs) * maxNumber} // tags rise, so the time need not
		if r.start.ms = ms; runs > 0 {
			r.after = []link{{end: im.ends[runs-1], via: r.start}}
		}
		im.s.put(runRow+r.start.name(), r.fields()...)
		im.ends = append(im.ends, r.start)
	}
	last := &im.ends[len(im.ends)-1]
	*last = ID{ms, last.seq + 1}
	im.s.put(last.name(), fields)
}

// Group adds one that has had the entries so far.
func (im *Import) Group(name string) {
	im.groups = append(im.groups, importedGroup{name, append([]ID(nil), im.ends...)})
}

// End gives the rows that are left.
func (im *Import) End() {
	for _, imported := range im.groups {
		g := &group{name: imported.name, rows: rowsOf(imported.name, ""), rounds: []string{""}}
		for _, g.last = range imported.had {
			im.s.put(g.markRow(g.last.tag(), g.rounds[0]), record.Lasting+g.last.name())
		}
		im.s.putGroup(g, record.Dated)
	}
	im.s.put(tailRow)
}

// HasBeenAddedTo reports whether a row of a loaded stream shows that an app has added an entry since.
func HasBeenAddedTo(name, value string) bool { return name == tailRow && value != "" }

// ShowsDeletion reports whether a row shows that XDEL has removed an entry.
func ShowsDeletion(name string) bool { return name == deletedRow }
