// Package sheet reads and writes keys and values as CSV and as JSON Lines. It
// reads files as people and spreadsheets save them, and what it writes reads
// back exactly.
package sheet

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/text/encoding/htmlindex"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// A Format is a kind of file.
type Format string

// The formats.
const (
	CSV   Format = "csv"
	JSONL Format = "jsonl"
)

// FormatOf returns the format that is named, or else that of a path's
// extension, or else "".
func FormatOf(name, path string) (Format, error) {
	known := map[string]Format{"csv": CSV, "tsv": CSV, "jsonl": JSONL, "ndjson": JSONL}
	if name == "" {
		return known[strings.ToLower(strings.TrimPrefix(filepath.Ext(path), "."))], nil
	}
	if format := known[strings.ToLower(name)]; format != "" {
		return format, nil
	}
	return "", fmt.Errorf("unknown format %q: want csv or jsonl", name)
}

// FormatToWrite is FormatOf, but refuses a name that promises tabs.
func FormatToWrite(name, path string) (Format, error) {
	if strings.EqualFold(cmp.Or(name, strings.TrimPrefix(filepath.Ext(path), ".")), "tsv") {
		return "", errors.New("an export has commas and not tabs: end the file's name in .csv, or give --format csv")
	}
	return FormatOf(name, path)
}

// A Row is one key of a file.
type Row struct {
	Line       int
	Key, Value string
	Member     Member
	ExpiresAt  time.Time // zero for no deadline
	Problem    string    // if set, why the row is bad
	unended    bool      // it is a CSV file's last, with no line end
}

// Options say how to read a file.
type Options struct {
	Format                 Format // "" to tell by the content
	Encoding               string // of a file with no byte-order mark; "" for UTF-8
	KeyColumn, ValueColumn string
	Trim                   bool              // take the spaces off the ends of CSV cells
	Note                   func(text string) // is told what the reader leaves out, or cannot be sure of
}

const (
	// maxLineBytes fits the largest key and value, however they are escaped.
	maxLineBytes = 1 << 20
	headBytes    = 64 << 10

	notUTF8 = "it is not UTF-8 text; save the file as UTF-8, or name its encoding, such as --encoding windows-1252"
)

// Read calls each for every row, good or bad, until that fails. Its own errors
// are about the whole file.
func Read(file io.Reader, opts Options, each func(Row) error) error {
	var decoder transform.Transformer = transform.Nop
	var end ending
	raw := bufio.NewReader(io.TeeReader(file, &end))
	mark, _ := raw.Peek(2) // the next read meets any error again
	isUTF16 := string(mark) == "\xff\xfe" || string(mark) == "\xfe\xff"
	decoded := isUTF16
	if opts.Encoding != "" {
		named, err := htmlindex.Get(opts.Encoding)
		if err != nil {
			return fmt.Errorf("unknown encoding %q: want a name such as windows-1252, macintosh or utf-16le", opts.Encoding)
		}
		if named != unicode.UTF8 { // that decoder would replace bad bytes, and say nothing
			decoder, decoded = named.NewDecoder(), true
		}
		name, _ := htmlindex.Name(named)
		isUTF16 = isUTF16 || strings.HasPrefix(name, "utf-16")
	}
	if isUTF16 {
		each = end.refusingAppended(each)
	}
	if decoded {
		each = refusingUndecoded(each)
	}
	text := bufio.NewReaderSize(transform.NewReader(raw, unicode.BOMOverride(decoder)), headBytes)
	head, err := text.Peek(headBytes)
	if err != nil && err != io.EOF {
		return err
	}
	start := bytes.TrimSpace(head)
	switch {
	case len(start) == 0 && err == io.EOF && opts.Format != JSONL:
		return errors.New("the file is empty")
	case bytes.HasPrefix(head, []byte("PK\x03\x04")), bytes.HasPrefix(head, []byte("\xd0\xcf\x11\xe0")):
		return errors.New(`this is a workbook or a zip file; save the sheet as "CSV UTF-8"`)
	case bytes.HasPrefix(head, []byte("atoll backup ")):
		return errors.New(`this is a backup; use "atoll restore"`)
	case bytes.IndexByte(head[:min(len(head), 8)], 0) >= 0:
		return errors.New("this is not UTF-8 text; unpack it if it is compressed, or name its encoding, such as --encoding utf-16le")
	case opts.Format == JSONL, opts.Format == "" && bytes.IndexAny(start, "{[") == 0:
		if bytes.IndexByte(head, '\n') < 0 && bytes.Contains(head, []byte("}\r{")) { // lines end as on an old Mac
			return readJSONL(&lineEnds{text: text, bareCR: true}, opts, each)
		}
		return readJSONL(text, opts, each)
	}
	return readCSV(text, head, opts, each)
}

// A Writer writes the rows of a file.
type Writer interface {
	Write(Row) error
	Flush() error
}

// NewWriter starts a file.
func NewWriter(out io.Writer, format Format) Writer {
	if format == JSONL {
		return newJSONLWriter(out)
	}
	return newCSVWriter(out)
}

// sameName compares names of columns as people type them. The first may be wrapped in its cell.
func sameName(a, b string) bool {
	return strings.EqualFold(strings.ReplaceAll(strings.TrimSpace(a), "\n", " "), strings.TrimSpace(b))
}
