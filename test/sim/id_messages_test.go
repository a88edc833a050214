package sim

import (
	"bytes"
	"testing"
	"time"

	"atoll/internal/api/server"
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
	onSeeds(t, slowMergePair, withCacheAtA(), func(b bench) {
		b.Run(5 * time.Second)
		b.expectVerdict("new"+count+" 3 PUBLISH alerts a", record.Ran)
		b.expectVerdict("new"+count+" 3 publish alerts a", record.Repeated)
		for _, other := range []string{"", " 3 PUBLISH alerts b", " 3 PUBLISH alert sa", " 3 SPUBLISH alerts a", " 3 PUBLISH alerts a 3 PUBLISH alerts a"} {
			b.expectVerdict("new"+count+other, record.OtherCommand)
		}
		b.expectVerdict("plain INCR n", record.Ran)
		b.expectVerdict("plain"+count+" 3 PUBLISH alerts a", record.OtherCommand)
	})
}
