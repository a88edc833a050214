package sheet

import (
	"bytes"
	"encoding/csv"
	"fmt"
	"slices"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"
	"pgregory.net/rapid"
)

// read lists a file's keys and values, or gives its first fault.
func read(file string, opts Options) (cells []string, err error) {
	if opts.Note = func(string) {}; opts.KeyColumn == "" {
		opts.KeyColumn, opts.ValueColumn = "key", "value"
	}
	err = Read(strings.NewReader(file), opts, func(row Row) error {
		if cells = append(cells, row.Key, row.Value); row.Problem != "" {
			return fmt.Errorf("line %d: %s", row.Line, row.Problem)
		}
		return nil
	})
	return cells, err
}

func TestFilesAsPeopleSaveThem(t *testing.T) {
	const clean = "key,value\nbeds,12\nnote,\"café, 'open'\"\n"
	utf16, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String("key\tvalue\r\nbeds\t12\r\nnote\tcafé, 'open'\r\n")
	for file, opts := range map[string]Options{
		clean:                                   {},
		utf16:                                   {},
		"\ufeff" + clean:                        {},
		strings.TrimSpace(clean):                {},
		strings.ReplaceAll(clean, "\n", "\r\n"): {},
		strings.ReplaceAll(clean, "\n", "\r"):   {},
		strings.ReplaceAll(clean, "\n", "\r\r\n"): {},
		strings.ReplaceAll(clean, "é", "\xe9"):    {Encoding: "windows-1252"},

		"sep=;\nKEY;Value\nbeds;12\nnote;café, 'open'\n":                                        {},
		"The 5\" list,,\n,,\n,key,value\n,beds,12\n,,\n\n,note,\"café, 'open'\",,\n":            {},
		"key, value\nbeds , 12\nnote, \"café, 'open'\"\n":                                       {},
		"value|by|key\n12|x|beds\nvalue|by|key\ncafé, 'open'||note\n":                           {},
		"key,value\nbeds,12\nvalue,key\n\"café, 'open'\",note\n":                                {},
		"\ufeffkey,value,atoll_escape\nbeds,12,\n\ufeffkey,value\nnote,\"café, 'open'\"":        {},
		"key,value,atoll_escape\nbeds,12\nnote,\"café, 'open'\"\n":                              {},
		"key,\"Free\nbeds\"\r\nbeds,12\r\nnote,\"café, 'open'\"\r\n":                            {KeyColumn: "key", ValueColumn: "free beds"},
		"\"key\",\"value\"\r\r\nbeds,12\r\r\nnote,\"café, 'open'\"\r\r\n":                       {},
		"Item,Count\nbeds,12\nnote,\"café, 'open'\"\n":                                          {KeyColumn: "item", ValueColumn: "count"},
		`{"key":"beds","value":12}` + "\r" + `{"key":"note","value":"café, 'open'"}` + "\r":     {},
		`{"key":"beds","value":12}` + "\r\n\r\n" + `{"Value":"caf\u00e9, 'open'","KEY":"note"}`: {},
	} {
		if got, err := read(file, opts); err != nil || !slices.Equal(got, []string{"beds", "12", "note", "café, 'open'"}) {
			t.Errorf("%q gave %q, %v", file, got, err)
		}
	}
}

func TestASpaceInAQuotedNameTrimsNoValue(t *testing.T) {
	if got, err := read("key,value,\"by, when\"\nnote, a\rb ,\n", Options{}); err != nil || !slices.Equal(got, []string{"note", " a\rb "}) {
		t.Errorf("got %q, %v", got, err)
	}
}

func TestFaultsAreNamed(t *testing.T) {
	for file, want := range map[string]string{
		"":                                    "empty",
		"PK\x03\x04":                          "workbook",
		"k\x00e\x00y\x00":                     "utf-16le",
		"beds,12\n":                           `no line names the columns "key" and "value"`,
		"key,value,Value\n":                   "two columns",
		"title\nkey,value\n\na,\"1\n2\"\nb\n": "line 6: it has 1 of",
		"key,value\na,1,5\n":                  "line 2: it has more cells",
		"key,value\na,1\nb,\"open\nc,3\n":     "line 3: a quote",
		"key,value,atoll_escape\nsouth,12":    "line 2: the export ends in the middle",
		"key,value,atoll_escape\nagent,'007,": "line 2: the export ends in the middle",
		"site,key,value,by\nbeds,12,ann\n":    "it has 3 of the header's 4",
		"key,value,note\nsort,key,value\n":    "line 2 could be a row",
		"key,value,atoll_escape\na,key,value,atoll_escape\n": "line 2 could be a row",
		"key,value,atoll_escape\na,1,\nvalue,key,\n":         "line 3 could be a row",
		"May,\nkey,value\na,1\nJune,\nkey,value\n":           "line 5 is another header",
		"key, value\na, 1\nkey,value,atoll_escape\n":         "line 3 is another header",
		"key,value\n,5\n":                            "has no key",
		"key,value\na ,5\n":                          "--trim",
		"key,value\na,caf\xe9\n":                     "--encoding",
		"key,value,atoll_escape\na,1,5\n":            "put quotes",
		"key,value,atoll_escape\na,?,base64-value\n": "marked as base64",
		`[{"key":"a","value":"b"}]`:                  "not JSON Lines",
		`{"key":"a"}`:                                `"value" is missing`,
		`{"key":"a","value":"1","value":"7"}`:        "twice",
		utf16("key,value\na,12") + "3":               "line 2: it has bytes that are not in the file's encoding",
		utf16("key,value\na,12") + "\x3d\xd8\n\x00":  "not in the file's encoding",
		utf16("key,value\na,12") + "\r\nb,34\r\n":    "not in the file's encoding",
		utf16("key,value\na,12") + "\xfd\xff":        "U+FFFD, which is taken only in UTF-8",
		`{"key":"a","value":null}`:                   "null",
		`{"key":"a","value":"\ud83d"}`:               "surrogate",
		`{"key":"a","value":"","value_base64":""}`:   "twice",
		`{"key":"a","value":"b"}` + "\n{\"key\"":     "line 2: it is not JSON",
	} {
		if _, err := read(file, Options{}); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: got %v, want %s", file, err, want)
		}
	}
}

func TestALastCellThatMayBeCutIsNamed(t *testing.T) {
	for file, noted := range map[string]bool{"key,value\nsouth,12": true, "value,key\n12,south": true, utf16("key,value\nsouth,12"): true,
		"key,value\nsouth,12\n": false, "key,value\nsouth,\"12\"": false, "key,value,by\nsouth,12,an": false} {
		var notes string
		err := Read(strings.NewReader(file), Options{KeyColumn: "key", ValueColumn: "value", Note: func(text string) { notes += text }}, func(row Row) error {
			if row.Value != "12" || row.Problem != "" {
				t.Errorf("%q gave %+v", file, row)
			}
			return nil
		})
		if err != nil || strings.Contains(notes, `"south" or its value "12"`) != noted {
			t.Errorf("%q: %v, and the notes %q", file, err, notes)
		}
	}
}

func TestPlainTextAddedToUTF16IsNotSaved(t *testing.T) {
	for _, order := range []unicode.Endianness{unicode.LittleEndian, unicode.BigEndian} {
		encode := func(text string) string {
			file, _ := unicode.UTF16(order, unicode.UseBOM).NewEncoder().String("key,value\na," + text)
			return file
		}
		for _, added := range []string{"50", "\nb,34\n", "\r\nb,34\r\n", "é", " more!", "\ndepots,café\n", "\nb\t2"} {
			if got, err := read(encode("12")+added, Options{}); err == nil {
				t.Errorf("%q gave %q", added, got)
			}
		}
		for _, whole := range []string{"café", "вода", "ماء", "饮用水\r\n", "食物篮", "पानी", `"饮用水"`} {
			if _, err := read(encode(whole), Options{}); err != nil {
				t.Errorf("%q: %v", whole, err)
			}
		}
	}
}

func utf16(ascii string) string {
	return "\xff\xfe" + strings.Join(strings.Split(ascii, ""), "\x00") + "\x00"
}

func write(format Format, cells []string) string {
	var file bytes.Buffer
	w := NewWriter(&file, format)
	for pair := range slices.Chunk(cells, 2) {
		_ = w.Write(Row{Key: pair[0], Value: pair[1]}) // a buffer cannot fail
	}
	_ = w.Flush()
	return file.String()
}

func TestAnyBytesRoundTrip(t *testing.T) {
	pieces := []string{"", "'", "=", "\"", ",", ";", " ", "\r", "\n", "\t", "\x00", "\xff", "\ufeff", "\ufffd", "\u00a0", `\ufffd`, "0", "é", "key", "value", "-", "\xfb"}
	cell := rapid.Map(rapid.SliceOfN(rapid.SampledFrom(pieces), 0, 4), func(parts []string) string { return strings.Join(parts, "") })
	rapid.Check(t, func(t *rapid.T) {
		cells := rapid.SliceOfN(cell, 40, 40).Draw(t, "cells")
		for _, format := range []Format{CSV, JSONL} {
			if got, err := read(write(format, cells), Options{}); err != nil || !slices.Equal(got, cells) {
				t.Fatalf("%s gave %q, %v", format, got, err)
			}
		}
	})
}

func TestASpreadsheetGetsText(t *testing.T) {
	for value, want := range map[string]string{
		"=1+1": "'=1+1", "+1": "'+1", "-1+1": "'-1+1", "@SUM(A1)": "'@SUM(A1)", "\t=1": "CT0x", " =1": "' =1", "a;=1": "YTs9MQ==",
		"a\n+1": "YQorMQ==", "a\n-1": "YQotMQ==", "a\n@A": "YQpAQQ==",
		"007": "'007", "1e5": "'1e5", "3/4": "'3/4", "SEPT2": "'SEPT2", "true": "'true", "123456789012": "'123456789012",
		"12": "12", "-3": "-3", "market 5 is open": "market 5 is open", `{"a":1}`: `{"a":1}`,
	} {
		rows, err := csv.NewReader(strings.NewReader(strings.TrimPrefix(write(CSV, []string{"k", value}), byteOrderMark))).ReadAll()
		if err != nil || rows[1][1] != want {
			t.Errorf("%q is written as %q, want %q (%v)", value, rows, want, err)
		}
	}
}

// An expected failure: see journal/bugs/import-saved-a-cut-cell.md.
func TestOpenACellThatWasCutIsTaken(t *testing.T) {
	var last Row
	cut := strings.TrimSuffix("key,value\nsouth,1250\n", "50\n")
	err := Read(strings.NewReader(cut), Options{KeyColumn: "key", ValueColumn: "value", Note: func(string) {}}, func(row Row) error {
		last = row
		return nil
	})
	if err != nil || last.Value != "12" || last.Problem != "" {
		t.Fatalf("%+v, %v, which is not the open bug", last, err)
	}
	t.Skip("open: 12 is taken for 1250")
}

func TestOnlyARowOfTagsUnderTheHeaderIsLeftOut(t *testing.T) {
	for file, want := range map[string]string{
		"key,by,value\n#loc+name,,#capacity +beds\nPier,x,12\n":      "[Pier 12]",
		"key,value\nPier,12\nkey,value\n\n#loc,#capacity\nMill,30\n": "[Pier 12 Mill 30]",
		"key,value\n#loc,#capacity\n#ward,#north\n":                  "[#ward #north]",
		"key,value\nPier,12\n#ward,#north\n":                         "[Pier 12 #ward #north]",
		"key,value\n#ward,12\n":                                      "[#ward 12]",
		"key,value\n#1,#2\n":                                         "[#1 #2]",
		"\ufeffkey,value,atoll_escape\n#ward,#north,\n":              "[#ward #north]",
	} {
		if got, err := read(file, Options{}); err != nil || fmt.Sprint(got) != want {
			t.Errorf("%q gave %q, %v", file, got, err)
		}
	}
}

func TestADeadlineMayBeAsDatabasesWriteIt(t *testing.T) {
	for _, text := range []string{"2030-01-31T12:00:00Z", "2030-01-31 12:00:00Z", "2030-01-31T14:00:00+0200", "2030-01-31 07:00:00.000-05", "2030-01-31 17:30:00+05:30"} {
		var row Row
		if row.takeDeadline(text); row.Problem != "" || DeadlineText(row.ExpiresAt) != "2030-01-31T12:00:00.000Z" {
			t.Errorf("%s gave %v: %s", text, row.ExpiresAt, row.Problem)
		}
	}
	var row Row
	if row.takeDeadline("2030-01-31 12:00:00"); row.Problem == "" {
		t.Error("a time with no zone was taken")
	}
}
