package server

import (
	"slices"
	"testing"

	"atoll/internal/data/collection"
	"atoll/internal/data/record"
	"atoll/internal/island/order"
)

// poppedJob is the answer to a rival that picks its own members.
var poppedJob = (&collection.Found{Count: 1, Members: []collection.Member{{Name: "job"}}}).Append(nil)

func TestADepartedClientsAddDoesNotPutBackWhatAPopThatGotAheadHasTaken(t *testing.T) {
	for _, c := range []struct {
		command, rival string
		fate           order.Fate
		want           []string
	}{
		{"ZADD q 2 job", "ZPOPMIN q", order.Saved, nil},
		{"ZADD q 2 job 3 next", "ZMPOP 1 q MAX", order.Saved, []string{"next"}},
		{"SADD q job next", "SPOP q", order.Saved, []string{"next"}},
		{"ZADD q 2 job 3 next", "ZREMRANGEBYSCORE q 0 (3", order.Saved, []string{"job", "next"}}, // its app may have read the range first
		{"ZADD q 2 job", "ZPOPMIN other", order.Saved, []string{"job"}},
		{"ZADD q 2 job", "ZPOPMIN q", order.Refused, []string{"job"}},
	} {
		var got []string
		for _, op := range handedOver(t, c.command, c.rival, c.fate, true) {
			if record.IsRow(op.Key) {
				_, _, member := record.SplitRowKey(op.Key)
				got = append(got, string(member))
			}
		}
		if !slices.Equal(got, c.want) {
			t.Errorf("%+v: it writes %q", c, got)
		}
	}
}
