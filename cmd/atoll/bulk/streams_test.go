package bulk_test

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"atoll/client"
	"atoll/cmd/atoll/bulk"
	"atoll/internal/api/sheet"
	"atoll/test/drill/meshtest"
)

func TestAStreamComesBackWithItsGroupsAndItsReadersGoOn(t *testing.T) {
	meshtest.OnEachRole(t, func(t *testing.T, _, addr string) {
		c, err := client.New(client.Options{Addrs: []string{addr}})
		meshtest.Must(t, err)
		defer c.Close()
		ctx, key, quiet := t.Context(), meshtest.Prefix(t), func(int) {}
		do := func(command ...any) string {
			reply, err := c.Do(ctx, command...)
			meshtest.Must(t, err)
			return fmt.Sprint(reply)
		}
		do("XDEL", key, do("XADD", key, "*", "what", "false alarm"))
		do("XADD", key, "*", "\xff =", "'1\n", "", "")
		do("XGROUP", "CREATE", key, "a b", 0)
		do("XREADGROUP", "GROUP", "a b", "Ana ", "STREAMS", key, ">")
		for _, format := range []sheet.Format{sheet.CSV, sheet.JSONL, "backup"} {
			var file bytes.Buffer
			var spool *bulk.Spool
			if format == "backup" {
				_, err = bulk.Backup(ctx, c, key, &file, quiet)
				meshtest.Must(t, err)
				spool, err = bulk.SpoolBackup(&file, "")
			} else {
				_, err = bulk.Export(ctx, c, key, "", sheet.NewWriter(&file, format), quiet)
				meshtest.Must(t, err)
				spool, err = bulk.SpoolSheet(&file, sheet.Options{Format: format, KeyColumn: "key", ValueColumn: "value", Note: func(string) {}}, "")
			}
			meshtest.Must(t, err)
			defer spool.Close()
			want, cursor := do("XINFO", "STREAM", key, "FULL"), do("XADD", key, "*", "what", "not in the file")
			do("DEL", key)
			_, err = spool.Load(ctx, c, bulk.LoadOptions{Existing: bulk.Archive, Progress: quiet})
			if got := do("XINFO", "STREAM", key, "FULL"); err != nil || got != want {
				t.Errorf("through %s: %q, %v; want %q", format, got, err, want)
			}
			id := do("XADD", key, "*", "what", "after")
			if next, err := c.NextEntries(ctx, key, cursor, 10); err != nil || len(next) != 1 || next[0].ID != id {
				t.Errorf("through %s, a reader goes on with %v, %v", format, next, err)
			}
		}
	})
}

func TestBadEntriesInAFileAreNamed(t *testing.T) {
	file := "key,value,atoll_escape\na,1:f 1:v,stream:5-0\nb,plain,stream:1800000000000-4611686018427387905\n"
	_, err := bulk.SpoolSheet(strings.NewReader(file), sheet.Options{KeyColumn: "key", ValueColumn: "value", Note: func(string) {}}, "")
	if got := fmt.Sprint(err); !strings.Contains(got, "only the IDs") || !strings.Contains(got, "4:what 4:fire") {
		t.Error(got)
	}
}

func TestAReaderIsToldBeforeARestoreRepeatsItsEntries(t *testing.T) {
	for _, last := range []string{"XLEN @", "DEL @"} {
		r, cursor := newRestorer(t), "0"
		read := func() (int, error) {
			entries, err := r.client.NextEntries(t.Context(), r.prefix+"k", cursor, 10)
			if len(entries) > 0 {
				cursor = entries[len(entries)-1].ID
			}
			return len(entries), err
		}
		r.do("k", "XADD @ * amount 1")
		r.backUp()
		for _, command := range []string{"DEL @", "XADD @ * amount 2"} {
			_, err := read()
			meshtest.Must(t, err)
			r.do("k", command)
		}
		_, err := read()
		meshtest.Must(t, err)
		r.do("k", last)
		r.restore(bulk.Keep)
		r.do("k", "XADD @ * amount 3") // which joins the runs
		if n, err := read(); err == nil || !strings.Contains(err.Error(), "which entries you have had") {
			t.Errorf("after %s, the reader got %d entries, and %v", last, n, err)
		}
	}
}
