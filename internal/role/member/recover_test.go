package member

import (
	"log/slog"
	"slices"
	"testing"

	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
	"atoll/internal/storage/replica"
	"atoll/internal/storage/store"
	"atoll/test/sim/memfs"
)

// Reads of several keys are refused while a value rests on a record that may be out of reach.
func TestARecoveredCopyWaitsForNoRecordThatItHasLost(t *testing.T) {
	secret, log := []byte("secret"), slog.New(slog.DiscardHandler)
	cfg := replica.Config{FS: memfs.New(1), Mesh: MeshID(secret), Node: "a", Log: log}
	b := record.NewBuilder(frontier.Dot{Origin: 7, Seq: 5})
	state, _, _ := record.State{}.Apply(record.Op{Value: []byte("v")}, record.Write{Dot: b.Next()})
	b.Add([]byte("k"), state, nil)
	batch := b.Finish()
	if _, err := replica.Offline(cfg, func(r *replica.Replica) error {
		r.AddParcel(0, replica.Parcel{Gives: frontier.Of(batch.Range), Chunks: store.Pack([]record.Batch{batch})})
		return nil
	}); err != nil {
		t.Fatal(err)
	}
	if _, err := Recover(cfg.FS, "a", secret, 1, log); err != nil {
		t.Fatal(err)
	}
	if _, err := replica.Offline(cfg, func(r *replica.Replica) error {
		m, err := parseMeta(r.Meta())
		if want := frontier.Of(frontier.Range{Origin: 7, First: 1, Last: 4}); !slices.Equal(m.lost, want) {
			t.Errorf("it counts %v as lost, and lacks %v", m.lost, want)
		}
		return err
	}); err != nil {
		t.Fatal(err)
	}
}
