package server

import (
	"strings"
	"testing"
	"time"

	"atoll/internal/data/frontier"
	"atoll/internal/data/record/recordtest"
)

func TestAListOfConflictsThatCanNeverFitGetsAFinalError(t *testing.T) {
	f := start(t, Config{Timeout: time.Minute})
	f.store.Apply(recordtest.Conflicts(frontier.Dot{Origin: 9, Seq: 1}, 300, 60_000, "k"))
	c := f.dial()
	c.script("ATOLL.CONFLICTS k", "-ERR reply too large...", "ATOLL.DUMP k a b", "-ERR wrong number...")
	total := 0
	for after := "0"; after != "nil"; {
		c.send("ATOLL.DUMP k " + after)
		page := c.reply()
		total, after = total+strings.Count(page, " version "), strings.TrimSuffix(page[strings.LastIndex(page, " ")+1:], "]")
	}
	if total != 300 {
		t.Errorf("the pages have %d conflicts", total)
	}
}

func TestScansAndHistoriesWaitTheirTurnUntilTheirDeadline(t *testing.T) {
	f := start(t, Config{Timeout: 200 * time.Millisecond})
	f.store.Apply(recordtest.Conflicts(frontier.Dot{Origin: 9, Seq: 1}, 100, 1, "k"))
	for range gateWidth {
		f.server.gates.scans <- struct{}{}
		f.server.gates.fresh <- struct{}{}
	}
	c := f.dial()
	c.script("SCAN 0", "-STALE...")
	c.script("ATOLL.GET k", "-STALE...")
	c.script("GET k", "100")
}

func TestAPortableCursorPassesEmptyPagesAndDeletedKeys(t *testing.T) {
	c := start(t, Config{}).dial()
	c.script("MSET a 1 b 1 c 1", "+OK", "SCAN . COUNT 1 TYPE set", "[.Yg []]", "SCAN .Yg COUNT 1 TYPE set", "[.Yw []]",
		"DEL a b", ":2", "SCAN . COUNT 1", "[0 [c]]",
		"SCAN .Yw AFTER a", "[0 [c]]", "SCAN .!", "-ERR invalid cursor")
}
