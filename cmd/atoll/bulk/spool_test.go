package bulk_test

import (
	"strings"
	"testing"

	"atoll/cmd/atoll/bulk"
	"atoll/internal/api/sheet"
	"atoll/test/drill/meshtest"
)

func TestOddRowsGetANote(t *testing.T) {
	for rows, want := range map[string]string{
		"":                       "no rows",
		"a;1\nb;\n":              "empty values are saved as such: 1, the first on line 3",
		"a;1 \n":                 "spaces at the ends",
		"a;7\nb;1,250\nc;12.0\n": "plain digits): 2, the first on line 3",
		"a;1.250,00\nb;-1\u00a0250\nc;1.23457E+11\n":        "plain digits): 3,",
		"a;1250\nb;40.5\nc;10.0.0.1\nd;2026-03-04\ne;1e5\n": "",
	} {
		var notes string
		opts := sheet.Options{KeyColumn: "key", ValueColumn: "value", Note: func(text string) { notes += text }}
		spool, err := bulk.SpoolSheet(strings.NewReader("key;value\n"+rows), opts, "")
		meshtest.Must(t, err)
		spool.Close()
		if !strings.Contains(notes, want) || want == "" && notes != "" {
			t.Errorf("%q gave the notes %q, want %q", rows, notes, want)
		}
	}
}
