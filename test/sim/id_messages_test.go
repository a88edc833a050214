package sim

import (
	"bytes"
	"testing"
	"time"

	"atoll/internal/api/server"
	"atoll/internal/data/level"
	"atoll/internal/data/record"
)

func (b bench) expectVerdict(command string, want record.Verdict) {
	b.t.Helper()
	ops, refusal := server.OpsOf(bytes.Fields([]byte("ATOLL.ONCE " + command))...)
	if refusal != "" {
		b.t.Fatal(refusal)
	}
	if s := b.answerTo(b.send("a-2", ops...)); len(s.Results) == 0 || s.Results[0].Verdict() != want {
		b.t.Errorf("%s gave %+v, not verdict %d", command, s.Outcome, want)
	}
}

func TestAnIDKnowsItsTransactionByItsMessagesToo(t *testing.T) {
	const count = " ATOLL.EXEC 2 INCR n"
	o := withCacheAtA()
	o.Release = level.Release{OldestWire: 6, NewestWire: 6, Needs: 1, Reads: 1}
	onSeeds(t, slowMergePair, o, func(b bench) {
		b.Run(5 * time.Second)
		b.expectVerdict("old"+count+" 3 PUBLISH alerts a", record.Ran)
		b.expectVerdict("old"+count+" 3 PUBLISH alerts b", record.Repeated) // an earlier release must get the digest that it would make
		b.install(level.This, "a-0", "a-1", "a-2", "b-0", "b-1")
		b.Run(10 * time.Second)
		b.expectVerdict("old"+count+" 3 PUBLISH alerts a", record.Repeated)

		b.expectVerdict("new"+count+" 3 PUBLISH alerts a", record.Ran)
		b.expectVerdict("new"+count+" 3 publish alerts a", record.Repeated)
		for _, other := range []string{"", " 3 PUBLISH alerts b", " 3 PUBLISH alert sa", " 3 SPUBLISH alerts a", " 3 PUBLISH alerts a 3 PUBLISH alerts a"} {
			b.expectVerdict("new"+count+other, record.OtherCommand)
		}
		b.expectVerdict("plain INCR n", record.Ran)
		b.expectVerdict("plain"+count+" 3 PUBLISH alerts a", record.OtherCommand)
	})
}
