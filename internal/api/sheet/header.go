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

var (
	lineEnd = regexp.MustCompile(`\r*\n|\r|$`)
	quoted  = regexp.MustCompile(`"[^"]*"`)
	// columnTag is a hashtag, perhaps with attributes, as in "#loc +name".
	columnTag = regexp.MustCompile(`^\s*#[A-Za-z]\w*(\s*\+[A-Za-z]\w*)*\s*$`)
	// wrapped is a row whose quoted cells may hold line ends.
	wrapped = regexp.MustCompile(`^([^"\r\n]|"[^"]*")*`)
)

// A header is the first line of a CSV file that names the key's and the
// value's columns. It also shows how the file was saved.
type header struct {
	line, end          int // its last line, and the offset of the next
	names              []string
	key, value, escape int // columns; escape is -1 if there is none
	separator          rune
	padded             bool // it has spaces around its cells, so the rows will too
	titled             bool // there is text above it
	bareCR             bool // lines end as on an old Mac
}

// findHeader looks through the start of a file, past any title.
func findHeader(head []byte, opts Options) (*header, error) {
	var widest []string
	for line, at := 1, 0; at < len(head); line++ {
		text := wrapped.Find(head[at:])
		end := at + len(text) + lineEnd.FindIndex(head[at+len(text):])[1]
		h := &header{line: line + bytes.Count(text, []byte("\n")), end: end, bareCR: string(head[at+len(text):end]) == "\r"}
		for _, h.separator = range separators {
			names, err := newCSVReader(bytes.NewReader(bytes.TrimRight(head[at:end], "\r\n")), h.separator, true).Read() // a title need not be CSV
			if h.name(names, opts) && err == nil {
				bare := string(quoted.ReplaceAll(text, []byte(`""`)))
				h.padded = strings.Contains(bare, string(h.separator)+" ") || strings.Contains(bare, " "+string(h.separator))
				if h.titled = len(bytes.Trim(head[:at], separators+" \r\n")) > 0; line > 1 {
					opts.Note(fmt.Sprintf("the header is on line %d, and what is above it is left out", line))
				}
				return h, h.check(line, opts)
			}
			if len(names) > len(widest) {
				widest = names
			}
		}
		at += lineEnd.FindIndex(head[at:])[1]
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

// name finds the columns, and reports whether the key and the value have one.
func (h *header) name(names []string, opts Options) bool {
	h.names = names
	h.key, h.value, h.escape = h.column(opts.KeyColumn), h.column(opts.ValueColumn), h.column(escapeColumn)
	return h.key >= 0 && h.value >= 0
}

// isHeader finds that of a second file that was joined to the first. An export may have
// the key "key" with the value "value", and marks any other row with those words.
func (h *header) isHeader(cells []string, opts Options) bool {
	var next header
	if !next.name(cells, opts) {
		return false
	}
	return h.escape < 0 || len(cells) != len(h.names) || next.escape >= 0 || !filled(cells[h.escape]) && next.key != h.key
}

// areTags finds a row of HXL hashtags, which relief groups put under a header. An export has none, and may have such keys and values.
func (h *header) areTags(cells []string) bool {
	isData := func(cell string) bool { return filled(cell) && !columnTag.MatchString(cell) }
	return h.escape < 0 && !slices.ContainsFunc(cells, isData)
}

// change reads the rows from here on by another header. It refuses one that could
// as well be a row, or that the rows around it could not safely be read by.
func (h *header) change(line int, cells []string, opts Options) error {
	next := *h
	next.name(slices.Clone(cells), opts)
	switch {
	case !slices.Equal(h.others(), next.others()), h.escape >= 0 && next.escape < 0 && len(cells) == len(h.names):
		return fmt.Errorf("line %d could be a row, or another file's header; import joined files one at a time, or use JSON Lines", line)
	case h.titled, h.padded && next.escape >= 0 && h.escape < 0:
		return fmt.Errorf("line %d is another header, and the title or spaces of the first may not be its own; import joined files one at a time", line)
	case h.key != next.key || h.value != next.value:
		opts.Note(fmt.Sprintf("line %d is another header, and the rows below it are read by its order", line))
	}
	*h = next
	return nil
}

// others lists the names of the columns that are not read, in one spelling and order.
func (h *header) others() (names []string) {
	for i, name := range h.names {
		if i != h.key && i != h.value && i != h.escape && filled(name) {
			names = append(names, strings.ToLower(strings.TrimSpace(strings.TrimPrefix(name, byteOrderMark))))
		}
	}
	slices.Sort(names)
	return names
}

// needed is how many cells a row must have. Spreadsheets drop the empty ones at its end.
func (h *header) needed() (cells int) {
	for i, name := range h.names {
		if filled(name) && i != h.escape {
			cells = i + 1
		}
	}
	return cells
}

func (h *header) column(name string) int {
	return slices.IndexFunc(h.names, func(cell string) bool { return sameName(strings.TrimPrefix(cell, byteOrderMark), name) })
}

// check refuses a column that is there twice, and notes what will not be read.
func (h *header) check(line int, opts Options) error {
	var unused []string
	for i, name := range h.names {
		switch {
		case i == h.key || i == h.value || i == h.escape || strings.TrimSpace(name) == "":
		case sameName(name, opts.KeyColumn) || sameName(name, opts.ValueColumn):
			return fmt.Errorf("line %d: two columns are named %q; rename one", line, name)
		default:
			unused = append(unused, name)
		}
	}
	if len(unused) > 0 {
		opts.Note(fmt.Sprintf("these columns are left out: %q", unused))
	}
	return nil
}
