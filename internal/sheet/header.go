package sheet

import (
	"bytes"
	"encoding/csv"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"
)

const separators = ",;\t|"

var lineEnd = regexp.MustCompile(`\r*\n|\r|$`)

// A header is the first line of a CSV file that names the key's and the
// value's columns. It also shows how the file was saved.
type header struct {
	line, end          int // end is the offset of the next line
	names              []string
	key, value, escape int // columns; escape is -1 if there is none
	separator          rune
	padded             bool // it has spaces around its cells, so the rows will too
	bareCR             bool // lines end as on an old Mac
}

// findHeader looks through the start of a file, past any title.
func findHeader(head []byte, opts Options) (*header, error) {
	var widest []string
	for line, at := 1, 0; at < len(head); line++ {
		end := lineEnd.FindIndex(head[at:])
		text := head[at : at+end[0]]
		h := &header{line: line, end: at + end[1], bareCR: string(head[at+end[0]:at+end[1]]) == "\r"}
		for _, h.separator = range separators {
			h.names, _ = newCSVReader(bytes.NewReader(text), h.separator, true).Read() // a title need not be CSV
			h.key, h.value, h.escape = h.column(opts.KeyColumn), h.column(opts.ValueColumn), h.column(escapeColumn)
			if h.key >= 0 && h.value >= 0 {
				h.padded = bytes.Contains(text, []byte(string(h.separator)+" ")) || bytes.Contains(text, []byte(" "+string(h.separator)))
				return h, h.check(opts)
			}
			if len(h.names) > len(widest) {
				widest = h.names
			}
		}
		at = h.end
	}
	seen := strings.Join(widest, ", ")
	if !utf8.ValidString(seen) {
		return nil, fmt.Errorf("cannot find the header: %s", notUTF8)
	}
	return nil, fmt.Errorf("no line names the columns %q and %q; add such a first line, or choose among the file's own (%.200q) with --key-column and --value-column",
		opts.KeyColumn, opts.ValueColumn, seen)
}

func newCSVReader(text io.Reader, separator rune, padded bool) *csv.Reader {
	r := csv.NewReader(text)
	r.Comma, r.FieldsPerRecord, r.ReuseRecord = separator, -1, true
	r.TrimLeadingSpace = padded && separator != '\t' // it would take an empty cell's tab for a space
	return r
}

func (h *header) column(name string) int {
	return slices.IndexFunc(h.names, func(cell string) bool { return sameName(cell, name) })
}

// check refuses a column that is there twice, and notes what will not be read.
func (h *header) check(opts Options) error {
	var unused []string
	for i, name := range h.names {
		switch {
		case i == h.key || i == h.value || i == h.escape || strings.TrimSpace(name) == "":
		case sameName(name, opts.KeyColumn) || sameName(name, opts.ValueColumn):
			return fmt.Errorf("line %d: two columns are named %q; rename one", h.line, name)
		default:
			unused = append(unused, name)
		}
	}
	if h.line > 1 {
		opts.Note(fmt.Sprintf("the header is on line %d, and what is above it is left out", h.line))
	}
	if len(unused) > 0 {
		opts.Note(fmt.Sprintf("these columns are left out: %q", unused))
	}
	return nil
}
