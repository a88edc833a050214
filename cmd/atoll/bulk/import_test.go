package bulk_test

import (
	"cmp"
	"fmt"
	"strings"
	"testing"

	"atoll/cmd/atoll/bulk"
	"atoll/internal/api/sheet"
	"atoll/test/drill/meshtest"
)

// sheet checks some rows of keys, values and marks.
func (r *restorer) sheet(rows string) *bulk.Spool {
	opts := sheet.Options{KeyColumn: "key", ValueColumn: "value", Note: func(string) {}}
	spool, err := bulk.SpoolSheet(strings.NewReader("key,value,atoll_escape\n"+rows), opts, r.prefix)
	meshtest.Must(r.t, err)
	return spool
}

func (r *restorer) importRows(rows string, existing bulk.Policy) {
	spool := r.sheet(rows)
	defer spool.Close()
	_, err := spool.Load(r.t.Context(), r.client, bulk.LoadOptions{Existing: existing, Progress: func(int) { r.meanwhile() }})
	meshtest.Must(r.t, cmp.Or(err, spool.Err()))
}

// mixedRows has a list and a hash, each with the same value in all its members. Their rows alternate.
func mixedRows(members int, value string) string {
	var rows strings.Builder
	for i := range members {
		fmt.Fprintf(&rows, "list,%s,list:%d\nhash,%[1]s,hash:%[1]s%[2]d\n", value, i)
	}
	return rows.String()
}

func TestAFilesCollectionsReplacePresentOnesWhole(t *testing.T) {
	for _, members := range []int{2, 1200} {
		r := newRestorer(t)
		r.importRows(mixedRows(2*members, "old"), bulk.Discard)
		r.meanwhile = func() {
			if r.do("list", "EXISTS @") != int64(1) || r.do("hash", "EXISTS @") != int64(1) {
				t.Error("a key is missing while it is replaced")
			}
		}
		r.importRows(mixedRows(members, "new"), bulk.Discard)
		want := fmt.Sprint(strings.Fields(strings.Repeat("new ", members)), " -1")
		for key, read := range map[string]string{"list": "LRANGE @ 0 -1", "hash": "HVALS @"} {
			if got := fmt.Sprint(r.do(key, read), r.do(key, "TTL @")); got != want {
				t.Errorf("the %s of %d is %.100s", key, members, got)
			}
		}

		r.importRows(mixedRows(2*members, "more"), bulk.Keep)
		if items, fields := r.do("list", "LLEN @"), r.do("hash", "HLEN @"); items != int64(members) || fields != int64(3*members) {
			t.Errorf("a list that was kept has %d items, and a hash that was filled %d fields", items, fields)
		}
	}
}

// Two islands' lists merge by the places of their items.
func TestImportedItemsSharePlacesOnlyWithTheSameList(t *testing.T) {
	r := newRestorer(t)
	placeOfFirst := func(rows string) string {
		r.importRows(rows, bulk.Discard)
		var file strings.Builder
		_, err := bulk.Export(t.Context(), r.client, r.prefix, "", sheet.NewWriter(&file, sheet.CSV), func(int) {})
		meshtest.Must(t, err)
		return strings.Split(file.String(), "\n")[1]
	}
	const one, other = "q,a,list:0\nq,b,list:1\n", "q,a,list:0\nq,c,list:1\n"
	if first := placeOfFirst(one); placeOfFirst(other) == first || placeOfFirst(one) != first {
		t.Errorf("the first item is at %s", first)
	}
}

func TestARateBoundsTheBatchesOfALargeCollection(t *testing.T) {
	r := newRestorer(t)
	spool := r.sheet(mixedRows(600, "v"))
	defer spool.Close()
	_, err := spool.Load(t.Context(), r.client, bulk.LoadOptions{Existing: bulk.Discard, PerSecond: 1000, Progress: func(records int) {
		if records > 100 {
			t.Errorf("a batch has %d members", records)
		}
	}})
	meshtest.Must(t, err)
}
