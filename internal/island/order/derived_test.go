package order

import (
	"slices"
	"testing"

	"atoll/internal/data/record"
)

func editOp(kind record.Kind, key, value string) record.Op {
	return record.Op{Kind: kind, Key: []byte(key), Value: []byte(value)}
}

func TestAHostGivesUpEarlyOnARequestThatCostsTooMuch(t *testing.T) {
	host := newIsland(t, 1)
	host.do(set("big", string(make([]byte, 60_000))), set("huge", "1e4900"))
	for _, op := range []record.Op{editOp(record.Append, "big", "x"), editOp(record.AddFloat, "huge", "1"), {Kind: record.Read, Key: []byte("big"), WantOld: true}} {
		ops := slices.Repeat([]record.Op{op}, 1000)
		for _, request := range [][]record.Op{ops, once("id", ops...)} {
			if results := host.do(request...); len(results) != 1 || results[0].Status != record.Overflow || len(host.results) > 40 {
				t.Errorf("%d ops of kind %d: %d results, after running %d", len(request), op.Kind, len(results), len(host.results))
			}
		}
	}
}

func TestAFullStoreTakesOnlyEditsThatDoNotGrow(t *testing.T) {
	host := newIsland(t, 1)
	host.do(set("k", "1.5"))
	host.NoRoom = "full"
	for want, ops := range map[record.Status][]record.Op{
		record.Applied: {editOp(record.SetRange, "k", "2"), editOp(record.AddFloat, "k", "1")},
		record.NoRoom:  {editOp(record.Append, "k", "5"), editOp(record.AddFloat, "new", "1"), {Kind: record.Copy, Key: []byte("new"), Match: []byte("k")}},
	} {
		for _, op := range ops {
			if got := host.do(op)[0].Status; got != want {
				t.Errorf("kind %d on %s: status %d, want %d", op.Kind, op.Key, got, want)
			}
		}
	}
}

func TestEachShortageRefusesMore(t *testing.T) {
	for from, ops := range map[Shortage][]record.Op{
		Full:        {set("new", "1"), set("text", "longer"), record.ReplaceOp([]byte("text"), []byte("other"))},
		NoValues:    {set("text", "other"), editOp(record.SetRange, "text", "x")},
		OnlyDeletes: {{Kind: record.Incr, Key: []byte("n"), Delta: 1}, editOp(record.AddFloat, "n", "0.5")},
		noShortage:  {{Kind: record.Del, Key: []byte("text")}, {Kind: record.End, Key: []byte("text")}},
	} {
		for _, op := range ops {
			for shortage := range noShortage {
				host := newIsland(t, 1)
				host.do(set("n", "9"), set("text", "first"))
				host.NoRoom, host.Shortage = "full", shortage
				if got := host.do(op)[0].Status; got == record.NoRoom != (shortage >= from) {
					t.Errorf("kind %d on %s has status %d in shortage %d", op.Kind, op.Key, got, shortage)
				}
			}
		}
	}
}

func TestAFullStoreAnswersASetThatLeavesACollectionAlone(t *testing.T) {
	host := newLogSites(1)[0]
	host.write("XADD k * a 1")
	host.NoRoom = "full"
	for cond, want := range map[record.Cond]bool{record.IfAbsent: false, record.Always: true} {
		if host.lacksRoom([]step{{op: record.Op{Key: mergedKey, Value: make([]byte, 1000), Cond: cond}}}) != want {
			t.Errorf("condition %d is refused: %v", cond, !want)
		}
	}
}

func TestAnOverfullStoreRefusesDeliveriesAndTakesTheirEnds(t *testing.T) {
	host := newLogSites(1)[0]
	status := func(command string) record.Status {
		host.do(streamOp(command))
		return host.veto
	}
	id := host.write("XADD k * a 1")[0]
	for _, command := range []string{"XADD k * a 2", "XGROUP CREATE k g 0", "XGROUP CREATECONSUMER k g c"} {
		status(command)
	}
	const deliver = "XREADGROUP GROUP g c COUNT 1 STREAMS k >"
	if host.NoRoom = "full"; status(deliver) != record.Applied {
		t.Error("a full store cannot be drained")
	}
	if host.Shortage = Overfull; status(deliver) != record.NoRoom {
		t.Error("an overfull one grows")
	}
	if status("XADD k MAXLEN 2 * a 3") != record.NoRoom {
		t.Error("an overfull one grows by the name of a trimmed entry")
	}
	for _, command := range []string{"XREADGROUP GROUP g c STREAMS k 0", "XACK k g " + id, "XDEL k " + id, "XTRIM k MAXLEN 0", "XGROUP DESTROY k g"} {
		if got := status(command); got != record.Applied {
			t.Errorf("%s has status %d", command, got)
		}
	}
}

func TestOpenAnIncrementIsRefusedInTheLastOfADisk(t *testing.T) {
	host := newIsland(t, 1)
	host.do(set("n", "1"))
	host.NoRoom, host.Shortage = "full", OnlyDeletes
	if got := host.do(record.Op{Kind: record.Incr, Key: []byte("n"), Delta: 1})[0].Status; got != record.NoRoom {
		t.Errorf("it has status %d: if it was applied, %s", got, ifMended)
	}
}
