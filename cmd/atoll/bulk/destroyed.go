package bulk

import (
	"atoll/cmd/atoll/bulk/backup"
	"atoll/internal/data/stream"
)

// destroyed tells, by stream and generation, which consumer groups of a file have only left their rows behind.
// Those must not be loaded: a live group of that name would take them for its own progress.
type destroyed map[[2]string]bool

func (d destroyed) note(r backup.Record) {
	if !ofStream(r) {
		return
	}
	if g, ok := stream.SavedGroupOf(r.Member.Name, r.Value); ok { // any DESTROY of it has lost a merge
		d[[2]string{r.Key, g.Rows}] = false
	} else if rows, closes := stream.GenerationOf(r.Member.Name); closes {
		if _, lives := d[[2]string{r.Key, rows}]; !lives {
			d[[2]string{r.Key, rows}] = true
		}
	}
}

func (d destroyed) has(r backup.Record) bool {
	if !ofStream(r) {
		return false
	}
	rows, _ := stream.GenerationOf(r.Member.Name)
	return d[[2]string{r.Key, rows}]
}
