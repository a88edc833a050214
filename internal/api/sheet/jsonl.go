package sheet

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"unicode/utf8"
)

const base64Suffix, expiresField = "_base64", "atoll_expires"

func readJSONL(text io.Reader, opts Options, each func(Row) error) error {
	lines := bufio.NewScanner(text)
	lines.Buffer(nil, maxLineBytes)
	r := objectReader{opts: opts, noted: map[string]bool{}}
	line := 1
	for first := true; lines.Scan(); line++ {
		data := bytes.TrimSpace(bytes.TrimPrefix(lines.Bytes(), []byte(byteOrderMark)))
		if len(data) == 0 {
			continue
		}
		if first && (data[0] == '[' || string(data) == "{") {
			return errors.New(`this is JSON, not JSON Lines, which has one whole object on each line; convert it with: jq -c 'if type == "array" then .[] else . end'`)
		}
		row := r.row(data)
		row.Line, first = line, false
		if err := each(row); err != nil {
			return err
		}
	}
	if errors.Is(lines.Err(), bufio.ErrTooLong) {
		return fmt.Errorf("line %d is longer than %d bytes; JSON Lines has one object on each line", line, maxLineBytes)
	}
	return lines.Err()
}

type objectReader struct {
	opts   Options
	fields []field // of the present line, and not yet used
	noted  map[string]bool
}

type field struct {
	name string
	raw  json.RawMessage
}

// fieldsOf lists those of a valid object. A map would hide one that is there twice.
func fieldsOf(object []byte) (fields []field) {
	in := json.NewDecoder(bytes.NewReader(object))
	for _, _ = in.Token(); in.More(); {
		name, _ := in.Token()
		f := field{name: name.(string)}
		_ = in.Decode(&f.raw)
		fields = append(fields, f)
	}
	return fields
}

// mostNoted bounds the notes on a file whose every line has other fields.
const mostNoted = 10

func (r *objectReader) row(data []byte) (row Row) {
	if !utf8.Valid(data) {
		return Row{Problem: notUTF8}
	}
	if data[0] != '{' {
		return Row{Problem: fmt.Sprintf("it is not a JSON object: %.80q", data)}
	}
	if err := json.Unmarshal(data, new(struct{})); err != nil {
		return Row{Problem: "it is not JSON: " + err.Error()}
	}
	r.fields = fieldsOf(data)
	r.take(&row, &row.Key, r.opts.KeyColumn)
	r.take(&row, &row.Value, r.opts.ValueColumn)
	if r.has(typeField) {
		r.take(&row, &row.Member.Type, typeField)
		r.take(&row, &row.Member.Name, memberField)
	}
	if r.has(expiresField) {
		var deadline string
		r.take(&row, &deadline, expiresField)
		row.takeDeadline(deadline)
	}
	for _, f := range r.fields {
		if !r.noted[f.name] && len(r.noted) < mostNoted && row.Problem == "" {
			r.noted[f.name] = true
			r.opts.Note(fmt.Sprintf("the field %.80q is left out", f.name))
		}
	}
	return row
}

func (r *objectReader) has(name string) bool {
	return slices.ContainsFunc(r.fields, func(f field) bool { return sameName(f.name, name) })
}

// take moves a field to one of a row's cells.
func (r *objectReader) take(row *Row, cell *string, want string) {
	found, problem := 0, ""
	r.fields = slices.DeleteFunc(r.fields, func(f field) bool {
		plain, encoded := strings.CutSuffix(strings.ToLower(f.name), base64Suffix)
		if !sameName(plain, want) {
			return false
		}
		found++
		if *cell, problem = textOf(f.raw); encoded && problem == "" {
			row.decode(cell)
		}
		return true
	})
	switch {
	case found == 0:
		problem = "is missing; --key-column and --value-column choose other fields"
	case found > 1:
		problem = "is there twice"
	}
	if problem != "" {
		row.Problem = cmp.Or(row.Problem, fmt.Sprintf("the field %q %s", want, problem))
	}
}

// textOf gives a string's content, and any other value as it is written.
func textOf(raw json.RawMessage) (text, problem string) {
	switch {
	case string(raw) == "null":
		return "", `is null; use "" for an empty one`
	case raw[0] != '"':
		return string(raw), ""
	case bytes.IndexByte(raw, '\\') < 0:
		return string(raw[1 : len(raw)-1]), ""
	}
	_ = json.Unmarshal(raw, &text) // its line has been parsed
	if HasHalfPair(raw, text) {
		return "", "has half of a surrogate pair"
	}
	return text, ""
}

// HasHalfPair reports whether the decoder has put U+FFFD in place of half a surrogate pair, in the text that it made of raw.
func HasHalfPair(raw []byte, text string) bool {
	return strings.Count(text, "\ufffd") > bytes.Count(raw, []byte("\ufffd"))+bytes.Count(bytes.ToLower(raw), []byte(`\ufffd`))
}

type jsonlWriter struct {
	*bufio.Writer
	lines *json.Encoder
}

func newJSONLWriter(out io.Writer) jsonlWriter {
	buffer := bufio.NewWriterSize(out, 64<<10)
	lines := json.NewEncoder(buffer)
	lines.SetEscapeHTML(false)
	return jsonlWriter{buffer, lines}
}

func (w jsonlWriter) Write(row Row) error {
	return w.lines.Encode(struct {
		Pair
		fileMember
		Expires string `json:"atoll_expires,omitempty"`
	}{PairOf(row.Key, row.Value, true), fileMember(row.Member.JSON()), DeadlineText(row.ExpiresAt)})
}
