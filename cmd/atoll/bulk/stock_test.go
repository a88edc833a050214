package bulk_test

import (
	"bytes"
	"errors"
	"fmt"
	"strings"
	"testing"

	"atoll/client"
	"atoll/cmd/atoll/bulk"
	"atoll/cmd/atoll/bulk/backup"
	"atoll/test/drill/meshtest"
)

func TestAStockIsRestoredAsOneAndNeverOverwritten(t *testing.T) {
	m, err := meshtest.Calm()
	meshtest.Must(t, err)
	ctx, key := t.Context(), meshtest.Prefix(t)
	connect := func(m *meshtest.Mesh) *client.Client {
		c, err := client.New(client.Options{Addrs: m.Addrs(meshtest.Cache)})
		meshtest.Must(t, err)
		t.Cleanup(func() { c.Close() })
		return c
	}
	old, fresh := connect(m), connect(meshtest.Start(t))
	_, err = old.Stock(ctx, key, "camp", 5)
	meshtest.Must(t, err)
	var file bytes.Buffer
	_, err = bulk.Backup(ctx, old, key, &file, func(int) {})
	meshtest.Must(t, err)
	for event, err := range old.Watch(ctx, key) {
		if meshtest.Must(t, err); event.Kind == client.Synced {
			_, err = old.Take(ctx, key, 3)
			meshtest.Must(t, err)
		} else if event.Value == "2" {
			break
		}
	}
	spool, err := bulk.SpoolBackup(&file, "")
	meshtest.Must(t, err)
	defer spool.Close()
	for c, units := range map[*client.Client]int64{old: 2, fresh: 5} {
		_, err = spool.Load(ctx, c, bulk.LoadOptions{Existing: bulk.Archive, Progress: func(int) {}})
		meshtest.Must(t, err)
		if shares, _ := c.Do(ctx, "ATOLL.SHARES", key); fmt.Sprint(shares) != fmt.Sprintf("[[camp camp-0 %d]]", units) {
			t.Errorf("the shares of %d units are %v", units, shares)
		}
		if _, err := c.Take(ctx, key, units+1); !errors.Is(err, client.ErrNoStock) {
			t.Errorf("a take of more than %d: %v", units, err)
		}
		if left, err := c.Take(ctx, key, units); left != 0 || err != nil {
			t.Errorf("a take of %d left %d, %v", units, left, err)
		}
	}
}

func TestARestoreMendsSharesOfUnknownSitesAndBelowZero(t *testing.T) {
	m, err := meshtest.Calm()
	meshtest.Must(t, err)
	c, err := client.New(client.Options{Addrs: m.Addrs(meshtest.Keeper)})
	meshtest.Must(t, err)
	defer c.Close()
	for want, shares := range map[string]map[string]int64{
		"map[base:3 camp:2]": {"pier": 3, "camp": 2},
		"map[base:0 camp:1]": {"base": -4, "camp": 5},
		"map[camp:0]":        {"camp": -1},
	} {
		var file bytes.Buffer
		key := meshtest.Prefix(t)
		w, err := backup.NewWriter(&file, 0)
		meshtest.Must(t, errors.Join(err, w.Write(backup.Record{Key: key, Shares: shares}), w.Close()))
		spool, err := bulk.SpoolBackup(&file, "")
		meshtest.Must(t, err)
		_, err = spool.Load(t.Context(), c, bulk.LoadOptions{Progress: func(int) {}})
		meshtest.Must(t, errors.Join(err, spool.Close()))
		dumps, err := c.DumpMany(t.Context(), key)
		if meshtest.Must(t, err); fmt.Sprint(dumps[0].Shares) != want {
			t.Errorf("%v came back as %v", shares, dumps[0].Shares)
		}
	}
}

func TestAValueThatMeetsAStockDoesNotStopTheOthers(t *testing.T) {
	m, err := meshtest.Calm()
	meshtest.Must(t, err)
	c, err := client.New(client.Options{Addrs: m.Addrs(meshtest.Keeper)})
	meshtest.Must(t, err)
	defer c.Close()
	var file bytes.Buffer
	key := meshtest.Prefix(t)
	_, err = c.Stock(t.Context(), key, "", 5)
	meshtest.Must(t, err)
	w, err := backup.NewWriter(&file, 0)
	meshtest.Must(t, errors.Join(err, w.Write(backup.Record{Key: key, Value: "9"}), w.Write(backup.Record{Key: key + "text", Value: "v"}), w.Close()))
	spool, err := bulk.SpoolBackup(&file, "")
	meshtest.Must(t, err)
	defer spool.Close()
	if done, err := spool.Load(t.Context(), c, bulk.LoadOptions{Existing: bulk.Discard, Progress: func(int) {}}); err != nil || done.Keys != 1 || done.Kept != 1 {
		t.Errorf("loaded %+v, %v", done, err)
	}
}

func TestAStockThatIsLeftWithAnotherTotalIsNamed(t *testing.T) {
	r := newRestorer(t)
	for _, key := range []string{"same", "other"} {
		_, err := r.client.Stock(t.Context(), r.prefix+key, "", 5)
		meshtest.Must(t, err)
	}
	r.backUp()
	r.do("other", "ATOLL.PUT @ 7")
	restore, err := bulk.SpoolBackup(&r.file, "")
	meshtest.Must(t, err)
	for _, spool := range []*bulk.Spool{restore, r.sheet("same,5,\nother,5,\n")} {
		var notes string
		spool.Note = func(text string) { notes += text }
		_, err = spool.Load(t.Context(), r.client, bulk.LoadOptions{Existing: bulk.Discard, Progress: func(int) {}})
		meshtest.Must(t, errors.Join(err, spool.Close()))
		if !strings.Contains(notes, `other"`) || strings.Contains(notes, `same"`) || (spool.Err() == nil) != (spool == restore) {
			t.Errorf("it gave %v, and the notes %q", spool.Err(), notes)
		}
	}
}
