package member

import (
	"testing"
	"time"

	"atoll/internal/data/frontier"
)

func TestAMeetingLastsBrieflyFromEachRecordThatNoOpeningNames(t *testing.T) {
	upTo := func(last uint64) frontier.Frontier {
		return frontier.Of(frontier.Range{Origin: 7, First: 1, Last: last})
	}
	m := meeting{known: upTo(5)}
	for _, step := range []struct {
		second         time.Duration
		last           uint64
		carrying, want bool
	}{{1, 5, false, false}, {2, 6, false, true}, {3, 6, false, true}, {9, 6, false, false}, {10, 9, true, false}, {11, 9, false, false}, {12, 10, false, true}} {
		if m.under(step.second*time.Second, upTo(step.last), step.carrying) != step.want {
			t.Errorf("it is wrong at %+v", step)
		}
	}
}
