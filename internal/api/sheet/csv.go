package sheet

import (
	"bufio"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"unicode/utf8"
)

func readCSV(text *bufio.Reader, head []byte, opts Options, each func(Row) error) error {
	h, err := findHeader(head, opts)
	if err != nil {
		return err
	}
	_, _ = text.Discard(h.end) // it has been peeked at
	body := &lineEnds{text: text, bareCR: h.bareCR}
	h.padded = h.padded || opts.Trim
	for r, first := newCSVReader(body, h.separator, h.padded), true; ; {
		var row Row
		cells, err := r.Read()
		if syntax, ok := errors.AsType[*csv.ParseError](err); ok {
			row = Row{Line: syntax.StartLine, Problem: `a quote is out of place or never closed; a cell with a " in it must be quoted, with that " doubled`}
		} else if err == io.EOF {
			return nil
		} else if err != nil {
			return err
		} else if !slices.ContainsFunc(cells, filled) {
			continue
		} else if line, _ := r.FieldPos(0); h.isHeader(cells, opts) {
			if err := h.change(h.line+line, cells, opts); err != nil {
				return err
			}
			first = true
			continue
		} else if first && h.areTags(cells) {
			opts.Note(fmt.Sprintf("line %d has the columns' tags, and is left out; if it is data, move it down", h.line+line))
			first = false
			continue
		} else if row = h.row(cells); h.escape >= 0 && body.cutAt(r.InputOffset()) {
			row = Row{Line: line, Problem: "the export ends in the middle of this row; if it is whole, add a line end"}
		} else {
			row.Line, row.unended = line, body.cutAt(r.InputOffset())
		}
		row.Line, first = row.Line+h.line, false
		if err := each(row); err != nil {
			return err
		}
		if last := len(cells) - 1; row.unended && row.Problem == "" && body.last != '"' && (last == h.key || last == h.value) {
			opts.Note(cutNote(row))
		}
	}
}

func filled(cell string) bool { return strings.TrimSpace(cell) != "" }

func (h *header) row(cells []string) (row Row) {
	switch {
	case len(cells) < h.needed():
		return Row{Problem: fmt.Sprintf("it has %d of the header's %d cells: %.80q", len(cells), len(h.names), strings.Join(cells, string(h.separator)))}
	case slices.ContainsFunc(cells[min(len(cells), len(h.names)):], filled):
		return Row{Problem: fmt.Sprintf("it has more cells than the header's %d; put quotes around a cell with a %q in it", len(h.names), h.separator)}
	}
	row.Key, row.Value = cells[h.key], cells[h.value]
	if h.padded {
		row.Key, row.Value = strings.TrimSpace(row.Key), strings.TrimSpace(row.Value)
	}
	switch {
	case !utf8.ValidString(row.Key) || !utf8.ValidString(row.Value):
		row.Problem = notUTF8
	case !filled(row.Key):
		row.Problem = fmt.Sprintf("the value %.80q has no key", row.Value)
	case strings.TrimSpace(row.Key) != row.Key:
		row.Problem = fmt.Sprintf("the key %.80q has a space at one end; remove it, or give --trim", row.Key)
	case h.escape >= 0 && h.escape < len(cells):
		row.unescape(cells[h.escape])
	}
	return row
}

// byteOrderMark tells Excel that a file is UTF-8.
const byteOrderMark = "\ufeff"

type csvWriter struct{ out *csv.Writer }

func newCSVWriter(out io.Writer) csvWriter {
	w := csvWriter{csv.NewWriter(bufio.NewWriterSize(out, 64<<10))}
	_ = w.out.Write([]string{byteOrderMark + "key", "value", escapeColumn}) // Flush reports a failure
	return w
}

func (w csvWriter) Write(row Row) error { return w.out.Write(escape(row)) }

func (w csvWriter) Flush() error {
	w.out.Flush()
	return w.out.Error()
}
