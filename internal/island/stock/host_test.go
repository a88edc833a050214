package stock

import (
	"testing"

	"atoll/internal/data/epoch"
	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
	"atoll/internal/mesh/view"
)

// A loneHost has no holder in view. It can hope for the shares of one that has been retired.
type loneHost struct {
	Island
	view    view.View
	retired bool
}

func (l *loneHost) View() *view.View          { return &l.view }
func (l *loneHost) Complete() bool            { return true }
func (l *loneHost) Retired(string) bool       { return l.retired }
func (l *loneHost) State([]byte) record.State { return record.State{} }
func (l *loneHost) Wake([]byte)               {}

// It would else be refused with no wait at all for that share.
func TestATakeKeepsItsAnswerIfAShareComesInReachJustBeforeItRuns(t *testing.T) {
	var ledger record.Ledger
	ledger.Move(record.Holder{Site: "far", Node: "far-0"}, 1, 5)
	take := record.Op{Kind: record.Take, Key: []byte("beds"), Delta: 1}
	state, _, _ := record.State{}.WithLedger(ledger, &take, record.Write{Dot: frontier.Dot{Origin: 1, Seq: 1}, Stamp: 1})
	island := &loneHost{}
	h := NewHost(island, &epoch.Opening{Start: frontier.Dot{Origin: 2, Seq: 1}})
	want := h.Want(0, &take, 0, state, nil, nil)
	if h.Step(0); !want.Ready() {
		t.Fatal("the take waits for a share that is out of reach")
	}
	island.retired = true
	if _, result := h.Run(&take, 0, state, want); result.Status != record.NoShare {
		t.Errorf("the take has the status %d", result.Status)
	}
}
