package bulk_test

import (
	"bytes"
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"

	"atoll/client"
	"atoll/cmd/atoll/bulk"
	"atoll/internal/api/sheet"
	"atoll/test/drill/meshtest"
)

func TestCollectionsComeBackFromABackupAndFromExports(t *testing.T) {
	meshtest.OnEachRole(t, func(t *testing.T, _, addr string) {
		c, err := client.New(client.Options{Addrs: []string{addr}})
		meshtest.Must(t, err)
		defer c.Close()
		ctx, p, quiet := t.Context(), meshtest.Prefix(t), func(int) {}
		do := func(commands ...[]any) {
			for _, command := range commands {
				_, err := c.Do(ctx, command...)
				meshtest.Must(t, err)
			}
		}
		for first := 0; first < 5000; first += 500 { // three pages
			command := []any{"HSET", p + "large"}
			for i := range 500 {
				command = append(command, first+i, "v")
			}
			do(command)
		}
		do([]any{"HSET", p + "h", "", "", "An Apostrophe", "'1", "\xff =+", "=\xfe", "lead", "Ana"}, []any{"ATOLL.LOAD", p + "h", "hash", "REPLACE", 0, "lead", "Bo"},
			[]any{"SADD", p + "s", "a", "b"}, []any{"EXPIRE", p + "s", 5000}, []any{"ZADD", p + "z", "-inf", "a", 0.1, "b", 1e300, "c"}, []any{"SET", p + "text", "\xff\x00\x01"})
		do([]any{"RPUSH", p + "q", "a", "", "=\xfe", "a"}, []any{"LPUSH", p + "q", "b"}, []any{"LINSERT", p + "q", "AFTER", "a", "c"})
		export := func(prefix string, format sheet.Format, progress func(int)) string {
			var file strings.Builder
			_, err := bulk.Export(ctx, c, prefix, "", sheet.NewWriter(&file, format), progress)
			meshtest.Must(t, err)
			return file.String()
		}
		want := export(p, sheet.JSONL, quiet)
		if strings.Count(want, "\n") != 5016 || strings.Count(want, "atoll_expires") != 2 {
			t.Fatalf("the export starts %.500s", want)
		}
		for _, format := range []sheet.Format{sheet.CSV, sheet.JSONL} {
			options := sheet.Options{Format: format, KeyColumn: "key", ValueColumn: "value", Note: func(string) {}}
			spool, err := bulk.SpoolSheet(strings.NewReader(export(p, format, quiet)), options, string(format))
			meshtest.Must(t, err)
			defer spool.Close()
			_, err = spool.Load(ctx, c, bulk.LoadOptions{Existing: bulk.Discard, Progress: quiet})
			meshtest.Must(t, err)
			if got := strings.ReplaceAll(export(string(format)+p, sheet.JSONL, quiet), string(format)+p, p); got != want {
				t.Errorf("through %s, it starts %.900s", format, got)
			}
		}

		var file bytes.Buffer
		change := sync.OnceFunc(func() {
			losers, _ := c.Conflicts(ctx, p+"h")
			do([]any{"HSET", p + "large", 998, "new", "9999", "new"}, []any{"HDEL", p + "large", 999}, []any{"DEL", p + "large", p + "s", p + "z"}, []any{"HDEL", p + "h", ""}, []any{"LREM", p + "q", 0, "a"})
			if len(losers) != 1 || losers[0].Member != "lead" {
				t.Errorf("the hash has the conflicts %v", losers)
			}
		})
		saved, err := bulk.Backup(ctx, c, p, &file, func(int) { change() })
		meshtest.Must(t, err)
		spool, err := bulk.SpoolBackup(&file, "")
		meshtest.Must(t, err)
		defer spool.Close()
		loaded, err := spool.Load(ctx, c, bulk.LoadOptions{Progress: quiet})
		if got := export(p, sheet.JSONL, quiet); err != nil || got != want || loaded.Keys != 5 || loaded.Kept != 1 ||
			saved.Counts != (bulk.Counts{Keys: 6, Conflicts: 1}) || spool.Counts != saved.Counts {
			t.Errorf("saved %+v, and loaded %+v, %v: %.900s", saved, loaded, err, got)
		}

		c, err = client.New(client.Options{Addrs: meshtest.Start(t).Addrs(meshtest.Cache)})
		meshtest.Must(t, err)
		defer c.Close()
		_, err = spool.Load(ctx, c, bulk.LoadOptions{Existing: bulk.Archive, Progress: quiet})
		if losers, _ := c.Conflicts(ctx, p+"h"); err != nil || len(losers) != 1 || losers[0].Member+losers[0].Value != "leadAna" {
			t.Errorf("a new mesh has the conflicts %v, %v", losers, err)
		}
	})
}

func TestBadMembersInAFileAreNamed(t *testing.T) {
	file := "key,value,atoll_escape\na,1,hash:x\na,2,hash:x\na,,set:y\na,3,\nz,high,zset:m\ns,1,set:m\n"
	_, err := bulk.SpoolSheet(strings.NewReader(file), sheet.Options{KeyColumn: "key", ValueColumn: "value", Note: func(string) {}}, "")
	for line := 3; line <= 7; line++ {
		if !strings.Contains(fmt.Sprint(err), fmt.Sprint("line ", line, ":")) {
			t.Errorf("line %d is not in %v", line, err)
		}
	}
}

func TestACollectionIsRestoredOverAKeyOfAnotherType(t *testing.T) {
	m, err := meshtest.Calm()
	meshtest.Must(t, err)
	c, err := client.New(client.Options{Addrs: m.Addrs(meshtest.Keeper)})
	meshtest.Must(t, err)
	defer c.Close()
	var file bytes.Buffer
	ctx, key := t.Context(), meshtest.Prefix(t)
	_, err = c.Do(ctx, "HSET", key, "lead", "Ana")
	meshtest.Must(t, err)
	_, err = bulk.Backup(ctx, c, key, &file, func(int) {})
	meshtest.Must(t, errors.Join(err, c.Set(ctx, key, "text")))
	spool, err := bulk.SpoolBackup(&file, "")
	meshtest.Must(t, err)
	defer spool.Close()
	_, err = spool.Load(ctx, c, bulk.LoadOptions{Existing: bulk.Archive, Progress: func(int) {}})
	meshtest.Must(t, err)
	lead, _ := c.Do(ctx, "HGET", key, "lead")
	if losers, _ := c.Conflicts(ctx, key); lead != "Ana" || len(losers) != 1 || losers[0].Value != "text" {
		t.Errorf("the field is %v, and the conflicts are %v", lead, losers)
	}
}
