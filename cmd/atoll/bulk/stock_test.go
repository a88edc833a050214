package bulk_test

import (
	"bytes"
	"errors"
	"testing"

	"atoll/client"
	"atoll/cmd/atoll/bulk"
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
		if _, err := c.Take(ctx, key, units+1); !errors.Is(err, client.ErrNoStock) {
			t.Errorf("a take of more than %d: %v", units, err)
		}
		if left, err := c.Take(ctx, key, units); left != 0 || err != nil {
			t.Errorf("a take of %d left %d, %v", units, left, err)
		}
	}
}
