package record_test

import (
	"testing"

	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
	"atoll/internal/data/wire"
)

// oneKey is a store with one string that is whole, and has no history.
type oneKey struct{ counted record.Counted }

func (k oneKey) Counted([]byte) record.Counted        { return k.counted }
func (oneKey) Holds(frontier.Dot) bool                { return true }
func (oneKey) MayChange([]byte) bool                  { return false }
func (oneKey) HeadOver([]byte) *record.Head           { return nil }
func (oneKey) Losers([]byte) ([]record.Sibling, bool) { return nil, true }

// Two islands run one take in each of so many minutes that their corrections alone pass the size of a value.
func TestAStockTakesBackResendsOfThousandsOfMinutes(t *testing.T) {
	const minutes, units = 7000, 20_000
	key, holder := []byte("k"), record.Holder{Site: "site", Node: "node"}
	move := func(s record.State, dot frontier.Dot, units int64) (record.State, record.Result) {
		ledger := s.Ledger()
		ledger.Move(holder, dot.Origin, units)
		next, _, r := s.WithLedger(ledger, &record.Op{}, record.Write{Dot: dot})
		return next, r
	}
	start, _ := move(record.State{}, frontier.Dot{Origin: 9, Seq: 1}, units)
	islands, runs := [2]record.State{start, start}, make([][]record.Note, minutes)
	for minute := range runs {
		for i, before := range islands {
			dot := frontier.Dot{Origin: frontier.Origin(1 + i), Seq: uint64(1 + 2*minute)}
			islands[i], _ = move(before, dot, -1)
			var counting record.Counting
			counting.AddMoves(key, before.Ledger(), islands[i].Ledger(), dot.Seq)
			dot.Seq++
			note := record.Note{Fact: record.Done, Time: int64(minute) * record.NoteSpan, Write: record.Write{Dot: dot}}
			counting.Into(&note, dot.Seq)
			runs[minute] = append(runs[minute], note)
		}
	}

	state, dot := record.Join(islands[0], islands[1]), frontier.Dot{Origin: 3, Seq: 1}
	var pass record.Recount
	keys := oneKey{state.Counted()}
	for _, notes := range runs {
		surplus, _ := record.SurplusOf(notes, keys)
		pass.Add(surplus)
	}
	for _, op := range pass.Ops() {
		state, _, _ = state.Corrected(state.Ledger(), state.Corrections(&op), &op, record.Write{Dot: dot})
		state = record.ReadState(wire.NewReader(state.Append(nil)))
		dot.Seq++
	}
	if left := state.Ledger().Total(); left != units-minutes || pass.Full {
		t.Errorf("%d units are left, not %d", left, units-minutes)
	}
	if _, r := move(state, dot, -1); r.Status != record.Overflow {
		t.Errorf("a ledger with no room for more corrections has given a take the status %d", r.Status)
	}
}
