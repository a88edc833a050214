package sheet

import (
	"encoding/base64"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"
)

// A spreadsheet runs a cell that looks like a formula, and rewrites one that
// looks like a number or a date. An export disarms such cells, and says how in
// a third column. So an import changes no cell of any other file.
const (
	escapeColumn = "atoll_escape"

	apostrophe  = "apostrophe" // a leading one is no part of the cell
	base64Key   = "base64-key"
	base64Value = "base64-value"
	// A deadline has no column, since a sheet of supplies may well have one for when they expire.
	expiresMark = "expires:"
)

var (
	// Excel saves longer integers in scientific notation.
	plainInteger = regexp.MustCompile(`^(0|-?[1-9][0-9]{0,10})$`)
	wordLiteral  = regexp.MustCompile(`(?i)^(true|false|(jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)[a-z]*[-/., ]*[0-9][-/.,: 0-9apm]*)$`)
	// A spreadsheet that splits at semicolons or tabs would find a formula here. To it, a line break ends the row.
	innerFormula = regexp.MustCompile(`[;\t\n] *"*=|[;\t\n]"*[-+@]`)
)

// escape returns the cells of a row.
func escape(row Row) []string {
	key, value, expiresAt := row.Key, row.Value, row.ExpiresAt
	cells := []string{key, value, ""}
	var marks []string
	if row.Member.Type != "" {
		marks = append(marks, row.Member.mark())
	}
	if needsBase64(key) || strings.TrimSpace(key) != key {
		cells[0], marks = base64.StdEncoding.EncodeToString([]byte(key)), append(marks, base64Key)
	}
	if needsBase64(value) {
		cells[1], marks = base64.StdEncoding.EncodeToString([]byte(value)), append(marks, base64Value)
	}
	guardKey, guardValue := key == "" || swapsHeader(key, value) || needsApostrophe(cells[0]), needsApostrophe(cells[1])
	if guardKey {
		cells[0] = "'" + cells[0]
	}
	if guardValue {
		cells[1] = "'" + cells[1]
	}
	if guardKey || guardValue {
		marks = append(marks, apostrophe)
	}
	if !expiresAt.IsZero() {
		marks = append(marks, expiresMark+DeadlineText(expiresAt))
	}
	cells[2] = strings.Join(marks, " ")
	return cells
}

// swapsHeader finds a row that would look like the header of a joined file.
func swapsHeader(key, value string) bool {
	return sameName(strings.TrimPrefix(key, byteOrderMark), "value") && sameName(strings.TrimPrefix(value, byteOrderMark), "key")
}

// needsBase64 finds bytes that a text file does not keep, such as a carriage return.
func needsBase64(cell string) bool {
	lost := func(r rune) bool { return unicode.IsControl(r) && r != '\n' && r != '\t' }
	return !utf8.ValidString(cell) || strings.ContainsFunc(cell, lost) || strings.ContainsAny(cell, ";\t\n") && innerFormula.MatchString(cell)
}

func needsApostrophe(cell string) bool {
	first, _ := utf8.DecodeRuneInString(cell)
	switch {
	case cell == "" || first == '{' || first == '[':
		return false
	case unicode.IsLetter(first):
		return wordLiteral.MatchString(cell)
	}
	return !plainInteger.MatchString(cell)
}

func (row *Row) unescape(marks string) {
	marks = strings.ToLower(strings.Join(slices.DeleteFunc(strings.Fields(marks), row.Member.takeMark), " "))
	if strings.Contains(marks, apostrophe) {
		row.Key, row.Value = strings.TrimPrefix(row.Key, "'"), strings.TrimPrefix(row.Value, "'")
	}
	for mark := range strings.FieldsSeq(marks) {
		if deadline, ok := strings.CutPrefix(mark, expiresMark); ok {
			row.takeDeadline(strings.ToUpper(deadline))
			continue
		}
		switch mark {
		case apostrophe:
		case base64Key:
			row.decode(&row.Key)
		case base64Value:
			row.decode(&row.Value)
		default:
			row.Problem = fmt.Sprintf("%s has %.80q; if that is the end of the value, put quotes around the value", escapeColumn, marks)
		}
	}
}

func (row *Row) decode(cell *string) {
	data, err := base64.StdEncoding.DecodeString(*cell)
	if err != nil {
		row.Problem = fmt.Sprintf("%.80q is marked as base64, and is not", *cell)
	}
	*cell = string(data)
}
