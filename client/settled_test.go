package client

import (
	"testing"

	"atoll/internal/data/session"
)

func TestADoubtIsSettledOnlyByATokenWhoseRecordsAreTakenOn(t *testing.T) {
	doubtful := session.Token{ID: 1}.Attempted([]byte("k"), 1000)
	for _, shown := range []bool{true, false} {
		m := memory{seen: doubtful}
		if err := m.join(string(doubtful.Settled(2000).Text(0)), shown); err != nil {
			t.Fatal(err)
		}
		if kept := m.seen.Overwrites.Of([]byte("k")) != 0; kept == shown {
			t.Errorf("with its records shown: %t, the doubt is kept: %t", shown, kept)
		}
	}
}
