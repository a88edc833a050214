package bulk_test

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"atoll/client"
	"atoll/cmd/atoll/bulk"
	"atoll/cmd/atoll/bulk/backup"
	"atoll/internal/api/sheet"
	"atoll/test/drill/meshtest"
)

// Each key's conflict is restored in the middle of the backup. One key was deleted, and has no conflict afterwards.
func TestABackupHasEachKeyAsItWasAtOneMoment(t *testing.T) {
	meshtest.OnEachRole(t, func(t *testing.T, _, addr string) {
		c, err := client.New(client.Options{Addrs: []string{addr}})
		meshtest.Must(t, err)
		defer c.Close()
		ctx, prefix := t.Context(), meshtest.Prefix(t)
		a, b := prefix+"a", prefix+"b"
		for _, command := range [][]any{{"MSET", a, "35", b, "12"}, {"ATOLL.REPLACE", a, "38", b, "0"}, {"DEL", b}} {
			_, err := c.Do(ctx, command...)
			meshtest.Must(t, err)
		}
		restore := sync.OnceFunc(func() {
			for _, key := range []string{a, b} {
				if losers, err := c.Conflicts(ctx, key); err != nil || len(losers) != 1 {
					t.Errorf("%s has %v, %v", key, losers, err)
				} else if _, err := c.Restore(ctx, key, losers[0].Version); err != nil {
					t.Error(err)
				}
			}
		})
		var file bytes.Buffer
		_, err = bulk.Backup(ctx, c, prefix, &file, func(int) { restore() })
		meshtest.Must(t, err)
		var got []string
		meshtest.Must(t, backup.Read(&file, func(r backup.Record) error {
			if r.Conflict != nil {
				r.Value = "lost " + r.Conflict.Value
			}
			got = append(got, strings.TrimPrefix(r.Key, prefix)+" "+r.Value)
			return nil
		}))
		if want := []string{"a 38", "a lost 35", "b lost 12"}; !slices.Equal(got, want) {
			t.Errorf("got %q, want %q", got, want)
		}
	})
}

const filled = 12_000

// fill sets more keys than a job reads ahead, and returns the first and last.
func fill(t *testing.T, c *client.Client, prefix string) (first, last string) {
	all := map[string]string{}
	for i := range filled {
		all[fmt.Sprint(prefix, 100_000+i)] = "old"
	}
	meshtest.Must(t, c.SetMany(t.Context(), all))
	return prefix + "100000", fmt.Sprint(prefix, 100_000+filled-1)
}

// backUpBeside runs meanwhile once the backup has its first key, and returns the first and last values.
func backUpBeside(t *testing.T, addr string, meanwhile func(c *client.Client, first, last string)) (values []string) {
	c, err := client.New(client.Options{Addrs: []string{addr}})
	meshtest.Must(t, err)
	defer c.Close()
	prefix := meshtest.Prefix(t)
	first, last := fill(t, c, prefix)
	once := sync.OnceFunc(func() { meanwhile(c, first, last) })
	var file bytes.Buffer
	meshtest.Must(t, bulk.Persist(func() error {
		return bulk.WriteWhole(&file, func(out io.Writer) error {
			_, err := bulk.Backup(t.Context(), c, prefix, out, func(int) { once() })
			return err
		})
	}))
	meshtest.Must(t, backup.Read(&file, func(r backup.Record) error {
		values = append(values, r.Value)
		return nil
	}))
	if len(values) != filled {
		t.Fatalf("the backup has %d keys", len(values))
	}
	return []string{values[0], values[len(values)-1]}
}

func TestABackupHasAllKeysAsTheyWereAtOneMoment(t *testing.T) {
	meshtest.OnEachRole(t, func(t *testing.T, _, addr string) {
		if got := backUpBeside(t, addr, func(c *client.Client, first, last string) {
			if _, err := c.Do(t.Context(), "MSET", first, "new", last, "new", last+"+", "new"); err != nil {
				t.Error(err)
			}
		}); !slices.Equal(got, []string{"old", "old"}) {
			t.Errorf("the backup has %q", got)
		}
	})
}

func TestAnExportHasAllKeysAsTheyWereAtOneMoment(t *testing.T) {
	meshtest.OnEachRole(t, func(t *testing.T, _, addr string) {
		c, err := client.New(client.Options{Addrs: []string{addr}})
		meshtest.Must(t, err)
		defer c.Close()
		prefix := meshtest.Prefix(t)
		first, last := fill(t, c, prefix)
		once := sync.OnceFunc(func() {
			if _, err := c.Do(t.Context(), "MSET", first, "new", last, "new"); err != nil {
				t.Error(err)
			}
		})
		var file bytes.Buffer
		meshtest.Must(t, bulk.Persist(func() error {
			file.Reset()
			_, err := bulk.Export(t.Context(), c, prefix, "", sheet.NewWriter(&file, ""), func(int) { once() })
			return err
		}))
		if changed := strings.Count(file.String(), ",new"); changed == 1 || changed+strings.Count(file.String(), ",old") != filled {
			t.Errorf("the export has %d of the MSET's two keys, in %d bytes", changed, file.Len())
		}
	})
}

func TestABackupStartsAgainOnceItsSnapshotHasGone(t *testing.T) {
	meshtest.OnEachRole(t, func(t *testing.T, _, addr string) {
		if got := backUpBeside(t, addr, func(c *client.Client, first, last string) {
			commands := [][]any{{"MSET", first, "new", last, "new"}}
			for range 200 { // these crowd it out
				commands = append(commands, []any{"ATOLL.SNAPSHOT"})
			}
			for _, command := range commands {
				if _, err := c.Do(t.Context(), command...); err != nil {
					t.Error(err)
				}
			}
		}); got[0] != got[1] {
			t.Errorf("the backup has %q", got)
		}
	})
}

func TestFinishedExportsLeaveRoomForTheNext(t *testing.T) {
	meshtest.OnEachRole(t, func(t *testing.T, _, addr string) {
		c, err := client.New(client.Options{Addrs: []string{addr}})
		meshtest.Must(t, err)
		defer c.Close()
		key := meshtest.Prefix(t)
		meshtest.Must(t, c.Set(t.Context(), key, "old"))
		kept, err := c.Snapshot(t.Context())
		meshtest.Must(t, err)
		// A keeper that is full makes an export wait, and then gives it the place of the idlest snapshot.
		for range 60 {
			_, err := bulk.Export(t.Context(), c, key, "", sheet.NewWriter(io.Discard, ""), func(int) {
				if err := c.Set(t.Context(), key, "new"); err != nil {
					t.Error(err)
				}
			})
			meshtest.Must(t, err)
		}
		if dumps, err := c.DumpManyAt(t.Context(), kept, key); err != nil || dumps[0].Value != "old" {
			t.Errorf("the first snapshot gives %v, %v", dumps, err)
		}
	})
}

func TestAFileThatAppearsMeanwhileIsNotReplaced(t *testing.T) {
	path := filepath.Join(t.TempDir(), "backup")
	err := bulk.WriteFile(path, false, func(io.Writer) error { return os.WriteFile(path, []byte("another"), 0o600) })
	if kept, _ := os.ReadFile(path); err == nil || string(kept) != "another" {
		t.Errorf("the file has %q, after %v", kept, err)
	}
}
